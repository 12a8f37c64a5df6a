package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/test/simulation"
)

// flapPattern is the time for which a link is down and then up, in each period.
type flapPattern struct{ downTime, upTime time.Duration }

var (
	shortFlaps  = flapPattern{200 * time.Millisecond, 800 * time.Millisecond} // within every failure timeout
	mediumFlaps = flapPattern{time.Second, time.Second}
	longFlaps   = flapPattern{2 * time.Second, 4 * time.Second}
)

// maxUndelayedLatency allows for one hedge.
const maxUndelayedLatency = 100 * time.Millisecond

// measureFlapping lets the links from the leader of leftKey to the nodes that listPeers returns flap for a minute, while
// the controller balances leaderships. No write may fail. It returns the share of the second half's writes that were delayed.
func measureFlapping(t *testing.T, pattern flapPattern, listPeers func(s *scenario) []*node) (delayedShare float64) {
	const duration, writeInterval = time.Minute, 200 * time.Millisecond
	s := newScenario(t, simulation.Options{})
	s.controller.stop()
	s.RunFor(recoveryDelay)
	flapping, peers, client := s.getLeader(leftKey), listPeers(s), s.NewClient()
	client.Timeout = callTimeout
	delayedCount := 0
	for elapsed := time.Duration(0); elapsed < duration; elapsed += writeInterval {
		for _, peer := range peers {
			s.setLinkPartition(flapping, peer, elapsed%(pattern.downTime+pattern.upTime) < pattern.downTime)
		}
		startedAt, isCounted := s.Now(), elapsed >= duration/2
		client.AttemptWrite(s.newWrite(fmt.Sprint(leftKey, int(elapsed/writeInterval)%20)), func(failure *wire.Error) {
			require.Nil(t, failure)
			if isCounted && s.Now()-startedAt > maxUndelayedLatency {
				delayedCount++
			}
		})
		s.RunFor(writeInterval)
	}
	s.Heal()
	s.RunFor(callTimeout)
	return float64(delayedCount) / float64(duration/2/writeInterval)
}

func listAllNodes(s *scenario) []*node  { return s.Nodes }
func listCaches(s *scenario) []*node    { return s.GetNodes(1, simulation.RoleCache) }
func listWitnesses(s *scenario) []*node { return s.GetNodes(1, simulation.RoleWitness) }

func TestFlappingLinksOfALeaderStopDelayingWrites(t *testing.T) {
	listOneFollower := func(s *scenario) []*node {
		_, follower, _ := s.getReplicas(leftKey)
		return []*node{follower}
	}
	for name, test := range map[string]struct {
		pattern   flapPattern
		listPeers func(s *scenario) []*node
	}{
		"all nodes, short":  {shortFlaps, listAllNodes},
		"all nodes, medium": {mediumFlaps, listAllNodes},
		"all nodes, long":   {longFlaps, listAllNodes},
		"one follower":      {mediumFlaps, listOneFollower},
		"one cache":         {mediumFlaps, func(s *scenario) []*node { return listCaches(s)[:1] }},
	} {
		t.Run(name, func(t *testing.T) { require.Less(t, measureFlapping(t, test.pattern, test.listPeers), 0.05) })
	}
}

func TestLeaderHandsOffWhileOnlyItsLinksToCachesOrWitnessesFlap(t *testing.T) {
	for role, listPeers := range map[string]func(s *scenario) []*node{"caches": listCaches, "witnesses": listWitnesses} {
		for _, pattern := range []flapPattern{shortFlaps, mediumFlaps, longFlaps, {400 * time.Millisecond, 3 * time.Second}} {
			t.Run(fmt.Sprint(role, pattern), func(t *testing.T) { require.Zero(t, measureFlapping(t, pattern, listPeers)) })
		}
	}
}

func TestOnlyRecurringStallsOfTheNetworkCountAsFlapping(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.controller.stop()
	s.RunFor(recoveryDelay)
	store, client := s.getLeader(leftKey), s.NewClient()
	client.Timeout = callTimeout
	// listFaultsAfter interrupts the store four times, for 250 ms each, while it gets writes.
	listFaultsAfter := func(interrupt func(isActive bool)) []string {
		for index := range 4 * 10 {
			if index%10 == 0 || index%10 == 1 {
				interrupt(index%10 == 0)
			}
			client.AttemptWrite(s.newWrite(fmt.Sprint(leftKey, index)), func(failure *wire.Error) { require.Nil(t, failure) })
			s.RunFor(250 * time.Millisecond)
		}
		return s.getCellStatus(1).StoreFaults
	}
	require.Empty(t, listFaultsAfter(func(isActive bool) {
		if isActive {
			store.Process.Pause()
		} else {
			store.Process.Resume()
		}
	}))
	s.RunFor(time.Minute)
	store = s.getLeader(leftKey)
	require.Equal(t, []string{store.Address + " hands off its ranges, because its links to most witnesses keep stalling. Check the network."},
		listFaultsAfter(func(isActive bool) {
			for _, witness := range listWitnesses(s) {
				s.setLinkPartition(store, witness, isActive)
			}
		}))
	s.RunFor(time.Minute)
	require.Empty(t, s.getCellStatus(1).StoreFaults)
}
