package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// This file measures, under a steady load, how long the failure of one node delays requests.

// steadyLoad reads keys that nobody writes, half of them cached, and writes others.
type steadyLoad struct {
	longestGet, longestWrite time.Duration
	pendingCount             int
	isStopped                bool
}

func (s *scenario) startSteadyLoad() *steadyLoad {
	const clientCount, cachedKeyCount, meanGap = 4, 50, time.Millisecond
	var clients []*simulation.Client
	for range clientCount {
		client := s.NewClient()
		client.Timeout, clients = rpc.DefaultTimeout, append(clients, client)
	}
	load := &steadyLoad{}
	var sendRequest func(index int)
	sendRequest = func(index int) {
		client, sentAt := clients[s.Rand().IntN(clientCount)], s.Now()
		recordReply := func(longest *time.Duration, failure *wire.Error) {
			require.Nil(s.t, failure)
			*longest = max(*longest, s.Now()-sentAt)
			load.pendingCount--
		}
		load.pendingCount++
		if index%7 == 0 {
			write := client.NewWrite(simulation.Operation{Key: fmt.Sprint("written", index), Value: s.History.NewValue()})
			client.AttemptWrite(write, func(failure *wire.Error) { recordReply(&load.longestWrite, failure) })
		} else {
			key := fmt.Sprint("read", []int{index, index % cachedKeyCount}[index%2])
			client.Get(key, func(_ simulation.Value, failure *wire.Error) { recordReply(&load.longestGet, failure) })
		}
		if !load.isStopped {
			s.After(time.Duration(s.Rand().ExpFloat64()*float64(meanGap)), func() { sendRequest(index + 1) })
		}
	}
	sendRequest(0)
	s.RunFor(500 * time.Millisecond)
	return load
}

func (s *scenario) stopLoad(load *steadyLoad) {
	load.isStopped = true
	s.RunFor(100 * time.Millisecond)
	s.waitUntil("all requests end", func() bool { return load.pendingCount == 0 })
	s.t.Logf("longest get %v, longest write %v", load.longestGet, load.longestWrite)
}

// throttleNode lets target run for a tenth of each period, as a CPU quota does.
func (s *scenario) throttleNode(target *node, period, duration time.Duration) {
	for range duration / period {
		target.Process.Pause()
		s.RunFor(period * 9 / 10)
		target.Process.Resume()
		s.RunFor(period / 10)
	}
}

func TestFailureOfOneNodeDelaysRequestsBriefly(t *testing.T) {
	const outage = 2500 * time.Millisecond
	targets := map[string]func(s *scenario) *node{
		"leader":   func(s *scenario) *node { return s.getLeader(leftKey) },
		"follower": func(s *scenario) *node { _, follower, _ := s.getReplicas(leftKey); return follower },
		"witness":  func(s *scenario) *node { return s.GetNodes(1, simulation.RoleWitness)[0] },
		"cache":    func(s *scenario) *node { return s.readerCache },
	}
	faults := map[string]func(s *scenario, target *node){
		"killed":       func(s *scenario, target *node) { target.Kill(); s.RunFor(outage); target.Start() },
		"powered off":  func(s *scenario, target *node) { target.CutPower(); s.RunFor(outage); target.Start() },
		"paused":       func(s *scenario, target *node) { target.Process.Pause(); s.RunFor(outage); target.Process.Resume() },
		"cut off":      func(s *scenario, target *node) { s.SetIsolated(target, true); s.RunFor(outage); s.Heal() },
		"slowed":       func(s *scenario, target *node) { s.throttleNode(target, 10*time.Millisecond, outage) },
		"out of quota": func(s *scenario, target *node) { s.throttleNode(target, 100*time.Millisecond, outage) },
	}
	for role, findTarget := range targets {
		for fault, runFault := range faults {
			t.Run(role+" "+fault, func(t *testing.T) {
				s := newScenario(t, simulation.Options{CacheCount: 3})
				load := s.startSteadyLoad()
				runFault(s, findTarget(s))
				s.RunFor(time.Second)
				s.stopLoad(load)
				maxWriteLatency := 200 * time.Millisecond
				if role == "leader" && fault != "killed" {
					maxWriteLatency = 600 * time.Millisecond
				}
				require.Less(t, load.longestGet, 100*time.Millisecond)
				require.Less(t, load.longestWrite, maxWriteLatency)
			})
		}
	}
}

// One follower campaigns first. Each case makes one of the two unable to win at that moment.
func TestElectionAfterAKillWaitsForNoTimeout(t *testing.T) {
	for name, injectFault := range map[string]func(s *scenario, leader, follower *node){
		"shorter log": func(s *scenario, _, follower *node) {
			appends := s.holdAppends(leftKey, follower)
			s.putValue(leftKey)
			appends.stop()
		},
		"late notice": func(s *scenario, leader, follower *node) {
			s.SetLinkDelay(leader.Address, follower.Address, 20*time.Millisecond)
		},
	} {
		for index := range 2 {
			t.Run(fmt.Sprint(name, " of follower ", index), func(t *testing.T) {
				s := newScenario(t, simulation.Options{})
				leader, first, second := s.getReplicas(leftKey)
				injectFault(s, leader, []*node{first, second}[index])
				killedAt := s.Now()
				leader.Kill()
				s.putValue(leftKey)
				require.Less(t, s.Now()-killedAt, 50*time.Millisecond)
			})
		}
	}
}

// runBusyHost deschedules targets at random for 9 s, in the end for longer than the timeout of a punctual store.
func (s *scenario) runBusyHost(targets []*node) {
	startedAt := s.Now()
	var deschedule func(target *node)
	deschedule = func(target *node) {
		elapsed := s.Now() - startedAt
		if elapsed > 8*time.Second {
			return
		}
		pause := s.Draw(simloop.Interval{Max: min(150*time.Millisecond+elapsed/20, 350*time.Millisecond)})
		target.Process.Pause()
		s.After(pause, target.Process.Resume)
		s.After(pause+s.Draw(simloop.Interval{Min: 20 * time.Millisecond, Max: 200 * time.Millisecond}), func() { deschedule(target) })
	}
	for _, target := range targets {
		deschedule(target)
	}
	s.RunFor(9 * time.Second)
}

func TestBusyHostCausesNoElection(t *testing.T) {
	for name, findTargets := range map[string]func(s *scenario) []*node{
		"of the leader": func(s *scenario) []*node { return []*node{s.getLeader(leftKey)} },
		"of all nodes":  func(s *scenario) []*node { return s.Nodes },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{CacheCount: 3})
			load, before := s.startSteadyLoad(), s.getRoute(leftKey)
			s.runBusyHost(findTargets(s))
			s.stopLoad(load)
			s.RunFor(settleDelay)
			require.Equal(t, before.Term, s.getRoute(leftKey).Term)
		})
	}
}
