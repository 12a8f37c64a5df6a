package salvage

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// This file replays the entries of imports, which are conditional on the absence of their keys.

// applyImportedRecords creates the records of load whose keys are known to be absent.
func (r *replayer) applyImportedRecords(c *rangeCopy, position routing.Position, load *wire.Import, unixNanoseconds int64) error {
	var batch storage.Batch
	records, history := load.Records, c.state.ImportHistory
	if apply.RefusesRecords(history, load) {
		return r.commitEntry(c, position, nil)
	}
	base, loaded := c.lastVersion, importhistory.ListLoaded(load.Run, history)
	if load.KeepsVersions {
		base = version{}
	}
	// highest has the highest version of a record for each verdict.
	var highest [verdictRefused]uint64
	var readErr error
	err := apply.VisitImportedRecords(records, func(key, value []byte) {
		logged, err := r.readKey(key)
		if readErr = cmp.Or(readErr, err); err != nil || loaded.Contains(key) || logged.isPresent && !logged.isUnknown {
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
		return err
	}
	r.advanceVersion(c, getMaxVersion(base.addCount(highest[verdictApplied]), version{base: load.MaxVersion}), verdictApplied)
	if highest[verdictUnknown] > highest[verdictApplied] {
		r.advanceVersion(c, base.addCount(highest[verdictUnknown]), verdictUnknown)
	}

	storedBase := c.state.LastVersion
	if load.KeepsVersions {
		storedBase = 0
	}
	load.Records, load.MaxVersion = nil, max(load.MaxVersion, storedBase+highest[verdictApplied])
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
			}
			return err
		}
	}
	r.reportLoss(c, err)
	r.missedImports = append(r.missedImports, span)
	for key, logged := range r.keys {
		logged.isUnknown = logged.isUnknown || !logged.isPresent && span.Contains([]byte(key))
	}
	// The later entries need only the descriptor and the versions of the import.
	c.state.LastVersion = max(c.state.LastVersion, load.MaxVersion)
	return r.commitEntry(c, position, &wire.Command{Change: command.Change})
}
