package catalog

import (
	"context"
	"errors"
	"slices"

	"github.com/zephyrline/zephyr/client"
)

// maxETagBytes is Zephyr's limit on a checksum, also in a condition.
const maxETagBytes = 64

// The errors of a Condition. One that needs an object gives client.ErrNotFound for a missing key.
var (
	ErrKeyExists = errors.New("the key has an object")
	ErrMismatch  = errors.New("the object is not the expected one")
)

// Condition restricts which current object a write replaces. The zero value always holds.
type Condition struct {
	IfAbsent, IfExists bool
	// ETags, unless it is empty, has the permitted ETags, and needs IfExists. All ETags have their quotes.
	ETags, ExcludedETags []string
	// IfRevision excludes the other fields.
	IfRevision *uint64
}

// Evaluate returns an error unless c permits the replacement of current, which is nil for a missing key. It ignores IfRevision.
func (c Condition) Evaluate(current *Object) error {
	switch {
	case current == nil && c.IfExists:
		return client.ErrNotFound
	case current == nil:
		return nil
	case c.IfAbsent:
		return ErrKeyExists
	case len(c.ETags) > 0 && !slices.Contains(c.ETags, current.GetETag()), slices.Contains(c.ExcludedETags, current.GetETag()):
		return ErrMismatch
	}
	return nil
}

// needsRead reports whether Zephyr's own conditions cannot express c.
func (c Condition) needsRead() bool {
	return c.IfAbsent && c.IfExists || len(c.ExcludedETags) > 0 || len(c.ETags) > 1 || len(c.ETags) == 1 && len(c.ETags[0]) > maxETagBytes
}

// addCondition makes request succeed only if condition holds. If that needs a read, request fails after any change of the key.
func (b *Bucket) addCondition(ctx context.Context, request *client.PutRequest, condition Condition) error {
	if !condition.needsRead() {
		request.IfAbsent, request.IfExists, request.IfRevision = condition.IfAbsent, condition.IfExists, condition.IfRevision
		if len(condition.ETags) == 1 {
			request.IfChecksum = new([]byte(condition.ETags[0]))
		}
		return nil
	}
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	current, err := b.readVersion(ctx, request.Key, "")
	switch {
	case err == nil:
		request.IfRevision = &current.Record.Revision
	case errors.Is(err, client.ErrNotFound):
		request.IfAbsent = true
	default:
		return err
	}
	return condition.Evaluate(current)
}
