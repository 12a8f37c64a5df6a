package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// VersionsConfig configures [RunVersions].
type VersionsConfig struct {
	// Config.MaxRate counts versions. Config.Progress also gets the name of each skipped key, and must be safe for concurrent use.
	Config
	Metadata zephyrv1connect.MetadataServiceClient
	// AllowsUnorderedTimes accepts a line whose modified_at is later than that of the previous line of its key.
	AllowsUnorderedTimes bool
	// IsFirstImport is the operator's statement that no earlier release has imported a version of the input.
	IsFirstImport bool
}

// VersionsResult counts the versions of the input, and its keys that a client has written.
type VersionsResult struct {
	VersionCount    int64 `json:"version_count"`
	WrittenCount    int64 `json:"written_count"`
	SkippedKeyCount int64 `json:"skipped_key_count"`
}

// RunVersions checks all of inputs, and then writes the versions of each key, oldest first. Unlike [Run] it makes one
// write per version, because a version's record is under a number that only its range can assign.
//
// It continues a key after its latest version, so it can be repeated. It skips a key whose latest version is not in the
// input, or from which a client has removed the latest version since the first run began.
func RunVersions(ctx context.Context, config VersionsConfig, inputs []Input) (result VersionsResult, _ error) {
	// A wrong endpoint or certificate is reported before a long input.
	if _, err := config.Loader.ListCells(ctx, config.Admin); err != nil {
		return result, err
	}
	job, err := NewWriteJob(config.Config)
	if err != nil {
		return result, err
	}
	defer job.Close()
	if err := parseVersions(ctx, inputs, config.AllowsUnorderedTimes, job.AddTask); err != nil || job.WriteCount == 0 {
		return result, err
	}
	if err := job.Prepare(ctx, "zephyr versions import", nil); err != nil {
		return result, err
	}
	if !job.HasBegun() && !config.RecreatesDeleted {
		if err = checkKeysAreNew(ctx, job); err == nil && !config.IsFirstImport {
			err = checkImportsAreRecorded(job)
		}
		if err != nil {
			return result, err
		}
	}
	// The buckets may have other versions, and a repetition names the keys that have been deleted.
	if err := job.CheckDeletesAreKnown(job.progress.unopenedKey == nil); err != nil {
		return result, err
	}
	job.config.BeforeLoad = func(Plan) error { return checkNoImportHasOvertaken(ctx, job) }
	return WriteHistories(ctx, config, job)
}

// EncodeVersion returns the write that adds the version of request, or a delete marker with its versioning, ID and time.
func EncodeVersion(request *zephyrv1.PutRequest, isMarker bool) *wire.Write {
	write := &wire.Write{Key: keys.Encode(request.Bucket, request.Key)}
	if isMarker {
		writeop.EncodeDelete(write, &zephyrv1.DeleteRequest{Versioning: request.Versioning, SourceVersion: request.SourceVersion, ModifiedAt: request.ModifiedAt})
	} else {
		writeop.EncodePut(write, request)
	}
	return write
}

// WriteHistories is the last step of [RunVersions]. Each task of the prepared job has all versions of a key, newest first.
func WriteHistories(ctx context.Context, config VersionsConfig, job *WriteJob) (VersionsResult, error) {
	w := newHistoryWriter(config)
	err := job.Run(ctx, false, func(ctx context.Context, writer *Writer, history []*wire.Write, isExcluded bool) error {
		if err := w.writeHistory(ctx, writer.WriteReclaiming, history, isExcluded); err != nil {
			return fmt.Errorf("import the versions of %s: %w", keys.Format(history[0].Key), err)
		}
		return nil
	})
	return VersionsResult{VersionCount: job.WriteCount, WrittenCount: w.writtenCount.Load(), SkippedKeyCount: w.skippedKeyCount.Load()}, err
}

type historyWriter struct {
	VersionsConfig
	limiter                       *rate.Limiter
	writtenCount, skippedKeyCount atomic.Int64
}

func newHistoryWriter(config VersionsConfig) *historyWriter {
	return &historyWriter{VersionsConfig: config, limiter: rate.NewLimiter(cmp.Or(rate.Limit(config.MaxRate), rate.Inf), 1)}
}

type writeFunc func(context.Context, *wire.Write) (*wire.WriteResult, error)

// writeHistory writes the versions of history that are newer than its key's latest. It first assumes that the key has none,
// and reads the key after a refusal: an earlier attempt, another run or a client may have written it.
func (w *historyWriter) writeHistory(ctx context.Context, write writeFunc, history []*wire.Write, isExcluded bool) error {
	bucket, key := keys.Decode(history[0].Key)
	var latestVersion uint64
	for remainingCount := len(history); remainingCount > 0; {
		refusal := wire.ImportRefusal_IMPORT_REFUSAL_EXCLUDED
		if !isExcluded {
			if err := w.limiter.Wait(ctx); err != nil {
				return err
			}
			next := history[remainingCount-1]
			next.Arguments.IfLatestVersion = new(latestVersion)
			result, err := write(ctx, next)
			if err != nil {
				return err
			} else if result.Code == wire.Code_CODE_UNSPECIFIED {
				w.writtenCount.Add(1)
				latestVersion, remainingCount = result.Version, remainingCount-1
				continue
			}
			refusal = result.ImportRefusal
		}
		latest, err := w.readLatest(ctx, string(bucket), string(key))
		if remainingCount = -1; err == nil && latest != nil {
			remainingCount, err = w.findLatestIndex(ctx, history, latest)
		}
		if err != nil || remainingCount == 0 {
			return err
		} else if err := ConvertRefusal(refusal); err != nil {
			return err
		}
		if remainingCount < 0 || refusal == wire.ImportRefusal_IMPORT_REFUSAL_EXCLUDED || latest.Version == latestVersion {
			w.skippedKeyCount.Add(1)
			fmt.Fprintf(w.Progress, "skipped: %q\n", string(bucket)+"/"+string(key))
			return nil
		}
		latestVersion = latest.Version
	}
	return nil
}

// readLatest returns nil if the key has no version.
func (w *historyWriter) readLatest(ctx context.Context, bucket, key string) (latest *zephyrv1.Object, _ error) {
	err := adminclient.CallWithRetries(ctx, w.Loader.Timeout, func(ctx context.Context) error {
		response, err := w.Metadata.GetVersion(ctx, connect.NewRequest(&zephyrv1.GetVersionRequest{Bucket: bucket, Key: key}))
		if err == nil {
			latest = response.Msg.Object
		} else if connect.CodeOf(err) == connect.CodeNotFound {
			return nil
		}
		return err
	})
	return latest, err
}

// versionID has the fields by which an import recognizes a version of its input.
type versionID struct {
	sourceVersion, location string
	modifiedUnixNanoseconds int64
	isDeleteMarker          bool
}

func getWrittenVersionID(write *wire.Write) versionID {
	fields := keys.DecodeVersionFields(write.Body)
	return versionID{string(fields.SourceVersion), string(keys.GetLocation(write.Body)), write.Arguments.GetModifiedUnixNanoseconds(), fields.IsDeleteMarker}
}

// findLatestIndex returns the index in history of the write that has created latest, or -1. Versions without a
// source_version can be equal in all fields, and then only the key's number of versions tells them apart.
func (w *historyWriter) findLatestIndex(ctx context.Context, history []*wire.Write, latest *zephyrv1.Object) (int, error) {
	latestID := versionID{latest.SourceVersion, string(latest.Location), latest.ModifiedAt.AsTime().UnixNano(), latest.IsDeleteMarker}
	matchesLatest := func(write *wire.Write) bool { return getWrittenVersionID(write) == latestID }
	index := slices.IndexFunc(history, matchesLatest)
	if index < 0 || !slices.ContainsFunc(history[index+1:], matchesLatest) {
		return index, nil
	}
	bucket, _ := keys.Decode(history[0].Key)
	versionCount, err := w.countVersions(ctx, string(bucket), latest.Key)
	if err != nil {
		return 0, err
	}
	if index = len(history) - versionCount; index < 0 || index == len(history) || !matchesLatest(history[index]) {
		return -1, nil
	}
	return index, nil
}

// countVersions includes the delete markers of key.
func (w *historyWriter) countVersions(ctx context.Context, bucket, key string) (versionCount int, _ error) {
	for request := (&zephyrv1.ListVersionsRequest{Bucket: bucket, Prefix: key, SummaryOnly: true}); ; {
		var page *zephyrv1.ListVersionsResponse
		err := adminclient.CallWithRetries(ctx, w.Loader.Timeout, func(ctx context.Context) error {
			response, err := w.Metadata.ListVersions(ctx, connect.NewRequest(request))
			if err == nil {
				page = response.Msg
			}
			return err
		})
		if err != nil {
			return 0, err
		}
		for _, entry := range page.Versions {
			if entry.Object.GetKey() != key {
				return versionCount, nil
			}
			versionCount++
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return versionCount, nil
		}
	}
}
