package lsm

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zephyrline/zephyr/internal/storage"
)

// changeFixture is an engine with a model of its content.
type changeFixture struct {
	t       *testing.T
	engine  storage.Engine
	random  *rand.Rand
	records map[string]string
}

func newChangeFixture(t *testing.T, seed uint64, keyCount int) *changeFixture {
	zones := storage.Zones{{Start: formatChangeKey(keyCount * 3 / 4), IsAppended: true}}
	engine, err := Open(storage.Options{FS: vfs.NewMem(), Directory: "state", MemoryBytes: 4 << 20, IsDeterministic: true, Zones: zones})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	f := &changeFixture{t: t, engine: engine, random: rand.New(rand.NewPCG(seed, 0)), records: map[string]string{}}
	for index := range keyCount {
		f.writeKey(index, false)
	}
	require.NoError(t, engine.Compact(storage.AllKeys))
	return f
}

func formatChangeKey(index int) []byte { return fmt.Appendf(nil, "key-%06d", index) }

func (f *changeFixture) writeKey(index int, isDelete bool) {
	write := storage.Write{Key: formatChangeKey(index), IsDelete: isDelete}
	if delete(f.records, string(write.Key)); !isDelete {
		write.Value = fmt.Appendf(nil, "%x%x%x", f.random.Uint64(), f.random.Uint64(), f.random.Uint64())
		f.records[string(write.Key)] = string(write.Value)
	}
	require.NoError(f.t, f.engine.Commit(storage.Batch{Writes: []storage.Write{write}}))
}

func (f *changeFixture) clearSpan(span storage.Span, usesIngestion bool) {
	maps.DeleteFunc(f.records, func(key, _ string) bool { return span.Contains([]byte(key)) })
	if !usesIngestion {
		require.NoError(f.t, f.engine.Commit(storage.Batch{DeletedSpans: []storage.Span{span}}))
		return
	}
	require.NoError(f.t, f.engine.Flush(storage.Urgent))
	ingestion := f.engine.NewIngestion(span)
	require.NoError(f.t, ingestion.Add(span.Start, []byte("ingested")))
	require.NoError(f.t, ingestion.Finish())
	require.NoError(f.t, ingestion.Install([]storage.Span{span}, []storage.Write{{Key: span.End, Value: []byte("installed")}}))
	f.records[string(span.Start)], f.records[string(span.End)] = "ingested", "installed"
}

func (f *changeFixture) getMark() storage.ChangeMark {
	view, err := f.engine.NewView(storage.AllKeys)
	require.NoError(f.t, err)
	defer view.Close()
	return view.GetChangeMark()
}

// readChanges has an empty value for a deleted key, and returns nil if the changes are untracked.
func (f *changeFixture) readChanges(span storage.Span, since storage.ChangeMark) map[string]string {
	view, err := f.engine.NewView(span)
	require.NoError(f.t, err)
	defer view.Close()
	iterator := view.NewChangeIterator(span, since, storage.IteratorOptions{})
	if iterator == nil {
		return nil
	}
	changes := map[string]string{}
	for key, value := iterator.Seek(span.Start); key != nil; key, value = iterator.Next() {
		changes[string(key)] = string(value)
	}
	require.NoError(f.t, iterator.Close())
	return changes
}

func TestChangesTurnTheMarkedContentIntoTheCurrentOne(t *testing.T) {
	const keyCount, markCount = 8000, 6
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, trackedCount, untrackedCount := newChangeFixture(t, seed, keyCount), 0, 0
			var marks [markCount]storage.ChangeMark
			var contents [markCount]map[string]string
			chooseSpan := func(maxWidth int) storage.Span {
				first := f.random.IntN(keyCount)
				return storage.Span{Start: formatChangeKey(first), End: formatChangeKey(first + 1 + f.random.IntN(maxWidth))}
			}
			for round := range 150 {
				marks[round%markCount], contents[round%markCount] = f.getMark(), maps.Clone(f.records)
				first, width := f.random.IntN(keyCount), 1<<f.random.IntN(14)
				for range 1 << f.random.IntN(9) {
					f.writeKey((first+f.random.IntN(width))%(keyCount+500), f.random.IntN(3) == 0)
				}
				switch choice := f.random.IntN(20); {
				case choice < 2:
					f.clearSpan(chooseSpan(200), choice == 0)
				case choice == 2:
					require.NoError(t, f.engine.Compact(chooseSpan(200)))
				case choice < 12:
					require.NoError(t, f.engine.Flush(storage.Urgent))
				}
				for index := range min(round+1, markCount) {
					span := chooseSpan(2000)
					changes := f.readChanges(span, marks[index])
					if changes == nil {
						untrackedCount++
						continue
					}
					trackedCount++
					for keyIndex := range keyCount + 500 {
						key := formatChangeKey(keyIndex)
						value, isChanged := changes[string(key)]
						if !isChanged {
							value = contents[index][string(key)]
						}
						if span.Contains(key) && value != f.records[string(key)] {
							t.Fatalf("round %d: key %s has value %q, expected %q", round, key, value, f.records[string(key)])
						}
					}
				}
			}
			require.Greater(t, trackedCount, 200)
			require.Positive(t, untrackedCount)
		})
	}
}

func TestChangesExcludeOlderRecords(t *testing.T) {
	f := newChangeFixture(t, 1, 20000)
	f.writeKey(1, false)
	require.NoError(t, f.engine.Flush(storage.Urgent))
	f.writeKey(2, false)
	mark := f.getMark()
	f.writeKey(3, true)
	require.Equal(t, map[string]string{"key-000003": ""}, f.readChanges(storage.AllKeys, mark))

	mark = f.getMark()
	require.NoError(t, f.engine.Compact(storage.AllKeys))
	f.writeKey(4, true)
	require.NoError(t, f.engine.Flush(storage.Urgent))
	require.Equal(t, map[string]string{"key-000004": ""}, f.readChanges(storage.AllKeys, mark), "a merge of older records changes nothing")

	require.NoError(t, f.engine.Compact(storage.AllKeys))
	require.Nil(t, f.readChanges(storage.AllKeys, mark), "the merge has dropped the deletion")
}

func TestDroppedUntrackedSpansCountForAllKeys(t *testing.T) {
	const keyBytes, spanCount = 1000, maxUntrackedBytes / 1000
	var set untrackedSpanSet
	getSpan := func(index int) storage.Span {
		return storage.Span{Start: fmt.Appendf(nil, "%0*d", keyBytes, index), End: fmt.Appendf(nil, "%0*d", keyBytes, index+1)}
	}
	for index := range spanCount {
		set.add(getSpan(index), uint64(index+1))
	}
	require.LessOrEqual(t, countUntrackedBytes(set.spans), maxUntrackedBytes)
	require.True(t, set.hasChangeAfter(getSpan(0), 0))
	require.False(t, set.hasChangeAfter(getSpan(0), spanCount*3/4))
}

func TestUntrackedSpansKeepTheHighestSequenceOfEachKey(t *testing.T) {
	const keyCount, maxSequence = 12, 6
	rapid.Check(t, func(t *rapid.T) {
		var set untrackedSpanSet
		var sequences [keyCount]uint64
		drawIndexes := func() (start, end int, span storage.Span) {
			start = rapid.IntRange(0, keyCount).Draw(t, "start")
			end = rapid.IntRange(start, keyCount).Draw(t, "end")
			return start, end, storage.Span{Start: formatChangeKey(start), End: formatChangeKey(end)}
		}
		for range rapid.IntRange(1, 20).Draw(t, "count") {
			start, end, span := drawIndexes()
			sequence := rapid.Uint64Range(1, maxSequence).Draw(t, "sequence")
			set.add(span, sequence)
			for index := start; index < end; index++ {
				sequences[index] = max(sequences[index], sequence)
			}
			require.Equal(t, countUntrackedBytes(set.spans), set.byteCount)
			for index, expected := range sequences {
				key := storage.Span{Start: formatChangeKey(index), End: formatChangeKey(index + 1)}
				require.False(t, set.hasChangeAfter(key, expected))
				require.Equal(t, expected > 0, set.hasChangeAfter(key, max(expected, 1)-1))
			}
			if start, end, span = drawIndexes(); start < end {
				require.Equal(t, slices.Max(sequences[start:end]) > sequence, set.hasChangeAfter(span, sequence))
			}
		}
	})
}
