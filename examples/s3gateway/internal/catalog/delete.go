package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zephyrline/zephyr/client"
)

// Deletion names what to delete: one version for good, or else the current object, as the bucket's versioning says.
type Deletion struct {
	Key, VersionID string
	// Condition, unless it is nil, returns an error if the version must stay. It is evaluated again if that changes
	// before the write.
	Condition func(*Object) error
	// IfExists needs a Condition, and makes the deletion fail without such a version. Otherwise that is a success.
	IfExists           bool
	BypassesGovernance bool
	// keepsLatestMarker makes the deletion of a delete marker fail with ErrMismatch if that is the latest version, and
	// with client.ErrInvalidArgument until the cluster has version 6.
	keepsLatestMarker bool
}

// DeletionResult is the outcome of a Deletion.
type DeletionResult struct {
	// MarkerVersionID is set if the deletion has added or removed a delete marker.
	MarkerVersionID string
	Err             error
}

// isPending reports whether the deletion may still be applied.
func (r DeletionResult) isPending() bool {
	_, isCallError := errors.AsType[*client.Error](r.Err)
	return isCallError && !isRefusal(r.Err)
}

// deletionAttempt is one try of a Deletion. It has ended if it has no operation.
type deletionAttempt struct {
	Deletion
	result *DeletionResult
	// conflicts has the reasons for which earlier attempts have failed.
	conflicts []client.Reason
	// intent is set for a deletion of the current object. See createDeletionIntents.
	intent    *intent
	operation *client.BatchOperation
	// target is the object that operation deletes without an intent, and so must be announced.
	target *client.Object
}

// DeleteObjects is applyDeletions for a client. A lifecycle rule may have counted a named version among those that it
// keeps, so the expiries in progress of that key are fenced before the deletion succeeds. They are also fenced before
// it is sent, so that a full store which refuses the fence leaves the version in place.
func (b *Bucket) DeleteObjects(ctx context.Context, deletions []Deletion) []DeletionResult {
	startedAt := time.Now()
	var keys []string
	for _, deletion := range deletions {
		if deletion.VersionID != "" {
			keys = append(keys, deletion.Key)
		}
	}
	if len(keys) == 0 {
		return b.applyDeletions(ctx, deletions, startedAt)
	}
	if err := b.fenceAnnouncedDeletions(withoutWriteCheck(ctx), keys); err != nil {
		hasVersionID := func(deletion Deletion) bool { return deletion.VersionID != "" }
		results := b.applyDeletions(ctx, slices.DeleteFunc(slices.Clone(deletions), hasVersionID), startedAt)
		for index, deletion := range deletions {
			if hasVersionID(deletion) {
				results = slices.Insert(results, index, DeletionResult{Err: err})
			}
		}
		return results
	}
	results := b.applyDeletions(ctx, deletions, startedAt)
	if err := b.fenceAnnouncedDeletions(withoutWriteCheck(ctx), keys); err != nil {
		// The cause is not wrapped, because a refusal would tell the client that nothing was deleted.
		err = fmt.Errorf("fence the expiries after the deletion: %s: %w", err.Error(), client.ErrUnavailable)
		for index, deletion := range deletions {
			if deletion.VersionID != "" {
				results[index].Err = cmp.Or(results[index].Err, err)
			}
		}
	}
	return results
}

// applyDeletions executes up to 1,000 deletions. All share one timeout, and Zephyr's retry window counts from
// startedAt, so that none is applied long after its client has given up.
func (b *Bucket) applyDeletions(ctx context.Context, deletions []Deletion, startedAt time.Time) []DeletionResult {
	results := make([]DeletionResult, len(deletions))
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
			if failure, _ := errors.AsType[*client.Error](attempt.result.Err); failure != nil && failure.Code == client.CodeFailedPrecondition {
				remaining = append(remaining, &deletionAttempt{Deletion: attempt.Deletion, result: attempt.result, conflicts: append(attempt.conflicts, failure.Reason)})
			}
		}
	}
	return results
}

// splitBatch selects what one Batch may have for each key: a deletion of the current object, or those of distinct versions.
// Their keys fit into one announcement.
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
	count := countAnnounceable(selected, func(attempt *deletionAttempt) string { return attempt.Key })
	return selected[:count], slices.Concat(selected[count:], deferred)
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
	b = b.createDeletionIntents(ctx, attempts)
	forEachAttempt(attempts, func(attempt *deletionAttempt) {
		switch {
		case attempt.result.Err != nil:
		case attempt.VersionID == "":
			attempt.result.Err = attempt.prepareDelete(ctx, b, startedAt)
		default:
			attempt.result.Err = attempt.prepareDeleteVersion(ctx, b, startedAt)
		}
	})
	withdraw := b.announceAttempts(ctx, attempts)
	var writers []*deletionAttempt
	var operations []client.BatchOperation
	for _, attempt := range attempts {
		if attempt.operation != nil {
			writers, operations = append(writers, attempt), append(operations, *attempt.operation)
		}
	}
	var results []client.BatchResult
	var err error
	if len(operations) > 0 {
		results, err = b.catalog.metadata.Batch(ctx, operations)
	}
	for index, attempt := range writers {
		if attempt.result.Err = err; err == nil {
			attempt.recordResult(results[index])
		}
	}
	if !slices.ContainsFunc(writers, func(attempt *deletionAttempt) bool { return attempt.target != nil && attempt.result.isPending() }) {
		withdraw()
	}
	forEachAttempt(slices.DeleteFunc(slices.Clone(attempts), func(attempt *deletionAttempt) bool { return attempt.intent == nil }),
		func(attempt *deletionAttempt) { attempt.intent.release(ctx) })
}

// announceAttempts announces those with a target, and ends them unless the bucket then still has no versioning.
func (b *Bucket) announceAttempts(ctx context.Context, attempts []*deletionAttempt) (withdraw func()) {
	var targets []client.Object
	for _, attempt := range attempts {
		if attempt.target != nil {
			targets = append(targets, *attempt.target)
		}
	}
	withdraw, err := b.announceDeletions(ctx, targets)
	if err == nil && len(targets) > 0 {
		if b, err = b.readCurrent(ctx); err == nil && b.Versioning != 0 {
			err = client.ErrResourceExhausted
		}
	}
	for _, attempt := range attempts {
		if err != nil && attempt.target != nil {
			attempt.operation, attempt.result.Err = nil, err
		}
	}
	return withdraw
}

// createDeletionIntents resets the result of each attempt, and returns the bucket whose settings they must follow.
//
// The effect of deleting a current object depends on the bucket's versioning, and a delete marker must not outlive
// its bucket. So such a deletion has an intent, like a PUT. A store at its disk reserve refuses that intent, and needs
// deletions to free its space. In a bucket without versioning, an announcement replaces an intent that is refused.
func (b *Bucket) createDeletionIntents(ctx context.Context, attempts []*deletionAttempt) *Bucket {
	createIntent := b.createIntent
	if b.Versioning == 0 {
		createIntent = b.createOptionalIntent
	}
	forEachAttempt(attempts, func(attempt *deletionAttempt) {
		if *attempt.result = (DeletionResult{}); attempt.VersionID != "" {
			return
		}
		if created, err := createIntent(ctx, attempt.Key); err == nil {
			attempt.intent = created
		} else if b.Versioning != 0 || !errors.Is(err, client.ErrResourceExhausted) || errors.Is(err, errWriteNotSent) {
			attempt.result.Err = err
		}
	})
	if !slices.ContainsFunc(attempts, func(attempt *deletionAttempt) bool { return attempt.VersionID == "" && attempt.result.Err == nil }) {
		return b
	}
	current, err := b.readCurrent(ctx)
	if err == nil && current.Versioning != 0 && current.isDeleting() {
		current, err = b.confirm(ctx)
	}
	if err != nil {
		for _, attempt := range attempts {
			attempt.result.Err = cmp.Or(attempt.result.Err, err)
		}
		return b
	}
	return current
}

// prepareDelete sets the operation that deletes the current object.
func (a *deletionAttempt) prepareDelete(ctx context.Context, b *Bucket, startedAt time.Time) error {
	// Without Versioning, the write fails once the key has a history.
	request := &client.DeleteRequest{
		Bucket: b.namespace, Key: a.Key, Account: getAccount(ctx, b.Name), Versioning: b.Versioning, EnqueuePrevious: true, FirstSentAt: startedAt,
	}
	if a.intent != nil {
		request.Attachments = []client.AttachmentWrite{a.intent.newConsumption()}
	} else if b.Versioning != 0 {
		return client.ErrResourceExhausted
	}
	needsRevision := a.Condition != nil || a.intent == nil
	var object *Object
	var err error
	if needsRevision || b.Versioning == 0 {
		object, err = b.readVersion(ctx, a.Key, "")
	}
	if b.Versioning != 0 && errors.Is(err, client.ErrNotFound) {
		if object, err = b.requestVersion(ctx, client.GetVersionRequest{Key: a.Key}); err == nil && object.Record.IsDeleteMarker {
			return ErrMismatch // As in S3, no condition holds for a delete marker that is the latest version.
		}
	}
	if needsRevision {
		if isSelected, err := a.evaluateCondition(object, err); !isSelected {
			return err
		}
		if request.IfRevision = &object.Record.Revision; a.intent == nil {
			a.target = &object.Record
		}
	} else if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	// Either shows that the record of the bucket is older than that of the key, as it can be after the restore of a cell.
	if b.Versioning == 0 && (object != nil && object.Lock != (Lock{}) || slices.Contains(a.conflicts, client.ReasonHasVersions)) {
		request.Versioning = client.VersioningEnabled
	}
	a.operation = &client.BatchOperation{Delete: request}
	return nil
}

// prepareDeleteVersion sets the operation that removes a named version. Object lock can be enabled at any moment, so
// whatever the settings of b say, it requires the revision whose lock it has checked.
func (a *deletionAttempt) prepareDeleteVersion(ctx context.Context, b *Bucket, startedAt time.Time) error {
	object, err := b.readVersion(ctx, a.Key, a.VersionID)
	if isSelected, err := a.evaluateCondition(object, err); !isSelected {
		return err
	}
	if !object.Lock.permitsRemoval(a.BypassesGovernance) {
		return ErrLocked
	}
	request := &client.DeleteVersionRequest{
		Bucket: b.namespace, Key: a.Key, Account: getAccount(ctx, b.Name), Version: &object.Record.Version, IfRevision: &object.Record.Revision,
		EnqueuePrevious: true, FirstSentAt: startedAt,
	}
	if a.keepsLatestMarker {
		latest, err := b.requestVersion(ctx, client.GetVersionRequest{Key: a.Key})
		if errors.Is(err, client.ErrNotFound) || err == nil && latest.Record.Version <= object.Record.Version {
			return ErrMismatch
		}
		if err != nil {
			return err
		}
		// Below version 6, a marker that becomes the latest keeps its revision, and this condition is refused. A failure of
		// the condition proves that the revision suffices, which frequent writes of the key do not change.
		if !slices.Contains(a.conflicts, client.ReasonLatestMismatch) {
			request.IfLatestVersion = &latest.Record.Version
		}
	}
	a.operation = &client.BatchOperation{DeleteVersion: request}
	return nil
}

// evaluateCondition takes the outcome of reading the version, and reports whether that is to be deleted.
func (d *Deletion) evaluateCondition(object *Object, err error) (isSelected bool, _ error) {
	if !d.IfExists && (errors.Is(err, client.ErrNotFound) || errors.Is(err, ErrNoSuchVersion)) {
		return false, nil
	}
	if err == nil && d.Condition != nil {
		err = d.Condition(object)
	}
	return err == nil, err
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
