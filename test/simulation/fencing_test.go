package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// scheduleRemoval lets an operator remove a witness as soon as the controller permits it.
func (s *script) scheduleRemoval(witnessID uint32) {
	request := &wire.Control{Cell: 1, Body: &wire.Control_RetireNode{RetireNode: &wire.RetireNode{NodeId: witnessID}}}
	s.After(500*time.Millisecond, func() {
		s.Operator.controllers.Call(request, operatorTimeout, func(reply *wire.Message) {
			if reply.GetError() != nil {
				s.scheduleRemoval(witnessID)
			}
		})
	})
}

func (s *script) getBlockedRevocations() []string {
	request := &wire.Control{Cell: 1, Body: &wire.Control_GetStatus{GetStatus: &zephyrv1.GetStatusRequest{}}}
	reply := s.Call(func(done func(*wire.Message)) { s.Operator.controllers.Call(request, operatorTimeout, done) })
	require.Nil(s.t, reply.GetError())
	return reply.GetControlResponse().GetGetStatus().Cells[0].BlockedRevocations
}

// suspendLeaseHolders cuts two witnesses and the reader's cache off together, and stops their clocks.
func (s *leaseScript) suspendLeaseHolders() []*Node {
	group := []*Node{s.witnesses[0], s.witnesses[1], s.readerCache}
	s.separate(group...)
	for _, node := range group {
		node.Suspend()
	}
	return group
}

// writeFor starts one write per second for duration. The writes may fail.
func (s *script) writeFor(duration time.Duration) {
	for deadline := s.Now() + duration; s.Now() < deadline; s.RunFor(time.Second) {
		s.writer.AttemptWrite(s.writer.NewWrite(Operation{Key: scriptKey, Value: s.History.NewValue()}), func(*wire.Error) {})
	}
}

func TestScriptThreeStoppedClocksServeNoStaleValue(t *testing.T) {
	for name, failoverDelay := range map[string]time.Duration{"one controller": time.Hour, "failover": leaseWait + 5*time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newLeaseScript(t, Options{})
			s.suspendLeaseHolders()
			s.After(failoverDelay, s.restartController)
			s.writeFor(3 * expiryDuration)
			blocked := s.getBlockedRevocations()
			require.Len(t, blocked, 1)
			require.Contains(t, blocked[0], "zephyr remove")
			s.requireFreshReads()
			s.putValue(s.writer)
			require.Empty(t, s.getBlockedRevocations())
		})
	}
}

func TestScriptExitOfOneLeaseHolderEndsTheWait(t *testing.T) {
	for index, name := range []string{"first witness", "second witness", "cache"} {
		for suffix, endProcess := range map[string]func(*Node){
			"killed":   (*Node).Kill,
			"replaced": func(node *Node) { node.Wipe(); node.Start() },
		} {
			t.Run(name+" "+suffix, func(t *testing.T) {
				s := newLeaseScript(t, Options{})
				group := s.suspendLeaseHolders()
				s.writeFor(2 * expiryDuration)
				require.Equal(t, 1, s.countRevoked())
				endProcess(group[index])
				s.Heal()
				s.separate(slices.Delete(group, index, index+1)...)
				deadline := s.Now() + leaseWait
				require.Less(t, s.measureWrite(), leaseWait)
				// A fenced first witness lets the write pass before the second revocation, which must not wait for a lease either.
				s.RunUntil(func() bool { return s.countRevoked() == 2 }, min(time.Second, deadline-s.Now()))
				require.Equal(t, 2, s.countRevoked())
				s.StartAll()
			})
		}
	}
}

func TestScriptControllerWaitsOutTheLongerLeasesOfItsPredecessor(t *testing.T) {
	s := newLeaseScript(t, Options{})
	s.separate(s.witnesses[0], s.witnesses[1], s.readerCache)
	s.options.Controller.LeaseDuration = time.Second
	for _, store := range s.GetNodes(1, RoleStore) {
		store.Kill()
		store.Start()
	}
	for _, witness := range s.witnesses[:2] { // One witness cannot vouch for the disks. The controller does not learn of this.
		s.declareLoss(&wire.DeclareLost{WitnessAddress: witness.Address})
	}
	s.scheduleRemoval(s.witnessIDs[1])
	s.putValue(s.writer)
	s.requireFreshReads()
}

// The controller's store can send but not receive, so its write blocks and its probes fail.
func TestScriptDeposedControllerReplacesNoWitness(t *testing.T) {
	s := newLeaseScript(t, Options{WitnessCount: 5})
	deposed := s.getController()
	placement := &wire.Reconfigure{LeaderStoreId: deposed.GetID()}
	require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.Reconfigure(s.getRoute(), placement, done) }).GetError())
	s.putValue(s.writer)
	for _, node := range slices.Concat(s.GetNodes(1, RoleStore), s.witnesses) {
		s.SetPartition(node.Address, deposed.Address, node != deposed)
	}
	s.Filter = func(packet *simloop.Packet) bool {
		if packet.From == deposed.Address && len(packet.Message.GetStoreRequest().GetReconfigure().GetWitnesses()) > 0 {
			s.Failf("the deposed controller orders %s to change witnesses", packet.To)
		}
		return true
	}
	s.writeFor(5 * time.Second)
	require.Less(t, s.measureWrite(), maxWriteOutage)
	require.Zero(t, s.countRevoked())
}
