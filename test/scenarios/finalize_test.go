package scenarios

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestNewClusterHasTheLatestVersion(t *testing.T) {
	s := newScenario(t, simulation.Options{CellCount: 2})
	s.splitRange(splitKey)
	require.NoError(t, s.CheckUpgrade())
}

func TestFinalizationReachesEveryNodeAndRange(t *testing.T) {
	s := newScenario(t, simulation.Options{CellCount: 2, LoopsPerCache: 2, InitialVersion: clusterversion.V4})
	s.splitRange(splitKey)
	s.RunFor(settleDelay)
	for _, n := range s.Nodes {
		require.Equal(t, clusterversion.V4, n.Process.GetIdentity().ClusterVersion, n.Name)
	}
	for _, route := range s.ListRoutes() {
		require.Zero(t, route.Range.StateMachineVersion)
	}

	require.NoError(t, s.FinalizeUpgrade())
	s.commitMerge(s.freezeRightRange())
	require.NoError(t, s.CheckUpgrade())
}

// A store that could still roll back must have no entry of the new version.
func TestStoreWithoutControllerPersistsTheVersionBeforeItsEntries(t *testing.T) {
	s := newScenario(t, simulation.Options{InitialVersion: clusterversion.V4})
	_, follower, _ := s.getReplicas(leftKey)
	responses := s.holdMessages(func(packet *simloop.Packet) bool {
		return packet.To == follower.Address && packet.Message.GetControlResponse().GetHeartbeat() != nil
	})
	versionAtAcknowledgement := clusterversion.Version(0)
	s.observeRaftMessages(func(m raftMessage) bool {
		if versionAtAcknowledgement == 0 && m.isFrom(follower) && s.getRoute(leftKey).Range.StateMachineVersion != 0 {
			versionAtAcknowledgement = follower.Process.GetIdentity().ClusterVersion
		}
		return false
	})
	s.Operator.FinalizeUpgrade(func(reply *wire.Message) { require.Nil(t, reply.GetError()) })
	s.waitUntil("a message of the follower in the new version", func() bool { return versionAtAcknowledgement != 0 })
	require.True(t, responses.hasMatched())
	require.Equal(t, clusterversion.Latest, versionAtAcknowledgement)

	follower.CutPower()
	follower.Start()
	require.Equal(t, clusterversion.Latest, follower.Process.GetIdentity().ClusterVersion)
}

func TestFixturesKeepEveryKeyThroughFinalization(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, fixturePath := range paths {
		t.Run(filepath.Base(fixturePath), func(t *testing.T) {
			version := clusterversion.Version(filepath.Base(fixturePath)[1] - '0')
			s := newScenarioWithoutBootstrap(t, simulation.Options{InitialVersion: max(version, clusterversion.Oldest)})
			expected := s.restoreFixture(fixturePath)
			s.RunFor(fixtureAge)
			s.StartAll()
			require.NoError(t, s.WaitUntilConsistent())
			require.Error(t, s.CheckUpgrade())
			require.NoError(t, s.FinalizeUpgrade())
			for _, n := range s.Nodes {
				n.CutPower()
			}
			s.StartAll()
			require.NoError(t, s.WaitUntilConsistent())
			require.NoError(t, s.CheckUpgrade())
			require.EqualExportedValues(t, expected, s.listObjects())
			s.requireFixtureRecords(fixturePath)
		})
	}
}

func TestFinalizationRefusesAnUncheckedCell(t *testing.T) {
	s := newScenario(t, simulation.Options{CellCount: 2, InitialVersion: clusterversion.V4})
	s.observeMessages(func(packet *simloop.Packet) bool {
		if finalize := packet.Message.GetControl().GetFinalizeUpgrade(); finalize != nil {
			finalize.CheckedCells = []uint32{1}
		}
		return false
	})
	require.Contains(t, s.Call(s.Operator.FinalizeUpgrade).GetError().GetMessage(), "the nodes of cell 2 have not been checked")
}
