package backupclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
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
	// AreBytesKept is the operator's statement that no garbage collector has freed or will free bytes that the backup refers to.
	AreBytesKept bool
	// AllowsSharedBytes is the operator's statement that no write will free bytes that TargetBucket shares with Bucket.
	AllowsSharedBytes bool
	// Import needs neither the fields that RestoreOptions has nor its functions.
	Import   importer.Config
	Metadata zephyrv1connect.MetadataServiceClient
}

// BucketResult describes a restored bucket.
type BucketResult struct {
	Number uint32 `json:"number"`
	// Versions is set if the bucket has a version history, and otherwise Objects.
	Objects  *importer.Result         `json:"objects,omitzero"`
	Versions *importer.VersionsResult `json:"versions,omitzero"`
	// RemovedGarbageCount entries of the garbage queue have named the bytes of restored objects.
	RemovedGarbageCount int `json:"removed_garbage_count"`
	// AttachmentCount attachments have been restored or have existed, and OmittedAttachmentCount were not safe to restore.
	// Neither counts those of the keys that an earlier run has finished.
	AttachmentCount        int64 `json:"attachment_count"`
	OmittedAttachmentCount int64 `json:"omitted_attachment_count"`
}

type bucketRestorer struct {
	BucketOptions
	files    repository.Repository
	manifest *zephyrv1.BackupManifest
	// parts are narrowed to the bucket.
	parts       []*zephyrv1.BackupPart
	result      BucketResult
	attachments *importer.WriteJob
	// hasLocations is set once the restorer has read a record to restore that has a location.
	hasLocations bool
	// garbage counts the entries of the target that plan reclaims. Both are set before the first change.
	garbage garbageCount
	plan    importer.Plan
	// reclaimsGarbage means that all ranges of the target delete the garbage entries of the locations that they load.
	reclaimsGarbage bool
	// otherBuckets are the original and the copies, besides the target, whose garbage may have restored locations.
	otherBuckets []string
	// backupCopies is the result of readBackupCopies.
	backupCopies bucketCopies
	// locations is built by the first search. hasSearchedAllBuckets keeps a later check from repeating that search.
	locations             *importer.LocationIndex
	hasSearchedAllBuckets bool
	// claim is the run of claimTarget, or nil.
	claim *wire.ImportRun
}

// restoredInputPrefix and the name of a bucket are the input ID of the span that markTargetAsRestored records.
const restoredInputPrefix = "restore of "

// errStopped ends a visit early.
var errStopped = errors.New("the visitor has stopped")

var errEmptiedSinceEarlierRun = errors.New("keys of the bucket have been deleted since an interrupted run began, and nothing was loaded; " +
	"--resume keeps those deletes, and --recreate-deleted loads every key")

// RestoreBucket imports one bucket of a backup into a live cluster. It reads only the parts that have
// the bucket, and changes nothing before it has verified them.
func RestoreBucket(ctx context.Context, files repository.Repository, options BucketOptions) (*BucketResult, error) {
	manifest, err := backup.FindRootManifest(ctx, files, options.Number)
	if err != nil {
		return nil, err
	}
	span := getBucketSpan(options.Bucket, keys.Objects)
	bounds := storage.Span{Start: backup.EncodeBound(span.Start), End: backup.EncodeBound(span.End)}
	r := &bucketRestorer{BucketOptions: options, files: files, manifest: manifest, result: BucketResult{Number: manifest.Number}}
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
	if err == nil {
		r.backupCopies, err = r.readBackupCopies(ctx)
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
	r.Import.Admin, r.Import.Loader, r.Import.Progress = r.Admin, r.Loader, r.Progress
	if r.attachments, err = importer.NewWriteJob(r.Import); err != nil {
		return nil, err
	}
	defer r.closeTemporaryFiles()
	return &r.result, r.restore(ctx)
}

func (r *bucketRestorer) closeTemporaryFiles() {
	if r.attachments.Close(); r.locations != nil {
		r.locations.Close()
	}
}

// restore reads each keyspace of the backup, which verifies its files, before the first change.
func (r *bucketRestorer) restore(ctx context.Context) error {
	for _, keyspace := range keys.Queues {
		if err := backup.VisitKeyspace(ctx, r.files, r.parts, keyspace, nil, func(_, _ []byte) error { return nil }); err != nil {
			return err
		}
	}
	if err := r.readAttachments(ctx); err != nil {
		return err
	}
	config := r.Import
	config.CheckLoad = func(plan importer.Plan) error { return r.checkLoad(ctx, plan) }
	config.BeforeLoad = func(plan importer.Plan) error { return r.prepareLoad(ctx, plan) }
	err := backup.VisitKeyspace(ctx, r.files, r.parts, keys.History, nil, func(_, _ []byte) error { return errStopped })
	if errors.Is(err, errStopped) {
		err = r.restoreVersions(ctx, config)
	} else if err == nil {
		err = r.restoreObjects(ctx, config)
	}
	if err == nil {
		err = r.checkNoConcurrentRestoreSharesBytes(ctx)
	}
	if err != nil {
		return err
	}
	return r.countReclaimedGarbage(ctx)
}

// checkLoad is the last step before the import opens its span.
func (r *bucketRestorer) checkLoad(ctx context.Context, plan importer.Plan) error {
	if len(plan.Skipped) > 0 && !r.Resumes {
		return errEmptiedSinceEarlierRun
	}
	if err := r.checkBytesAreNotShared(ctx, "nothing was changed"); err != nil {
		return errors.Join(err, r.releaseEarlierClaims(ctx))
	}
	if err := r.checkBytesAreKept(ctx, plan); err != nil {
		return err
	}
	if err := r.prepareAttachments(ctx, plan); err != nil {
		return err
	}
	return r.claimTarget(ctx)
}

// prepareAttachments returns an error if the restore of the attachments could undo a delete.
func (r *bucketRestorer) prepareAttachments(ctx context.Context, plan importer.Plan) error {
	if r.attachments.WriteCount == 0 {
		return nil
	}
	if err := r.attachments.Prepare(ctx, "restoring the attachments of a bucket", plan.Run); err != nil {
		return err
	}
	if plan.Run != nil { // The import of the objects has checked the bucket.
		return r.attachments.CheckDeletesAreKnown(r.attachments.HasBegun())
	}
	keyspaces := []*keys.Keyspace{keys.Objects, keys.History}
	if r.attachments.HasBegun() { // Before a first run, an empty bucket may have uploads in progress.
		keyspaces = append(keyspaces, keys.Attachments)
	}
	key, err := r.findFirstKey(ctx, r.TargetBucket, keyspaces...)
	return cmp.Or(err, r.attachments.CheckDeletesAreKnown(key != nil))
}

// prepareLoad precedes the first object or version.
func (r *bucketRestorer) prepareLoad(ctx context.Context, plan importer.Plan) error {
	if err := r.verifyClaim(ctx); err != nil {
		return err
	}
	// A concurrent backup may have read the start of the target already.
	if err := r.recordCopies(ctx, getBucketSpan(r.TargetBucket, keys.Objects)); err != nil {
		return err
	}
	if err := r.recordUnknownOrigin(ctx); err != nil {
		return err
	}
	if err := r.markTargetAsRestored(ctx); err != nil {
		return err
	}
	if err := r.moveSharedGarbage(ctx, plan); err != nil {
		return err
	}
	if r.attachments.WriteCount > 0 {
		if err := r.restoreAttachments(ctx, plan); err != nil {
			return err
		}
	}
	return r.releaseClaim(ctx)
}

// markTargetAsRestored records a span for the whole target, which `versions import` then refuses: the backup
// lacks the spans of earlier imports, and clients may have emptied those.
func (r *bucketRestorer) markTargetAsRestored(ctx context.Context) error {
	return r.markSpan(ctx, restoredInputPrefix+r.TargetBucket, getBucketSpan(r.TargetBucket, keys.Objects))
}

// markSpan records span as loaded for inputID, which no run loads.
func (r *bucketRestorer) markSpan(ctx context.Context, inputID string, span storage.Span) error {
	var histories []*wire.ImportHistory
	err := r.Loader.VisitRanges(ctx, span.Start, span.End, func(target *wire.ImportTarget) error {
		histories = append(histories, target.ImportHistory)
		return nil
	})
	if err != nil {
		return err
	}
	run := importhistory.NewRun([]byte(inputID), histories)
	return r.Loader.UpdateRanges(ctx, span.Start, span.End, &wire.Import{Run: run, MarkedSpan: importhistory.NewSpan(nil, importhistory.Loaded, span)})
}

func getBucketSpan(bucket string, keyspace *keys.Keyspace) storage.Span {
	span := importhistory.GetBucketSpan(keys.Encode(bucket, ""))
	return storage.Span{Start: keyspace.GetBound(span.Start), End: keyspace.GetBound(span.End)}
}

// findFirstKey returns a key of bucket that has a record in one of keyspaces, or nil.
func (r *bucketRestorer) findFirstKey(ctx context.Context, bucket string, keyspaces ...*keys.Keyspace) (key []byte, err error) {
	for index := 0; index < len(keyspaces) && err == nil; index++ {
		err = r.Loader.VisitRecords(ctx, getBucketSpan(bucket, keyspaces[index]), func(storageKey, _ []byte) error {
			key = keys.GetOwnerKey(storageKey)
			return errStopped
		})
	}
	if errors.Is(err, errStopped) {
		return key, nil
	}
	return nil, err
}

// checkTargetIsEmpty returns an error if the target bucket has an object or a version, unless r.Resumes is set.
func (r *bucketRestorer) checkTargetIsEmpty(ctx context.Context) error {
	key, err := r.findFirstKey(ctx, r.TargetBucket, keys.Objects, keys.History)
	if key != nil && !r.Resumes {
		return fmt.Errorf("bucket %s is not empty: it has a version of %s, and nothing was changed; --as names another bucket, "+
			"and --resume continues an interrupted restore", r.TargetBucket, keys.Format(key))
	}
	return err
}

func (r *bucketRestorer) restoreObjects(ctx context.Context, config importer.Config) error {
	result, err := importer.RunStored(ctx, config, fmt.Sprint("backup ", r.result.Number), func(_ []byte, visit func(key, value []byte) error) error {
		var targetKey []byte
		return backup.VisitKeyspace(ctx, r.files, r.parts, keys.Objects, nil, func(storageKey, value []byte) error {
			_, key := keys.Decode(storageKey)
			targetKey, r.hasLocations = keys.Append(targetKey[:0], r.TargetBucket, string(key)), r.hasLocations || len(keys.GetLocation(value)) > 0
			// The object gets a new version without a revision, in a range that may be below version 6.
			return visit(targetKey, keys.OmitEnqueuedLocations(value))
		})
	})
	if err == nil && result.ChangedCount > 0 && !r.Resumes { // That run has lacked only its last step.
		err = errEmptiedSinceEarlierRun
	}
	if r.result.Objects = &result; err != nil || result.ObjectCount > 0 {
		return err
	}
	if r.attachments.WriteCount == 0 {
		return fmt.Errorf("backup %d has no object in bucket %s; --number selects an earlier one", r.result.Number, r.Bucket)
	}
	if err := r.checkLoad(ctx, importer.Plan{}); err != nil {
		return err
	}
	return r.prepareLoad(ctx, importer.Plan{})
}

// restoreVersions makes one write per version, because only a range can assign the number that is in the key of a version's record.
func (r *bucketRestorer) restoreVersions(ctx context.Context, config importer.Config) error {
	job, err := importer.NewWriteJob(config)
	if err != nil {
		return err
	}
	defer job.Close()
	err = importer.ReportProgress(r.Progress, "read", 0, func(count *atomic.Int64) error { return r.readVersions(ctx, job, count) })
	if err != nil {
		return err
	} else if job.WriteCount == 0 { // The history has only heads, whose versions a partial backup lacks.
		return r.restoreObjects(ctx, config)
	}
	if err := job.Prepare(ctx, "restoring a bucket with a version history", nil); err != nil {
		return err
	}
	key, err := r.findFirstKey(ctx, r.TargetBucket, keys.Objects, keys.History)
	if err != nil {
		return err
	}
	if err := job.CheckDeletesAreKnown(key != nil); err != nil {
		return err
	}
	result, err := importer.WriteHistories(ctx, importer.VersionsConfig{Config: config, Metadata: r.Metadata}, job)
	r.result.Versions = &result
	return err
}

func (r *bucketRestorer) readVersions(ctx context.Context, job *importer.WriteJob, count *atomic.Int64) error {
	for history, err := range r.listHistories(ctx) {
		if err != nil {
			return err
		}
		writes, err := history.newWrites(r.TargetBucket)
		if err != nil {
			return err
		}
		r.hasLocations = r.hasLocations || slices.ContainsFunc(writes, func(write *wire.Write) bool { return len(keys.GetLocation(write.Body)) > 0 })
		count.Add(int64(len(writes)))
		if err := cmp.Or(job.AddTask(writes), context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}
