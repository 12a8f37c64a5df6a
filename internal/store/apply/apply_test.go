package apply

import (
	"math"
	"testing"

	"github.com/zephyrline/zephyr/internal/storage"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// applyModel is the specification of writes.
type applyModel struct {
	values      map[string][]byte
	lastVersion uint64
}

func (m *applyModel) applyEntry(writes []*wire.Write) []*wire.WriteResult {
	var results []*wire.WriteResult
	finalResults := map[string]*wire.WriteResult{}
	for _, write := range writes {
		key, result := string(write.Key), &wire.WriteResult{}
		results = append(results, result)
		previous, exists := m.values[key]
		if (write.IfAbsent && exists) || (write.IfVersion != 0 && write.IfVersion != keys.GetVersion(previous)) {
			result.Code = wire.Code_CODE_FAILED_PRECONDITION
			continue
		}
		if write.ReturnPrevious {
			result.Previous = previous
		}
		finalResults[key] = result
		if delete(m.values, key); !write.IsDelete {
			m.lastVersion++
			result.Version, result.ModifiedUnixNanoseconds = m.lastVersion, testTime.UnixNano()
			m.values[key] = encodeValue(m.lastVersion, string(write.Body))
		}
	}
	for _, result := range finalResults {
		result.IsFinal = true
	}
	return results
}

func TestWritesMatchModel(t *testing.T) {
	candidateKeys := []string{"b\x00a", "b\x00a\x00", "b\x00ab", "c\x00a"}
	rapid.Check(t, func(t *rapid.T) {
		s := openStore(t, storage.Options{FS: vfs.NewMem(), Directory: testDirectory, IsDeterministic: true})
		defer func() { require.NoError(t, s.Close()) }()
		s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
		model := applyModel{values: map[string][]byte{}}
		writeGenerator := rapid.Custom(func(t *rapid.T) *wire.Write {
			write := newPut(rapid.SampledFrom(candidateKeys).Draw(t, "key"), rapid.StringN(0, 3, -1).Draw(t, "body"))
			write.IsDelete, write.ReturnPrevious = rapid.Bool().Draw(t, "isDelete"), rapid.Bool().Draw(t, "returnPrevious")
			switch rapid.IntRange(0, 3).Draw(t, "condition") {
			case 0:
				write.IfAbsent = !write.IsDelete
			case 1:
				write.IfVersion = max(1, keys.GetVersion(model.values[string(write.Key)]))
			}
			return write
		})
		for range rapid.IntRange(1, 6).Draw(t, "batchCount") {
			batch := s.NewBatch()
			var expected, actual []*wire.WriteResult
			for range rapid.IntRange(1, 3).Draw(t, "entryCount") {
				writes := rapid.SliceOfN(writeGenerator, 1, 8).Draw(t, "writes")
				expected = append(expected, model.applyEntry(writes)...)
				actual = append(actual, s.applyToBatch(batch, 1, newCommand(writes...)).Results...)
			}
			require.NoError(t, batch.Commit())
			require.Equal(t, expected, actual)
			if rapid.Bool().Draw(t, "flushes") {
				require.NoError(t, s.Flush())
			}
			for _, key := range candidateKeys {
				require.Equal(t, model.values[key], s.getValue([]byte(key)))
			}
		}
	})
}

func TestRejectedEntryChangesOnlyThePosition(t *testing.T) {
	s := openMemoryStore(t, vfs.NewMem())
	s.createRange(newDescriptor(1, "a", "c"))
	frozen := newDescriptor(2, "c", "e")
	frozen.FrozenFor = &wire.MergeIntent{LeftRangeId: 1}
	s.createRange(frozen)
	staleCommand := newCommand(newRequest("b\x00key", testTime))
	staleCommand.WitnessEpoch = 2

	for _, testCase := range []struct {
		rangeID uint64
		command *wire.Command
	}{
		{1, staleCommand},
		{1, newCommand(newPut("b\x00key", ""), newPut("d\x00key", ""))},
		{1, &wire.Command{Change: &wire.Change{BaseGeneration: 2, Range: newDescriptor(1, "a", "b")}}},
		{2, newCommand(newPut("d\x00key", ""))},
	} {
		before := s.states[testCase.rangeID]
		outcome := s.applyCommand(testCase.rangeID, testCase.command)
		require.Equal(t, Outcome{State: &wire.RangeState{Range: before.Range, AppliedPosition: before.AppliedPosition + 1}, IsRejected: true}, outcome)
		require.Same(t, before.Range, outcome.State.Range)
	}
	require.Nil(t, s.getValue([]byte("b\x00key")))
	require.Nil(t, s.getValue([]byte("d\x00key")))
	require.Nil(t, s.LookupRequest(staleCommand.Writes[0], testTime))
	require.False(t, s.applyCommand(2, nil).IsRejected)
}

func TestSystemRangeStoresBodyVerbatim(t *testing.T) {
	s := newStore(t)
	start, end := keys.GetSystemSpan(1)
	s.createRange(newDescriptor(2, string(start), string(end)))
	s.applyWrites(2, newPut(string(start)+"node", "record"))
	require.Equal(t, "record", string(s.getValue(append(start, "node"...))))
}

func TestSplitAndMergePreserveVersionOrder(t *testing.T) {
	s := newStore(t)
	s.applyWrites(1, newPut("z\x00key", "1"), newPut("z\x00key", "2"))
	left, right := newDescriptor(1, keys.UserStart, "m"), newDescriptor(2, "m", keys.UserEnd)
	outcome := s.applyCommand(1, &wire.Command{Change: &wire.Change{BaseGeneration: 1, Range: left, Children: []*wire.Descriptor{right}}})
	require.Equal(t, []*wire.RangeState{{Range: right, AppliedPosition: uint64(routing.InitialPosition), LastVersion: 2}}, outcome.Children)
	require.EqualValues(t, 3, s.applyWrites(2, newPut("z\x00key", "3"))[0].Version)
	require.NoError(t, s.Flush())
	require.Equal(t, s.states, s.openAfterCrash(t).states)

	frozen := right.CloneVT()
	frozen.FrozenFor = &wire.MergeIntent{LeftRangeId: 1, LeftGeneration: 1}
	merge := &wire.Command{Change: &wire.Change{BaseGeneration: 1, Range: newDescriptor(1, keys.UserStart, keys.UserEnd), Absorbed: frozen}}
	_, err := s.NewBatch().Apply(s.states[1], routing.NewPosition(1, 9), merge, s.states[2], false)
	require.ErrorContains(t, err, "requires a frozen local replica of range 2")

	batch := s.NewBatch()
	s.applyToBatch(batch, 2, &wire.Command{Change: &wire.Change{BaseGeneration: 1, Range: frozen}})
	s.applyToBatch(batch, 1, merge)
	require.NoError(t, batch.Commit())
	require.EqualValues(t, 4, s.applyWrites(1, newPut("z\x00key", "4"))[0].Version)
	ranges, tombstones, err := s.Load()
	require.NoError(t, err)
	require.Equal(t, []*wire.RangeState{s.states[1]}, ranges)
	require.Equal(t, map[uint64]uint32{2: math.MaxUint32}, tombstones)
}

func TestDestroyRange(t *testing.T) {
	s := openMemoryStore(t, vfs.NewMem())
	for rangeID, start := range map[uint64]string{3: "a", 2: "b", 1: "c", 4: "d"} {
		s.createRange(newDescriptor(rangeID, start, start+"\x01"))
		s.applyWrites(rangeID, newPut(start+"\x00old", ""))
	}
	batch := s.NewBatch()
	s.applyToBatch(batch, 2, newCommand(newPut("b\x00new", "")))
	batch.DestroyRange(s.states[2].Range, 300, true)
	batch.DestroyRange(s.states[2].Range, 5, false)
	batch.DestroyRange(s.states[4].Range, 0, false)
	require.NoError(t, batch.Commit())

	ranges, tombstones, err := s.Load()
	require.NoError(t, err)
	require.Equal(t, []*wire.RangeState{s.states[3], s.states[1]}, ranges)
	require.Equal(t, map[uint64]uint32{2: 300}, tombstones)
	for key, exists := range map[string]bool{"a\x00old": true, "b\x00old": false, "b\x00new": false, "c\x00old": true, "d\x00old": true} {
		require.Equal(t, exists, s.getValue([]byte(key)) != nil, "key %q", key)
	}
}

func TestBatchIsInvisibleUntilCommit(t *testing.T) {
	s := newStore(t)
	write := newRequest("b\x00key", testTime)
	aborted := s.NewBatch()
	s.applyToBatch(aborted, 1, newCommand(write))
	aborted.Abort()
	require.Error(t, aborted.Commit())

	batch := s.NewBatch()
	s.applyToBatch(batch, 1, newCommand(newPut("b\x00other", "")))
	reader, err := s.NewReader(storage.AllKeys)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, batch.Commit())
	value, err := reader.Get([]byte("b\x00other"))
	require.NoError(t, err)
	require.Nil(t, value)
	require.NotNil(t, s.getValue([]byte("b\x00other")))
	require.Nil(t, s.getValue(write.Key))
	require.Nil(t, s.LookupRequest(write, testTime))
}
