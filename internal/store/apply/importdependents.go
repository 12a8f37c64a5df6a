package apply

import (
	"bytes"
	"errors"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// checksDependentRecords reports whether load skips the keys with a version history, and takes the locations that it stores
// out of the garbage queue. A restore that keeps versions brings both kinds of records itself.
func checksDependentRecords(state *wire.RangeState, load *wire.Import) bool {
	return !load.KeepsVersions && clusterversion.GetRangeVersion(state.Range) >= clusterversion.V6
}

// FindUnusedEnd returns the first key of span with a version history or a garbage record, or else its end. Files can
// neither skip nor delete a record, so those of an import end there.
func (m *StateMachine) FindUnusedEnd(span storage.Span) ([]byte, error) {
	for _, keyspace := range []*keys.Keyspace{keys.History, keys.Garbage} {
		if records := getRecordSpan(keyspace, span); !records.IsEmpty() {
			recordKey, err := m.FindGapEnd(records)
			if err != nil {
				return nil, err
			} else if !bytes.Equal(recordKey, records.End) {
				span.End = keys.GetOwnerKey(recordKey)
			}
		}
	}
	return span.End, nil
}

func getRecordSpan(keyspace *keys.Keyspace, owners storage.Span) storage.Span {
	return storage.Span{Start: keyspace.GetBound(owners.Start), End: keyspace.GetBound(owners.End)}
}

// dependentRecords reads the version histories and the garbage of ascending keys. nil has no records.
type dependentRecords struct {
	view             storage.View
	history, garbage ownerCursor
}

// ownerCursor is at the first record of keyspace whose owner is not below the last argument of seekOwner.
type ownerCursor struct {
	storage.Iterator
	keyspace           *keys.Keyspace
	key, value, prefix []byte
}

func (m *StateMachine) openDependentRecords(owners storage.Span) (*dependentRecords, error) {
	history, garbage := getRecordSpan(keys.History, owners), getRecordSpan(keys.Garbage, owners)
	view, err := m.engine.NewView(garbage, history)
	if err != nil {
		return nil, err
	}
	openCursor := func(keyspace *keys.Keyspace, span storage.Span) ownerCursor {
		c := ownerCursor{Iterator: view.NewIterator(span, storage.IteratorOptions{}), keyspace: keyspace}
		c.key, c.value = c.Seek(span.Start)
		return c
	}
	return &dependentRecords{view, openCursor(keys.History, history), openCursor(keys.Garbage, garbage)}, nil
}

// seekOwner reports whether owner has a record.
func (c *ownerCursor) seekOwner(owner []byte) bool {
	if c.key == nil {
		return false
	}
	if c.prefix = c.keyspace.AppendKeyPrefix(c.prefix[:0], owner); bytes.Compare(c.key, c.prefix) < 0 {
		c.key, c.value = c.Seek(c.prefix)
	}
	return bytes.HasPrefix(c.key, c.prefix)
}

func (d *dependentRecords) hasHistory(key []byte) bool { return d != nil && d.history.seekOwner(key) }

// visitGarbage calls visit for the garbage records of key that refer to the same bytes as the stored value.
func (d *dependentRecords) visitGarbage(key, value []byte, visit func(garbageKey []byte)) {
	if d == nil || !d.garbage.seekOwner(key) {
		return
	}
	id := keys.GetDataID(keys.SplitValue(value))
	for c := &d.garbage; bytes.HasPrefix(c.key, c.prefix); c.key, c.value = c.Next() {
		if removed, _ := keys.DecodeGarbageValue(c.value); keys.GetDataID(keys.SplitValue(removed)) == id {
			visit(c.key)
		}
	}
}

func (d *dependentRecords) close() error {
	if d == nil {
		return nil
	}
	defer d.view.Close()
	return errors.Join(d.history.Close(), d.garbage.Close())
}
