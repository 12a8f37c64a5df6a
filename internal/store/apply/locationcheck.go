package apply

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// This file finds out which enqueued locations a key still has, if one page cannot read all its records. Consecutive pages
// then stay at the key's entry, and each advances a locationCheck in the memory of the replica that serves it.

const (
	// A check of maxCheckedLocations takes about 1 MiB.
	maxLocationChecks, maxCheckedLocations = 4, 32 << 10
	// A pass leaves a key after maxCheckSteps pages at one entry, which lets five replicas each read the largest key, or after
	// a check has had to begin again maxCheckRestarts times.
	maxCheckSteps, maxCheckRestarts = 8000, 3
	// checkLifetime starts anew with each step, until the check has ended.
	checkLifetime = 30 * time.Second
	// stepCountBytes is the size of the count that follows an entry's key in a position.
	revisionBytes, stepCountBytes = 8, 2
)

// getLocatedSpans returns the spans of the object, the versions and the attachments of owner.
func getLocatedSpans(owner []byte) []storage.Span {
	end := slices.Concat(owner, []byte{0})
	return []storage.Span{
		{Start: owner, End: end},
		{Start: keys.History.GetBound(owner), End: append(keys.History.AppendKeyPrefix(nil, owner), keys.HistorySourceKind)},
		{Start: keys.Attachments.GetBound(owner), End: keys.Attachments.GetBound(end)},
	}
}

// encodeCheckPosition returns the position at the entry with garbageKey after stepCount pages, which is above the last one.
func encodeCheckPosition(garbageKey []byte, stepCount int) []byte {
	return binary.BigEndian.AppendUint16(bytes.Clone(garbageKey), uint16(stepCount))
}

// decodeCheckPosition is the inverse of encodeCheckPosition, and returns any other position of keys.Garbage as it is.
func decodeCheckPosition(position []byte) (garbageKey []byte, stepCount int) {
	if _, suffix := keys.Garbage.DecodeKey(position); len(suffix) == revisionBytes+stepCountBytes {
		return position[:len(position)-stepCountBytes], int(binary.BigEndian.Uint16(suffix[revisionBytes:]))
	}
	return position, 0
}

// locationCheck compares some enqueued locations of owner with its records, in steps that each have their own view.
type locationCheck struct {
	owner []byte
	// isLive has the hash of each of those locations. It is true if any record below unread has had the location since the first
	// step, up to the view with mark. hasAllEntries means that the queue had no further entry of owner that was old enough.
	isLive        map[uint64]bool
	hasAllEntries bool
	unread        []storage.Span
	mark          *storage.ChangeMark
	restartCount  int
	// expiresAt is 0 until the next call of locationChecks.expire.
	expiresAt time.Duration
}

func (c *locationCheck) hasFailed() bool { return c.restartCount > maxCheckRestarts }

// visitLocations passes the hash of each location from start on, and subtracts what it reads from *budgetBytes. It closes records,
// and returns the first key that it has not read, or nil.
func visitLocations(records storage.Iterator, start []byte, budgetBytes *int, visit func(hash uint64)) (resumeKey []byte, _ error) {
	key, value := records.Seek(start)
	for ; key != nil && *budgetBytes >= 0; key, value = records.Next() {
		visit(xxh3.Hash(keys.GetLocation(value)))
		*budgetBytes -= len(key) + len(value)
	}
	return bytes.Clone(key), records.Close()
}

func (c *locationCheck) markLive(hash uint64) {
	if _, isChecked := c.isLive[hash]; isChecked {
		c.isLive[hash] = true
	}
}

// readEntries is the first step. It selects the entries from firstKey on that were enqueued up to maxUnixNanoseconds.
func (c *locationCheck) readEntries(engine storage.Engine, firstKey []byte, maxUnixNanoseconds int64, budgetBytes *int) error {
	span := storage.Span{Start: firstKey, End: keys.Garbage.GetBound(slices.Concat(c.owner, []byte{0}))}
	view, err := engine.NewView(span)
	if err != nil {
		return err
	}
	defer view.Close()
	entries := view.NewIterator(span, storage.IteratorOptions{})
	key, value := entries.Seek(span.Start)
	for ; key != nil && *budgetBytes >= 0 && len(c.isLive) < maxCheckedLocations; key, value = entries.Next() {
		if removed, replacedAt := keys.DecodeGarbageValue(value); replacedAt.UnixNano() <= maxUnixNanoseconds {
			c.isLive[xxh3.Hash(keys.GetLocation(removed))] = false
		}
		*budgetBytes -= len(key) + len(value)
	}
	c.hasAllEntries, c.unread = key == nil, getLocatedSpans(c.owner)
	return entries.Close()
}

// readRecords reads what has changed since the last step, because a write can pass a location from an unread record to one
// that has been read. It then continues with c.unread. If that ends empty, c.isLive holds for the view of this step.
func (c *locationCheck) readRecords(engine storage.Engine, budgetBytes *int) error {
	spans := getLocatedSpans(c.owner)
	view, err := engine.NewView(spans...)
	if err != nil {
		return err
	}
	defer view.Close()
	for index := 0; c.mark != nil && index < len(spans); index++ {
		resumeKey := spans[index].Start
		if changes := view.NewChangeIterator(spans[index], *c.mark, storage.IteratorOptions{}); changes != nil {
			if resumeKey, err = visitLocations(changes, resumeKey, budgetBytes, c.markLive); err != nil {
				return err
			}
		}
		if resumeKey != nil {
			c.unread, c.mark, c.restartCount = getLocatedSpans(c.owner), nil, c.restartCount+1
		}
	}
	for len(c.unread) > 0 && *budgetBytes >= 0 {
		span := c.unread[0]
		resumeKey, err := visitLocations(view.NewIterator(span, storage.IteratorOptions{}), span.Start, budgetBytes, c.markLive)
		if err != nil {
			return err
		} else if c.unread[0].Start = resumeKey; resumeKey == nil {
			c.unread = c.unread[1:]
		}
	}
	c.mark = new(view.GetChangeMark())
	return nil
}

// locationChecks has the checks of a store, the most recently used last. mutex is held during a step.
type locationChecks struct {
	mutex  sync.Mutex
	checks []*locationCheck
}

// checkResult is what one page knows about the locations of a large key.
type checkResult struct {
	// isLive is a copy of that of a check, and nil unless that is complete.
	isLive                   map[uint64]bool
	hasAllEntries, hasFailed bool
	readBytes                int
}

// advance makes one step of a check that covers the entry with garbageKey, whose location has hash. A pass that has just reached the key
// begins anew, because an earlier check may have seen a location that the key has dropped since.
func (l *locationChecks) advance(e *garbageEncoder, garbageKey []byte, hash uint64) (result checkResult, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !e.isResumed() {
		l.checks = slices.DeleteFunc(l.checks, func(c *locationCheck) bool { return bytes.Equal(c.owner, e.owner) })
	}
	index := slices.IndexFunc(l.checks, func(c *locationCheck) bool {
		_, isChecked := c.isLive[hash]
		return isChecked && bytes.Equal(c.owner, e.owner)
	})
	budgetBytes := e.maxOwnerBytes
	c := &locationCheck{owner: e.owner, isLive: map[uint64]bool{hash: false}}
	if index < 0 {
		err = c.readEntries(e.engine, garbageKey, e.maxReplacedUnixNanoseconds, &budgetBytes)
	} else if c, l.checks = l.checks[index], slices.Concat(l.checks[:index], l.checks[index+1:]); !c.hasFailed() {
		if len(c.unread) > 0 {
			c.expiresAt = 0
		}
		err = c.readRecords(e.engine, &budgetBytes)
	}
	if err != nil {
		return result, err
	}
	l.checks = append(l.checks[max(0, len(l.checks)+1-maxLocationChecks):], c)
	result = checkResult{hasAllEntries: c.hasAllEntries, hasFailed: c.hasFailed(), readBytes: e.maxOwnerBytes - budgetBytes}
	if len(c.unread) == 0 {
		result.isLive = maps.Clone(c.isLive)
	}
	return result, nil
}

// expire takes a monotonic now.
func (l *locationChecks) expire(now time.Duration) {
	if !l.mutex.TryLock() { // The expiry of deduplication records does not wait for a step.
		return
	}
	defer l.mutex.Unlock()
	l.checks = slices.DeleteFunc(l.checks, func(c *locationCheck) bool {
		c.expiresAt = cmp.Or(c.expiresAt, now+checkLifetime)
		return c.expiresAt <= now
	})
}
