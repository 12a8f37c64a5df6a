package apply

import (
	"bytes"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// writeEntry is the state of the entry whose writes a batch is applying.
type writeEntry struct {
	evaluation writeop.Evaluation
	// number counts the batch's entries with writes.
	number int
	// anchor and result belong to the current write. result is nil unless the caller has asked for it.
	anchor []byte
	result *wire.WriteResult
	// deletedKeys has the keys of the deleted objects, if recordsDeletes is set.
	deletedKeys                  [][]byte
	recordsDeletes               bool
	deleteCount, deletedKeyBytes int

	// These are scratch memory.
	unreturnedResult wire.WriteResult
	key, value       []byte
}

// applyWrites evaluates the writes of command in order, and completes outcome.
func (b *Batch) applyWrites(outcome *Outcome, command *wire.Command, returnsResults bool) error {
	state, entry := outcome.State, &b.entry
	if b.sectionRangeID != state.Range.RangeId {
		b.blob, b.sectionRangeID = b.section.Finish(b.blob), state.Range.RangeId
	}
	entry.number++
	entry.evaluation.UnixNanoseconds, entry.evaluation.LastVersion = command.UnixNanoseconds, state.LastVersion
	entry.evaluation.RangeVersion = clusterversion.GetRangeVersion(state.Range)
	entry.result, entry.deletedKeys, entry.recordsDeletes, entry.deleteCount, entry.deletedKeyBytes = nil, nil, state.ImportHistory != nil, 0, 0
	var results []wire.WriteResult
	if returnsResults {
		outcome.Results, results = make([]*wire.WriteResult, len(command.Writes)), make([]wire.WriteResult, len(command.Writes))
	}
	for index, write := range command.Writes {
		result := &entry.unreturnedResult
		if returnsResults {
			result = &results[index]
			outcome.Results[index], entry.result = result, result
		} else {
			*result = wire.WriteResult{}
		}
		if err := b.applyWrite(command.Writes[index:], result); err != nil {
			return err
		}
		b.section.Add(write, result)
	}
	state.LastVersion, outcome.DeleteCount, outcome.DeletedKeyBytes = entry.evaluation.LastVersion, entry.deleteCount, entry.deletedKeyBytes
	if len(entry.deletedKeys) > 0 {
		return b.recordDeletes(state, entry.deletedKeys)
	}
	return nil
}

// applyWrite applies the first of writes, and fills result. The others are the rest of its entry.
func (b *Batch) applyWrite(writes []*wire.Write, result *wire.WriteResult) error {
	operation, entry := writeop.Decode(writes[0]), &b.entry
	var previous []byte
	if operation.GetCost().ReadsPrevious {
		var err error
		previous, err = b.conditions.takeValue(b.machine.engine, writes, b.isNonBlocking)
		if err != nil {
			return err
		}
		if buffered := b.writes.findWrite(writes[0].Key); buffered != nil {
			previous = buffered.Value
		}
		b.readBytes += len(previous)
	}
	entry.anchor, entry.evaluation.Previous = writes[0].Key, previous
	mutations := operation.Evaluate(&entry.evaluation, result)
	for index := range mutations {
		b.applyMutation(previous, &mutations[index])
	}
	return nil
}

// applyMutation stores next, and maintains everything that depends on a change of an object. previous is the
// object at the anchor before the operation, if the operation reads it.
func (b *Batch) applyMutation(previous []byte, next *writeop.Mutation) {
	entry := &b.entry
	if next.Keyspace != keys.Objects {
		entry.key = append(next.Keyspace.AppendKeyPrefix(entry.key[:0], entry.anchor), next.Suffix...)
		b.storeRecord(entry.key, next)
		return
	}
	if next.EnqueuesPrevious && becomesGarbage(previous, next) {
		entry.key = keys.AppendGarbageKey(entry.key[:0], entry.anchor, keys.GetRevision(previous))
		entry.value = keys.AppendGarbageValue(entry.value[:0], previous, entry.evaluation.UnixNanoseconds)
		b.storeRecord(entry.key, &writeop.Mutation{Body: entry.value})
	}
	if next.IsDelete && entry.recordsDeletes {
		entry.deletedKeys = append(entry.deletedKeys, entry.anchor)
	}
	buffered := b.storeRecord(entry.anchor, next)
	if entry.result != nil {
		if buffered.entryNumber == entry.number {
			buffered.result.IsFinal = false
		}
		entry.result.IsFinal = true
		buffered.result, buffered.entryNumber = entry.result, entry.number
	}
}

func (b *Batch) storeRecord(key []byte, next *writeop.Mutation) *bufferedWrite {
	if next.IsDelete {
		b.entry.deleteCount++
		b.entry.deletedKeyBytes += len(key)
	}
	return b.writes.addWrite(key, next)
}

// becomesGarbage reports whether previous is an object to whose bytes next leaves no reference.
func becomesGarbage(previous []byte, next *writeop.Mutation) bool {
	location := keys.GetLocation(previous)
	keepsLocation := len(location) > 0 && bytes.Equal(location, keys.GetLocation(next.Body))
	return len(previous) > 0 && !keepsLocation
}
