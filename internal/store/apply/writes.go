package apply

import (
	"cmp"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// maxFullDiskResultBytes is about the space that any delete takes, with its log entry and its tombstone.
const maxFullDiskResultBytes = 256

// writeEntry is the state of the entry whose writes a batch is applying.
type writeEntry struct {
	evaluation writeop.Evaluation
	// number counts the batch's entries with writes.
	number int
	// anchor and result belong to the current write. result is nil unless the caller has asked for it.
	anchor []byte
	result *wire.WriteResult
	// These are for importhistory.AddDeletes and AddPartialDeletes, if recordsDeletes is set.
	deletedKeys, partlyDeletedKeys [][]byte
	recordsDeletes                 bool
	deleteCount, deletedKeyBytes   int
	// readError is that of a read for an evaluation. It ends the batch.
	readError error

	// These are scratch memory.
	unreturnedResult wire.WriteResult
	key              []byte
}

// applyWrites evaluates the writes of command in order, and completes outcome.
func (b *Batch) applyWrites(outcome *Outcome, command *wire.Command, returnsResults bool) error {
	state, entry := outcome.State, &b.entry
	if b.sectionRange != state.Range {
		b.finishSections()
		b.sectionRange = state.Range
	}
	if err := b.addVersionedKeys(state, command.Writes); err != nil {
		return err
	}
	b.conditions.versioned = state.VersionedBounds
	entry.number++
	entry.evaluation.UnixNanoseconds, entry.evaluation.LastVersion = command.UnixNanoseconds, state.LastVersion
	entry.evaluation.RangeVersion, entry.evaluation.Records = clusterversion.GetRangeVersion(state.Range), (*batchReader)(b)
	entry.evaluation.RecordsLocationsInHeads = command.RecordsLocationsInHeads
	entry.deletedKeys, entry.partlyDeletedKeys = nil, nil
	entry.result, entry.recordsDeletes, entry.deleteCount, entry.deletedKeyBytes = nil, len(state.ImportHistory.GetSpans()) > 0 || state.ImportHistory.GetRestore() != nil, 0, 0
	if returnsResults {
		outcome.Results = b.ResultArena.take(len(command.Writes))
	}
	for index, write := range command.Writes {
		result := &entry.unreturnedResult
		if returnsResults {
			result, entry.result = outcome.Results[index], outcome.Results[index]
		} else {
			*result = wire.WriteResult{}
		}
		if err := b.applyWrite(state, command.Writes[index:], result); err != nil {
			return err
		}
		b.recordResult(write, result)
	}
	state.LastVersion, outcome.DeleteCount, outcome.DeletedKeyBytes = entry.evaluation.LastVersion, entry.deleteCount, entry.deletedKeyBytes
	return b.recordDeletes(state)
}

// recordResult adds the deduplication record of write. On a full disk, a large result of a plain DeleteVersion would take
// as much space as the write frees. If the memory keeps it instead, the record is that of a write whose result has expired.
func (b *Batch) recordResult(write *wire.Write, result *wire.WriteResult) {
	if len(result.Previous) > maxFullDiskResultBytes && writeop.IsPlainVersionDeletion(write) && b.machine.tryBufferResult(write, result.Previous) {
		result = &wire.WriteResult{Code: wire.Code_CODE_DEADLINE_EXCEEDED}
	}
	b.section.Add(write, result)
}

// applyWrite applies the first of writes, and fills result. The others are the rest of its entry.
func (b *Batch) applyWrite(state *wire.RangeState, writes []*wire.Write, result *wire.WriteResult) error {
	entry := &b.entry
	e, cost := &entry.evaluation, getReads(writes[0], b.conditions.versioned)
	entry.anchor, e.Previous, e.HistoryHead, e.MayHaveHistory = writes[0].Key, nil, nil, cost.ReadsHistory
	e.AttachmentHead, e.Attachments = nil, e.Attachments[:0]
	if cost.ReadsPrevious {
		e.Previous = b.takeConditionValue(writes)
	}
	if cost.ReadsHistory {
		e.HistoryHead = b.takeConditionValue(writes)
	}
	if cost.ReadsAttachments {
		e.AttachmentHead = b.takeConditionValue(writes)
		for range writes[0].Arguments.Attachments {
			e.Attachments = append(e.Attachments, b.takeConditionValue(writes))
		}
	}
	imported := writes[0].Arguments.GetImport()
	if imported.GetRun() != nil {
		if err := b.checkImportedWrite(state, imported.Run, result); err != nil || result.Code != wire.Code_CODE_UNSPECIFIED {
			return cmp.Or(entry.readError, err)
		}
	}
	mutations := e.EvaluateWrite(writes[0], result)
	for index := range mutations {
		b.applyMutation(&mutations[index])
		if cost.FreesSpace && mutations[index].Keyspace == keys.Objects {
			entry.deletedKeyBytes += len(mutations[index].Body) // Like a tombstone, a promoted object takes space until a compaction.
		}
	}
	if writes[0].AcknowledgesGarbage && e.RangeVersion >= clusterversion.V6 {
		entry.readError = cmp.Or(entry.readError, b.setImportHistory(state, importhistory.AddCollection(state.ImportHistory, e.UnixNanoseconds)))
	}
	if entry.recordsDeletes && (imported == nil || imported.Run != nil) {
		entry.collectDeletes(writes[0], mutations)
	}
	if imported != nil && result.Code == wire.Code_CODE_UNSPECIFIED {
		b.reclaimGarbage(imported.ReclaimedRevisions)
	}
	e.Reset()
	return entry.readError
}

// takeConditionValue returns the value of the next record that the first of writes depends on.
func (b *Batch) takeConditionValue(writes []*wire.Write) []byte {
	lookup, err := b.conditions.takeLookup(b.machine.engine, writes, b.isNonBlocking)
	if err != nil {
		b.entry.readError = err
		return nil
	}
	value := lookup.Value
	if buffered := b.writes.findWrite(lookup.Key); buffered != nil {
		value = buffered.Value
	}
	b.readBytes += len(value)
	return value
}

// applyMutation stores next, and maintains the range's state that depends on a change of an object.
func (b *Batch) applyMutation(next *writeop.Mutation) {
	entry := &b.entry
	if next.Keyspace != keys.Objects {
		entry.key = append(next.Keyspace.AppendKeyPrefix(entry.key[:0], entry.anchor), next.Suffix...)
		b.storeRecord(entry.key, next)
		return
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
	b.storedBytes += len(key) + len(next.Body)
	return b.writes.addWrite(key, next)
}
