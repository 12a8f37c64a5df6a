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
	// The checks of a store share about maxTotalLocations, which take 4 MiB. Each may have half of what the others leave, and
	// at least minCheckedLocations.
	maxLocationChecks, maxTotalLocations, minCheckedLocations = 256, 128 << 10, 256
	// A pass leaves a key after maxCheckSteps pages at one entry, which lets five replicas each read the largest key, or after
	// a check has had to begin again maxCheckRestarts times.
	maxCheckSteps, maxCheckRestarts = 8000, 3
	// checkLifetime starts anew with each step, until the check has ended.
	checkLifetime = 30 * time.Second
	// These are the sizes of the parts of a position's suffix.
	revisionBytes, stepCountBytes, passIDBytes = 8, 2, 8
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

// checkProgress follows the key of an entry in a position. The zero value is for a position without it.
type checkProgress struct {
	// stepCount counts the pages that have ended at the entry, so each position is above the last one.
	stepCount int
	// passID selects the checks of this pass. That of another pass may lack entries, or have seen a location that is gone.
	passID uint64
}

func (p checkProgress) encodePosition(garbageKey []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(bytes.Clone(garbageKey), uint16(p.stepCount)), p.passID)
}

// decodeCheckPosition is the inverse of encodePosition, and returns any other position of keys.Garbage as it is.
func decodeCheckPosition(position []byte) (garbageKey []byte, _ checkProgress) {
	_, suffix := keys.Garbage.DecodeKey(position)
	if len(suffix) != revisionBytes+stepCountBytes+passIDBytes {
		return position, checkProgress{}
	}
	progress := suffix[revisionBytes:]
	return position[:len(position)-len(progress)], checkProgress{int(binary.BigEndian.Uint16(progress)), binary.BigEndian.Uint64(progress[stepCountBytes:])}
}

// locationCheck compares some enqueued locations of owner with its records, in steps that each have their own view.
type locationCheck struct {
	owner  []byte
	passID uint64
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

// readEntries is the first step. It selects up to maxCount entries from firstKey on that were enqueued up to maxUnixNanoseconds.
func (c *locationCheck) readEntries(engine storage.Engine, firstKey []byte, maxUnixNanoseconds int64, maxCount int, budgetBytes *int) error {
	span := storage.Span{Start: firstKey, End: keys.Garbage.GetBound(slices.Concat(c.owner, []byte{0}))}
	view, err := engine.NewView(span)
	if err != nil {
		return err
	}
	defer view.Close()
	entries := view.NewIterator(span, storage.IteratorOptions{})
	key, value := entries.Seek(span.Start)
	for ; key != nil && *budgetBytes >= 0 && len(c.isLive) < maxCount; key, value = entries.Next() {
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
	// lastPassID starts at a value of its own in each store and boot.
	lastPassID uint64
}

// makeRoom drops complete checks while all have over half of maxTotalLocations, and returns the limit for a new one. It spares
// the incomplete ones, because concurrent passes would otherwise keep each other from finishing.
func (l *locationChecks) makeRoom() (maxLocationCount int) {
	totalCount := 0
	for _, c := range l.checks {
		totalCount += len(c.isLive)
	}
	l.checks = slices.DeleteFunc(l.checks, func(c *locationCheck) bool {
		isDropped := totalCount > maxTotalLocations/2 && len(c.unread) == 0
		if isDropped {
			totalCount -= len(c.isLive)
		}
		return isDropped
	})
	return max((maxTotalLocations-totalCount)/2, minCheckedLocations)
}

// checkResult is what one page knows about the locations of a large key.
type checkResult struct {
	// isLive is a copy of that of a check, and nil unless that is complete.
	isLive                   map[uint64]bool
	hasAllEntries, hasFailed bool
	readBytes                int
	passID                   uint64
}

// advance makes one step of a check that covers the entry with garbageKey, whose location has hash.
func (l *locationChecks) advance(e *garbageEncoder, garbageKey []byte, hash uint64) (result checkResult, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	passID := e.progress.passID
	if !e.isResumed() {
		l.lastPassID++
		passID = l.lastPassID
	}
	index := slices.IndexFunc(l.checks, func(c *locationCheck) bool {
		_, isChecked := c.isLive[hash]
		return isChecked && c.passID == passID && bytes.Equal(c.owner, e.owner)
	})
	budgetBytes := e.maxOwnerBytes
	c := &locationCheck{owner: e.owner, passID: passID, isLive: map[uint64]bool{hash: false}}
	if index < 0 {
		err = c.readEntries(e.engine, garbageKey, e.maxReplacedUnixNanoseconds, l.makeRoom(), &budgetBytes)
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
	result = checkResult{hasAllEntries: c.hasAllEntries, hasFailed: c.hasFailed(), readBytes: e.maxOwnerBytes - budgetBytes, passID: passID}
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

// SeedPassIDs takes a number that is unique to the store and its boot, so that the passes over the garbage that this store begins differ from those of others.
func (m *StateMachine) SeedPassIDs(seed uint64) {
	m.locationChecks.mutex.Lock()
	defer m.locationChecks.mutex.Unlock()
	m.locationChecks.lastPassID = seed
}
