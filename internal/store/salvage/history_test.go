package salvage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/storage/table"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

const historyMemoryBytes, historyReplicaID = 1 << 20, 2

// history is the sequence of entries that the ranges of a cell commit. It builds the disk of a store from any prefix.
type history struct {
	t      *testing.T
	events []historyEvent
	// current has applied all events.
	current *testStore
	// builtDisks has the results of buildDisk, which takes longer than a salvage.
	builtDisks map[diskLayout]*vfs.MemFS
	// omitsGenerations makes the entries those of disk format 3, without Generation and LastVersion.
	omitsGenerations bool
	// maxUnappliedCount is the number of consecutive writes of a range that its leader proposes behind an unapplied one.
	maxUnappliedCount uint64
	// uncommittedCount is the number of last events of a log that lie beyond its commit index.
	uncommittedCount int
	// minTerm is the lowest term of the next entries.
	minTerm uint64
	// timeOffset is added to the times of the next entries, and rangeIDOffset to the IDs of the next ranges, in events.
	timeOffset, rangeIDOffset int
	// hasUpload gives each disk the files of newMissedImport.
	hasUpload bool
	// hasEarlierReplica gives each disk the tombstone of an earlier replica of the first range.
	hasEarlierReplica bool
}

// historyEvent is an entry, or the removal of the store's replica if command is nil.
type historyEvent struct {
	rangeID  uint64
	position routing.Position
	command  *wire.Command
}

type testStore struct {
	engine  storage.Engine
	machine *apply.StateMachine
	ranges  map[uint64]*wire.RangeState
}

func newTestStore(t *testing.T, fs vfs.FS) *testStore {
	engine, err := lsm.Open(storage.Options{FS: fs, Directory: "/state", MemoryBytes: historyMemoryBytes, DisableMerges: true})
	require.NoError(t, err)
	machine, err := apply.New(engine)
	require.NoError(t, err)
	first, batch := &wire.RangeState{Range: newFirstRange(), AppliedPosition: uint64(routing.InitialPosition)}, machine.NewBatch()
	batch.CreateRange(first)
	require.NoError(t, batch.Commit())
	return &testStore{engine, machine, map[uint64]*wire.RangeState{first.Range.RangeId: first}}
}

func (s *testStore) applyEvent(t *testing.T, event historyEvent) {
	batch, absorbedID := s.machine.NewBatch(), event.command.GetChange().GetAbsorbed().GetRangeId()
	if event.command == nil {
		batch.DestroyRange(s.ranges[event.rangeID].Range, historyReplicaID, true)
		delete(s.ranges, event.rangeID)
	} else {
		outcome, err := batch.Apply(s.ranges[event.rangeID], event.position, event.command, s.ranges[absorbedID], false)
		require.NoError(t, err)
		require.False(t, outcome.IsRejected)
		delete(s.ranges, absorbedID)
		for _, state := range append(outcome.Children, outcome.State) {
			s.ranges[state.Range.RangeId] = state
		}
	}
	require.NoError(t, batch.Commit())
}

// stageUpload stages the objects m1 and m9, of size 7.
func (s *testStore) stageUpload(t *testing.T) {
	upload, encoder := s.machine.NewUpload(apply.UploadLabel{ID: 1, RangeID: routing.FirstUserRangeID}, apply.GetSpans(newFirstRange())), lsm.NewChunkEncoder(1<<10)
	for _, name := range []string{"m1", "m9"} {
		require.Nil(t, encoder.Add(encodeKey(name), keys.AppendValue(nil, 100, 0, newPut(name, 7).Body)))
	}
	require.NoError(t, upload.AddChunk(encoder.Finish()))
	require.NoError(t, upload.Finish())
}

func newHistory(t *testing.T) *history {
	h := &history{t: t, current: newTestStore(t, vfs.NewMem()), builtDisks: map[diskLayout]*vfs.MemFS{}}
	t.Cleanup(func() { require.NoError(t, h.current.engine.Close()) })
	return h
}

// runWithEachLogFormat runs test with the entries of disk formats 3 and 4.
func runWithEachLogFormat(t *testing.T, test func(t *testing.T, h *history)) {
	for _, format := range []int{3, 4} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			h := newHistory(t)
			h.omitsGenerations = format == 3
			test(t, h)
		})
	}
}

// findRange returns nil if the range of key has been removed.
func (h *history) findRange(key []byte) *wire.Descriptor {
	for _, state := range h.current.ranges {
		if routing.ContainsKey(state.Range, key) {
			return state.Range
		}
	}
	return nil
}

func (h *history) addEvent(key []byte, command *wire.Command) {
	rangeID := h.findRange(key).RangeId
	applied := routing.Position(h.current.ranges[rangeID].AppliedPosition)
	event := historyEvent{rangeID, routing.NewPosition(max(applied.Term(), h.minTerm), applied.Index()+1), command}
	if command != nil {
		if command.UnixNanoseconds = int64(len(h.events)+1+h.timeOffset) * 1000; !h.omitsGenerations {
			h.setProposerState(rangeID, command)
		}
	}
	h.events = append(h.events, event)
	h.current.applyEvent(h.t, event)
}

func (h *history) setProposerState(rangeID uint64, command *wire.Command) {
	state := h.current.ranges[rangeID]
	command.Generation, command.LastVersion = state.Range.Generation, state.LastVersion
	for _, event := range slices.Backward(h.events) {
		if previous := event.command; event.rangeID == rangeID {
			if previous.Writes != nil && previous.UnappliedEntryCount < h.maxUnappliedCount {
				command.LastVersion, command.UnappliedEntryCount = previous.LastVersion, previous.UnappliedEntryCount+1
			}
			return
		}
	}
}

func (h *history) addWrites(writes ...*wire.Write) {
	for _, write := range writes {
		h.addEvent(write.Key, newEntry(write))
	}
}

func encodeKey(name string) []byte { return keys.Encode("bucket", name) }

func (h *history) getVersion(name string) uint64 {
	value, _, err := readValue(h.current.engine, encodeKey(name))
	require.NoError(h.t, err)
	return keys.GetVersion(value)
}

func newImportRun(round uint64) *wire.ImportRun {
	return &wire.ImportRun{InputId: []byte("input"), Round: round, Sequence: round + 1, DropsWholeInputs: true}
}

// markImport marks the whole range of name.
func (h *history) markImport(run *wire.ImportRun, kind wire.SpanKind, name string) {
	d := h.findRange(encodeKey(name))
	h.addEvent(d.StartKey, &wire.Command{Import: &wire.Import{Generation: d.Generation, Run: run, MarkedSpan: importhistory.NewSpan(nil, kind, apply.GetSpan(d))}})
}

func (h *history) importRecords(run *wire.ImportRun, names ...string) {
	key := encodeKey(names[0])
	command := newImportEntry(h.findRange(key).Generation, names...)
	command.Import.Run, command.Import.StartKey = run, key
	h.addEvent(key, command)
}

func newChange(d *wire.Descriptor) *wire.Change {
	change := &wire.Change{BaseGeneration: d.Generation, Range: d.CloneVT()}
	change.Range.Generation++
	return change
}

func (h *history) splitRange(name string) {
	key := encodeKey(name)
	change := newChange(h.findRange(key))
	child := change.Range.CloneVT()
	child.RangeId, child.StartKey = routing.FirstUserRangeID+1+uint64(len(h.events)+h.rangeIDOffset), key
	change.Range.EndKey, change.Children = key, []*wire.Descriptor{child}
	h.addEvent(key, &wire.Command{Change: change})
}

// mergeRanges lets the range of name absorb its right neighbour.
func (h *history) mergeRanges(name string) {
	merge := newChange(h.findRange(encodeKey(name)))
	freeze := newChange(h.findRange(merge.Range.EndKey))
	freeze.Range.FrozenFor = &wire.MergeIntent{}
	h.addEvent(freeze.Range.StartKey, &wire.Command{Change: freeze})
	merge.Absorbed, merge.Range.EndKey, merge.Range.Generation = freeze.Range, freeze.Range.EndKey, max(merge.Range.Generation, freeze.Range.Generation+1)
	h.addEvent(merge.Range.StartKey, &wire.Command{Change: merge})
}

// getEnd returns the index of the next event.
func (h *history) getEnd() int { return len(h.events) }

func (h *history) removeReplica(name string) { h.addEvent(encodeKey(name), nil) }

// diskLayout has indexes of events.
type diskLayout struct {
	// The log has the events from logStart to logEnd, and the state those before stateEnd.
	logStart, stateEnd, logEnd int
	// damagedKinds has "a" for applied positions, "d" for descriptors, "t" for tombstones and "o" for objects.
	damagedKinds string
}

func (h *history) copyDisk(layout diskLayout) *vfs.MemFS {
	if h.builtDisks[layout] == nil {
		h.builtDisks[layout] = h.buildDisk(layout)
	}
	fs := vfs.NewMem()
	_, err := vfs.Clone(h.builtDisks[layout], fs, "/", "/")
	require.NoError(h.t, err)
	return fs
}

func (h *history) buildDisk(layout diskLayout) *vfs.MemFS {
	t, fs := h.t, vfs.NewMem()
	store := newTestStore(t, fs)
	if h.hasEarlierReplica {
		batch := store.machine.NewBatch()
		batch.DestroyRange(newFirstRange(), historyReplicaID-1, true)
		require.NoError(t, batch.Commit())
		batch = store.machine.NewBatch()
		batch.CreateRange(store.ranges[routing.FirstUserRangeID])
		require.NoError(t, batch.Commit())
	}
	if h.hasUpload {
		store.stageUpload(t)
	}
	for _, event := range h.events[:layout.logStart] {
		store.applyEvent(t, event)
	}
	var batch raftlog.Batch
	for rangeID, state := range store.ranges {
		batch.Reset(raftlog.GroupID{RangeID: rangeID, ReplicaID: historyReplicaID}, routing.Position(state.AppliedPosition))
	}
	for _, event := range h.events[layout.logStart:layout.stateEnd] {
		store.applyEvent(t, event)
	}
	require.NoError(t, errors.Join(store.engine.Flush(storage.Urgent), store.engine.Close()))
	for index, event := range h.events[layout.logStart:layout.logEnd] {
		if event.command == nil {
			continue
		}
		encoded, err := event.command.MarshalVT()
		require.NoError(t, err)
		id := raftlog.GroupID{RangeID: event.rangeID, ReplicaID: historyReplicaID}
		batch.Append(id, []raft.Entry{{Position: event.position, Data: append([]byte{1}, encoded...)}})
		if layout.logStart+index < layout.logEnd-h.uncommittedCount {
			batch.SetHardState(id, raft.HardState{Commit: event.position.Index()})
		}
		for _, child := range event.command.Change.GetChildren() {
			batch.Reset(raftlog.GroupID{RangeID: child.RangeId, ReplicaID: historyReplicaID}, routing.InitialPosition)
		}
	}
	log, _, err := raftlog.Open(fs, "/log", raftlog.Retention{})
	require.NoError(t, err)
	_, err = log.Write(&batch, true)
	require.NoError(t, errors.Join(err, log.Close()))
	damageTables(t, fs, layout.damagedKinds)
	return fs
}

// damageTables truncates the table files with the records of kinds.
func damageTables(t *testing.T, fs vfs.FS, kinds string) {
	names, err := fs.List("/state")
	require.NoError(t, err)
	for _, name := range names {
		filePath, isSelected := path.Join("/state", name), false
		if path.Ext(name) == ".table" {
			require.NoError(t, table.Dump(io.Discard, fs, filePath, func(key, _ []byte, _ bool) error {
				isSelected = key[0] == keys.LocalPrefix && strings.Contains(kinds, string(key[1:2])) || bytes.HasPrefix(key, encodeKey("")) && strings.Contains(kinds, "o")
				return nil
			}))
		}
		if isSelected {
			file, err := fs.Create(filePath, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
}

// salvageToRepository salvages the disks with layouts, in that order.
func (h *history) salvageToRepository(layouts ...diskLayout) *backuptest.Repository {
	return h.addDisks(&backuptest.Repository{}, layouts...)
}

func (h *history) addDisks(files *backuptest.Repository, layouts ...diskLayout) *backuptest.Repository {
	for _, layout := range layouts {
		disk, err := Open(h.t.Context(), Config{FS: h.copyDisk(layout), Directory: "/", MemoryBytes: historyMemoryBytes, OpenRepository: files.Open, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(h.t, err)
		_, err = backupclient.BackUp(h.t.Context(), disk, files, backupclient.Options{Mode: backup.Partial, Progress: io.Discard})
		require.NoError(h.t, errors.Join(err, disk.Close()))
	}
	return files
}

// salvageDisks returns the size of each salvaged object.
func (h *history) salvageDisks(layouts ...diskLayout) map[string]uint64 {
	return readSizes(h.t, h.salvageToRepository(layouts...))
}

func readSizes(t *testing.T, files *backuptest.Repository) map[string]uint64 {
	sizes := map[string]uint64{}
	require.NoError(t, files.VisitBackup(0, func(storageKey, value []byte) error {
		if keys.IsGarbage(storageKey) {
			return nil
		}
		_, key := keys.Decode(storageKey)
		object := &zephyrv1.Object{}
		err := object.UnmarshalVT(value)
		sizes[string(key)] = object.Size
		return err
	}))
	return sizes
}
