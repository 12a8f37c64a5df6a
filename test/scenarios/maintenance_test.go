package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/test/simulation"
)

const maintenanceSeconds = 200

// newMaintainedCell returns a cell with a witness and a cache on each machine, whose controller changes its ranges.
func newMaintainedCell(t *testing.T, machineCount, storesPerMachine, zoneCount int) *scenario {
	s := newScenario(t, simulation.Options{
		MachineCount: machineCount, StoreCount: machineCount * storesPerMachine, WitnessCount: machineCount, CacheCount: machineCount, ZoneCount: zoneCount,
	})
	s.interceptors = nil
	s.putValue(leftKey)
	s.RunFor(3 * time.Second)
	return s
}

func (s *scenario) sendMaintenance(request *zephyrv1.MaintenanceRequest) (response *zephyrv1.MaintenanceResponse) {
	s.t.Helper()
	s.pollUntil("the controller answers", func() bool {
		response = s.Call(func(done func(*wire.Message)) { s.Operator.SetMaintenance(1, request, done) }).GetControlResponse().GetMaintenance()
		return response != nil
	})
	return response
}

func forMachine(machine string) *zephyrv1.MaintenanceRequest {
	return &zephyrv1.MaintenanceRequest{Machine: machine, DurationSeconds: maintenanceSeconds}
}

// startMaintenance waits until the nodes may be stopped, returns them, and moves the clients to another machine.
func (s *scenario) startMaintenance(request *zephyrv1.MaintenanceRequest) (nodes []*node) {
	s.t.Helper()
	var response *zephyrv1.MaintenanceResponse
	s.pollUntil("the maintenance has no obstacle", func() bool {
		response = s.sendMaintenance(request)
		return response.Obstacle == ""
	})
	require.True(s.t, response.IsActive)
	nodes = slices.DeleteFunc(slices.Clone(s.Nodes), func(n *node) bool { return !slices.Contains(response.Nodes, n.Name) })
	caches := slices.DeleteFunc(s.GetNodes(1, simulation.RoleCache), func(n *node) bool { return slices.Contains(nodes, n) || !n.IsRunning() })
	s.reader, s.writer = s.NewPinnedClient(caches[0]), s.NewPinnedClient(caches[0])
	return nodes
}

func (s *scenario) requireRefusal(request *zephyrv1.MaintenanceRequest, expectedReason string) {
	s.t.Helper()
	response := s.sendMaintenance(request)
	require.False(s.t, response.IsActive)
	require.Regexp(s.t, expectedReason, response.Obstacle)
}

func TestMaintenanceHandsOffAndHoldsBackRepairForItsDuration(t *testing.T) {
	s := newMaintainedCell(t, 4, 2, 0)
	machine := s.getLeader(leftKey).Machine
	nodes := s.startMaintenance(forMachine(machine))
	require.Len(t, nodes, 4)
	for _, route := range s.ListRoutes() {
		require.NotEqual(t, machine, s.FindNode(route.LeaderStoreId).Machine)
	}
	before, endsAt := s.getRoute(leftKey).Range, s.Now()+maintenanceSeconds*time.Second
	witnessID := nodes[2].GetID()
	cutPower(nodes)
	s.requireWriteWithin(leftKey, 100*time.Millisecond)

	// The next controller continues the maintenance.
	s.RunFor(time.Minute)
	controller := s.FindNode(s.getSystemRoute().LeaderStoreId)
	controller.DrainAndStop()
	s.RunFor(2 * time.Second)
	controller.Start()
	s.RunFor(endsAt - s.Now())
	require.Equal(t, listStoreIDs(before), listStoreIDs(s.getRoute(leftKey).Range))
	require.Equal(t, before.WitnessEpoch, s.getRoute(leftKey).Range.WitnessEpoch)

	s.RunFor(member.DefaultDeadTimeout + 10*time.Second)
	require.False(t, slices.ContainsFunc(nodes[:2], func(store *node) bool { return s.isMember(leftKey, store) }))
	require.False(t, routing.ContainsMember(s.getRoute(leftKey).Range.Witnesses, witnessID))
}

func listStoreIDs(d *wire.Descriptor) (storeIDs []uint32) {
	for _, replica := range d.Replicas {
		storeIDs = append(storeIDs, replica.Store.Id)
	}
	return storeIDs
}

// The first machine has the controller, so the second asks a new one, which has not ticked yet.
func TestNewControllerAdmitsNoMaintenanceThatAnEarlierOneExcludes(t *testing.T) {
	s := newMaintainedCell(t, 3, 1, 0)
	previous := s.getControllerStore()
	other := s.selectStores(func(store *node) bool { return store != previous })[0]
	require.True(t, s.sendMaintenance(forMachine(previous.Machine)).IsActive)
	for deadline := s.Now() + 2*time.Second; s.Now() < deadline; s.RunFor(time.Millisecond) {
		s.requireRefusal(forMachine(other.Machine), ".")
	}
	require.NotSame(t, previous, s.getControllerStore())
}

func TestMaintenancesThatExcludeEachOtherRunInTurn(t *testing.T) {
	s := newMaintainedCell(t, 3, 1, 0)
	s.startMaintenance(forMachine("m1"))
	s.requireRefusal(forMachine("m2"), "-1a is in maintenance")
	require.True(t, s.sendMaintenance(&zephyrv1.MaintenanceRequest{Machine: "m1"}).IsChanged)

	request := forMachine("m2")
	request.EndsAfterRestart = true
	nodes := s.startMaintenance(request)
	s.RunFor(10 * time.Second)
	s.requireRefusal(forMachine("m3"), "in maintenance")
	cutPower(nodes)
	s.RunFor(20 * time.Second)
	s.putValue(leftKey)
	startNodes(nodes...)

	// The restarted store was absent, so the next stop is safe only once its return is committed.
	cutPower(s.startMaintenance(forMachine("m3")))
	s.requireWriteWithin(leftKey, time.Second)
}

func TestMaintenanceIsRefusedBesideAFailedNode(t *testing.T) {
	for role, expectedReason := range map[wire.NodeRole]string{
		simulation.RoleStore:   "a majority of its voters, because store-1c is down",
		simulation.RoleWitness: "two of its witnesses, because witness-1c is down",
		simulation.RoleCache:   "would have no cache",
	} {
		t.Run(member.FormatRole(role), func(t *testing.T) {
			s := newMaintainedCell(t, 3, 1, 0)
			s.GetNodes(1, role)[2].CutPower()
			s.GetNodes(1, simulation.RoleCache)[1].CutPower()
			s.RunFor(5 * time.Second)
			s.requireRefusal(forMachine("m1"), expectedReason)
			require.True(t, s.sendMaintenance(forMachine("m3")).IsActive, "the machine with the failed node needs its repair")
		})
	}
}

// The three stopped stores leave every range a majority of its voters.
func TestMaintenanceLeavesARangeWithoutAVoterFourOfSixMachines(t *testing.T) {
	s := newMaintainedCell(t, 6, 1, 0)
	cutPower(s.getSpareStores(leftKey)[:2])
	s.RunFor(5 * time.Second)
	for _, route := range s.ListRoutes() {
		require.ElementsMatch(t, listStoreIDs(s.getRoute(leftKey).Range), listStoreIDs(route.Range))
	}
	s.requireRefusal(forMachine(s.getLeader(leftKey).Machine), "three of the position holders of store-1., because store-1. is down and store-1. is down")

	s.getSpareStores(leftKey)[0].Start()
	cutPower(s.startMaintenance(forMachine(s.getLeader(leftKey).Machine)))
	s.requireWriteWithin(leftKey, time.Second)
}

func TestZoneInMaintenanceExcludesEveryOtherMachine(t *testing.T) {
	s := newMaintainedCell(t, 6, 1, 3)
	nodes := s.startMaintenance(&zephyrv1.MaintenanceRequest{Zone: "a", DurationSeconds: maintenanceSeconds})
	require.Len(t, nodes, 6)
	for _, machine := range []string{"m2", "m3", "m5", "m6"} {
		s.requireRefusal(forMachine(machine), "in maintenance")
	}
	require.True(t, s.sendMaintenance(forMachine("m4")).IsActive)
	cutPower(nodes)
	s.requireWriteWithin(leftKey, 100*time.Millisecond)
}

func TestMaintenanceWaitsForAVoterThatIsFarBehind(t *testing.T) {
	s := newMaintainedCell(t, 3, 1, 0)
	_, lagging, other := s.getReplicas(leftKey)
	s.interceptors = []*interceptor{s.controller}
	appends, chunks := s.holdAppends(leftKey, lagging), s.holdSnapshotChunks(lagging)
	for range 1100 {
		s.putValue(leftKey)
	}
	s.RunFor(time.Second)
	s.requireRefusal(forMachine(other.Machine), lagging.Name+" is catching up")

	appends.release()
	chunks.release()
	s.interceptors = nil
	s.startMaintenance(forMachine(other.Machine))
}

func TestMaintenanceNeedsAFinalizedUpgrade(t *testing.T) {
	s := newScenario(t, simulation.Options{InitialVersion: clusterversion.V4})
	reply := s.Call(func(done func(*wire.Message)) { s.Operator.SetMaintenance(1, forMachine("store-1a"), done) })
	require.Contains(t, reply.GetError().GetMessage(), "zephyr upgrade finalize")
}
