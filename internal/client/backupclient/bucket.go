package backupclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// BucketOptions configures [RestoreBucket].
type BucketOptions struct {
	RestoreOptions
	// Bucket is the name in the backup, and TargetBucket that in the cluster, unless it is empty.
	Bucket, TargetBucket string
	// Resumes skips the check that the target is empty.
	Resumes bool
	// Import needs neither the fields that RestoreOptions has nor BeforeLoad.
	Import   importer.Config
	Metadata zephyrv1connect.MetadataServiceClient
	// Timeout is how long one call of Metadata may take, retries included.
	Timeout time.Duration
}

// BucketResult describes a restored bucket.
type BucketResult struct {
	Number uint32 `json:"number"`
	// Versions is set if the bucket has a version history, and otherwise Objects.
	Objects  *importer.Result         `json:"objects,omitzero"`
	Versions *importer.VersionsResult `json:"versions,omitzero"`
	// RemovedGarbageCount entries of the garbage queue have named the bytes of restored objects.
	RemovedGarbageCount int `json:"removed_garbage_count"`
	// AttachmentCount attachments have been restored or have existed. The others were not safe to restore.
	AttachmentCount        int64 `json:"attachment_count"`
	OmittedAttachmentCount int64 `json:"omitted_attachment_count"`
}

type bucketRestorer struct {
	BucketOptions
	files repository.Repository
	// parts are narrowed to the bucket.
	parts  []*zephyrv1.BackupPart
	result BucketResult
	// restoresAttachmentLocations is set by prepareLoad.
	restoresAttachmentLocations bool
}

// errStopped ends a visit early.
var errStopped = errors.New("the visitor has stopped")

// RestoreBucket imports one bucket of a backup into a live cluster. It reads only the parts that have
// the bucket, and changes nothing before it has verified them.
func RestoreBucket(ctx context.Context, files repository.Repository, options BucketOptions) (*BucketResult, error) {
	manifest, err := backup.FindRootManifest(ctx, files, options.Number)
	if err != nil {
		return nil, err
	}
	span := getBucketSpan(options.Bucket, keys.Objects)
	bounds := storage.Span{Start: backup.EncodeBound(span.Start), End: backup.EncodeBound(span.End)}
	r := &bucketRestorer{BucketOptions: options, files: files, result: BucketResult{Number: manifest.Number}}
	r.TargetBucket = cmp.Or(r.TargetBucket, r.Bucket)
	summary, err := summarizeSpan(ctx, files, manifest, bounds)
	if err == nil {
		err = summary.checkRestorability(options.AllowsGaps)
	}
	if err == nil {
		err = backup.VisitManifest(ctx, files, manifest, bounds, func(part *zephyrv1.BackupPart) error {
			r.parts = append(r.parts, backup.NarrowPart(part, bounds))
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	// The loader would retry a wrong endpoint or cluster ID until its timeout.
	if _, err := r.Loader.ListCells(ctx, r.Admin); err != nil {
		return nil, err
	}
	if err := r.checkTargetIsEmpty(ctx); err != nil {
		return nil, err
	}
	fmt.Fprintf(r.Progress, "restoring bucket %s of backup %d\n", r.Bucket, manifest.Number)
	err = backup.VisitKeyspace(ctx, files, r.parts, keys.History, nil, func(_, _ []byte) error { return errStopped })
	if errors.Is(err, errStopped) {
		err = r.restoreVersions(ctx)
	} else if err == nil {
		err = r.restoreObjects(ctx)
	}
	return &r.result, err
}

func getBucketSpan(bucket string, keyspace *keys.Keyspace) storage.Span {
	span := importhistory.GetBucketSpan(keys.Encode(bucket, ""))
	return storage.Span{Start: keyspace.GetBound(span.Start), End: keyspace.GetBound(span.End)}
}

// checkTargetIsEmpty returns an error if the target bucket has an object or a version, unless r.Resumes is set.
func (r *bucketRestorer) checkTargetIsEmpty(ctx context.Context) (err error) {
	keyspaces := []*keys.Keyspace{keys.Objects, keys.History}
	for index := 0; index < len(keyspaces) && err == nil && !r.Resumes; index++ {
		err = r.Loader.VisitRecords(ctx, getBucketSpan(r.TargetBucket, keyspaces[index]), func(storageKey, _ []byte) error {
			return fmt.Errorf("bucket %s is not empty: it has a version of %s, and nothing was changed; --as names another bucket, "+
				"and --resume continues an interrupted restore", r.TargetBucket, keys.Format(keys.GetOwnerKey(storageKey)))
		})
	}
	return err
}

func (r *bucketRestorer) restoreObjects(ctx context.Context) error {
	config := r.Import
	config.Admin, config.Loader, config.Progress, config.BeforeLoad = r.Admin, r.Loader, r.Progress, func() error { return r.prepareLoad(ctx) }
	result, err := importer.RunStored(ctx, config, fmt.Sprint("backup ", r.result.Number), func(_ []byte, visit func(key, value []byte) error) error {
		var targetKey []byte
		return backup.VisitKeyspace(ctx, r.files, r.parts, keys.Objects, nil, func(storageKey, value []byte) error {
			_, key := keys.Decode(storageKey)
			targetKey = keys.Append(targetKey[:0], r.TargetBucket, string(key))
			return visit(targetKey, value)
		})
	})
	if r.result.Objects = &result; err == nil && result.ObjectCount == 0 {
		if err := r.prepareLoad(ctx); err != nil || r.result.AttachmentCount > 0 {
			return err
		}
		return fmt.Errorf("backup %d has no object in bucket %s; --number selects an earlier one", r.result.Number, r.Bucket)
	}
	return err
}

// restoreVersions makes one write per version, because only a range can assign the number that is in the key of a version's record.
func (r *bucketRestorer) restoreVersions(ctx context.Context) error {
	visitWrites := func(visit func(writes []*zephyrv1.BatchOperation) error) error {
		for history, err := range r.listHistories(ctx) {
			if err != nil {
				return err
			}
			writes, err := history.newWrites(r.TargetBucket)
			if err == nil {
				err = visit(writes)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	var versionCount int64
	err := importer.ReportProgress(r.Progress, "read", 0, func(count *atomic.Int64) error {
		return visitWrites(func(writes []*zephyrv1.BatchOperation) error {
			versionCount = count.Add(int64(len(writes)))
			return context.Cause(ctx)
		})
	})
	if err == nil {
		err = r.prepareLoad(ctx)
	}
	if err != nil {
		return err
	}
	config := importer.VersionsConfig{Metadata: r.Metadata, Timeout: r.Timeout, MaxRate: r.Import.MaxRate, Progress: r.Progress}
	result, err := importer.WriteHistories(ctx, config, versionCount, visitWrites)
	r.result.Versions = &result
	return err
}
