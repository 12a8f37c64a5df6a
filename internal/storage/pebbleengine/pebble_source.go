package pebbleengine

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

// pebbleSource is a flushedSource that can stop inside a run of tombstones. It returns no
// deletions: a key without a value is where it has stopped.
//
// Pebble skips any number of tombstones within one call, and can be stopped only at a key that is
// given in advance. It does, however, pass each key to SkipPoint and compare each key with the
// caller's limit slice. So countStep lowers that limit in place when the steps are used up.
type pebbleSource struct {
	iterator *pebble.Iterator
	// remainingSteps is 0 and limit is nil, unless limitSteps has been called.
	remainingSteps int
	limit          []byte
	// lastKey is the key that took the last step.
	lastKey []byte
}

func (s *pebbleSource) open(db *pebble.DB) (err error) {
	s.iterator, err = db.NewIter(&pebble.IterOptions{UseL6Filters: true, SkipPoint: s.countStep})
	return err
}

// limitSteps bounds the keys that the source examines from now on, which must be user keys.
// A maxSteps of 0 removes the bound.
func (s *pebbleSource) limitSteps(maxSteps int) {
	if s.remainingSteps, s.limit = maxSteps, nil; maxSteps > 0 {
		s.limit = []byte(keys.UserEnd)
	}
}

// countStep is the iterator's SkipPoint callback. It skips no key.
func (s *pebbleSource) countStep(key []byte) bool {
	if s.remainingSteps > 0 {
		if s.remainingSteps--; s.remainingSteps == 0 {
			s.limit[0], s.lastKey = keys.LocalPrefix, bytes.Clone(key)
		}
	}
	return false
}

func (s *pebbleSource) Start(start, end []byte) (key, value []byte) {
	s.iterator.SetBounds(start, end)
	return s.SeekForward(start)
}

func (s *pebbleSource) SeekForward(target []byte) (key, value []byte) {
	return s.getEntry(s.iterator.SeekGEWithLimit(target, s.limit))
}

func (s *pebbleSource) Next() (key, value []byte) {
	return s.getEntry(s.iterator.NextWithLimit(s.limit))
}

func (s *pebbleSource) getEntry(state pebble.IterValidityState) (key, value []byte) {
	if state == pebble.IterAtLimit {
		return s.lastKey, nil
	}
	if state == pebble.IterExhausted {
		return nil, nil
	}
	value, err := s.iterator.ValueAndErr()
	if err != nil {
		return nil, nil // the iterator retains the error
	}
	if value == nil {
		value = []byte{}
	}
	return s.iterator.Key(), value
}

func (s *pebbleSource) Error() error { return s.iterator.Error() }

// Close ignores the iterator's error, which repeats that of its last read.
func (s *pebbleSource) Close() { _ = s.iterator.Close() }
