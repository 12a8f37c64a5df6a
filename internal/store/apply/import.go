package apply

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/fields"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
	"github.com/zephyrline/zephyr/internal/store/versionedkeys"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// ErrUploadMissing means that an entry installs files which this store has not staged. Only a snapshot
// from another replica can advance the range past that entry.
var ErrUploadMissing = errors.New("the store lacks the files of an import")

// VisitImportedRecords calls visit for each record of wire.Import.Records, until one is invalid.
func VisitImportedRecords(records []byte, visit func(key, value []byte)) error {
	reader := fields.Reader{Remaining: records}
	for previousKey := []byte(nil); len(reader.Remaining) > 0; {
		key, value := reader.ReadBytes(), reader.ReadBytes()
		if bytes.Compare(key, previousKey) <= 0 || keys.GetVersion(value) == 0 {
			return errors.New("an imported record is truncated, out of order or without a version")
		}
		visit(key, value)
		previousKey = key
	}
	return nil
}

// refusesRecords reports whether history keeps the run of load from creating any of its records.
func refusesRecords(history *wire.ImportHistory, load *wire.Import) (isRefused bool) {
	if blocked := importhistory.ListBlocked(load.Run, history); len(blocked) > 0 {
		loaded := importhistory.ListLoaded(load.Run, history)
		// The leader has validated the records.
		_ = VisitImportedRecords(load.Records, func(key, _ []byte) { isRefused = isRefused || blocked.Contains(key) && !loaded.Contains(key) })
	}
	return isRefused || importhistory.RefusesOpenSpan(history, load) || importhistory.IsFenced(history, load.Run)
}

// applyImportedRecords creates the keys of load unless it is refused. It must be the only entry of its
// range in the batch.
func (b *Batch) applyImportedRecords(state *wire.RangeState, load *wire.Import) (isRefused bool, err error) {
	isVersion6 := clusterversion.GetRangeVersion(state.Range) >= clusterversion.V6
	if refusesRecords(state.ImportHistory, load) || isVersion6 && importhistory.RefusesMarker(state.ImportHistory, state.LastVersion, load) {
		return true, nil
	}
	if load.Clears {
		return b.applyClearing(state, load)
	}
	if err := b.createImportedKeys(state, load); err != nil || load.Run == nil {
		return false, err
	}
	recordImport(state, load)
	return false, b.putRange(state)
}

// applyClearing deletes what an earlier run has loaded into a closed range. No client has seen it.
func (b *Batch) applyClearing(state *wire.RangeState, load *wire.Import) (isRefused bool, err error) {
	switch {
	case state.Range.RestoringCell == 0:
		return true, nil
	case len(load.Records) > 0:
		return false, VisitImportedRecords(load.Records, func(key, _ []byte) { b.writes.addWrite(key, &writeop.Mutation{IsDelete: true}) })
	}
	state.ImportHistory = &wire.ImportHistory{MinSequence: state.ImportHistory.GetMinSequence(), RestoreSequence: state.ImportHistory.GetRestoreSequence()}
	recordImport(state, load)
	return false, b.putRange(state)
}

// recordImport adds load, which the range has not refused, to state.ImportHistory.
func recordImport(state *wire.RangeState, load *wire.Import) {
	var span storage.Span
	if marked := load.MarkedSpan; marked != nil {
		span = GetSpan(state.Range).Intersect(storage.Span{Start: marked.StartKey, End: marked.EndKey})
	} else if len(load.LastKey) > 0 {
		span = getInclusiveSpan(load.StartKey, load.LastKey)
	}
	state.ImportHistory = importhistory.AddEntry(state.ImportHistory, load, span)
}

// replaceRange is putRange for a change that can occur in every entry. The batch needs only the last of these large records.
func (b *Batch) replaceRange(state *wire.RangeState) error {
	key := encodeLocalKey(kindDescriptor, state.Range.RangeId)
	b.changes.Writes = slices.DeleteFunc(b.changes.Writes, func(write storage.Write) bool { return bytes.Equal(write.Key, key) })
	return b.putRange(state)
}

// createImportedKeys creates the keys of load that neither exist nor have been loaded before, and advances
// state.LastVersion. In an empty span it costs one seek for all keys.
func (b *Batch) createImportedKeys(state *wire.RangeState, load *wire.Import) error {
	baseVersion := state.LastVersion
	if load.KeepsVersions {
		baseVersion = 0
	}
	if state.LastVersion = max(state.LastVersion, load.MaxVersion); len(load.Records) == 0 {
		return nil
	}
	firstKey, _ := protowire.ConsumeBytes(load.Records)
	span := getInclusiveSpan(firstKey, load.LastKey)
	view, err := b.machine.engine.NewView(span)
	if err != nil {
		return err
	}
	defer view.Close()
	existing := view.NewIterator(span, storage.IteratorOptions{})
	existingKey, _ := existing.Seek(firstKey)
	var dependents *dependentRecords
	if checksDependentRecords(state, load) {
		if dependents, err = b.machine.openDependentRecords(span); err != nil {
			return errors.Join(err, existing.Close())
		}
	}

	var next writeop.Mutation
	loaded, versioned := importhistory.ListLoaded(load.Run, state.ImportHistory), versionedkeys.Set(state.VersionedBounds)
	err = VisitImportedRecords(load.Records, func(key, value []byte) {
		if existingKey != nil && bytes.Compare(existingKey, key) < 0 {
			existingKey, _ = existing.Seek(key)
		}
		if !bytes.Equal(existingKey, key) && !loaded.Contains(key) && !dependents.hasHistory(key) {
			dependents.visitGarbage(key, value, func(garbageKey []byte) { b.writes.addWrite(garbageKey, &writeop.Mutation{IsDelete: true}) })
			version := baseVersion + keys.GetVersion(value)
			state.LastVersion = max(state.LastVersion, version, keys.GetRevision(value))
			next.Body = keys.AppendWithVersion(next.Body[:0], value, version)
			b.writes.addWrite(key, &next)
			versioned = versioned.AddRecord(key, value)
		}
	})
	return errors.Join(err, existing.Close(), dependents.close(), b.setVersionedKeys(state, versioned))
}

// applyImportedFiles installs an upload unless a condition fails, durably and without waiting for the
// batch's commit. It must be the only entry of the batch.
func (b *Batch) applyImportedFiles(state *wire.RangeState, command *wire.Command) (isRefused bool, err error) {
	// If the commit has failed after the installation, the conditions would now find the entry's own keys.
	if stored, err := b.machine.readStoredState(state.Range.RangeId); err != nil {
		return false, err
	} else if stored.AppliedPosition == state.AppliedPosition {
		state.Range, state.LastVersion, state.ImportHistory = stored.Range, stored.LastVersion, stored.ImportHistory
		state.VersionedBounds = stored.VersionedBounds
		return false, nil
	}
	load := command.Import
	hasNewVersions := load.KeepsVersions || load.Files.MinVersion > state.LastVersion
	state.Range, state.LastVersion = command.Change.Range, max(state.LastVersion, load.MaxVersion)
	span := getInclusiveSpan(load.Files.FirstKey, load.LastKey)
	gapEnd, err := b.machine.FindGapEnd(span)
	if err == nil && checksDependentRecords(state, load) {
		gapEnd, err = b.machine.FindUnusedEnd(storage.Span{Start: span.Start, End: gapEnd})
	}
	if err != nil {
		return false, err
	}
	isNew := !importhistory.IsFenced(state.ImportHistory, load.Run) && !importhistory.ListLoaded(load.Run, state.ImportHistory).Overlaps(span)
	isNew = isNew && !importhistory.ListBlocked(load.Run, state.ImportHistory).Overlaps(span)
	// A refusal needs no files. A replay may repeat it after they have been deleted.
	if isRefused = !isNew || !hasNewVersions || !bytes.Equal(gapEnd, span.End); !isRefused {
		recordImport(state, load)
		state.VersionedBounds = versionedkeys.Set(state.VersionedBounds).Union(load.Files.VersionedBounds)
		err = b.machine.installUpload(load.Files.UploadId, state)
	}
	return isRefused, errors.Join(err, b.putRange(state))
}

func (m *StateMachine) readStoredState(rangeID uint64) (*wire.RangeState, error) {
	reader, err := m.NewReader(localSpan)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return reader.readRangeState(rangeID)
}

// installUpload adds the files of an upload and stores state, in one durable step.
func (m *StateMachine) installUpload(uploadID uint64, state *wire.RangeState) error {
	upload := m.FindUpload(uploadID)
	if upload == nil {
		return ErrUploadMissing
	}
	var records storage.Batch
	putAppliedRecord(&records, state, nil)
	if err := putDescriptorRecord(&records, state); err != nil {
		return err
	}
	// The files sort below the memtables, whose deletions would hide their keys. And after a crash the
	// applied position must not cover entries whose effects were lost.
	if err := m.engine.Flush(storage.Urgent); err != nil {
		return err
	}
	if err := upload.ingestion.Install([]storage.Span{upload.span}, records.Writes); err != nil {
		return err
	}
	upload.Delete()
	return nil
}

// FindGapEnd returns the first existing key of span, or else its end.
func (m *StateMachine) FindGapEnd(span storage.Span) (end []byte, err error) {
	reader, err := m.NewReader(span)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	end = span.End
	err = reader.visitSpan(span.Start, span.End, func(key, _ []byte) bool {
		end = bytes.Clone(key)
		return false
	})
	return end, err
}

// ReadSpans returns the records below end in the spans that bounds has as ascending pairs of a start and
// an end. end is that of limit, unless the records reach targetBytes first.
func (m *StateMachine) ReadSpans(limit storage.Span, bounds [][]byte, targetBytes int) (records, end []byte, err error) {
	view, err := m.engine.NewView(limit)
	if err != nil {
		return nil, nil, err
	}
	defer view.Close()
	iterator := view.NewIterator(limit, storage.IteratorOptions{ExpectedKeyCount: keys.MaxListKeys})
	for key, value := iterator.Seek(limit.Start); key != nil && len(bounds) >= 2; {
		switch {
		case len(records) >= targetBytes:
			end = bytes.Clone(key)
			return records, end, iterator.Close()
		case bytes.Compare(key, bounds[1]) >= 0:
			bounds = bounds[2:]
		case bytes.Compare(key, bounds[0]) < 0:
			key, value = iterator.Seek(bounds[0])
		default:
			records = protowire.AppendBytes(protowire.AppendBytes(records, key), value)
			key, value = iterator.Next()
		}
	}
	return records, limit.End, iterator.Close()
}

func getInclusiveSpan(firstKey, lastKey []byte) storage.Span {
	return storage.Span{Start: firstKey, End: slices.Concat(lastKey, []byte{0})}
}
