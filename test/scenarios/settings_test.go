package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// settingsDelay is the promised time until every node has a change.
const settingsDelay = 2 * time.Second

func (s *scenario) changeSetting(name, value string, ifRevision uint64) *wire.Error {
	var reply *wire.Message
	s.Operator.ChangeSetting(&zephyrv1.ChangeSettingRequest{Name: name, Value: &value, IfRevision: &ifRevision}, func(received *wire.Message) { reply = received })
	s.waitUntil("the reply", func() bool { return reply != nil })
	return reply.GetError()
}

// observeSettingsRevisions returns, by address, the revision in each node's last heartbeat.
func (s *scenario) observeSettingsRevisions() map[string]uint64 {
	revisions := map[string]uint64{}
	s.observeMessages(func(packet *simloop.Packet) bool {
		if heartbeat := packet.Message.GetControl().GetHeartbeat(); heartbeat != nil {
			revisions[heartbeat.GetNode().GetAddress()] = heartbeat.SettingsRevision
		}
		return false
	})
	return revisions
}

func TestSettingsReachEveryNodeAndOutlastTheRoot(t *testing.T) {
	s := newScenario(t, simulation.Options{CellCount: 2})
	s.RunFor(time.Minute) // Idle nodes have the longest interval between heartbeats.
	revisions := s.observeSettingsRevisions()
	require.Nil(t, s.changeSetting("merge-delay", "1h", 0))
	s.RunFor(settingsDelay + member.HeartbeatInterval)
	for _, n := range s.Nodes {
		require.EqualValues(t, 1, revisions[n.Address], n.Name)
	}

	clear(revisions)
	for _, n := range s.Nodes {
		if n.CutPower(); n.Cell == 2 {
			n.Start()
		}
	}
	s.waitUntil("the caches of cell 2 have the settings again", func() bool {
		return !slices.ContainsFunc(s.GetNodes(2, simulation.RoleCache), func(n *node) bool { return revisions[n.Address] != 1 })
	})
}

func TestDelayedChangeDoesNotUndoALaterOne(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	require.Nil(t, s.changeSetting("merge-delay", "1h", 0))
	require.Nil(t, s.changeSetting("merge-delay", "1h", 0), "a repetition")
	require.Nil(t, s.changeSetting("merge-delay", "2h", 1))
	require.Equal(t, wire.Code_CODE_FAILED_PRECONDITION, s.changeSetting("merge-delay", "1h", 0).GetCode())
}

func TestSettingsAreRefusedBeforeFinalization(t *testing.T) {
	s := newScenario(t, simulation.Options{InitialVersion: clusterversion.V4})
	require.Contains(t, s.changeSetting("merge-delay", "1h", 0).GetMessage(), `run "zephyr upgrade finalize"`)
	require.NoError(t, s.FinalizeUpgrade())
	require.Nil(t, s.changeSetting("merge-delay", "1h", 0))
}

func TestDeadTimeoutChangesWithoutARestart(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	s.controller.stop()
	require.Nil(t, s.changeSetting("dead-timeout", "10m", 0))
	_, follower, _ := s.getReplicas(leftKey)
	follower.CutPower()
	s.RunFor(3 * member.DefaultDeadTimeout)
	require.True(t, s.isMember(leftKey, follower))

	require.Nil(t, s.changeSetting("dead-timeout", "2s", 1))
	require.True(t, s.RunUntil(func() bool { return !s.isMember(leftKey, follower) }, member.DefaultDeadTimeout/2))
}

func TestMaxRangeSizeOverridesTheFlagAlsoAfterARestart(t *testing.T) {
	s := newScenario(t, simulation.Options{Store: store.Config{MaxRangeBytes: 16 << 10}})
	require.Nil(t, s.changeSetting("max-range-size", "1GiB", 0))
	s.RunFor(settingsDelay)
	random := rand.NewChaCha8([32]byte{})
	for index := range 200 {
		location := make([]byte, 1<<10)
		_, _ = random.Read(location)
		s.putObject(&zephyrv1.PutRequest{Key: fmt.Sprint("object-", index), Location: location})
	}
	responses := s.holdMessages(func(packet *simloop.Packet) bool {
		return packet.Message.GetControlResponse().GetHeartbeat().GetSettings() != nil
	})
	for _, n := range s.GetNodes(1, simulation.RoleStore) {
		n.Kill()
		n.Start()
	}
	rangeCount := len(s.ListRoutes())
	s.putValue(leftKey)
	s.RunFor(time.Minute)
	require.False(t, responses.hasMatched())
	require.Len(t, s.ListRoutes(), rangeCount)

	responses.stop()
	s.Operator.ChangeSetting(&zephyrv1.ChangeSettingRequest{Name: "max-range-size", IfRevision: new(uint64(1))}, func(*wire.Message) {})
	s.waitUntil("a split by size", func() bool { return len(s.ListRoutes()) > rangeCount })
}
