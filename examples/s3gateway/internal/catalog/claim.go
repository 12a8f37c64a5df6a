package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/client"
)

// claimLifetime is the age at which no leader accepts the write of a claim any more: Zephyr's retry
// window of 30 s, and a margin for the clocks, which it requires to agree within 30 s.
const claimLifetime = 2 * time.Minute

// errClaimUnresolved means that the write of a claim has no known result, and may still be applied.
var errClaimUnresolved = errors.New("the outcome of an earlier completion of the upload is not known yet")

// errReleaseRefused means that the write of a claim will never be applied, and that the record still has the claim.
var errReleaseRefused = errors.New("the claim of a failed completion could not be released")

// claim is the write of an upload's object, stored in the upload's record before it is sent.
//
// A completion changes two keys, and Zephyr has no transactions. A mere lock on the upload would
// not tell others whether its holder has written the object, or is about to. So the claim holds
// the whole request with its request ID, for which Zephyr records at most one write. Another process
// cancels the claim by using that ID first, or else learns the result. It never applies the write, which
// would undo what clients have written since the completion failed. After a success the upload ends, and
// otherwise the claim is released or the upload aborted. Only an adoption changes a claimed record in another way.
type claim struct {
	Location []byte `json:"location"`
	Size     uint64 `json:"size"`
	ETag     string `json:"etag"`
	// ReplacedVersion is the version of the object before the claim, or 0 for a missing key.
	ReplacedVersion uint64 `json:"replaced_version"`
	// IsConditional makes the write require ReplacedVersion.
	IsConditional bool      `json:"is_conditional"`
	RequestID     string    `json:"request_id"`
	FirstSentAt   time.Time `json:"first_sent_at"`
	// IsBlobLost means that an adopted directory lacked the blob, so that its absence is no proof of the write.
	IsBlobLost bool `json:"is_blob_lost,omitempty"`
}

// executeClaim sends the write of u.Claim and acts on its result. It returns
// client.ErrFailedPrecondition if the write was not applied and the claim is released.
func (u *Upload) executeClaim(ctx context.Context) error {
	switch err := u.sendClaim(ctx); {
	case err == nil:
		return u.finishClaim(ctx)
	case errors.Is(err, client.ErrFailedPrecondition), errors.Is(err, client.ErrInvalidArgument): // The latter follows a cancellation.
		return cmp.Or(u.releaseClaim(ctx), client.ErrFailedPrecondition)
	default:
		return fmt.Errorf("%w: %w", errClaimUnresolved, err)
	}
}

func (u *Upload) sendClaim(ctx context.Context) error {
	objects := u.bucket.getObjects()
	request := client.PutRequest{
		Bucket: objects.namespace, Key: u.Key, Account: objects.account, EnqueuePrevious: true,
		Size: u.Claim.Size, Location: u.Claim.Location, Checksum: []byte(u.Claim.ETag), UserMetadata: u.attributes,
		IfAbsent:  u.Claim.IsConditional && u.Claim.ReplacedVersion == 0,
		RequestID: u.Claim.RequestID, FirstSentAt: u.Claim.FirstSentAt,
	}
	if u.Claim.IsConditional && !request.IfAbsent {
		request.IfVersion = &u.Claim.ReplacedVersion
	}
	_, err := u.bucket.catalog.metadata.Put(ctx, request)
	return err
}

// recoverClaim ends the upload or releases its claim, on behalf of the call that made the claim.
func (u *Upload) recoverClaim(ctx context.Context) error {
	isApplied, err := u.cancelClaim(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := withTimeout(ctx) // A search of the garbage queue may have outlasted the first timeout.
	defer cancel()
	if isApplied {
		return u.finishClaim(ctx)
	}
	if err = u.releaseClaim(ctx); errors.Is(err, client.ErrResourceExhausted) {
		return fmt.Errorf("%w: %w", errReleaseRefused, err)
	}
	return err
}

// cancelClaim reports whether the write of u.Claim has been applied. If not, it never will be.
func (u *Upload) cancelClaim(ctx context.Context) (isApplied bool, err error) {
	objects := u.bucket.getObjects()
	if time.Since(u.Claim.FirstSentAt) >= claimLifetime {
		if err := objects.awaitEarlierWrites(ctx, u.Key); err != nil {
			return false, err
		}
		return u.findClaimedObject(ctx)
	}
	if err = objects.sendFailingWrite(ctx, u.Key, u.Claim.RequestID, u.Claim.FirstSentAt); errors.Is(err, client.ErrInvalidArgument) {
		err = u.sendClaim(ctx) // The claim's write has used the ID, so this only returns its result.
	}
	if err == nil || errors.Is(err, client.ErrFailedPrecondition) {
		return err == nil, nil
	}
	if isFound, searchErr := u.findClaimedObject(ctx); isFound || searchErr != nil {
		return isFound, searchErr
	}
	return false, fmt.Errorf("%w: %w", errClaimUnresolved, err)
}

// findClaimedObject reports whether the key has ever referred to the blob of u.Claim. Such a blob passes
// from the key to the garbage queue, and is removed before it leaves the queue. The reads follow that order.
func (u *Upload) findClaimedObject(ctx context.Context) (bool, error) {
	objects := u.bucket.getObjects()
	switch current, err := objects.get(ctx, u.Key); {
	case err == nil && bytes.Equal(current.Location, u.Claim.Location):
		return true, nil
	case err == nil && current.Version == u.Claim.ReplacedVersion:
		return false, nil // Nothing has written the key since the claim, even if the disk has lost the blob.
	case err != nil && !errors.Is(err, client.ErrNotFound):
		return false, err
	}
	request := client.ListGarbageRequest{Bucket: objects.namespace, Account: objects.account}
	for entries, err := range objects.catalog.listGarbage(context.WithoutCancel(ctx), request) {
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(entries, func(entry client.GarbageEntry) bool { return bytes.Equal(entry.Object.Location, u.Claim.Location) }) {
			return true, nil
		}
		if len(entries) > 0 && entries[len(entries)-1].Object.Key > u.Key {
			break
		}
	}
	if u.Claim.IsBlobLost {
		return false, nil
	}
	ctx, cancel := withTimeout(ctx) // The search may have outlasted the first timeout.
	defer cancel()
	if _, err := objects.catalog.verifyGeneration(ctx); err != nil {
		return false, err // A stale directory lacks the blob whether or not it was collected.
	}
	isPresent, err := objects.catalog.hasBlob(u.Claim.Location)
	return !isPresent && err == nil, err
}

// markLostBlob stores IsBlobLost if the blob of u.Claim is missing, and neither the key nor the garbage queue names it.
func (u *Upload) markLostBlob(ctx context.Context) error {
	if isPresent, err := u.bucket.catalog.hasBlob(u.Claim.Location); isPresent || err != nil {
		return err
	}
	u.Claim.IsBlobLost = true
	if isFound, err := u.findClaimedObject(ctx); isFound || err != nil {
		return err
	}
	return u.writeRecord(ctx, u.Claim)
}

func (u *Upload) finishClaim(ctx context.Context) error {
	if err := u.bucket.confirmObject(ctx, u.Key); err != nil {
		return err
	}
	return ignoreConflict(u.deleteRecord(ctx))
}

func (u *Upload) releaseClaim(ctx context.Context) error {
	return ignoreConflict(u.writeRecord(ctx, nil))
}

// ignoreConflict drops the error that means that another process has resolved the claim first.
func ignoreConflict(err error) error {
	if errors.Is(err, client.ErrFailedPrecondition) {
		return nil
	}
	return err
}
