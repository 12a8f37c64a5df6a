package raftlog

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/fields"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

const testDirectory = "data/store/log"

var testGroup = GroupID{RangeID: 7, ReplicaID: 2}

func openLog(t testing.TB, fs vfs.FS) (*Log, map[GroupID]*Recovered) {
	t.Helper()
	log, groups, err := Open(fs, testDirectory, Retention{})
	require.NoError(t, err)
	return log, groups
}

func writeBatch(t testing.TB, log *Log, startsSegment bool, fill func(*Batch)) *wire.DurableLogPosition {
	t.Helper()
	var batch Batch
	fill(&batch)
	durablePosition, err := log.Write(&batch, startsSegment)
	require.NoError(t, err)
	return durablePosition
}

// newEntries returns entries whose data is determined by term and index.
func newEntries(term, firstIndex uint64, count int) []raft.Entry {
	var entries []raft.Entry
	for index := firstIndex; index < firstIndex+uint64(count); index++ {
		entry := raft.Entry{Position: routing.NewPosition(term, index)}
		if size := int(index * 977 % 3000); size > 500 {
			entry.Data = bytes.Repeat([]byte{byte(term), byte(index)}, size)
		}
		entries = append(entries, entry)
	}
	return entries
}

func listFiles(t testing.TB, fs vfs.FS, suffix string) []string {
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	var paths []string
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, fs.PathJoin(testDirectory, name))
		}
	}
	return paths
}

func modifyFile(t testing.TB, fs vfs.FS, path string, modify func([]byte) []byte) {
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(modify(content))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestRebaseKeepsEntriesUntilRelease(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log, _ := openLog(t, fs)
	omittedGroup := GroupID{RangeID: 8, ReplicaID: 1}
	writeBatch(t, log, false, func(b *Batch) {
		b.Reset(omittedGroup, routing.InitialPosition)
		b.Reset(testGroup, routing.InitialPosition)
		b.Append(testGroup, newEntries(2, 2, 6))
		b.SetPeerDurablePosition(5, &wire.DurableLogPosition{BootEpoch: 3, Sequence: 4})
		b.SetRangeIDEpoch(9)
		b.SetStateGeneration(6)
		b.SetPositionHolders(&wire.PositionHolders{Current: []*wire.Member{{Id: 7, Address: "holder"}}})
	})
	writeBatch(t, log, true, func(b *Batch) {
		b.Append(testGroup, newEntries(2, 8, 1))
		b.SetHardState(testGroup, raft.HardState{Term: 2, Vote: 1, Commit: 5})
		b.Rebase(testGroup, routing.NewPosition(2, 5))
		b.Append(testGroup, newEntries(2, 6, 3))
	})
	_, groups := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, &Recovered{raft.HardState{Term: 2, Vote: 1, Commit: 5}, routing.InitialPosition, newEntries(2, 2, 7)}, groups[testGroup])
	require.Contains(t, groups, omittedGroup)

	require.NoError(t, log.ReleaseOldSegments())
	log, groups = openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, map[GroupID]*Recovered{testGroup: {raft.HardState{Term: 2, Vote: 1, Commit: 5}, routing.NewPosition(2, 5), newEntries(2, 6, 3)}}, groups)
	require.Equal(t, map[uint32]*wire.DurableLogPosition{5: {BootEpoch: 3, Sequence: 4}}, log.GetPeerDurablePositions())
	require.EqualValues(t, 9, log.GetRangeIDEpoch())
	require.EqualValues(t, 6, log.GetStateGeneration())
	require.True(t, log.GetPositionHolders().EqualVT(&wire.PositionHolders{Current: []*wire.Member{{Id: 7, Address: "holder"}}}))
}

func TestRebaseToUnknownPositionResets(t *testing.T) {
	for _, base := range []routing.Position{routing.NewPosition(3, 4), routing.NewPosition(2, 20)} {
		fs := vfs.NewMem()
		log, _ := openLog(t, fs)
		writeBatch(t, log, false, func(b *Batch) {
			b.Reset(testGroup, routing.InitialPosition)
			b.SetHardState(testGroup, raft.HardState{Term: 3, Vote: 1, Commit: 2})
			b.Append(testGroup, newEntries(2, 2, 6))
			b.Rebase(testGroup, base)
		})
		_, groups := openLog(t, fs)
		require.Equal(t, &Recovered{HardState: raft.HardState{Term: 3, Vote: 1, Commit: 2}, Base: base}, groups[testGroup])
	}
}

func TestHasReachedDetectsOldDisk(t *testing.T) {
	fs, wallTime := vfs.NewCrashableMem(), time.UnixMilli(1000)
	log, _ := openLog(t, fs)
	require.True(t, log.HasReached(nil))
	oldPosition, err := log.BeginEpoch(wallTime)
	require.NoError(t, err)
	oldDisk := fs.CrashClone(vfs.CrashCloneCfg{})
	lostPosition := writeBatch(t, log, false, func(*Batch) {})

	log, _ = openLog(t, fs)
	lostEpochPosition, err := log.BeginEpoch(wallTime.Add(-time.Hour))
	require.NoError(t, err)
	require.Greater(t, lostEpochPosition.BootEpoch, oldPosition.BootEpoch)
	writeBatch(t, log, true, func(*Batch) {})
	require.NoError(t, log.ReleaseOldSegments())
	log, _ = openLog(t, fs)
	require.True(t, log.HasReached(lostPosition))
	require.True(t, log.HasReached(lostEpochPosition))

	restored, _ := openLog(t, oldDisk)
	// Both later boots have a clock that is behind that of the first one.
	_, err = restored.BeginEpoch(wallTime.Add(-time.Minute))
	require.NoError(t, err)
	for range 5 {
		writeBatch(t, restored, false, func(*Batch) {})
	}
	require.True(t, restored.HasReached(oldPosition))
	require.False(t, restored.HasReached(lostPosition))
	require.False(t, restored.HasReached(lostEpochPosition))
}

// TestCrashAtEveryOperation clones the file system before each of its operations, with a random
// part of the unsynced blocks, and continues on such a clone. A clone must contain exactly the
// acknowledged batches, plus possibly the one in flight.
func TestCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs := vfs.NewCrashableMem()
		durable := Recovered{Base: routing.InitialPosition}
		log, _ := openLog(t, fs)
		writeBatch(t, log, false, func(b *Batch) { b.Reset(testGroup, durable.Base) })
		for range 12 {
			var clones []*vfs.MemFS
			current := fs
			log, _ = openLog(t, errorfs.Wrap(current, errorfs.InjectorFunc(func(errorfs.Op) error {
				clones = append(clones, current.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random}))
				return nil
			})))
			var survivor Recovered
			for range 1 + random.IntN(6) {
				next := writeRandomBatch(t, log, durable, random)
				clones = append(clones, current.CrashClone(vfs.CrashCloneCfg{}))
				for index, clone := range clones {
					_, groups := openLog(t, clone.CrashClone(vfs.CrashCloneCfg{}))
					expected := durable
					if groups[testGroup].Term == next.Term || index == len(clones)-1 {
						expected = next
					}
					requireSuffix(t, expected, groups[testGroup])
					if random.IntN(index+1) == 0 {
						fs, survivor = clone, expected
					}
				}
				durable, clones = next, nil
			}
			durable = survivor
		}
	}
}

// writeRandomBatch writes a batch in a new term, and returns the expected state after it.
func writeRandomBatch(t *testing.T, log *Log, state Recovered, random *rand.Rand) Recovered {
	state.Term++
	keptCount := len(state.Entries) - random.IntN(min(len(state.Entries), 2)+1)
	appended := newEntries(state.Term, state.Base.Index()+uint64(keptCount)+1, 1+random.IntN(4))
	state.Entries = slices.Concat(state.Entries[:keptCount], appended)
	startsSegment := random.IntN(3) == 0
	writeBatch(t, log, startsSegment, func(b *Batch) {
		b.SetHardState(testGroup, raft.HardState{Term: state.Term})
		if startsSegment {
			if keptCount > 0 {
				last := state.Entries[keptCount-1]
				state.Base, state.Entries = last.Position, appended
			}
			b.Rebase(testGroup, state.Base)
		}
		b.Append(testGroup, appended)
	})
	if random.IntN(3) == 0 {
		require.NoError(t, log.ReleaseOldSegments())
	}
	return state
}

// requireSuffix allows actual to have entries before the base of expected.
func requireSuffix(t *testing.T, expected Recovered, actual *Recovered) {
	require.Equal(t, expected.Term, actual.Term)
	require.True(t, actual.ContainsPosition(expected.Base))
	require.Equal(t, expected.Entries, actual.Entries[expected.Base.Index()-actual.Base.Index():])
}

func TestTornFrameIsNotCompletedByLaterTornWrite(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log, _ := openLog(t, fs)
	writeBatch(t, log, false, func(b *Batch) { b.Reset(testGroup, routing.InitialPosition) })
	writeBatch(t, log, false, func(b *Batch) { b.Append(testGroup, newEntries(2, 2, 2)) })
	path := listFiles(t, fs, ".v1")[0]
	var secondBlock []byte
	modifyFile(t, fs, path, func(content []byte) []byte {
		secondBlock = bytes.Clone(content[blockBytes : 2*blockBytes])
		clear(content[blockBytes : 2*blockBytes])
		return content
	})
	require.NoError(t, syncDirectory(fs, testDirectory))
	_, groups := openLog(t, fs)
	require.Empty(t, groups[testGroup].Entries)

	// Of a batch that starts with the same entries, only the second block becomes durable.
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	modifyFile(t, fs, path, func(content []byte) []byte {
		copy(content[blockBytes:], secondBlock)
		return content
	})
	_, groups = openLog(t, fs)
	require.Empty(t, groups[testGroup].Entries)
}

const (
	sampleSegmentCount     = 3
	sampleFramesPerSegment = 3
)

// writeSampleLog writes frames with one entry each, and sets the term to the frame's sequence.
func writeSampleLog(t testing.TB, fs vfs.FS) {
	log, _ := openLog(t, fs)
	for index := range uint64(sampleSegmentCount * sampleFramesPerSegment) {
		writeBatch(t, log, index%sampleFramesPerSegment == 0, func(b *Batch) {
			b.SetHardState(testGroup, raft.HardState{Term: index + 1})
			if index == 0 {
				b.Reset(testGroup, routing.InitialPosition)
			}
			b.Append(testGroup, newEntries(2, index+2, 1))
		})
	}
	require.NoError(t, log.Close())
}

func TestDamageIsReported(t *testing.T) {
	flipByte := func(offset int) func([]byte) []byte {
		return func(content []byte) []byte {
			content[offset] ^= 1
			return content
		}
	}
	damages := map[string]func(fs vfs.FS, paths []string){
		"salt":    func(fs vfs.FS, paths []string) { modifyFile(t, fs, paths[2], flipByte(0)) },
		"length":  func(fs vfs.FS, paths []string) { modifyFile(t, fs, paths[2], flipByte(lengthOffset+2)) },
		"payload": func(fs vfs.FS, paths []string) { modifyFile(t, fs, paths[2], flipByte(frameHeaderBytes)) },
		"truncated segment": func(fs vfs.FS, paths []string) {
			modifyFile(t, fs, paths[1], func(content []byte) []byte { return content[:len(content)/2] })
		},
		"missing segment": func(fs vfs.FS, paths []string) { require.NoError(t, fs.Remove(paths[1])) },
		"only segment is empty": func(fs vfs.FS, paths []string) {
			require.NoError(t, fs.Remove(paths[0]))
			require.NoError(t, fs.Remove(paths[1]))
			modifyFile(t, fs, paths[2], func([]byte) []byte { return nil })
		},
	}
	for _, name := range slices.Sorted(maps.Keys(damages)) {
		fs := vfs.NewMem()
		writeSampleLog(t, fs)
		damages[name](fs, listFiles(t, fs, ".v1"))
		_, _, err := Open(fs, testDirectory, Retention{})
		require.ErrorIs(t, err, ErrCorrupt, name)
	}
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	writeSampleLog(t, fs)
	path := listFiles(t, fs, ".v1")[2]
	require.NoError(t, fs.Rename(path, strings.TrimSuffix(path, "1")+"2"))
	_, _, err := Open(fs, testDirectory, Retention{})
	require.ErrorContains(t, err, "format version 2, expected 1")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestWriteErrorIsPermanent(t *testing.T) {
	injector := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	log, _ := openLog(t, errorfs.Wrap(vfs.NewMem(), injector))
	durablePosition, err := log.BeginEpoch(time.UnixMilli(1))
	require.NoError(t, err)
	injector.On()
	_, err = log.Write(&Batch{}, false)
	require.ErrorIs(t, err, errorfs.ErrInjected)
	injector.Off()
	_, err = log.Write(&Batch{}, false)
	require.ErrorIs(t, err, errorfs.ErrInjected)
	require.False(t, log.HasReached(&wire.DurableLogPosition{BootEpoch: durablePosition.BootEpoch, Sequence: durablePosition.Sequence + 1}))
}

func TestWriteIsRepeatableWhileDiskIsFull(t *testing.T) {
	for _, failingKind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpRename, errorfs.OpOpenDir} {
		failureCount := 0
		injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != failingKind {
				return nil
			}
			failureCount++
			return syscall.ENOSPC
		})}
		fs := vfs.NewCrashableMem()
		log, _ := openLog(t, errorfs.Wrap(fs, injector))
		for index := range uint64(6) {
			var batch Batch
			startsSegment := index%2 == 0
			if startsSegment {
				batch.Rebase(testGroup, routing.NewPosition(2, index+1))
			}
			batch.Append(testGroup, newEntries(2, index+2, 1))
			injector.On()
			_, err := log.Write(&batch, startsSegment)
			injector.Off()
			if err != nil {
				require.ErrorIs(t, err, syscall.ENOSPC)
				require.NotErrorIs(t, err, ErrFailed)
				openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))
				_, err = log.Write(&batch, startsSegment)
			}
			require.NoError(t, err)
			_, groups := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))
			entries := groups[testGroup].Entries
			require.Equal(t, newEntries(2, index+2, 1), entries[len(entries)-1:])
			require.NoError(t, log.ReleaseOldSegments())
		}
		require.Positive(t, failureCount)
		require.Len(t, listFiles(t, fs, ".v1"), 1)
	}
}

func TestReleaseToleratesBothNamesOfInterruptedRename(t *testing.T) {
	fs := vfs.NewMem()
	log, _ := openLog(t, fs)
	writeBatch(t, log, true, func(*Batch) {})
	path := listFiles(t, fs, "")[0]
	require.NoError(t, vfs.Copy(fs, path, path+freeSuffix))

	log, _ = openLog(t, fs)
	require.NoError(t, log.directory.releaseSegment(log.segments[0]))
	require.Len(t, log.directory.freeNames, 1)
}

func TestReleaseRunsConcurrentlyAndBoundsFiles(t *testing.T) {
	fs := vfs.NewMem()
	log, _ := openLog(t, fs)
	for index := range uint64(50) {
		writeBatch(t, log, true, func(b *Batch) { b.Rebase(testGroup, routing.NewPosition(2, index+1)) })
		var release sync.WaitGroup
		var releaseErr error
		release.Go(func() { releaseErr = log.ReleaseOldSegments() })
		writeBatch(t, log, false, func(b *Batch) { b.Append(testGroup, newEntries(2, index+2, 1)) })
		release.Wait()
		require.NoError(t, releaseErr)
	}
	require.Len(t, listFiles(t, fs, ""), 2)
	_, groups := openLog(t, fs)
	require.Equal(t, newEntries(2, 51, 1), groups[testGroup].Entries)
}

// FuzzRecovery overwrites part of a segment. Recovery must report corruption, or return a prefix
// of the batches that includes every segment before the last.
func FuzzRecovery(f *testing.F) {
	f.Add(uint8(0), uint16(0), []byte{0})
	f.Add(uint8(1), uint16(9000), []byte("damage"))
	f.Add(uint8(2), uint16(9000), make([]byte, 5000))
	f.Add(uint8(2), uint16(0), []byte{})
	f.Fuzz(func(t *testing.T, segment uint8, offset uint16, replacement []byte) {
		fs := vfs.NewMem()
		writeSampleLog(t, fs)
		modifyFile(t, fs, listFiles(t, fs, ".v1")[segment%sampleSegmentCount], func(content []byte) []byte {
			start := int(offset) % len(content)
			if len(replacement) == 0 {
				return content[:start]
			}
			copy(content[start:], replacement)
			return content
		})
		_, groups, err := Open(fs, testDirectory, Retention{})
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		group := groups[testGroup]
		require.GreaterOrEqual(t, int(group.Term), (sampleSegmentCount-1)*sampleFramesPerSegment)
		require.Equal(t, newEntries(2, 2, int(group.Term)), group.Entries)
	})
}

// FuzzReplay passes arbitrary records, as if their checksum were valid.
func FuzzReplay(f *testing.F) {
	var batch Batch
	batch.Reset(testGroup, routing.InitialPosition)
	batch.Append(testGroup, []raft.Entry{{Position: routing.NewPosition(1, 2), Data: []byte("data")}})
	batch.SetPeerDurablePosition(1, &wire.DurableLogPosition{BootEpoch: 1})
	f.Add(slices.Concat(batch.storeRecords, batch.groupRecords))
	f.Fuzz(func(t *testing.T, records []byte) {
		groups := map[GroupID]*Recovered{}
		if replayRecords(records, &storeState{peerPositions: map[uint32]*wire.DurableLogPosition{}}, &recoveredGroups{byID: groups}) != nil {
			return
		}
		for _, group := range groups {
			for offset, entry := range group.Entries {
				require.Equal(t, group.Base.Index()+uint64(offset)+1, entry.Position.Index())
			}
		}
	})
}

func TestWrappedEntryOfFormat1IsUnwrapped(t *testing.T) {
	wrapper := []byte("\x08\x02\x12\x04\x08\x00\x10\x04\x1a\x07command")
	record := append(appendFields(nil, 3, wrappedEntryFormat, uint64(len(wrapper))), wrapper...)
	d := &fields.Reader{Remaining: record}
	require.Equal(t, raft.Entry{Position: routing.NewPosition(3, 9), Data: []byte("command")}, readEntry(d, 9))
	require.NoError(t, d.Err)

	d = &fields.Reader{Remaining: append(appendFields(nil, 3, wrappedEntryFormat, 2), wrapper[:2]...)}
	readEntry(d, 9)
	require.ErrorContains(t, d.Err, "lacks field 3")
}

func TestLargeBatchIsWrittenWholeAndLeavesNoLargeBuffer(t *testing.T) {
	fs := vfs.NewMem()
	log, _ := openLog(t, fs)
	entries := newEntries(2, 2, 4000)
	var batch Batch
	batch.Reset(testGroup, routing.InitialPosition)
	batch.Append(testGroup, entries)
	require.Greater(t, batch.Len(), 2*maxRetainedBytes)
	_, err := log.Write(&batch, false)
	require.NoError(t, err)
	batch.Clear()
	require.LessOrEqual(t, cap(batch.groupRecords), maxRetainedBytes)
	require.LessOrEqual(t, cap(log.writer.buffer), maxRetainedBytes)
	require.NoError(t, log.Close())

	_, groups := openLog(t, fs)
	require.Equal(t, entries, groups[testGroup].Entries)
}
