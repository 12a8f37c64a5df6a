package salvage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/store/upgrade"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

const engineMemoryBytes = 1 << 20

var errUnknownEntry = errors.New("no leader has sent it, and no log has it")

// entryID names an entry, and the state of its range after it.
type entryID struct {
	rangeID  uint64
	position routing.Position
}

func (id entryID) String() string {
	return fmt.Sprintf("entry %s of range %d", id.position, id.rangeID)
}

func getStateID(state *wire.RangeState) entryID {
	return entryID{state.Range.RangeId, routing.Position(state.AppliedPosition)}
}

type entry struct {
	data     []byte
	command  *wire.Command
	previous routing.Position
}

// rangeState is a range with the records of all its keyspaces.
type rangeState struct {
	*wire.RangeState
	records map[string]string
}

// oracle knows the real history of a cluster. It shares no code with salvage: it copies each state that a running
// store commits to its engine, and each entry that a leader sends.
type oracle struct {
	entries map[entryID]*entry
	// applied has the states that stores have had, and computed those between two of them or after the last.
	applied, computed map[entryID]*rangeState
	// committed has the positions that are known to be committed so far, but not all their predecessors.
	committed map[entryID]bool
	// splits has the entry that creates each range.
	splits map[uint64]entryID
}

func newOracle() *oracle {
	return &oracle{
		entries: map[entryID]*entry{}, applied: map[entryID]*rangeState{}, computed: map[entryID]*rangeState{},
		committed: map[entryID]bool{}, splits: map[uint64]entryID{},
	}
}

func (o *oracle) addEntries(rangeID uint64, previous routing.Position, entries []raft.Entry) {
	for _, logged := range entries {
		if id := (entryID{rangeID, logged.Position}); o.entries[id] == nil {
			logged.Data = bytes.Clone(logged.Data)
			o.entries[id] = &entry{logged.Data, replica.MustDecodeCommand(logged), previous}
			for _, child := range o.entries[id].command.GetChange().GetChildren() {
				o.splits[child.RangeId] = id
			}
		}
		previous = logged.Position
	}
}

func (o *oracle) addSentEntries(packet *simloop.Packet) (hasAdminEntry bool) {
	for _, message := range packet.Message.GetStoreBatch().GetMessages() {
		var entries []raft.Entry
		for _, sent := range message.Entries {
			entries = append(entries, raft.Entry{Position: routing.Position(sent.Position), Data: sent.Data})
		}
		o.addEntries(message.RangeId, routing.Position(message.Position), entries)
		hasAdminEntry = hasAdminEntry || message.RangeId >= routing.FirstUserRangeID && slices.ContainsFunc(entries, replica.IsAdminEntry)
	}
	return hasAdminEntry
}

// observedEngine shows each committed batch to an oracle.
type observedEngine struct {
	storage.Engine
	oracle *oracle
}

func (o *oracle) openEngine(options storage.Options) (storage.Engine, error) {
	engine, err := simulation.OpenEngine(options)
	if err != nil {
		return nil, err
	}
	return observedEngine{engine, o}, nil
}

func (e observedEngine) Commit(batch storage.Batch) error {
	return e.observeCommit(e.Engine.Commit, batch)
}

func (e observedEngine) TryCommit(batch storage.Batch) error {
	return e.observeCommit(e.Engine.TryCommit, batch)
}

func (e observedEngine) observeCommit(commit func(storage.Batch) error, batch storage.Batch) error {
	if err := commit(batch); err != nil {
		return err
	}
	for _, write := range batch.Writes {
		if bytes.HasPrefix(write.Key, []byte("\x00a")) && !write.IsDelete {
			id := entryID{binary.BigEndian.Uint64(write.Key[2:]), routing.Position(binary.BigEndian.Uint64(write.Value))}
			if e.oracle.committed[id] = true; e.oracle.applied[id] == nil && id.rangeID >= routing.FirstUserRangeID {
				readStates(e.Engine, func(state *wire.RangeState) bool { return getStateID(state) == id }, e.oracle.applied)
			}
		}
	}
	return nil
}

// engineWithoutUploads leaves the staged files of an engine to its store.
type engineWithoutUploads struct{ storage.Engine }

func (engineWithoutUploads) TakePersistedIngestions() []storage.PersistedIngestion { return nil }

// readStates adds the readable user ranges of engine that isSelected accepts to states.
func readStates(engine storage.Engine, isSelected func(*wire.RangeState) bool, states map[entryID]*rangeState) {
	_, summary, _ := apply.NewForSalvage(engineWithoutUploads{engine})
	for _, state := range summary.Ranges {
		if routing.IsSystem(state.Range) || state.LacksKeys || !isSelected(state) {
			continue
		}
		view, err := engine.NewView(apply.GetSpans(state.Range)...)
		if err != nil {
			continue
		}
		records := map[string]string{}
		for _, span := range apply.GetSpans(state.Range) {
			err = errors.Join(err, storage.VisitSpan(view, span, func(key, value []byte) bool {
				records[string(key)] = string(value)
				return true
			}))
		}
		view.Close()
		if err == nil {
			states[getStateID(state)] = &rangeState{state, records}
		}
	}
}

func getEngineOptions(fs vfs.FS, directory string) storage.Options {
	return storage.Options{FS: fs, Directory: directory, MemoryBytes: engineMemoryBytes, Logger: slog.New(slog.DiscardHandler)}
}

// addImage reads image as a booting store does, and returns its stored records. It skips what is damaged already.
func (o *oracle) addImage(image *vfs.MemFS) (records map[string]string) {
	fs, records := cloneImage(image), map[string]string{}
	for _, directory := range listIncarnations(fs) {
		if log, groups, err := raftlog.Open(fs, path.Join(directory, "log"), raftlog.Retention{}); err == nil {
			for id, group := range groups {
				o.addEntries(id.RangeID, group.Base, group.Entries)
				for _, logged := range group.Entries {
					if logged.Position.Index() == group.Commit {
						o.committed[entryID{id.RangeID, logged.Position}] = true
					}
				}
			}
			_ = log.Close()
		}
		options := getEngineOptions(fs, path.Join(directory, upgrade.StateDirectoryName))
		if upgrade.Convert(simulation.OpenEngine, options) != nil {
			continue
		}
		if engine, err := simulation.OpenEngine(options); err == nil {
			states := map[entryID]*rangeState{}
			readStates(engine, func(*wire.RangeState) bool { return true }, states)
			for id, state := range states {
				o.applied[id], o.committed[id] = cmp.Or(o.applied[id], state), true
				if path.Ext(directory) == "" {
					maps.Copy(records, state.records)
				}
			}
			_ = engine.Close()
		}
	}
	return records
}

// addFirstRange adds the empty state with which bootstrap has founded the cluster.
func (o *oracle) addFirstRange(bootstrap *wire.Bootstrap) {
	if bootstrap == nil || len(bootstrap.JoinAddresses) > 0 {
		return
	}
	for _, d := range routing.GetFoundingDescriptors(bootstrap) {
		if state := (&wire.RangeState{Range: d, AppliedPosition: uint64(routing.InitialPosition)}); !routing.IsSystem(d) {
			o.applied[getStateID(state)] = &rangeState{RangeState: state}
		}
	}
}

// getPrevious returns the entry before id, or the split that has created its range.
func (o *oracle) getPrevious(id entryID) (_ entryID, isKnown bool) {
	if logged := o.entries[id]; logged != nil {
		return entryID{id.rangeID, logged.previous}, true
	}
	split, isKnown := o.splits[id.rangeID]
	return split, isKnown && id.position == routing.InitialPosition
}

// listAncestors returns ends, and all entries that precede one of them.
func (o *oracle) listAncestors(ends map[entryID]bool) map[entryID]bool {
	ancestors, ends := map[entryID]bool{}, maps.Clone(ends)
	for end := range maps.Clone(ends) { // A fixture may lack some entries of a term.
		for id := (entryID{end.rangeID, end.position - 1}); id.position.Index() > 0 && !ends[id]; id.position-- {
			if o.entries[id] != nil {
				ends[id] = true
				break
			}
		}
	}
	for id := range ends {
		for isKnown := true; isKnown && !ancestors[id]; id, isKnown = o.getPrevious(id) {
			ancestors[id] = true
		}
	}
	return ancestors
}

// getState returns the state after id. A store applies several entries at once, so the oracle may have to apply the
// first of them to the previous state. It returns apply.ErrUploadMissing if that needs the files of an import.
func (o *oracle) getState(id entryID) (*rangeState, error) {
	if state := cmp.Or(o.applied[id], o.computed[id]); state != nil {
		return state, nil
	}
	previousID, isKnown := o.getPrevious(id)
	if !isKnown {
		return nil, fmt.Errorf("%s: %w", id, errUnknownEntry)
	}
	previous, err := o.getState(previousID)
	if err == nil && previousID.rangeID == id.rangeID {
		err = o.applyEntry(previous, id)
	}
	if err == nil && previousID.rangeID != id.rangeID {
		previous, err = o.getState(entryID{previousID.rangeID, o.entries[previousID].previous})
		if err == nil {
			err = o.applyEntry(previous, previousID)
		}
	}
	if err == nil && o.computed[id] == nil {
		err = fmt.Errorf("no entry creates %s", id)
	}
	return o.computed[id], err
}

func (o *oracle) applyEntry(previous *rangeState, id entryID) error {
	engine, err := simulation.OpenEngine(getEngineOptions(vfs.NewMem(), "state"))
	if err != nil {
		return err
	}
	defer engine.Close()
	machine, err := apply.New(engine)
	if err != nil {
		return err
	}
	command, absorbed := o.entries[id].command, &rangeState{}
	for _, state := range o.applied {
		if right := command.GetChange().GetAbsorbed(); right.GetRangeId() == state.Range.RangeId && right.Generation == state.Range.Generation {
			absorbed = state
		}
	}
	var records storage.Batch
	for _, state := range []*rangeState{previous, absorbed} {
		for key, value := range state.records {
			records.Set([]byte(key), []byte(value))
		}
	}
	batch := machine.NewBatch()
	batch.CreateRange(previous.RangeState)
	if err := errors.Join(engine.Commit(records), batch.Commit()); err != nil {
		return err
	}
	batch = machine.NewBatch()
	if _, err := batch.Apply(previous.RangeState, id.position, command, absorbed.RangeState, false); err != nil {
		return err
	}
	err = batch.Commit()
	readStates(engine, func(*wire.RangeState) bool { return true }, o.computed)
	return err
}
