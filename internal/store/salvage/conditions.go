package salvage

import (
	"bytes"
	"errors"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// This file decides the conditions of consecutive entries, although the state lacks the keys of a damaged
// file or of a missed import. A write whose outcome is unknown is skipped, and makes its key unknown.

type verdict int

const (
	verdictUnknown verdict = iota
	verdictApplied
	verdictRefused
)

// loggedKey is what the replay knows about a key that an entry has written, or may have written.
type loggedKey struct {
	// lastWrite is the last one that is known to have applied, or nil.
	lastWrite *zephyrv1.LoggedWrite
	// Unless isUnknown is set, isPresent is the key's true state, and its version is the last of versions.
	isUnknown, isPresent bool
	// isDamaged is set once the replay repeats a stored write of the key, which hides the damage from later reads.
	isDamaged bool
	// hasReplayedDelete is set once a log without range records shows the key's absence, so that the state need not.
	hasReplayedDelete bool
	// versions has those that the key may have had, and that later ones can be mistaken for.
	versions []version
	// putTimes has the times of the puts whose entries lack a counter.
	putTimes []int64
}

func (r *replayer) getLoggedKey(key []byte) *loggedKey {
	logged := r.keys[string(key)]
	if logged == nil {
		logged = &loggedKey{}
		r.keys[string(key)] = logged
	}
	return logged
}

func (k *loggedKey) addVersion(added version) {
	lowest, _ := added.getBounds()
	k.versions = append(slices.DeleteFunc(k.versions, func(earlier version) bool {
		_, highest := earlier.getBounds()
		return highest < lowest
	}), added)
}

// readValue returns the stored value of key, unless a damaged page may have it.
func readValue(engine storage.Engine, key []byte) (value []byte, isDamaged bool, _ error) {
	lookups := []storage.Lookup{{Key: key}}
	_, err := engine.Get(lookups, nil)
	if _, isDamaged = errors.AsType[*storage.SpanError](err); !isDamaged {
		return lookups[0].Value, false, err
	}
	// A scan reads no filter, which may be all that is damaged.
	span := storage.Span{Start: key, End: slices.Concat(key, []byte{0})}
	damaged, err := visitIntactRecords(engine, span, func(_, stored []byte) bool {
		value = bytes.Clone(stored)
		return true
	})
	if err != nil || len(damaged) > 0 {
		return nil, len(damaged) > 0, err
	}
	// Later lookups then end in a memtable or a newer file.
	return value, false, engine.Commit(storage.Batch{Writes: []storage.Write{{Key: key, Value: value, IsDelete: value == nil}}})
}

// readKey returns the state of key, also if no entry has written it.
func (r *replayer) readKey(key []byte) (*loggedKey, error) {
	if logged := r.keys[string(key)]; logged != nil {
		return logged, nil
	}
	value, isDamaged, err := readValue(r.engine, key)
	if len(value) > 0 {
		return &loggedKey{isPresent: true, versions: []version{{base: keys.GetVersion(value)}}}, err
	}
	return &loggedKey{isUnknown: isDamaged || slices.ContainsFunc(r.missedImports, func(span storage.Span) bool { return span.Contains(key) })}, err
}

func isConditional(write *wire.Write) bool {
	return write.IfAbsent || write.IfVersion != 0 && !write.AcknowledgesGarbage
}

// decideCondition assumes that write.IfVersion is a version that the key has had, if it lies in the interval
// of the current one. A client gets it from an answer about that key.
func (r *replayer) decideCondition(write *wire.Write) (verdict, error) {
	if !isConditional(write) {
		return verdictApplied, nil
	}
	logged, err := r.readKey(write.Key)
	switch {
	case err != nil || logged.isUnknown:
		return verdictUnknown, err
	case write.IfAbsent && logged.isPresent, write.IfVersion != 0 && !logged.isPresent:
		return verdictRefused, nil
	case write.IfVersion == 0:
		return verdictApplied, nil
	}
	earlier, current := logged.versions[:len(logged.versions)-1], logged.versions[len(logged.versions)-1]
	switch lowest, highest := current.getBounds(); {
	case !current.mayEqual(write.IfVersion):
		return verdictRefused, nil
	case lowest < highest && slices.ContainsFunc(earlier, func(v version) bool { return v.mayEqual(write.IfVersion) }):
		return verdictUnknown, nil
	}
	current.resolveOffset(write.IfVersion)
	return verdictApplied, nil
}

// decideWrites returns those of writes that the range of c is known to have applied, without their conditions.
func (r *replayer) decideWrites(c *rangeCopy, writes []*wire.Write) (applied []*wire.Write, _ error) {
	for _, write := range writes {
		if write.AcknowledgesGarbage {
			applied = append(applied, write)
			continue
		}
		outcome, err := r.decideCondition(write)
		if err != nil {
			return nil, err
		}
		if outcome == verdictRefused {
			continue
		}
		logged := r.getLoggedKey(write.Key)
		if outcome == verdictApplied {
			applied = append(applied, removeConditions(write, !logged.isUnknown))
		} else {
			r.reportUnknownOutcome(c)
		}
		if logged.isUnknown, logged.isPresent = outcome == verdictUnknown, !write.IsDelete; !write.IsDelete {
			logged.addVersion(c.lastVersion.addCount(1))
			r.advanceVersion(c, c.lastVersion.addCount(1), outcome)
		}
	}
	return applied, nil
}

// removeConditions returns write without its conditions. It enqueues a previous value only if that is known,
// because the bytes of an outdated one may belong to a live object.
func removeConditions(write *wire.Write, isPreviousKnown bool) *wire.Write {
	return &wire.Write{Key: write.Key, IsDelete: write.IsDelete, Body: write.Body, EnqueuePrevious: write.EnqueuePrevious && isPreviousKnown}
}

// advanceVersion records that the range of c has issued issued, or may have done so if outcome is unknown.
func (r *replayer) advanceVersion(c *rangeCopy, issued version, outcome verdict) {
	if outcome == verdictApplied {
		c.lastVersion = getMaxVersion(issued, c.lastVersion)
		return
	}
	lowest, highest := c.lastVersion.getBounds()
	_, highestIssued := issued.getBounds()
	c.lastVersion = newVersionInterval(lowest, max(highest, highestIssued))
	c.skipVersions()
}

// reportUnknownOutcome marks c, of which the replay skips a write or a garbage record.
func (r *replayer) reportUnknownOutcome(c *rangeCopy) {
	if c.lastExact == nil {
		r.reportLoss(c, errors.New("the outcome of a write depends on a key that the disk lacks"))
	}
}
