package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

func isCheckResponse(m *wire.Message) bool { return m.GetCheckResponse() != nil }

func isReadResponse(m *wire.Message) bool { return m.GetReadResponse() != nil }

func TestGetServesEntryUntilItsKeyIsWritten(t *testing.T) {
	h := newHarness(t, Config{})
	version := h.warmKey("a")
	h.commitPut("b")
	h.requireHit("a", version)
	require.Equal(t, 1, h.countReads())

	version = h.commitPut("a")
	h.requireMiss("a", version)
	h.requireHit("a", version)
	require.EqualValues(t, 1, h.getStats().lookups[missBelowBarrier].Load())
}

func TestGetCachesMissingKey(t *testing.T) {
	h := newHarness(t, Config{})
	h.requireMiss("a", 0)
	h.requireHit("a", 0)
	h.requireMiss("a", h.commitPut("a"))
}

func TestGetWithCachingOff(t *testing.T) {
	h := newHarness(t, Config{MaxEntries: -1})
	h.requireSuccess(h.startPut("a"))
	h.requireMiss("a", 1)
	h.requireMiss("a", 1)
}

func TestGetSeesWriteThatOneWitnessMissed(t *testing.T) {
	h := newHarness(t, Config{})
	h.warmKey("a")
	h.witnesses[0].isLagging = true
	h.forEachRotation(func() { h.requireMiss("a", h.commitPut("a")) })
	for _, witness := range h.witnesses {
		require.NotEmpty(t, witness.checks)
	}
}

func TestLateGetDoesNotShareOutstandingCheck(t *testing.T) {
	h := newHarness(t, Config{})
	h.warmKey("a")
	release := h.holdMessages(isCheckResponse)
	early := h.startGet("a")
	h.world.RunFor(time.Millisecond)
	version := h.commitPut("a")
	late := h.startGet("a")
	h.world.RunFor(time.Millisecond)
	release()
	h.requireSuccess(early)
	require.Equal(t, version, h.requireSuccess(late).getVersion())
}

func TestLateGetTestsJoinedFillAgainstItsOwnBarrier(t *testing.T) {
	h := newHarness(t, Config{})
	h.commitPut("a")
	release := h.holdMessages(isReadResponse)
	h.startGet("a")
	h.world.RunFor(time.Millisecond)
	version := h.commitPut("a")
	late := h.startGet("a")
	h.world.RunFor(900 * time.Microsecond)
	require.Equal(t, 1, h.countReads())
	release()
	require.Equal(t, version, h.requireSuccess(late).getVersion())
}

func TestLateGetDoesNotShareOutstandingFallback(t *testing.T) {
	h := newHarness(t, Config{})
	h.witnesses[0].Crash(true)
	h.witnesses[1].Crash(true)
	h.warmKey("a")
	release := h.holdMessages(isReadResponse)
	h.startGet("a")
	h.world.RunFor(5 * time.Millisecond)
	version := h.commitPut("a")
	late := h.startGet("a")
	h.world.RunFor(5 * time.Millisecond)
	release()
	require.Equal(t, version, h.requireSuccess(late).getVersion())
}

func TestIterationSendsOneMessagePerWitnessAndOneFillPerKey(t *testing.T) {
	h := newHarness(t, Config{})
	var calls []*call
	for i := range 40 {
		calls = append(calls, h.startGet(fmt.Sprint("key", i%10)))
	}
	for _, c := range calls {
		h.requireSuccess(c)
	}
	require.Equal(t, 2, len(h.witnesses[0].checks)+len(h.witnesses[1].checks)+len(h.witnesses[2].checks))
	require.Equal(t, 1, h.countReads())
	require.Len(t, h.stores[0].reads[0].Keys, 10)
}

func TestGetRefusesResultOfLaggingReplica(t *testing.T) {
	h := newHarness(t, Config{})
	h.stores[0].stalledAt = h.position
	h.requireMiss("a", h.commitPut("a"))
	require.EqualValues(t, h.position, h.stores[0].reads[1].MinPosition)
}

func TestGetFallsBackWhenNoReplicaReachesBarrier(t *testing.T) {
	h := newHarness(t, Config{})
	version := h.warmKey("a")
	h.announceKey(keys.Encode(testBucket, "a"), h.position+1) // never commits
	h.requireMiss("a", version)
	require.EqualValues(t, 1, h.getStats().fallbacks[fallbackBarrierNotReached].Load())
}

func TestThirdWitnessOverrulesOneHighFloor(t *testing.T) {
	h := newHarness(t, Config{})
	version := h.warmKey("a")
	h.commitPut("b")
	h.witnesses[1].floors[routing.GetTag(h.getRoutes()[0].Range)] = h.position
	h.forEachRotation(func() { h.requireHit("a", version) })
}

func TestLateThirdWitnessOverrulesOneHighFloor(t *testing.T) {
	h := newHarness(t, Config{})
	version := h.warmKey("a")
	h.commitPut("b")
	h.witnesses[1].floors[routing.GetTag(h.getRoutes()[0].Range)] = h.position
	h.world.RunFor(routing.WitnessCount*rotationInterval - (h.world.Now()+rotationInterval)%(routing.WitnessCount*rotationInterval))
	h.world.SetLinkDelay(h.witnesses[2].Address(), h.cache.Address(), 2*hedgePolicy.MinDelay)
	h.requireHit("a", version) // witness 2 is the spare
}

func TestOneFaultyWitnessCausesNoFallThrough(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeWitness){
		"crashed":       func(w *fakeWitness) { w.Crash(true) },
		"paused":        func(w *fakeWitness) { w.Pause() },
		"uninitialized": func(w *fakeWitness) { w.isUninitialized = true },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			version := h.warmKey("a")
			injectFault(h.witnesses[0])
			for range 200 {
				require.Less(t, h.requireHit("a", version).getLatency(), 10*time.Millisecond)
				h.world.RunFor(15 * time.Millisecond)
			}
		})
	}
}

func TestGetWaitsBrieflyForInitialization(t *testing.T) {
	h := newHarness(t, Config{})
	version := h.warmKey("a")
	setUninitialized := func(value bool) {
		h.witnesses[0].isUninitialized, h.witnesses[1].isUninitialized = value, value
	}
	setUninitialized(true)
	h.world.After(10*time.Millisecond, func() { setUninitialized(false) })
	h.requireHit("a", version)

	setUninitialized(true)
	require.GreaterOrEqual(t, h.requireMiss("a", version).getLatency(), initializationTimeout)
	require.Less(t, h.requireMiss("a", version).getLatency(), initializationTimeout/2, "the wait is per range")
	require.True(t, h.stores[0].reads[1].UseReadIndex)
}

func TestGetFailsWithoutWitnessQuorumAndLeader(t *testing.T) {
	h := newHarness(t, Config{})
	h.warmKey("a")
	h.witnesses[0].Pause()
	h.witnesses[1].Pause()
	h.electLeader(0)
	c := h.requireCode(h.startGet("a"), wire.Code_CODE_DEADLINE_EXCEEDED)
	require.Contains(t, c.reply.GetError().Message, "NOT_LEADER")
}

func TestRangeWithoutWitnessesUsesReadIndex(t *testing.T) {
	h := newHarness(t, Config{})
	d := h.changeRange("a")
	d.Witnesses = nil
	h.publishDescriptors(d)
	h.electLeader(3)
	h.requireMiss("a", h.warmKey("a"))
	require.True(t, h.stores[2].reads[0].UseReadIndex)
}

func TestEntryOfOldTagIsNotServed(t *testing.T) {
	h := newHarness(t, Config{})
	h.warmKey("a")
	h.warmKey("x")
	h.splitAt("m", 1)
	version := h.commitPut("x")
	h.requireMiss("a", 1) // learns of the split

	// The witnesses of the new tag know nothing about positions under the old one.
	for _, witness := range h.witnesses {
		clear(witness.bounds)
	}
	h.requireMiss("x", version)
	require.EqualValues(t, 1, h.getStats().lookups[missOtherTag].Load())
}

func TestHitAdvancesEntryToPositionKnownBeforeCheck(t *testing.T) {
	h := newHarness(t, Config{})
	version := h.warmKey("a")
	h.warmKey("b")
	h.requireHit("a", version)
	for _, witness := range h.witnesses {
		witness.floors[routing.GetTag(h.getRoutes()[0].Range)] = h.position
	}
	h.requireHit("a", version)
}

func TestHitDoesNotAdvanceEntryToPositionLearnedAfterCheck(t *testing.T) {
	h := newHarness(t, Config{})
	h.warmKey("a")
	release := h.holdMessages(isCheckResponse)
	early := h.startGet("a")
	h.world.RunFor(time.Millisecond)
	version := h.commitPut("a")
	h.requireSuccess(h.startPut("b"))
	release()
	h.requireSuccess(early)
	h.requireMiss("a", version)
}

func TestHitDoesNotAdvanceEntryToPositionOfWitness(t *testing.T) {
	h := newHarness(t, Config{})
	oldVersion := h.warmKey("a")
	h.announceKey(keys.Encode(testBucket, "b"), h.position+2) // overtakes the announcement of the next entry
	h.requireMiss("b", 0)
	h.requireHit("a", oldVersion)
	h.requireMiss("a", h.commitPut("a"))
}

func TestFillsAvoidPausedStore(t *testing.T) {
	h := newHarness(t, Config{})
	h.warmKey("a")
	h.stores[0].Pause()
	for i := range 1000 {
		require.Less(t, h.requireMiss(fmt.Sprint("key", i), 0).getLatency(), 10*time.Millisecond)
		h.world.RunFor(3 * time.Millisecond)
	}
	require.Less(t, h.getStats().hedgedFetches.Load(), uint64(10))
}

func TestBarrierIsLowestThatAQuorumSupports(t *testing.T) {
	for bounds, expected := range map[[3]routing.Position]routing.Position{
		{0, 0, 0}: 0, {0, 7, 0}: 0, {5, 0, 7}: 7, {7, 5, 0}: 7, {9, 5, 7}: 7, {5, 5, 9}: 5, {9, 9, 5}: 9,
	} {
		require.Equal(t, expected, (&check{bounds: bounds}).getBarrier(), "bounds %v", bounds)
	}
}

// Under random faults, every Get sees the writes that committed before it arrived, every write is
// applied at most once, and the cache recovers.
func TestRandomFaultsNeverCauseStaleRead(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			h := newSeededHarness(t, seed, Config{MaxEntries: 6})
			random := h.world.Rand()
			var gets, puts []*call
			var minVersions []uint64
			for range 3000 {
				key := fmt.Sprint("key", random.IntN(8))
				switch choice := random.IntN(100); {
				case choice < 75:
					minVersions = append(minVersions, keys.GetVersion(h.readValue(keys.Encode(testBucket, key), h.position)))
					gets = append(gets, h.startGet(key))
				case choice < 98:
					puts = append(puts, h.startPut(key))
				default:
					injectRandomFault(h, key)
				}
				h.world.RunFor(time.Duration(random.IntN(1000)) * time.Microsecond)
			}
			successCount := 0
			for i, c := range gets {
				if h.waitFor(c).getCode() == wire.Code_CODE_UNSPECIFIED {
					require.GreaterOrEqual(t, c.getVersion(), minVersions[i])
					successCount++
				}
			}
			h.world.RunFor(5 * time.Second)
			require.Greater(t, successCount, len(gets)*9/10)
			require.LessOrEqual(t, h.appliedCount, len(puts))
			h.requireHit("key0", h.requireSuccess(h.startPut("key0")).reply.GetWriteReply().Version)
		})
	}
}

func injectRandomFault(h *harness, key string) {
	random := h.world.Rand()
	store, witness := h.stores[random.IntN(3)], h.witnesses[random.IntN(3)]
	var undo func()
	switch random.IntN(8) {
	case 0:
		store.stalledAt, undo = h.position, func() { store.stalledAt = 0 }
	case 1:
		store.Pause()
		undo = store.Resume
	case 2:
		witness.Pause()
		undo = witness.Resume
	case 3:
		witness.isUninitialized, undo = true, func() { witness.isUninitialized = false }
	case 4:
		for _, other := range h.witnesses {
			other.isLagging = other == witness
		}
	case 5:
		h.world.ResetConnections("cache1", store.Address())
	case 6:
		h.electLeader(store.member.Id)
	case 7:
		h.splitAt(fmt.Sprint(key, "/", h.generation), 1)
	}
	if undo != nil {
		h.world.After(time.Duration(random.IntN(400))*time.Millisecond, undo)
	}
}
