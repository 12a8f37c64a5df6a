package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/cache"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// newDenseScenario returns a scenario whose caches send their checks as datagrams, and whose reader has cached leftKey.
func newDenseScenario(t *testing.T) *scenario {
	s := newScenario(t, simulation.Options{Cache: cache.Config{AssumesDenseLoad: true}})
	s.EnableDatagrams(simloop.DatagramFaults{})
	s.putValue(leftKey)
	s.getValue(leftKey)
	s.RunFor(settleDelay)
	s.getValue(leftKey)
	return s
}

func (s *scenario) isCheckReply(p *simloop.Packet) bool {
	return p.To == s.readerCache.Address && p.Message.GetCheckResponse() != nil && p.Message.MayBeLost
}

func TestDenseCacheAsksAllWitnessesAtOnce(t *testing.T) {
	s := newDenseScenario(t)
	checks := s.observeMessages(func(p *simloop.Packet) bool {
		return p.From == s.readerCache.Address && p.Message.GetCheckRequest() != nil
	})
	s.getValue(leftKey)
	s.RunFor(settleDelay)
	require.Len(t, checks.packets, 3)
}

func TestLostCheckDatagramIsHedgedAtTheThirdWitness(t *testing.T) {
	s := newDenseScenario(t)
	expected, lostCount := s.putValue(leftKey), 0
	lost := s.holdMessages(func(p *simloop.Packet) bool {
		if s.isCheckReply(p) {
			lostCount++
		}
		return s.isCheckReply(p) && lostCount == 1
	})
	fallbacks := s.observeMessages(func(p *simloop.Packet) bool { return p.Message.GetReadRequest().GetUseReadIndex() })
	require.Equal(t, expected, s.getValue(leftKey))
	require.Len(t, lost.packets, 1)
	require.Empty(t, fallbacks.packets)
}

func TestLateCheckDatagramsConfirmNoLaterGet(t *testing.T) {
	s := newDenseScenario(t)
	late := s.holdMessages(s.isCheckReply)
	s.getValue(leftKey)        // It ends by ReadIndex, after all checks have timed out.
	s.RunFor(10 * time.Second) // The cache then uses datagrams again.
	oldCount := len(late.packets)
	require.GreaterOrEqual(t, oldCount, 2)

	expected, isDone := s.putValue(leftKey), false
	var actual simulation.Value
	s.reader.Get(leftKey, func(value simulation.Value, failure *wire.Error) {
		require.Nil(t, failure)
		actual, isDone = value, true
	})
	s.waitUntil("the second get's checks are answered", func() bool { return len(late.packets) > oldCount })
	require.False(t, isDone)
	late.release()
	s.waitUntil("the second get ends", func() bool { return isDone })
	require.Equal(t, expected, actual)
}

func TestChecksTakeTheStreamAfterTheirDatagramsAreLost(t *testing.T) {
	s := newDenseScenario(t)
	lost := s.holdMessages(s.isCheckReply)
	s.getValue(leftKey)
	s.RunFor(time.Second)
	lostCount := len(lost.packets)
	require.GreaterOrEqual(t, lostCount, 2)

	fallbacks := s.observeMessages(func(p *simloop.Packet) bool { return p.Message.GetReadRequest().GetUseReadIndex() })
	require.Equal(t, s.putValue(leftKey), s.getValue(leftKey))
	require.Len(t, lost.packets, lostCount)
	require.Empty(t, fallbacks.packets)
}

// With one probe per rpc.SlowProbeInterval, its mean latency would take over 10 s to fall. Until then, every get would wait
// for a late hedge when another witness fails.
func TestDenseCacheAsksAWitnessThatWasSlowAgain(t *testing.T) {
	s := newDenseScenario(t)
	slowAddress, isSlow := "", true
	late := s.holdMessages(func(p *simloop.Packet) bool {
		if slowAddress == "" && s.isCheckReply(p) {
			slowAddress = p.From
		}
		return isSlow && s.isCheckReply(p) && p.From == slowAddress
	})
	for range 30 {
		s.getValue(leftKey)
	}
	s.RunFor(200 * time.Millisecond)
	isSlow = false
	late.release()
	s.RunFor(settleDelay)

	checks := s.observeMessages(func(p *simloop.Packet) bool {
		return p.From == s.readerCache.Address && p.Message.GetCheckRequest() != nil
	})
	s.getValue(leftKey)
	s.getValue(leftKey)
	require.Len(t, checks.packets, 6)
}
