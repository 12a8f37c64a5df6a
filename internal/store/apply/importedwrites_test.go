package apply

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

var importedKey = keys.Encode("bucket", "k")

func newStoreOfVersion(t *testing.T, version clusterversion.Version) *testStore {
	s := newStore(t)
	d := s.states[1].Range
	d.StartKey, d.EndKey, d.StateMachineVersion = []byte(keys.UserStart), []byte(keys.UserEnd), uint32(version)
	return s
}

// applyImport reports whether the range has accepted load.
func (s *testStore) applyImport(load *wire.Import) bool {
	command := &wire.Command{Import: load}
	if load.Generation = s.states[1].Range.Generation; load.Files != nil {
		command.Change = &wire.Change{BaseGeneration: load.Generation, Range: s.states[1].Range}
	}
	outcome := s.applyCommand(1, command)
	require.False(s.t, outcome.IsRejected)
	return !outcome.IsImportRefused
}

func (s *testStore) markBucket(run *wire.ImportRun, kind wire.SpanKind) {
	require.True(s.t, s.applyImport(&wire.Import{Run: run, MarkedSpan: importhistory.NewSpan(nil, kind, importhistory.GetBucketSpan(importedKey))}))
}

func (s *testStore) listGarbageLocations() (locations []string) {
	reader, err := s.NewReader(storage.AllKeys)
	require.NoError(s.t, err)
	defer reader.Close()
	require.NoError(s.t, reader.ScanRaw([]byte(keys.Garbage.Start), []byte(keys.Garbage.End), func(_, garbageValue []byte) {
		value, _ := keys.DecodeGarbageValue(garbageValue)
		locations = append(locations, string(keys.GetLocation(value)))
	}))
	return locations
}

func newImportedPut(imported *wire.ImportedWrite) *wire.Write {
	write := newVersionedPut("k")
	write.Arguments.Import = imported
	return write
}

func newLocatedPut(key, location string) *wire.Write {
	return encodeWrite(key, writeop.EncodePut, &zephyrv1.PutRequest{Location: []byte(location), EnqueuePrevious: true})
}

func newDeletion(key string, versioning zephyrv1.Versioning) *wire.Write {
	return encodeWrite(key, writeop.EncodeDelete, &zephyrv1.DeleteRequest{Versioning: versioning, EnqueuePrevious: true})
}

func TestImportedWriteFollowsNoDeleteThatItCouldUndo(t *testing.T) {
	newAttachmentWrite := func(action zephyrv1.AttachmentAction) *wire.Write {
		return encodeWrite("k", writeop.EncodeWriteAttachments, &zephyrv1.WriteAttachmentsRequest{Attachments: []*zephyrv1.AttachmentWrite{{Name: "n", Action: action}}})
	}
	attach, detach := newAttachmentWrite(zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT), newAttachmentWrite(zephyrv1.AttachmentAction_ATTACHMENT_ACTION_DELETE)
	put := newVersionedPut("k")
	for name, test := range map[string]struct {
		writes              []*wire.Write
		isDelete, isPartial bool
	}{
		"delete":                        {writes: []*wire.Write{newDeletion("k", 0)}, isDelete: true},
		"delete of another key":         {writes: []*wire.Write{newDeletion("j", 0)}},
		"removal of the only version":   {writes: []*wire.Write{put, newVersionDeletion("k", 1)}, isDelete: true},
		"promotion":                     {writes: []*wire.Write{put, put, newVersionDeletion("k", 2)}, isDelete: true},
		"removal of the latest marker":  {writes: []*wire.Write{put, newDeletion("k", enabled), newVersionDeletion("k", 2)}, isDelete: true},
		"removal of an earlier version": {writes: []*wire.Write{put, put, newVersionDeletion("k", 1)}},
		"marker":                        {writes: []*wire.Write{newDeletion("k", enabled)}, isPartial: true},
		"attachment":                    {writes: []*wire.Write{attach}},
		"removal of an attachment":      {writes: []*wire.Write{attach, detach}, isPartial: true},
	} {
		for _, recordsAllDeletes := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", recordsAllDeletes), func(t *testing.T) {
				s, run := newStoreOfVersion(t, clusterversion.V6), &wire.ImportRun{InputId: []byte("input"), Sequence: 1, RecordsAllDeletes: recordsAllDeletes}
				s.markBucket(run, importhistory.Open)
				imported := newImportedPut(&wire.ImportedWrite{Run: run})
				inSameEntry := s.applyWrites(1, append(test.writes, imported)...)[len(test.writes)]
				for _, result := range []*wire.WriteResult{inSameEntry, s.applyWrites(1, imported)[0]} {
					isExcluded := test.isDelete || test.isPartial && recordsAllDeletes
					require.Equal(t, isExcluded, result.ImportRefusal == wire.ImportRefusal_IMPORT_REFUSAL_EXCLUDED)
					require.Equal(t, isExcluded, result.Version == 0)
				}
			})
		}
	}
}

func TestImportedWriteNeedsAnOpenSpan(t *testing.T) {
	s, run := newStoreOfVersion(t, clusterversion.V6), &wire.ImportRun{InputId: []byte("input"), Sequence: 1}
	requireRefusal := func(expected wire.ImportRefusal) {
		t.Helper()
		result := s.applyWrites(1, newImportedPut(&wire.ImportedWrite{Run: run}))[0]
		require.Equal(t, wire.Code_CODE_FAILED_PRECONDITION, result.Code)
		require.Equal(t, expected, result.ImportRefusal)
		require.Empty(t, s.getValue(importedKey))
	}
	requireRefusal(wire.ImportRefusal_IMPORT_REFUSAL_NOT_OPEN)
	s.markBucket(run, importhistory.Open)
	s.markBucket(run, importhistory.Blocked)
	requireRefusal(wire.ImportRefusal_IMPORT_REFUSAL_BLOCKED)
	s.markBucket(run, importhistory.Loaded)
	requireRefusal(wire.ImportRefusal_IMPORT_REFUSAL_EXCLUDED)
	run = &wire.ImportRun{InputId: run.InputId, Round: 1, Sequence: 2}
	s.markBucket(run, importhistory.Open)
	require.True(t, s.applyImport(&wire.Import{Run: &wire.ImportRun{Sequence: 3}, FencesEarlierRuns: true}))
	requireRefusal(wire.ImportRefusal_IMPORT_REFUSAL_NOT_OPEN)
	require.Equal(t, clusterversion.V6, writeop.GetMinVersion(newImportedPut(&wire.ImportedWrite{})))
}

func TestOnlyASuccessfulWriteReclaimsGarbage(t *testing.T) {
	s := newStoreOfVersion(t, clusterversion.V6)
	s.applyWrites(1, newLocatedPut("k", "first"), newLocatedPut("k", "second"), newDeletion("k", 0))
	write := newImportedPut(&wire.ImportedWrite{ReclaimedRevisions: []uint64{1}})
	write.Arguments.IfLatestVersion = new(uint64(7))
	s.applyWrites(1, write)
	require.Equal(t, []string{"first", "second"}, s.listGarbageLocations())
	write.Arguments.IfLatestVersion = new(uint64(0))
	s.applyWrites(1, write)
	require.Equal(t, []string{"second"}, s.listGarbageLocations())
}

func encodeImportedValue(version uint64, location string) []byte {
	return keys.AppendValue(nil, version, 0, keys.AppendBody(nil, &zephyrv1.PutRequest{Location: []byte(location)}))
}

func TestImportedRecordsSkipHistoriesAndReclaimGarbageFromVersion6(t *testing.T) {
	for version, expectedGarbage := range map[clusterversion.Version][]string{clusterversion.V5: {"other", "a", "c"}, clusterversion.V6: {"other", "c"}} {
		s := newStoreOfVersion(t, version)
		s.applyWrites(1, newLocatedPut("a", "other"), newLocatedPut("a", "a"), newDeletion("a", 0), newDeletion("b", enabled),
			newLocatedPut("c", "c"), newLocatedPut("c", "client"))
		load := &wire.Import{}
		for _, key := range []string{"a", "b", "b\x00", "c"} {
			load.LastKey = keys.Encode("bucket", key)
			load.Records = protowire.AppendBytes(protowire.AppendBytes(load.Records, load.LastKey), encodeImportedValue(1, key))
		}
		require.True(t, s.applyImport(load))
		require.NotEmpty(t, s.getValue(keys.Encode("bucket", "a")))
		require.NotEmpty(t, s.getValue(keys.Encode("bucket", "b\x00")))
		require.Equal(t, version == clusterversion.V6, len(s.getValue(keys.Encode("bucket", "b"))) == 0)
		require.Equal(t, expectedGarbage, s.listGarbageLocations())
	}
}

func TestImportedFilesCoverNeitherHistoryNorGarbageFromVersion6(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V5, clusterversion.V6} {
		for _, key := range []string{"j", "k", "k\x00"} {
			for _, writes := range [][]*wire.Write{{newDeletion(key, enabled)}, {newLocatedPut(key, "first"), newDeletion(key, 0)}} {
				s, encoder := newStoreOfVersion(t, version), lsm.NewChunkEncoder(1<<20)
				s.applyWrites(1, writes...)
				upload := s.NewUpload(UploadLabel{ID: 1, RangeID: 1}, GetSpans(s.states[1].Range))
				require.Nil(t, encoder.Add(importedKey, encodeImportedValue(9, "first")))
				require.NoError(t, upload.AddChunk(encoder.Finish()))
				require.NoError(t, upload.Finish())
				isAccepted := s.applyImport(&wire.Import{Files: &wire.ImportedFiles{UploadId: 1, MinVersion: 9, FirstKey: importedKey}, MaxVersion: 9, LastKey: importedKey})
				require.Equal(t, version == clusterversion.V5 || key != "k", isAccepted, "version %d, key %q", version, key)
			}
		}
	}
}

func TestRestoreMarkerIsRefusedAfterAClientsWriteFromVersion6(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V5, clusterversion.V6} {
		load := &wire.Import{Run: &wire.ImportRun{Sequence: 1}, MaxVersion: 100, Restore: &wire.RestoreMarker{Version: 100}}
		s := newStoreOfVersion(t, version)
		s.applyWrites(1, newVersionedPut("k"))
		require.Equal(t, version == clusterversion.V5, s.applyImport(load))

		s = newStoreOfVersion(t, version)
		require.True(t, s.applyImport(load))
		s.applyWrites(1, newLocatedPut("k", "client"))
		require.True(t, s.applyImport(load), "a repetition of the marker")
	}
}

func TestRangeRecordsItsLastCollectionFromVersion6(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V5, clusterversion.V6} {
		s := newStoreOfVersion(t, version)
		for _, unixNanoseconds := range []int64{1e18, 1e18 + 1, 2e18} {
			command := newCommand(encodeWrite("k", writeop.EncodeGarbageAck, &zephyrv1.ObjectVersion{Version: 1}))
			command.UnixNanoseconds = unixNanoseconds
			s.applyCommand(1, command)
			stored, err := s.readStoredState(1)
			require.NoError(t, err)
			require.Equal(t, version == clusterversion.V6, stored.ImportHistory.GetCollectedUntilUnixNanoseconds() > unixNanoseconds)
		}
	}
}

func TestUpgradeRecordsWhatTheEarlierVersionHasNotRecorded(t *testing.T) {
	for _, test := range []struct {
		version                                          clusterversion.Version
		lastVersion                                      uint64
		recordsUpgrade, lacksCopies, lacksVersionImports bool
	}{
		{clusterversion.V4, 1, true, true, false},
		{clusterversion.V5, 0, true, true, false},
		{clusterversion.V5, 1, true, true, true},
		{clusterversion.V5, 1, false, false, false},
		{clusterversion.V6, 1, true, false, false},
	} {
		s := newStoreOfVersion(t, test.version)
		s.states[1].LastVersion = test.lastVersion
		next := s.states[1].Range.CloneVT()
		next.StateMachineVersion = uint32(clusterversion.V6)
		s.applyCommand(1, &wire.Command{Change: &wire.Change{BaseGeneration: next.Generation, Range: next, RecordsUpgrade: test.recordsUpgrade}})
		stored, err := s.readStoredState(1)
		require.NoError(t, err)
		merged := importhistory.Merge(&wire.ImportHistory{}, stored.ImportHistory)
		require.Equal(t, test.lacksCopies, merged.MayLackCopies, "%+v", test)
		require.Equal(t, test.lacksVersionImports, merged.MayLackVersionImports, "%+v", test)
	}
}
