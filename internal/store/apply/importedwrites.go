package apply

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// This file connects ordinary writes with the import history, which records those of clients and guards those of imports.

// collectDeletes notes the current write if an import could undo its mutations.
//
// At version 6 every import leaves a key with a delete marker alone. So a marker needs no record, but the removal of the
// latest version does, even if it promotes another: an import would continue the history from there.
func (entry *writeEntry) collectDeletes(write *wire.Write, mutations []writeop.Mutation) {
	isVersion6 := entry.evaluation.RangeVersion >= clusterversion.V6
	var isDeleted, isPartlyDeleted bool
	for _, mutation := range mutations {
		switch {
		case mutation.Keyspace != keys.Objects:
			isPartlyDeleted = isPartlyDeleted || mutation.Keyspace == keys.Attachments && mutation.IsDelete
		case isVersion6 && write.Arguments.GetVersioning() != zephyrv1.Versioning_VERSIONING_UNSPECIFIED:
			isPartlyDeleted = isPartlyDeleted || mutation.IsDelete
		default:
			isDeleted = isDeleted || mutation.IsDelete || isVersion6 && write.Arguments.GetDeleteVersion() != nil
		}
	}
	if isDeleted {
		entry.deletedKeys = append(entry.deletedKeys, write.Key)
	} else if isPartlyDeleted {
		entry.partlyDeletedKeys = append(entry.partlyDeletedKeys, write.Key)
	}
}

// recordDeletes keeps the unfinished imports of a range from creating the keys that collectDeletes has noted.
func (b *Batch) recordDeletes(state *wire.RangeState) error {
	entry, history := &b.entry, state.ImportHistory
	if len(entry.deletedKeys) > 0 {
		history, entry.deletedKeys = importhistory.AddDeletes(history, entry.deletedKeys), nil
	}
	if len(entry.partlyDeletedKeys) > 0 {
		history, entry.partlyDeletedKeys = importhistory.AddPartialDeletes(history, entry.partlyDeletedKeys), nil
	}
	return b.setImportHistory(state, history)
}

func (b *Batch) setImportHistory(state *wire.RangeState, history *wire.ImportHistory) error {
	if history == state.ImportHistory {
		return nil
	}
	state.ImportHistory = history
	return b.replaceRange(state)
}

// checkImportedWrite sets result if run must not make the current write. It sees the earlier deletes of the entry.
func (b *Batch) checkImportedWrite(state *wire.RangeState, run *wire.ImportRun, result *wire.WriteResult) error {
	err := b.recordDeletes(state)
	if result.ImportRefusal = importhistory.FindRefusal(state.ImportHistory, run, b.entry.anchor); result.ImportRefusal != wire.ImportRefusal_IMPORT_REFUSAL_UNSPECIFIED {
		result.Code = wire.Code_CODE_FAILED_PRECONDITION
	}
	return err
}

// reclaimGarbage deletes the garbage records with revisions under the key of the current write.
func (b *Batch) reclaimGarbage(revisions []uint64) {
	for _, revision := range revisions {
		b.entry.key = keys.AppendGarbageKey(b.entry.key[:0], b.entry.anchor, revision)
		b.storeRecord(b.entry.key, &writeop.Mutation{IsDelete: true})
	}
}

// recordUpgrade notes at the change to version 6 what earlier versions may have done without a record: acknowledge garbage,
// restore a copy of a bucket, and from version 5 on import versions.
func recordUpgrade(state *wire.RangeState, command *wire.Command) {
	previous := clusterversion.GetRangeVersion(state.Range)
	if previous >= clusterversion.V6 || clusterversion.GetRangeVersion(command.Change.Range) < clusterversion.V6 || routing.IsSystem(state.Range) {
		return
	}
	if state.LastVersion > 0 {
		state.ImportHistory = importhistory.AddCollection(state.ImportHistory, command.UnixNanoseconds)
	}
	if command.Change.RecordsUpgrade {
		added := &wire.ImportHistory{MayLackCopies: true, MayLackVersionImports: previous == clusterversion.V5 && state.LastVersion > 0}
		state.ImportHistory = importhistory.Merge(state.ImportHistory, added)
	}
}
