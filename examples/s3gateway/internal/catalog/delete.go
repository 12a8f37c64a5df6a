package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/zephyrline/zephyr/client"
)

// Deletion names what to delete: one version for good, or else the current object, as the bucket's versioning says.
type Deletion struct {
	Key, VersionID string
	// Condition, unless it is nil, returns an error if the version must stay. It is evaluated again if that changes
	// before the write. Without such a version, the deletion succeeds and changes nothing.
	Condition          func(*Object) error
	BypassesGovernance bool
}

// DeletionResult is the outcome of a Deletion.
type DeletionResult struct {
	// MarkerVersionID is set if the deletion has added or removed a delete marker.
	MarkerVersionID string
	Err             error
}

// deletionAttempt is one try of a Deletion. It has ended if it has no operation.
type deletionAttempt struct {
	Deletion
	result *DeletionResult
	// conflictCount is the number of earlier attempts.
	conflictCount int
	// intent is set if the write may remove the null version without having read it.
	intent    *intent
	operation *client.BatchOperation
}

// DeleteObjects executes up to 1,000 deletions. All share one timeout, and Zephyr's retry window counts from its
// start too, so that none is applied long after its client has given up.
func (b *Bucket) DeleteObjects(ctx context.Context, deletions []Deletion) []DeletionResult {
	startedAt, results := time.Now(), make([]DeletionResult, len(deletions))
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	remaining := make([]*deletionAttempt, 0, len(deletions))
	for index, deletion := range deletions {
		remaining = append(remaining, &deletionAttempt{Deletion: deletion, result: &results[index]})
	}
	for len(remaining) > 0 {
		var attempts []*deletionAttempt
		attempts, remaining = splitBatch(remaining)
		b.executeDeletions(ctx, attempts, startedAt)
		for _, attempt := range attempts {
			if errors.Is(attempt.result.Err, client.ErrFailedPrecondition) {
				remaining = append(remaining, &deletionAttempt{Deletion: attempt.Deletion, result: attempt.result, conflictCount: attempt.conflictCount + 1})
			}
		}
	}
	return results
}

// splitBatch selects what one Batch may have for each key: a deletion of the current object, or those of distinct versions.
func splitBatch(attempts []*deletionAttempt) (selected, deferred []*deletionAttempt) {
	type target struct{ key, versionID string }
	usedKeys, usedTargets := map[string]bool{}, map[target]bool{}
	for _, attempt := range attempts {
		named := target{attempt.Key, attempt.VersionID}
		if usedTargets[named] || usedTargets[target{key: named.key}] || named.versionID == "" && usedKeys[named.key] {
			deferred = append(deferred, attempt)
		} else {
			selected, usedKeys[named.key], usedTargets[named] = append(selected, attempt), true, true
		}
	}
	return selected, deferred
}

func forEachAttempt(attempts []*deletionAttempt, work func(*deletionAttempt)) {
	var workers sync.WaitGroup
	for index, attempt := range attempts {
		if index == len(attempts)-1 {
			work(attempt)
		} else {
			workers.Go(func() { work(attempt) })
		}
	}
	workers.Wait()
}

func (b *Bucket) executeDeletions(ctx context.Context, attempts []*deletionAttempt, startedAt time.Time) {
	forEachAttempt(attempts, func(attempt *deletionAttempt) {
		*attempt.result = DeletionResult{Err: attempt.prepare(ctx, b, startedAt)}
	})
	var writers []*deletionAttempt
	var operations []client.BatchOperation
	for _, attempt := range attempts {
		if attempt.operation != nil {
			writers, operations = append(writers, attempt), append(operations, *attempt.operation)
		}
	}
	var results []client.BatchResult
	_, err := beginWrite(ctx)
	if err == nil && len(operations) > 0 {
		results, err = b.catalog.metadata.Batch(ctx, operations)
	}
	for index, attempt := range writers {
		if attempt.result.Err = err; err == nil {
			attempt.recordResult(results[index])
		}
	}
	forEachAttempt(slices.DeleteFunc(slices.Clone(attempts), func(attempt *deletionAttempt) bool { return attempt.intent == nil }),
		func(attempt *deletionAttempt) { attempt.intent.release(ctx) })
}

// prepare sets the operation. Object lock can be enabled at any moment, so whatever the settings of b say, each
// write that removes a version either requires the revision whose lock it has checked, or has an intent.
func (a *deletionAttempt) prepare(ctx context.Context, b *Bucket, startedAt time.Time) (err error) {
	// current is the write that deletes the current object.
	current := &client.DeleteRequest{
		Bucket: b.namespace, Key: a.Key, Account: b.Name, Versioning: b.Versioning, EnqueuePrevious: true, FirstSentAt: startedAt,
	}
	addsMarker := a.VersionID == "" && b.Versioning != 0
	// Frequent overwrites would fail each write that requires a revision, so every second one has an intent instead.
	needsNoRead := a.VersionID == "" && a.Condition == nil && (addsMarker || a.conflictCount%2 == 1)
	if (addsMarker || needsNoRead) && b.Versioning != client.VersioningEnabled {
		if a.intent, err = b.createObjectIntent(ctx, a.Key); err != nil {
			return err
		}
		current.Versioning, current.Attachments = a.intent.bucket.Versioning, []client.AttachmentWrite{a.intent.newConsumption()}
	}
	if needsNoRead {
		a.operation = &client.BatchOperation{Delete: current}
		return nil
	}
	object, err := b.readVersion(ctx, a.Key, a.VersionID)
	if addsMarker && errors.Is(err, client.ErrNotFound) {
		if object, err = b.requestVersion(ctx, client.GetVersionRequest{Key: a.Key}); err == nil && object.Record.IsDeleteMarker {
			return ErrMismatch // As in S3, no condition holds for a delete marker that is the latest version.
		}
	}
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, ErrNoSuchVersion) {
		return nil
	}
	if err == nil && a.Condition != nil {
		err = a.Condition(object)
	}
	if err != nil {
		return err
	}
	// Either shows that versioning has been enabled since b was read.
	if a.VersionID == "" && b.Versioning == 0 && (object.Record.IsVersioned || object.Lock != Lock{}) {
		addsMarker, current.Versioning = true, client.VersioningEnabled
	}
	switch {
	case addsMarker:
		current.IfRevision = &object.Record.Revision
		a.operation = &client.BatchOperation{Delete: current}
	case object.Lock.permitsRemoval(a.BypassesGovernance):
		a.operation = &client.BatchOperation{DeleteVersion: &client.DeleteVersionRequest{
			Bucket: b.namespace, Key: a.Key, Account: b.Name, Version: &object.Record.Version, IfRevision: &object.Record.Revision,
			EnqueuePrevious: true, FirstSentAt: startedAt,
		}}
	default:
		return ErrLocked
	}
	return nil
}

func (a *deletionAttempt) recordResult(result client.BatchResult) {
	if a.result.Err = result.Err; a.intent != nil {
		a.intent.recordOutcome(result.Err)
	}
	switch {
	case result.Err != nil:
	case result.Delete != nil && result.Delete.DeleteMarker != nil:
		a.result.MarkerVersionID = GetVersionID(*result.Delete.DeleteMarker)
	case result.DeleteVersion != nil && result.DeleteVersion.Previous.IsDeleteMarker:
		a.result.MarkerVersionID = a.VersionID
	}
}
