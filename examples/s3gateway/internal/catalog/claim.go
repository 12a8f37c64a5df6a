package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zephyrline/zephyr/client"
)

// claimLifetime is the age at which the write of a claim can no longer be applied: Zephyr's retry
// window of 30 s, and a margin for the clocks, which it requires to agree within 30 s.
const claimLifetime = 2 * time.Minute

// errClaimUnresolved means that the write of a claim has no known result, and may still be applied.
var errClaimUnresolved = errors.New("the outcome of an earlier completion of the upload is not known yet")

// claim is the write of an upload's object, stored in the upload's record before it is sent.
//
// A completion changes two keys, and Zephyr has no transactions. A mere lock on the upload would
// not tell others whether its holder has written the object, or is about to. So the claim holds
// the whole request with its request ID. Any process may send it: Zephyr applies it at most once,
// and gives all senders the same result. After a success the upload ends. After a failed condition
// the claim is released. Nothing else changes a claimed record before claimLifetime.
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
}

// executeClaim sends the write of u.Claim and acts on its result. It returns
// client.ErrFailedPrecondition if the write was not applied and the claim is released.
func (u *Upload) executeClaim(ctx context.Context) error {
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
	if errors.Is(err, client.ErrFailedPrecondition) {
		return cmp.Or(u.releaseClaim(ctx), err)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errClaimUnresolved, err)
	}
	return u.finishClaim(ctx)
}

// recoverClaim ends the upload or releases its claim, on behalf of the call that made the claim.
// If Zephyr no longer returns the result of the write, the object's record decides.
func (u *Upload) recoverClaim(ctx context.Context) error {
	var unresolvedErr error
	if time.Since(u.Claim.FirstSentAt) < claimLifetime {
		if unresolvedErr = u.executeClaim(ctx); !errors.Is(unresolvedErr, errClaimUnresolved) {
			return ignoreConflict(unresolvedErr)
		}
	}
	object, err := u.bucket.GetObject(ctx, u.Key)
	if errors.Is(err, client.ErrNotFound) {
		object, err = &client.Object{}, nil
	}
	switch {
	case err != nil:
		return err
	case bytes.Equal(object.Location, u.Claim.Location):
		return u.finishClaim(ctx)
	case unresolvedErr != nil:
		return unresolvedErr
	case object.Version == u.Claim.ReplacedVersion:
		return u.releaseClaim(ctx)
	default:
		// The object may have been visible before a later write, so it must not appear again.
		return u.finishClaim(ctx)
	}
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
