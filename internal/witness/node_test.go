package witness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func TestWitnessReportsBoundsPerKey(t *testing.T) {
	f := newFixture(t)
	f.initialize(10)
	gate := NewGate(10)
	f.announce(gate, 11, 100)
	f.announce(gate, 12, 200)
	require.Equal(t, []uint64{11, 12, 10, 12}, f.getBoundIndexes(100, 200, 300, 0))
	f.announce(gate, 13)
	require.Equal(t, []uint64{13, 13, 13}, f.getBoundIndexes(100, 300, 0))
}

func TestWitnessRecordsWhileInitializing(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, []uint64{0}, f.getBoundIndexes(100))
	f.announce(NewGate(10), 11, 100)
	require.Equal(t, []uint64{0}, f.getBoundIndexes(100))
	f.answerInit(0, 10)
	require.Equal(t, []uint64{11, 10}, f.getBoundIndexes(100, 200))
}

func TestWitnessIgnoresInitResponseFromBeforeRestart(t *testing.T) {
	f := newFixture(t)
	f.getBoundIndexes(100)
	f.announce(NewGate(10), 11, 100)
	f.restartWitness(0)
	f.getBoundIndexes(100)
	f.answerInit(0, 10)
	require.Equal(t, []uint64{0}, f.getBoundIndexes(100))
	f.answerInit(len(f.initReplies)-1, 11)
	require.Equal(t, []uint64{11}, f.getBoundIndexes(100))
}

func TestInitializationIsRateLimitedRetriedAndAbandoned(t *testing.T) {
	f := newFixture(t)
	f.nodes[0].tags.maxTagCount = 2 * initBurst
	request := newCheck(1, 1, make([]uint64, 2*initBurst)...)
	for i := range request.RangeIds {
		request.RangeIds[i] = uint64(i)
	}
	f.sendCheck(request)
	require.Len(t, f.initReplies, initBurst)
	f.RunFor(initWindow)
	require.Len(t, f.initReplies, 2*initBurst)
	f.RunFor(maxInitRetryDelay)
	require.Len(t, f.initReplies, 4*initBurst)
	f.RunFor(2 * initAbandonDelay)
	f.initReplies = nil
	f.RunFor(time.Minute)
	require.Empty(t, f.initReplies)
}

func TestUnansweredInitializationBacksOff(t *testing.T) {
	f := newFixture(t)
	f.sendCheck(newCheck(1, 1, 100))
	f.RunFor(2 * minInitRetryDelay)
	require.Greater(t, len(f.initReplies), 1)
	f.RunFor(initAbandonDelay)
	require.Less(t, len(f.initReplies), 2*int(initAbandonDelay/maxInitRetryDelay))
}

func TestWitnessForgetsIdleAndSupersededTags(t *testing.T) {
	f := newFixture(t)
	f.initialize(10)
	f.RunFor(defaultTagIdleTimeout + time.Minute)
	f.initialize(10)
	f.sendCheck(newCheck(1, 2, 100))
	require.Equal(t, []uint64{0}, f.getBoundIndexes(100))
	require.Len(t, f.nodes[0].tags.list, 1)
}

func TestWitnessRefusesBadChecks(t *testing.T) {
	f := newFixture(t)
	require.Contains(t, f.sendCheck(newCheck(2, 1, 100)).GetError().GetMessage(), "for witness 2")
	uneven := newCheck(1, 1, 100, 200)
	uneven.RangeIds = uneven.RangeIds[:1]
	require.Equal(t, wire.Code_CODE_INVALID_ARGUMENT, f.sendCheck(uneven).GetError().GetCode())
}

func TestLeaseExpiresOnEitherClock(t *testing.T) {
	for name, expireLease := range map[string]func(f *fixture){
		"boot clock": func(f *fixture) { f.processes[0].JumpWallClock(-time.Hour); f.RunFor(testLease) },
		"wall clock": func(f *fixture) { f.processes[0].JumpWallClock(testLease) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.initialize(10)
			f.SetPartition("controller", "witness0", true)
			expireLease(f)
			require.Contains(t, f.sendCheck(newCheck(1, 1, 100)).GetError().GetMessage(), "no valid lease")

			f.processes[1].Crash(true)
			gate := NewGate(10)
			f.announce(gate, 11, 100)
			require.EqualValues(t, 11, gate.GetWitnessedIndex(), "announcements need no lease")
		})
	}
}

// observedLoop calls onNow whenever its user reads the time.
type observedLoop struct {
	event.Loop
	onNow func()
}

func (l observedLoop) Now() time.Duration {
	l.onNow()
	return l.Loop.Now()
}

func TestLeaseThatExpiresWhileTheTableIsReadRefusesTheCheck(t *testing.T) {
	f := newFixture(t)
	f.initialize(10)
	s := f.nodes[0].server
	s.loop = observedLoop{s.loop, func() {
		if len(s.checks) > 0 {
			f.processes[0].JumpWallClock(testLease)
		}
	}}
	require.Contains(t, f.sendCheck(newCheck(1, 1, 100)).GetError().GetMessage(), "no valid lease")
}

func TestLeaseCountsFromRenewalRequest(t *testing.T) {
	f := newFixture(t)
	var renewal *simloop.Packet
	f.SetFilter(func(packet *simloop.Packet) bool {
		isRenewal := packet.From == "controller" && packet.To == "witness0" && packet.Message.Body != nil
		if isRenewal && renewal == nil {
			renewal = packet
			packet.DeliverAfter(time.Second)
		}
		return !isRenewal
	})
	require.True(t, f.RunUntil(func() bool { return renewal != nil }, time.Second))
	f.RunFor(testLease - 100*time.Millisecond)
	require.True(t, f.nodes[0].IsReady())
	f.RunFor(100 * time.Millisecond)
	require.False(t, f.nodes[0].IsReady())
}

func TestRevokedWitnessRejoinsUnderNewID(t *testing.T) {
	f := newFixture(t)
	f.initialize(10)
	f.isRevoked[1] = true
	f.RunFor(time.Second)
	require.EqualValues(t, 4, f.nodes[0].identity.Get().NodeId)
	require.NotNil(t, f.sendCheck(newCheck(1, 1, 100)).GetError())
	require.Equal(t, []uint64{0}, f.sendCheck(newCheck(4, 1, 100)).GetCheckResponse().GetBounds())
	require.Equal(t, []uint32{2, 3}, f.announcer.GetReachableIDs())
}
