package importer

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"sort"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// ErrRecovered ends a run, because a recovery may have lost records that the run has seen or loaded. The range has
// lost their spans from its history too, so a new run finds out what is missing.
var ErrRecovered = errors.New("it was recovered during this run, and may have lost loaded records")

func addRecoveryAdvice(err error) error {
	if errors.Is(err, ErrRecovered) {
		return fmt.Errorf("%w; repeat the command", err)
	}
	return err
}

// RecoveryCounts has the recoveries that a run has seen at its start, by ascending start keys. Each count applies up to the next key.
type RecoveryCounts []RecoveryCount

// RecoveryCount is routing.CountRecoveries of the range that has had the user key StartKey.
type RecoveryCount struct {
	StartKey []byte
	Count    uint64
}

// Append adds the range of target from startKey on, which is above all earlier keys.
func (c RecoveryCounts) Append(startKey []byte, target *wire.ImportTarget) RecoveryCounts {
	count := routing.CountRecoveries(target.Range.Generation)
	if len(c) > 0 && c[len(c)-1].Count == count {
		return c
	}
	return append(c, RecoveryCount{startKey, count})
}

// checkRange returns ErrRecovered if d, which has the stored key, has more recoveries than c.
func (c RecoveryCounts) checkRange(key []byte, d *wire.Descriptor) error {
	if count := routing.CountRecoveries(d.GetGeneration()); count > 0 && count > c.findCount(keys.GetOwnerKey(key)) {
		return fmt.Errorf("range %d: %w", d.RangeId, ErrRecovered)
	}
	return nil
}

func (c RecoveryCounts) findCount(userKey []byte) uint64 {
	if index := sort.Search(len(c), func(index int) bool { return bytes.Compare(c[index].StartKey, userKey) > 0 }); index > 0 {
		return c[index-1].Count
	}
	return math.MaxUint64
}

// WithRecoveryCounts returns a loader on the same network that fails at each range with more recoveries than counts. Every
// entry is conditional on the generation that its sender has seen, so none applies in such a range.
func (l *Loader) WithRecoveryCounts(counts RecoveryCounts) *Loader {
	return &Loader{
		Network: l.Network, Timeout: l.Timeout, MinUploadBytes: l.MinUploadBytes, MaxUploadBytes: l.MaxUploadBytes,
		sharedOutages: l.getOutages(), recoveryCounts: counts,
	}
}
