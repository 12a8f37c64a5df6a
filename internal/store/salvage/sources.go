package salvage

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/unproven"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/storage/table"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/store/upgrade"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// This file finds the unproven writes in the logs and on the disks.

// addLog adds the writes of the entries that have not been replaced by committed ones, and that may follow the backup.
func (u *unprovenWrites) addLog(ctx context.Context, rangeID uint64, log *rangeLog) error {
	committed, sortTime := log.getPrefix(log.committed...), int64(math.MinInt64)
	for _, entry := range log.entries {
		command, err := replica.DecodeCommand(&wire.Command{}, entry)
		if err != nil {
			return fmt.Errorf("decode entry %s of range %d: %w", entry.Position, rangeID, err)
		}
		if command == nil || log.isReplaced(entry.Position, committed) {
			continue
		}
		isIncluded := func(part *zephyrv1.BackupPart) bool {
			if part.RangeId == rangeID {
				return uint64(entry.Position) <= part.Position
			}
			return log.hasEndedBefore(command.WitnessEpoch, part.Generation)
		}
		sortTime = max(sortTime, command.UnixNanoseconds)
		err = visitWrites(command, func(key []byte, write unproven.Write) error {
			if isSettled, err := u.isSettled(ctx, key, isIncluded); err != nil || isSettled {
				return err
			}
			u.loggedCount++
			write.Source, write.Time = fmt.Sprintf("entry %s of range %d", entry.Position, rangeID), time.Unix(0, command.UnixNanoseconds).UTC()
			return u.addWrite(key, write, sortTime, [2]uint64{0, u.loggedCount})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// visitWrites visits each write of command with the key of its object. The files of an import are on the disks.
func visitWrites(command *wire.Command, visit func(key []byte, write unproven.Write) error) (err error) {
	for _, logged := range command.Writes {
		write := unproven.Write{Operation: unproven.Delete}
		switch {
		case keys.IsSystem(logged.Key):
			continue
		case writeop.IsAcknowledgement(logged), logged.Arguments.GetWritesOnlyAttachments():
			write.Operation = unproven.Other
			write.RawValue, err = logged.MarshalVT()
		case !logged.IsDelete:
			write, err = unproven.NewPut(logged.Body)
		default:
			write.SourceVersion = string(keys.DecodeVersionFields(logged.Body).SourceVersion)
		}
		if write.Operation != unproven.Other && len(logged.Arguments.GetAttachments()) > 0 && err == nil {
			write.RawValue, err = logged.MarshalVT()
		}
		write.IfAbsent, write.IfVersion = logged.IfAbsent, logged.IfVersion
		if logged.Arguments != nil {
			addArguments(&write, logged.Arguments)
		}
		if err := cmp.Or(err, visit(logged.Key, write)); err != nil {
			return err
		}
	}
	if command.GetImport().GetClears() { // Its records are those of another backup.
		return nil
	}
	recordsErr := apply.VisitImportedRecords(command.GetImport().GetRecords(), func(key, value []byte) {
		ownerKey, write, decodeErr := describeRecord(key, value, false)
		write.IfAbsent, write.Version, write.Revision = true, 0, 0
		err = cmp.Or(err, decodeErr, visit(ownerKey, write))
	})
	return cmp.Or(err, recordsErr)
}

func addArguments(write *unproven.Write, arguments *wire.WriteArguments) {
	write.HasAttachments, write.IfLatestVersion = len(arguments.Attachments) > 0, arguments.IfLatestVersion
	write.IfExists, write.IfRevision, write.IfChecksum, write.IfLocation = arguments.IfExists, arguments.IfRevision, arguments.IfChecksum, arguments.IfLocation
	if arguments.ModifiedUnixNanoseconds != nil {
		write.ModifiedAt = time.Unix(0, *arguments.ModifiedUnixNanoseconds).UTC()
	}
	if arguments.Versioning != zephyrv1.Versioning_VERSIONING_UNSPECIFIED {
		write.Versioning = arguments.Versioning.String()
	}
	if selector := cmp.Or(arguments.DeleteVersion, arguments.Update.GetSelector()); selector != nil {
		write.Operation = unproven.DeleteVersion
		write.Version, write.NullVersion, write.SourceVersion = selector.Version, selector.NullVersion, string(selector.SourceVersion)
	}
	if update := arguments.Update; update != nil {
		write.Operation = unproven.Update
		write.Location, write.Attributes, write.RemoveMetadata = update.Location, update.Attributes, writeop.ListRemovedNames(update)
	}
}

// describeRecord returns a stored record of any keyspace as a write, with the key of its object.
func describeRecord(key, value []byte, isDelete bool) (ownerKey []byte, write unproven.Write, err error) {
	switch {
	case keys.FindKeyspace(key) != keys.Objects:
		return keys.GetOwnerKey(key), unproven.Write{Operation: unproven.Other, RawKey: key, RawValue: value}, nil
	case isDelete:
		return key, unproven.Write{Operation: unproven.Delete, IsUnordered: true}, nil
	}
	write, err = unproven.NewPut(value)
	return key, write, err
}

// addDisk adds the records of d that belong to no known position, or that no read of its engine reaches.
func (u *unprovenWrites) addDisk(ctx context.Context, fs vfs.FS, d *disk) error {
	// state, unless it is nil, is the one that the record belongs to, or a later one.
	addRecord := func(key, value []byte, isDelete bool, state *wire.RangeState) error {
		if string(key) < keys.UserStart || !keys.FindKeyspace(key).IsBackedUp {
			return nil
		}
		ownerKey, write, err := describeRecord(key, value, isDelete)
		isIncluded := func(part *zephyrv1.BackupPart) bool {
			// Each later write of the key gets a revision above the counter.
			return write.Version != 0 && write.GetRevision() <= part.LastVersion-part.SkippedVersionCount ||
				state != nil && compareState(state, part.Generation, part.Position) <= 0 && (write.Operation != unproven.Other || !part.LacksGarbage)
		}
		if err := cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
		if isSettled, err := u.isSettled(ctx, ownerKey, isIncluded); err != nil || isSettled {
			return err
		}
		write.Source = d.path
		sortTime := int64(math.MaxInt64)
		if !write.Time.IsZero() {
			sortTime = write.Time.UnixNano()
		}
		return u.addWrite(ownerKey, write, sortTime, [2]uint64{1 + write.GetRevision(), xxh3.HashSeed(value, xxh3.Hash(key))})
	}
	for _, span := range u.listUnexportedSpans(d) {
		if _, err := d.visitRecords(span.Span, span.state, func(key, value []byte) error { return addRecord(key, value, false, span.state) }); err != nil {
			return err
		}
	}
	return d.visitTableFiles(fs, addRecord)
}

// listUnexportedSpans returns the spans in the engine of d that may have readable records which the backup lacks.
func (u *unprovenWrites) listUnexportedSpans(d *disk) (spans []storedSpan) {
	if d.engine == nil {
		return nil
	}
	if d.lacksRangeRecords {
		return []storedSpan{{Span: storage.Span{Start: []byte(keys.UserStart), End: storage.AllKeys.End}}}
	}
	for _, damaged := range d.damagedSpans { // Damage in one keyspace keeps the same keys of the others from being exported.
		owners := apply.GetOwnerSpan(damaged.Span)
		for _, keyspace := range keys.Keyspaces {
			spans = append(spans, storedSpan{storage.Span{Start: keyspace.GetBound(owners.Start), End: keyspace.GetBound(owners.End)}, damaged.state})
		}
	}
	for _, part := range u.partsLackingQueues {
		for _, queue := range keys.Queues {
			spans = append(spans, storedSpan{Span: backup.GetEngineSpan(part, queue)})
		}
	}
	return spans
}

// visitTableFiles visits the intact pages of the original files, within damagedSpans. It visits all those of the
// files that the manifest lacks: they are staged for an import, or the manifest is lost or old.
func (d *disk) visitTableFiles(fs vfs.FS, visit func(key, value []byte, isDelete bool, state *wire.RangeState) error) error {
	visitUnlisted := func(key, value []byte, isDelete bool) error {
		if isDelete && d.damage == nil { // A crash has left the file, whose deletions are in other files or in the log.
			return nil
		}
		return visit(key, value, isDelete, nil)
	}
	directory := filepath.Join(d.path, upgrade.StateDirectoryName)
	files, err := lsm.ListTableFiles(fs, directory)
	if err == nil { // Disk format 1 takes a truncated manifest for an older one.
		err = upgrade.VisitIntactRecords(fs, directory, visitUnlisted)
	}
	for index := 0; index < len(files) && err == nil; index++ {
		file := files[index]
		if file.Metadata == nil || d.engine == nil {
			err = table.VisitIntactPages(fs, file.Path, file.Metadata, visitUnlisted)
			continue
		}
		fileSpan := storage.Span{Start: file.Metadata.FirstKey, End: slices.Concat(file.Metadata.LastKey, []byte{0})}
		spans := slices.DeleteFunc(slices.Clone(d.damagedSpans), func(span storedSpan) bool { return !span.Overlaps(fileSpan) })
		if len(spans) == 0 {
			continue
		}
		err = table.VisitIntactPages(fs, file.Path, file.Metadata, func(key, value []byte, isDelete bool) error {
			if index := slices.IndexFunc(spans, func(span storedSpan) bool { return span.Contains(key) }); index >= 0 {
				return visit(key, value, isDelete, spans[index].state)
			}
			return nil
		})
	}
	return err
}
