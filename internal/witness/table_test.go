package witness

import (
	"math"
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

func newTestTagSet(memoryBytes int64, maxSlotsPerRange int) *tagSet {
	return newTagSet(memoryBytes, maxSlotsPerRange, rand.New(rand.NewPCG(1, 2)))
}

func recordKeys(tags *tagSet, state *tagState, position routing.Position, keyHashes ...uint64) {
	tags.record(&wire.Announcement{
		RangeId: state.tag.RangeID, WitnessEpoch: state.tag.WitnessEpoch, Position: uint64(position), KeyHashes: keyHashes,
	})
}

func TestBucketIsOneCacheLine(t *testing.T) {
	require.EqualValues(t, 64, unsafe.Sizeof(bucket{}))
}

func TestBoundCoversEveryWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tags := newTestTagSet(16<<10, rapid.SampledFrom([]int{0, 1, 2, 8, 24, 300}).Draw(t, "maxSlots"))
		state := tags.findOrCreate(routing.Tag{RangeID: 1})
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		written := map[uint64]routing.Position{}
		var maxPosition routing.Position
		for step := range uint64(300) {
			// Terms mostly rise, with late announcements and occasional jumps of the index.
			position := routing.NewPosition(1+step/10+random.Uint64N(3), 1+step+random.Uint64N(20)<<(random.IntN(9)/8*30))
			keyHashes := make([]uint64, 1+random.IntN(10))
			for i := range keyHashes {
				keyHashes[i] = 1 + random.Uint64N(2000)*0x9e3779b1
				written[keyHashes[i]] = max(written[keyHashes[i]], position)
			}
			recordKeys(tags, state, position, keyHashes...)
			maxPosition = max(maxPosition, position)
			if len(state.pages) > 0 && random.IntN(30) == 0 {
				state.removePage()
			}
		}
		require.Equal(t, maxPosition, state.getBound(0))
		for keyHash, position := range written {
			if bound := state.getBound(keyHash); bound < position || bound > maxPosition {
				t.Fatalf("bound %v of key %x is outside [%v, %v]", bound, keyHash, position, maxPosition)
			}
		}
	})
}

func TestLateAnnouncementDoesNotLowerTheFloor(t *testing.T) {
	tags := newTestTagSet(1<<20, 0)
	state := tags.findOrCreate(routing.Tag{RangeID: 1})
	recordKeys(tags, state, routing.NewPosition(1, 2), 1)
	current, deposed := routing.NewPosition(2, 5), routing.NewPosition(1, 9)
	for _, position := range []routing.Position{current, deposed} {
		tags.record(&wire.Announcement{RangeId: 1, Position: uint64(position), RaisesFloor: true})
	}
	require.Equal(t, current, state.getBound(1))
	require.Equal(t, current, state.getBound(0))
}

func TestBoundsAreExactAcrossTerms(t *testing.T) {
	tags := newTestTagSet(1<<20, 0)
	state := tags.findOrCreate(routing.Tag{RangeID: 1})
	for key := uint64(1); key <= 100; key++ {
		recordKeys(tags, state, routing.NewPosition(1+key/10, 3*key), key)
	}
	for key := uint64(1); key <= 100; key++ {
		require.Equal(t, routing.NewPosition(1+key/10, 3*key), state.getBound(key))
	}
	require.Zero(t, state.getBound(101))
}

func TestExhaustedCodecFoldsIntoFloor(t *testing.T) {
	tags := newTestTagSet(1<<20, 0)
	state := tags.findOrCreate(routing.Tag{RangeID: 1})
	for key, index := range []uint64{1, math.MaxUint32, math.MaxUint32 + 5, math.MaxUint32 + 9} {
		recordKeys(tags, state, routing.NewPosition(1, index), uint64(key+1))
	}
	require.Equal(t, routing.NewPosition(1, math.MaxUint32+5), state.getBound(2))
	require.Equal(t, routing.NewPosition(1, math.MaxUint32+9), state.getBound(4))
}

func TestOneSlotIsOneVersionPerRange(t *testing.T) {
	tags := newTestTagSet(1<<20, 1)
	state := tags.findOrCreate(routing.Tag{RangeID: 1})
	recordKeys(tags, state, 7, 1)
	require.EqualValues(t, 7, state.getBound(2))
	require.Zero(t, tags.arena.getUsedPageCount())
}

func TestGrowingTableRarelyInvalidatesOtherKeys(t *testing.T) {
	const keyCount = 100_000
	tags := newTestTagSet(8<<20, 0)
	state := tags.findOrCreate(routing.Tag{RangeID: 1})
	for i := range keyCount {
		recordKeys(tags, state, routing.InitialPosition+routing.Position(i), tags.random.Uint64())
	}
	invalidatedCount := 0
	for range keyCount {
		if state.getBound(tags.random.Uint64()) > routing.InitialPosition+keyCount/2 {
			invalidatedCount++
		}
	}
	require.Less(t, invalidatedCount, keyCount/100)
}

func TestMemoryFollowsWriteRate(t *testing.T) {
	tags := newTestTagSet(256<<10, 0)
	early, late := tags.findOrCreate(routing.Tag{RangeID: 1}), tags.findOrCreate(routing.Tag{RangeID: 2})
	for i := range routing.Position(100_000) {
		recordKeys(tags, early, i+1, tags.random.Uint64())
	}
	require.True(t, tags.arena.isFull())
	for i := range routing.Position(300_000) {
		recordKeys(tags, late, i+1, tags.random.Uint64())
	}
	require.Greater(t, len(late.pages), 2*len(early.pages))
	require.NotEmpty(t, early.pages)
	tags.forgetAll()
	require.Zero(t, tags.arena.getUsedPageCount())
}

func TestTagCountIsBounded(t *testing.T) {
	tags := newTestTagSet(1<<10, 0)
	for rangeID := range uint64(1000) {
		tags.findOrCreate(routing.Tag{RangeID: rangeID})
	}
	require.Len(t, tags.list, minTagLimit)
	require.Equal(t, minTagLimit, tags.byRange.Len())
}
