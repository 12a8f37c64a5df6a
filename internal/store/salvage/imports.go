package salvage

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// This file replays the entries of imports, which are conditional on the absence of their keys.

// decideImportedRecords returns the records of load that the range of c is known to have created, and the highest
// of their versions. It requires that the history of c does not refuse load. isSkipped accepts further keys to omit.
func (r *replayer) decideImportedRecords(c *rangeCopy, load *wire.Import, isSkipped func(key []byte) bool) (batch storage.Batch, highestVersion uint64, _ error) {
	base, loaded := c.lastVersion, importhistory.ListLoaded(load.Run, c.state.ImportHistory)
	if load.KeepsVersions {
		base = version{}
	}
	// highest has the highest version of a record for each verdict.
	var highest [verdictRefused]uint64
	var readErr error
	err := apply.VisitImportedRecords(load.Records, func(key, value []byte) {
		logged, err := r.readKey(key)
		if readErr = cmp.Or(readErr, err); err != nil || loaded.Contains(key) || isSkipped(key) || logged.isPresent && !logged.isUnknown {
			return
		}
		outcome := verdictUnknown
		if !logged.isUnknown {
			outcome = verdictApplied
			batch.Set(key, value)
		} else {
			r.reportUnknownOutcome(c)
		}
		r.keys[string(key)], logged.isPresent, highest[outcome] = logged, true, max(highest[outcome], keys.GetVersion(value))
		logged.addVersion(base.addCount(keys.GetVersion(value)))
	})
	if err := errors.Join(err, readErr); err != nil {
		return batch, 0, err
	}
	r.advanceVersion(c, getMaxVersion(base.addCount(highest[verdictApplied]), version{base: load.MaxVersion}), verdictApplied)
	if highest[verdictUnknown] > highest[verdictApplied] {
		r.advanceVersion(c, base.addCount(highest[verdictUnknown]), verdictUnknown)
	}
	return batch, highest[verdictApplied], nil
}

// applyImportedRecords creates the records of load whose keys are known to be absent.
func (r *replayer) applyImportedRecords(c *rangeCopy, position routing.Position, load *wire.Import, unixNanoseconds int64) error {
	if apply.RefusesRecords(c.state.ImportHistory, load) {
		return r.commitEntry(c, position, nil)
	}
	batch, highestVersion, err := r.decideImportedRecords(c, load, func([]byte) bool { return false })
	if err != nil {
		return err
	}
	storedBase := c.state.LastVersion
	if load.KeepsVersions {
		storedBase = 0
	}
	load.Records, load.MaxVersion = nil, max(load.MaxVersion, storedBase+highestVersion)
	if err := r.commitEntry(c, position, &wire.Command{Import: load}); err != nil {
		return err
	}
	for index := range batch.Writes {
		write := &batch.Writes[index]
		write.Value = keys.AppendWithVersion(nil, write.Value, storedBase+keys.GetVersion(write.Value))
		r.keys[string(write.Key)].lastWrite = &zephyrv1.LoggedWrite{Key: write.Key, Value: write.Value, Position: c.getPosition(), UnixNanoseconds: unixNanoseconds}
	}
	return r.engine.Commit(batch)
}

// getUploadSpan returns the keys of the files of load.
func getUploadSpan(load *wire.Import) storage.Span {
	return storage.Span{Start: load.Files.FirstKey, End: slices.Concat(load.LastKey, []byte{0})}
}

// applyImportedFiles installs the upload of command if the store has it, and its conditions are known to hold.
func (r *replayer) applyImportedFiles(c *rangeCopy, position routing.Position, command *wire.Command) error {
	load := command.Import
	span := getUploadSpan(load)
	lowest, highest := c.lastVersion.getBounds()
	hasUnknownKeys := slices.ContainsFunc(r.missedImports, span.Overlaps)
	for key, logged := range r.keys {
		hasUnknownKeys = hasUnknownKeys || logged.isUnknown && span.Contains([]byte(key))
	}
	r.advanceVersion(c, version{base: load.MaxVersion}, verdictApplied)

	err := errors.New("the outcome of an import depends on keys or versions that the disk lacks")
	if !hasUnknownKeys && (load.KeepsVersions || load.Files.MinVersion <= lowest || load.Files.MinVersion > highest) {
		// The stored counter is too high after skipped versions.
		load.KeepsVersions = load.KeepsVersions || load.Files.MinVersion > highest
		var outcome apply.Outcome
		outcome, err = r.commitCommand(c, position, command, nil)
		if _, isDamage := errors.AsType[*storage.SpanError](err); !isDamage && !errors.Is(err, apply.ErrUploadMissing) {
			if !outcome.IsImportRefused {
				maps.DeleteFunc(r.keys, func(key string, _ *loggedKey) bool { return span.Contains([]byte(key)) })
				r.installedUploads = append(r.installedUploads, load)
			}
			return err
		}
	}
	r.reportLoss(c, err)
	r.addMissedImport(span)
	// The later entries need only the descriptor and the versions of the import.
	c.state.LastVersion = max(c.state.LastVersion, load.MaxVersion)
	return r.commitEntry(c, position, &wire.Command{Change: command.Change})
}

// addMissedImport makes the absent keys of span unknown.
func (r *replayer) addMissedImport(span storage.Span) {
	r.missedImports = append(r.missedImports, span)
	for key, logged := range r.keys {
		logged.isUnknown = logged.isUnknown || !logged.isPresent && span.Contains([]byte(key))
	}
}

// removeRefusedUploads leaves only the versions of each upload that the range is known to have refused. That is so
// if the same import later sends records from within its span, because the importer skips the loaded keys.
func removeRefusedUploads(commands []remainingCommand) {
	var uploads []*wire.Import
	for _, command := range commands {
		load := command.Import
		if load.GetFiles() != nil {
			uploads = append(uploads, load)
		}
		firstKey, _ := protowire.ConsumeBytes(load.GetRecords())
		for _, upload := range uploads {
			if firstKey != nil && upload.Files != nil && getUploadSpan(upload).Contains(firstKey) &&
				bytes.Equal(upload.Run.GetInputId(), load.Run.GetInputId()) && upload.Run.GetRound() == load.Run.GetRound() {
				upload.Files, upload.Run = nil, nil
			}
		}
	}
}

// decideRemainingImport returns the records that command, which the state lacks, is known to have created.
//
// Without descriptors, the history has only what the log shows. A record is then assumed to be created unless the
// log has a delete of its key, because the importer sends no key that was loaded or deleted when its run began.
func (r *replayer) decideRemainingImport(command remainingCommand) ([]storage.Write, error) {
	load, counter := command.Import, r.counters[command.position.RangeId]
	if counter == nil || apply.RefusesRecords(counter.state.ImportHistory, load) {
		return nil, nil
	}
	// If the entry that has opened a key precedes the log, then the range has recorded every logged delete of it.
	opened := importhistory.ListSpans(load.Run, []*wire.ImportHistory{counter.state.ImportHistory}, importhistory.Open)
	isSkipped := func(key []byte) bool {
		logged := r.keys[string(key)]
		return r.copies[0] != nil && load.Run.GetDropsWholeInputs() && logged != nil && logged.lastWrite != nil && !opened.Contains(key)
	}
	if load.Files != nil {
		return nil, r.installRemainingUpload(counter, command, isSkipped)
	}
	batch, _, err := r.decideImportedRecords(counter, load, isSkipped)
	return batch.Writes, err
}

// installRemainingUpload is applyImportedFiles for a range with damaged records. The range has refused the upload
// if isSkipped accepts a key in its span.
func (r *replayer) installRemainingUpload(counter *rangeCopy, command remainingCommand, isSkipped func(key []byte) bool) error {
	load, span := command.Import, getUploadSpan(command.Import)
	isMissed := r.machine.FindUpload(load.Files.UploadId) == nil
	for key := range r.keys {
		isMissed = isMissed || span.Contains([]byte(key)) && isSkipped([]byte(key))
	}
	defer r.advanceVersion(counter, version{base: load.MaxVersion}, verdictApplied)
	if isMissed {
		r.addMissedImport(span)
		return nil
	}
	// If the true counter is too high for the upload, then the importer sends the same objects again.
	lastVersion, _ := counter.lastVersion.getBounds()
	c := newRangeCopy(&wire.RangeState{
		Range: command.Change.Range.CloneVT(), AppliedPosition: command.position.Position - 1, LastVersion: lastVersion, ImportHistory: counter.state.ImportHistory,
	})
	c.state.Range.Generation = command.Change.BaseGeneration
	if err := r.replaceRangeRecords(c.state); err != nil {
		return err
	}
	err := r.applyImportedFiles(c, routing.Position(command.position.Position), command.Command)
	counter.state.ImportHistory = c.state.ImportHistory
	return err
}

// replaceRangeRecords lets an installation read the records of state, which a damaged file may cover.
func (r *replayer) replaceRangeRecords(state *wire.RangeState) error {
	localSpan := storage.Span{Start: []byte{keys.LocalPrefix}, End: []byte{keys.LocalPrefix + 1}}
	if err := errors.Join(r.engine.Commit(storage.Batch{DeletedSpans: []storage.Span{localSpan}}), r.engine.Flush(storage.Urgent)); err != nil {
		return err
	}
	batch := r.machine.NewBatch()
	batch.CreateRange(state)
	return batch.Commit()
}

// applyRemainingImport adds the records that command has created to the one of copies that has their key.
func (r *replayer) applyRemainingImport(copies []*rangeCopy, command remainingCommand) error {
	records, err := r.decideRemainingImport(command)
	if err != nil {
		return err
	}
	for _, c := range copies {
		if c.skipVersions(); command.Import.MaxVersion > 0 {
			c.state.LastVersion = max(c.state.LastVersion, command.Import.MaxVersion+lostVersionCount)
		}
	}
	var batch storage.Batch
	for _, record := range records {
		c := findCopy(copies, record.Key)
		if c == nil || command.isObsolete(c.state.Range) {
			continue
		}
		if !command.Import.KeepsVersions {
			c.state.LastVersion += keys.GetVersion(record.Value)
			record.Value = keys.AppendWithVersion(nil, record.Value, c.state.LastVersion)
		}
		batch.Set(record.Key, record.Value)
		logged := r.newLoggedWrite(c, command, record.Key, nil)
		logged.Value, logged.UnixNanoseconds, r.keys[string(record.Key)].lastWrite = record.Value, command.sortTime, logged
	}
	return r.engine.Commit(batch)
}
