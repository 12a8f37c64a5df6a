package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// newLoggedScenario returns a cell of six machines, and the log of its nodes from now on.
func newLoggedScenario(t *testing.T) (*scenario, *strings.Builder) {
	log, options := &strings.Builder{}, sixMachines
	options.Log.Writer = log
	s := newScenario(t, options)
	s.DiscardsBlockedOutput = true
	s.putValue(leftKey)
	log.Reset()
	return s, log
}

func selectLines(log *strings.Builder, text string) (lines []string) {
	for line := range strings.Lines(log.String()) {
		if strings.Contains(line, text) {
			lines = append(lines, line)
		}
	}
	return lines
}

func (s *scenario) getControllerStore() *node {
	return s.FindNode(s.getSystemRoute().LeaderStoreId)
}

func TestNoNodeIsSuspectedAfterAPartitionHasHealed(t *testing.T) {
	s, log := newLoggedScenario(t)
	isolated := s.selectStores(func(store *node) bool { return store != s.getControllerStore() })[0]
	s.SetIsolated(isolated, true)
	s.measureWrites(12 * time.Second)
	log.Reset()
	s.SetIsolated(isolated, false)
	s.measureWrites(5 * time.Second)
	require.NotEmpty(t, selectLines(log, "is_live=true"))
	require.Empty(t, selectLines(log, "is_live=false"))
	require.Empty(t, selectLines(log, "kind=suspect"))
}

func TestDeposedControllerSuspectsAndRevokesNoNode(t *testing.T) {
	t.Parallel()
	for name, setFault := range map[string]func(s *scenario, store *node, isPresent bool){
		"isolated": func(s *scenario, store *node, isPresent bool) { s.SetIsolated(store, isPresent) },
		"paused": func(_ *scenario, store *node, isPresent bool) {
			if isPresent {
				store.Process.Pause()
			} else {
				store.Process.Resume()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, log := newLoggedScenario(t)
			store := s.getControllerStore()
			term := s.getSystemRoute().Term
			setFault(s, store, true)
			s.measureWrites(20 * time.Second)
			setFault(s, store, false)
			s.measureWrites(3 * time.Second)
			require.NotSame(t, store, s.getControllerStore())
			require.Empty(t, selectLines(log, fmt.Sprintf("controller=1 term=%d kind=suspect", term)))
			require.Empty(t, selectLines(log, "kind=revoke"))
		})
	}
}

// A deposed controller keeps the order in memory, and its successor never learns of it.
func TestControllerReplacesNoWitnessBeforeItsDrainIsCommitted(t *testing.T) {
	s := newScenario(t, simulation.Options{WitnessCount: 4})
	s.controller.stop()
	witness, systemID := s.FindNode(s.getRoute(leftKey).Range.Witnesses[0].Id), s.getSystemRoute().Range.RangeId
	appends := s.holdRaftMessages(func(m raftMessage) bool { return m.RangeId == systemID && len(m.Entries) > 0 })
	replacements := s.observeMessages(func(p *simloop.Packet) bool {
		return len(p.Message.GetStoreRequest().GetReconfigure().GetWitnesses()) > 0
	})
	s.Operator.SetDraining(witness, true, func(*wire.Message) {})
	s.waitUntil("the controller proposes the drain order", appends.hasMatched)
	s.RunFor(300 * time.Millisecond) // several intervals between plans
	require.False(t, replacements.hasMatched())

	appends.release()
	s.waitUntil("the controller replaces the witness", replacements.hasMatched)
}

func TestOneSlowSyncMovesNoLeadership(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, term := s.getLeader(leftKey), s.getRoute(leftKey).Term
	for range 5 {
		setDiskLatency(leader, 280*time.Millisecond)
		s.startWrite(s.writer, s.newWrite(leftKey))
		s.RunFor(20 * time.Millisecond)
		setDiskLatency(leader, fastDiskLatency)
		s.measureWrites(2 * time.Second)
	}
	require.Equal(t, term, s.getRoute(leftKey).Term)
}
