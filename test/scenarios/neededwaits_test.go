package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// Each test here runs two histories that leave the reachable nodes in the same state. A range that did not
// wait where it does would lose a write in one of them.

// Without the returned voter, this is a power loss beside a dead store, after which the range must serve.
// So whatever that voter had helped to commit would be lost.
func TestReturnedAbsentVoterLosesNoWrite(t *testing.T) {
	for _, hasReturned := range []bool{false, true} {
		t.Run(fmt.Sprint("returned=", hasReturned), func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			leader, second, absent := s.getReplicas(leftKey)
			witnesses := s.GetNodes(1, simulation.RoleWitness)
			s.makeAbsent(absent)
			latest := s.putValue(leftKey)
			second.Kill()
			restored := []*node{leader, witnesses[0], witnesses[1]}
			images := saveDisks(restored)
			if hasReturned {
				absent.Start()
				s.RunFor(maxSkipDuration)
				if write := s.newWrite(leftKey); s.attemptWrite(s.writer, write) == nil {
					latest = write.Value
				}
			}
			killNodes(absent, witnesses[2])
			restoreDisks(restored, images)
			startNodes(append(restored, second)...)
			s.requireWriteWithin(rightKey, maxSkipDuration)
			require.Equal(t, latest, s.getValue(leftKey))
		})
	}
}

// Two voters remove the range's revoked witnesses while the third is absent. Those witnesses then prove nothing,
// and a skip on the proof of others must not let the absent voter count.
func TestProofBesideAnAbsentVoterLosesNoWrite(t *testing.T) {
	for _, losesWrite := range []bool{false, true} {
		t.Run(fmt.Sprint("disk loses a write=", losesWrite), func(t *testing.T) {
			s := newScenarioWithSeparateUserRange(t)
			current, restored, absent := s.getReplicas(leftKey)
			rangeID, witnesses := s.getRangeID(leftKey), s.GetNodes(1, simulation.RoleWitness)
			s.makeAbsent(absent)
			s.dropDurablePositions()
			latest := s.putValue(leftKey)
			image := restored.SaveDisk()
			for _, witness := range witnesses {
				s.SetIsolated(witness, true)
			}
			if losesWrite {
				s.waitUntil("the range has removed its witnesses", func() bool { return len(s.getRoute(leftKey).Range.Witnesses) == 0 })
				latest = s.putValue(leftKey)
			}

			current.Kill()
			s.restartWithDisk(restored, image)
			absent.Start()
			for _, witness := range witnesses {
				s.SetIsolated(witness, false)
			}
			for _, store := range []*node{restored, absent} {
				hasSkipped := func() bool {
					return slices.ContainsFunc(s.queryEvidence(store, rangeID), (*wire.ReplicaEvidence).GetIsAdmitted)
				}
				if losesWrite {
					s.RunFor(2 * maxSkipDuration)
					require.False(t, hasSkipped())
				} else {
					s.pollUntil(store.Name+" has skipped the silent voter", hasSkipped)
				}
			}
			s.RunFor(2 * maxSkipDuration) // An election would discard the write.
			require.Equal(t, current.Name, s.getLeader(leftKey).Name, "the last known leader")
			current.Start()
			require.Equal(t, latest, s.getValue(leftKey))
		})
	}
}

// Each of three machines has one disk for a store and a witness. The first stays down after a power loss.
func TestPowerLossWithALostMachineWaitsForIt(t *testing.T) {
	for _, losesWrite := range []bool{false, true} {
		t.Run(fmt.Sprint("second disk loses a write=", losesWrite), func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			first, second, third := s.getReplicas(leftKey)
			witnesses := s.GetNodes(1, simulation.RoleWitness)
			lostMachine, secondMachine, thirdMachine := []*node{first, witnesses[0]}, []*node{second, witnesses[1]}, []*node{third, witnesses[2]}
			latest := s.putValue(leftKey)
			s.RunFor(settleDelay)
			killNodes(thirdMachine...)
			images := saveDisks(secondMachine)
			if losesWrite {
				latest = s.putValue(leftKey)
			}
			killNodes(lostMachine...)
			restoreDisks(secondMachine, images)
			startNodes(append(secondMachine, thirdMachine...)...)
			s.requireNoWrite(rightKey, 10*time.Second)
			require.NotEmpty(t, s.getWait(second, first).GetBlockingReason())
			startNodes(lostMachine...)
			require.Equal(t, latest, s.getValue(leftKey))
		})
	}
}

// Of three machines, the first falls silent. After delay, either the second reboots, or the third is cut off while the first
// returns. If the range commits in that case, the second's disk can lose the write in a reboot, and the second and the third
// are then as after the first case. So at every delay one of the two cases must wait, and Zephyr waits in no more than one.
func TestEitherARebootOrAReturnWaitsAfterTheLossOfAMachine(t *testing.T) {
	const rebootDuration = 8 * time.Second
	for delay, isRebootServed := range map[time.Duration]bool{0: false, 4 * time.Second: false, 7 * time.Second: true} {
		for _, hasReturned := range []bool{false, true} {
			t.Run(fmt.Sprintf("delay=%v,hasReturned=%t", delay, hasReturned), func(t *testing.T) {
				s := newScenario(t, simulation.Options{})
				firstStore, secondStore, thirdStore := s.getReplicas(leftKey)
				witnesses := s.GetNodes(1, simulation.RoleWitness)
				first, second, third := []*node{firstStore, witnesses[0]}, []*node{secondStore, witnesses[1]}, []*node{thirdStore, witnesses[2]}
				latest := s.putValue(leftKey)
				s.RunFor(settleDelay)
				s.setUnreachable(first, true)
				s.RunFor(delay)
				images, rebootEnd := saveDisks(second), s.Now()+rebootDuration
				if hasReturned {
					s.setUnreachable(third, true)
					for _, returning := range first {
						for _, other := range s.Nodes {
							s.setLinkPartition(returning, other, slices.Contains(third, other))
						}
					}
					if isRebootServed {
						s.requireNoWrite(rightKey, rebootDuration)
					} else {
						latest = s.putValue(leftKey)
					}
				} else {
					cutPower(second)
				}
				s.RunFor(max(0, rebootEnd-s.Now()))

				healedAt := s.Now()
				s.holdMessages(func(packet *simloop.Packet) bool { // No delayed message reveals the rollback.
					return packet.SentAt < healedAt && slices.ContainsFunc(slices.Concat(first, second), func(n *node) bool { return n.Address == packet.From })
				})
				cutPower(slices.Concat(first, second))
				restoreDisks(second, images)
				s.Heal()
				startNodes(second...)
				if isRebootServed {
					s.requireWriteWithin(rightKey, maxSkipDuration)
				} else {
					s.requireNoWrite(rightKey, 10*time.Second)
					startNodes(first...)
				}
				require.Equal(t, latest, s.getValue(leftKey))
			})
		}
	}
}

// newScenarioWithSeparateUserRange is newScenarioBesideSystemRanges with the default dead timeout and absence delay.
func newScenarioWithSeparateUserRange(t *testing.T) *scenario {
	s := newScenario(t, simulation.Options{StoreCount: 6, HasNoPositionHolders: true})
	s.finishChange(s.startMove(leftKey, s.getSpareStores(leftKey)...))
	s.RunFor(settleDelay)
	return s
}
