package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// All tests in this file use the default timeouts.
const (
	// maxWriteOutage is how long two lost witnesses may block writes while the caches answer.
	maxWriteOutage = time.Second
	// leaseWait is how long a controller waits for a silent node.
	leaseWait = controller.DefaultLeaseDuration * 6 / 5
	// expiryDuration is ample time for the registration of a silent cache to expire.
	expiryDuration = controller.DefaultLeaseDuration + leaseWait + 2*time.Second
)

// leaseScript is a script whose reader has a cached value that all witnesses support.
type leaseScript struct {
	*script
	readerCache *Node
	witnesses   []*Node
	witnessIDs  []uint32
}

func newLeaseScript(t *testing.T, options Options) *leaseScript {
	options.LoopsPerCache = 2
	s := &leaseScript{script: newScript(t, options)}
	s.readerCache = s.GetNodes(1, RoleCache)[0]
	for _, witness := range s.getRoute().Range.Witnesses {
		s.witnesses, s.witnessIDs = append(s.witnesses, s.FindNode(witness.Id)), append(s.witnessIDs, witness.Id)
	}
	s.putValue(s.reader)
	s.readFor(500 * time.Millisecond)
	s.RunFor(100 * time.Millisecond)
	return s
}

// measureWrite returns how long the writer takes to have a write acknowledged.
func (s *leaseScript) measureWrite() time.Duration {
	startedAt := s.Now()
	s.putValue(s.writer)
	return s.Now() - startedAt
}

// separate cuts group off from the other nodes.
func (s *leaseScript) separate(group ...*Node) {
	for _, inside := range group {
		for _, outside := range s.Nodes {
			if !slices.Contains(group, outside) {
				s.SetPartition(inside.Address, outside.Address, true)
				s.SetPartition(outside.Address, inside.Address, true)
			}
		}
	}
}

func (s *leaseScript) killTwoWitnesses() {
	s.witnesses[0].Kill()
	s.witnesses[1].Kill()
}

func (s *leaseScript) getController() *Node { return s.FindNode(s.Ranges.FindByID(2).LeaderStoreId) }

func (s *leaseScript) restartController() {
	host := s.getController()
	host.Kill()
	host.Start()
}

func (s *leaseScript) countRevoked() (count int) {
	for _, id := range s.witnessIDs {
		if s.revocations.isRevoked(id, s.Now()) {
			count++
		}
	}
	return count
}

// requireFreshReads wakes all nodes, and reads before and after the end of all partitions.
func (s *leaseScript) requireFreshReads() {
	for _, node := range s.Nodes {
		node.Process.Wake()
	}
	s.readFor(time.Second)
	require.NoError(s.t, s.History.Check())
	s.Filter = nil
	s.Heal()
	require.NoError(s.t, s.reader.GetAndWait(scriptKey))
}

func TestScriptWritesResumeAfterTwoWitnessesAreLost(t *testing.T) {
	for name, loseWitness := range map[string]func(s *leaseScript, witness *Node){
		"kill":             func(_ *leaseScript, witness *Node) { witness.Kill() },
		"power loss":       func(_ *leaseScript, witness *Node) { witness.CutPower() },
		"wipe and restart": func(_ *leaseScript, witness *Node) { witness.Wipe(); witness.Start() },
		"pause":            func(_ *leaseScript, witness *Node) { witness.Process.Pause() },
		"suspension":       func(_ *leaseScript, witness *Node) { witness.Suspend() },
		"isolation":        func(s *leaseScript, witness *Node) { s.SetIsolated(witness, true) },
		"partition from the stores": func(s *leaseScript, witness *Node) {
			for _, store := range s.GetNodes(1, RoleStore) {
				s.SetPartition(witness.Address, store.Address, true)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLeaseScript(t, Options{})
			loseWitness(s, s.witnesses[0])
			loseWitness(s, s.witnesses[1])
			outage := s.measureWrite()
			t.Logf("writes resumed after %v", outage)
			require.Less(t, outage, maxWriteOutage)
			s.requireFreshReads()
		})
	}
}

// The cache keeps its lease and its roster, and still reaches the witnesses.
func TestScriptWitnessesThatReturnEndTheWaitForASilentCache(t *testing.T) {
	const downtime = 2 * time.Second
	s := newLeaseScript(t, Options{})
	for _, store := range s.GetNodes(1, RoleStore) {
		s.SetPartition(store.Address, s.readerCache.Address, true)
	}
	for _, witness := range s.witnesses[:2] {
		witness.Process.Pause()
		s.After(downtime, witness.Process.Resume)
	}
	require.InDelta(t, downtime, s.measureWrite(), float64(100*time.Millisecond))
	s.requireFreshReads()
}

// Revoking the late witness would leave the lost one among the two that every write needs.
func TestScriptLateWitnessKeepsItsIDAfterTheLossOfAZone(t *testing.T) {
	const pause = 1200 * time.Millisecond
	s := newLeaseScript(t, Options{})
	s.readerCache.CutPower()
	s.witnesses[0].CutPower()
	s.witnesses[1].Process.Pause()
	s.After(pause, s.witnesses[1].Process.Resume)
	require.InDelta(t, pause, s.measureWrite(), float64(100*time.Millisecond))
	for range 20 {
		s.RunFor(200 * time.Millisecond)
		require.Less(t, s.measureWrite(), 100*time.Millisecond)
	}
	s.StartAll()
}

func TestScriptOneLostWitnessDelaysNoWriteAndKeepsItsID(t *testing.T) {
	s := newLeaseScript(t, Options{})
	s.witnesses[0].CutPower()
	for range 100 {
		require.Less(t, s.measureWrite(), 20*time.Millisecond)
		s.RunFor(100 * time.Millisecond)
	}
	require.Zero(t, s.countRevoked())
}

func TestScriptWitnessesThatBlockNoWriteForLongKeepTheirIDs(t *testing.T) {
	s := newLeaseScript(t, Options{})
	restartAll := func(downtime time.Duration) {
		for _, witness := range s.witnesses {
			witness.Kill()
			s.After(downtime, witness.Start)
		}
	}
	restartAll(500 * time.Millisecond)
	require.Less(t, s.measureWrite(), maxWriteOutage)
	s.RunFor(time.Second)

	restartAll(5 * time.Second) // without writes
	s.readFor(6 * time.Second)

	// A busy host stops all its processes, the controller too.
	for _, node := range s.Nodes {
		s.After(300*time.Microsecond, node.Process.Pause)
		s.After(3*time.Second+s.Draw(simloop.Interval{Max: 100 * time.Millisecond}), node.Process.Resume)
	}
	s.putValue(s.writer)
	s.RunFor(time.Second)
	require.Zero(t, s.countRevoked())
}

func TestScriptWitnessesThatOnlyTheLeaderCannotReachKeepTheirIDs(t *testing.T) {
	s := newLeaseScript(t, Options{})
	followers := slices.DeleteFunc(s.GetNodes(1, RoleStore), func(store *Node) bool { return store == s.getController() })
	placement := &wire.Reconfigure{LeaderStoreId: followers[0].GetID()}
	require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.Reconfigure(s.getRoute(), placement, done) }).GetError())
	for _, witness := range s.witnesses {
		s.SetPartition(followers[0].Address, witness.Address, true)
	}
	require.Greater(t, s.measureWrite(), maxWriteOutage/2)
	require.Zero(t, s.countRevoked())
}

func TestScriptFalselyRevokedWitnessesServeAgainSoon(t *testing.T) {
	s := newLeaseScript(t, Options{})
	for _, witness := range s.witnesses {
		witness.Process.Pause()
	}
	require.Less(t, s.measureWrite(), maxWriteOutage)
	require.Equal(t, routing.WitnessCount, s.countRevoked())
	for _, witness := range s.witnesses {
		witness.Process.Resume()
	}
	for deadline := s.Now() + 2*time.Second; s.Now() < deadline; s.RunFor(10 * time.Millisecond) {
		require.Less(t, s.measureWrite(), 100*time.Millisecond)
		startedAt := s.Now()
		require.NoError(t, s.reader.GetAndWait(scriptKey))
		require.Less(t, s.Now()-startedAt, 100*time.Millisecond)
	}
	require.NoError(t, s.CheckReplication())

	// Without stores, only the new witnesses can prove the entry fresh.
	s.readFor(300 * time.Millisecond)
	s.separate(append(s.witnesses, s.readerCache)...)
	startedAt := s.Now()
	require.NoError(t, s.reader.GetAndWait(scriptKey))
	require.Less(t, s.Now()-startedAt, 10*time.Millisecond)
}

// If an operator removes a witness that is only cut off, one running clock of the three is still enough.
func TestScriptSuspendedLeaseHoldersServeNoStaleValue(t *testing.T) {
	for name, suspendedIndexes := range map[string][]int{
		"none": nil, "two witnesses": {0, 1}, "cache": {2}, "cache and one witness": {1, 2},
	} {
		for suffix, restartsController := range map[string]bool{"one controller": false, "failover": true} {
			t.Run(name+", "+suffix, func(t *testing.T) {
				s := newLeaseScript(t, Options{})
				group := []*Node{s.witnesses[0], s.witnesses[1], s.readerCache}
				s.separate(group...)
				for _, index := range suspendedIndexes {
					group[index].Suspend()
				}
				if restartsController {
					s.After(2*time.Second, s.restartController)
				}
				s.scheduleRemoval(s.witnessIDs[1])
				outage := s.measureWrite()
				s.requireFreshReads()
				require.InDelta(t, leaseWait+2*time.Second, outage, float64(2*time.Second))
			})
		}
	}
}

func TestScriptSuspendedCacheWithOneRevokedWitnessServesNoStaleValue(t *testing.T) {
	s := newLeaseScript(t, Options{})
	suspended, lagging := s.witnesses[0], s.witnesses[1]
	s.separate(suspended, s.readerCache)
	suspended.Suspend()
	s.readerCache.Suspend()
	// The lagging witness misses the write, and its last lease predates the expiry of the cache.
	s.Filter = func(packet *simloop.Packet) bool {
		return packet.To != lagging.Address || len(packet.Message.GetAnnounceRequest().GetAnnouncements()) == 0
	}
	s.SetPartition(lagging.Address, s.readerCache.Address, false)
	s.SetPartition(s.readerCache.Address, lagging.Address, false)
	write := s.writer.NewWrite(Operation{Key: scriptKey, Value: s.History.NewValue()})
	s.writer.AttemptWrite(write, func(*wire.Error) {})
	s.RunFor(controller.DefaultLeaseDuration - 2*time.Second)
	deliverOthers := s.Filter
	s.Filter = func(packet *simloop.Packet) bool {
		return deliverOthers(packet) && (packet.From != lagging.Address || packet.Message.GetControl() == nil)
	}
	require.True(t, s.RunUntil(func() bool { return s.countRevoked() == 1 }, time.Minute))
	s.RunFor(100 * time.Millisecond)
	s.writer.Get(scriptKey, func(Value, *wire.Error) {})
	s.RunFor(500 * time.Millisecond)
	require.True(t, lagging.IsReady())
	s.requireFreshReads()
}

// The controller no longer waits for the cache, and the revoked witnesses still have their leases.
func TestScriptCacheThatWakesAfterItsExpiryServesNoStaleValue(t *testing.T) {
	for name, failoverDelay := range map[string]time.Duration{"one controller": 0, "failover": controller.DefaultLeaseDuration + time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newLeaseScript(t, Options{})
			s.readerCache.Suspend()
			if failoverDelay > 0 {
				s.RunFor(failoverDelay)
				s.restartController()
			}
			// The last leases of the witnesses predate the removal of the registration.
			s.RunFor(expiryDuration - failoverDelay - 4*time.Second)
			s.separate(s.witnesses[0], s.witnesses[1], s.readerCache)
			s.RunFor(4 * time.Second)
			require.Less(t, s.measureWrite(), maxWriteOutage)
			s.requireFreshReads()
		})
	}
}

// The witnesses are cut off just before they would learn that the registration is expiring.
func TestScriptExpiringRegistrationDelaysRevocation(t *testing.T) {
	for name, restartsController := range map[string]bool{"one controller": false, "failover": true} {
		t.Run(name, func(t *testing.T) {
			s := newLeaseScript(t, Options{})
			s.readerCache.Suspend()
			s.RunFor(controller.DefaultLeaseDuration - time.Second)
			s.separate(s.witnesses[0], s.witnesses[1], s.readerCache)
			s.RunFor(2 * time.Second)
			if restartsController {
				s.restartController()
			}
			s.scheduleRemoval(s.witnessIDs[1])
			s.putValue(s.writer)
			s.requireFreshReads()
		})
	}
}

func TestScriptRevocationWaitsForEveryLoopOfACache(t *testing.T) {
	s := newLeaseScript(t, Options{})
	secondLoop := s.readerCache.Process.GetLoops()[1]
	secondLoop.SetBlocked(true)
	s.killTwoWitnesses()
	s.After(3*time.Second, func() { secondLoop.SetBlocked(false) })
	require.InDelta(t, 3*time.Second, s.measureWrite(), float64(200*time.Millisecond))
}

func TestScriptNewCacheAtTheSameAddressDoesNotEndTheOldRegistration(t *testing.T) {
	s := newLeaseScript(t, Options{})
	s.readerCache.CutPower() // To the controller, that is another machine which takes over the address.
	s.readerCache.Start()
	require.True(t, s.RunUntil(s.readerCache.IsReady, time.Second))
	s.killTwoWitnesses()
	require.Greater(t, s.measureWrite(), leaseWait)
}

func TestScriptDrainedCacheDelaysNoRevocation(t *testing.T) {
	s := newLeaseScript(t, Options{})
	s.readerCache.DrainAndStop()
	require.True(t, s.RunUntil(func() bool { return !s.readerCache.IsRunning() }, time.Second))
	s.killTwoWitnesses()
	require.Less(t, s.measureWrite(), maxWriteOutage)
}

func TestScriptCacheRegistersWithAnotherCellAndReleasesThat(t *testing.T) {
	s := newLeaseScript(t, Options{CellCount: 2})
	foreignCaches := s.GetNodes(2, RoleCache)
	s.readerCache, s.reader, s.writer = foreignCaches[0], s.NewPinnedClient(foreignCaches[0]), s.NewPinnedClient(foreignCaches[1])
	for _, cache := range s.GetNodes(1, RoleCache) {
		cache.DrainAndStop()
	}
	s.RunFor(2 * time.Second)
	answerCount := 0
	s.Filter = func(packet *simloop.Packet) bool {
		if packet.To == s.readerCache.Address && packet.Message.GetCheckResponse() != nil {
			answerCount++
		}
		return true
	}
	s.readFor(time.Second)
	require.Positive(t, answerCount)

	s.separate(s.witnesses[0], s.witnesses[1], s.readerCache)
	s.witnesses[0].Suspend()
	s.witnesses[1].Suspend()
	s.scheduleRemoval(s.witnessIDs[1])
	require.Greater(t, s.measureWrite(), leaseWait)
	s.requireFreshReads()

	// The cache has a fresh entry when it releases the registration.
	isReleased := false
	s.Filter = func(packet *simloop.Packet) bool {
		isReleased = isReleased || packet.From == s.readerCache.Address && packet.Message.GetControl().GetHeartbeat().GetReleasesRegistration()
		return true
	}
	s.readFor(5 * time.Second)
	require.True(t, s.RunUntil(func() bool { return isReleased }, time.Minute))
	s.separate(s.witnesses[0], s.witnesses[1], s.readerCache)
	require.Less(t, s.measureWrite(), maxWriteOutage)
	s.requireFreshReads()
}

func TestScriptCacheThatReturnsBeforeItsExpiryStaysRegistered(t *testing.T) {
	s := newLeaseScript(t, Options{})
	s.readerCache.Process.Pause()
	s.RunFor(controller.DefaultLeaseDuration + time.Second)
	s.readerCache.Process.Resume()
	s.RunFor(leaseWait - 3*time.Second)
	s.separate(s.witnesses[0], s.witnesses[1], s.readerCache)
	s.scheduleRemoval(s.witnessIDs[1])
	s.putValue(s.writer)
	s.requireFreshReads()
}

func TestScriptSuspendedControllerGrantsNoOutdatedLease(t *testing.T) {
	s := newLeaseScript(t, Options{})
	deposed := s.getController()
	hasRenewalArrived := false
	s.Filter = func(packet *simloop.Packet) bool {
		hasRenewalArrived = packet.From == s.readerCache.Address && packet.Message.GetControl().GetHeartbeat() != nil
		return true
	}
	require.True(t, s.RunUntil(func() bool { return hasRenewalArrived }, time.Second))
	s.separate(s.witnesses[0], s.witnesses[1], deposed, s.readerCache)
	deposed.Suspend()
	s.readerCache.Suspend()
	s.scheduleRemoval(s.witnessIDs[1])
	s.putValue(s.writer)
	require.Equal(t, 2, s.countRevoked())

	// The controller wakes with the renewal unread, and still lists the revoked witnesses.
	s.Filter = func(packet *simloop.Packet) bool {
		if packet.From == deposed.Address && packet.Message.GetControlResponse().GetHeartbeat().GetRegistrationId() != 0 {
			s.Failf("the deposed controller grants %s a lease", packet.To)
		}
		return true
	}
	s.requireFreshReads()
}

func TestScriptSuspendedControllerDelaysNoRevocation(t *testing.T) {
	s := newLeaseScript(t, Options{})
	deposed := s.getController()
	deposed.Suspend()
	s.RunFor(5 * time.Second)
	s.separate(s.witnesses[0], s.witnesses[1], deposed)
	require.Less(t, s.measureWrite(), maxWriteOutage)
	require.Equal(t, 2, s.countRevoked())
}

// A cache with stopped clocks can send a check after the controller has stopped waiting for that cache.
func TestScriptWitnessRefusesTheCheckOfAnExpiredCache(t *testing.T) {
	s := newLeaseScript(t, Options{})
	var check *wire.CheckRequest
	s.Filter = func(packet *simloop.Packet) bool {
		if request := packet.Message.GetCheckRequest(); request != nil {
			check = proto.CloneOf(request)
		}
		return true
	}
	s.readFor(100 * time.Millisecond)
	s.Filter = nil
	witness := rpc.NewPeer(s.startBoundProcess("late-cache"), s.FindNode(check.GetWitnessId()).Address)
	repeatCheck := func() *wire.Error {
		return s.Call(func(done func(*wire.Message)) {
			witness.Call(&wire.Message{Body: &wire.Message_CheckRequest{CheckRequest: check}}, time.Second, done)
		}).GetError()
	}
	require.Nil(t, repeatCheck())
	s.readerCache.Suspend()
	s.RunFor(controller.DefaultLeaseDuration + leaseWait/2) // The controller's wait has begun, and the witness has a new lease.
	require.Contains(t, repeatCheck().GetMessage(), "has ended")
}
