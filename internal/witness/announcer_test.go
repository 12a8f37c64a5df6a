package witness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// holdAcknowledgements holds the replies of all witnesses to the store until the filter is replaced.
func (f *fixture) holdAcknowledgements() *[]*simloop.Packet {
	var held []*simloop.Packet
	f.SetFilter(func(packet *simloop.Packet) bool {
		if packet.To == "store" {
			held = append(held, packet)
		}
		return packet.To != "store"
	})
	return &held
}

func (f *fixture) deliverPackets(packets []*simloop.Packet) {
	for _, packet := range packets {
		packet.Deliver()
	}
	f.RunFor(time.Millisecond)
}

func TestGateStopsAtFirstEntryThatNeedsWitnesses(t *testing.T) {
	gate := NewGate(10)
	gate.Append(11, nil, []*wire.Member{{}})
	gate.Append(12, &wire.Announcement{}, nil)
	gate.Append(13, &wire.Announcement{}, []*wire.Member{{}})
	gate.Append(14, nil, nil)
	require.EqualValues(t, 12, gate.GetWitnessedIndex())
	require.Panics(t, func() { gate.Append(16, nil, nil) })
}

func TestGateNeedsTwoWitnessesAndRetransmits(t *testing.T) {
	f := newFixture(t)
	gate := NewGate(10)
	f.processes[0].Crash(true)
	f.announce(gate, 11, 100)
	require.EqualValues(t, 11, gate.GetWitnessedIndex())

	f.processes[1].Crash(true)
	f.announce(gate, 12, 100)
	f.RunFor(time.Minute)
	require.EqualValues(t, 11, gate.GetWitnessedIndex())
	require.True(t, gate.IsBlocked())
	require.Equal(t, []uint32{3}, f.announcer.GetReachableIDs())

	f.restartWitness(1)
	require.EqualValues(t, 12, gate.GetWitnessedIndex())
	require.False(t, gate.IsBlocked())
	require.Equal(t, 2, f.advanceCount)
	require.Empty(t, f.announcer.streams[0].queue, "entries with a quorum are not kept for a dead witness")
}

func TestAcknowledgementIsNotCumulative(t *testing.T) {
	f := newFixture(t)
	gate := NewGate(10)
	held := f.holdAcknowledgements()
	f.announce(gate, 11, 100)
	f.SetFilter(nil)
	f.announce(gate, 12, 200)
	require.EqualValues(t, 10, gate.GetWitnessedIndex())
	f.deliverPackets(*held)
	require.EqualValues(t, 12, gate.GetWitnessedIndex())
}

func TestAcknowledgementDoesNotCountInLaterTerm(t *testing.T) {
	f := newFixture(t)
	oldGate, newGate := NewGate(10), NewGate(10)
	held := f.holdAcknowledgements()
	f.announce(oldGate, 11, 100)
	oldAcknowledgements := *held
	oldGate.Close()
	f.announce(newGate, 11, 200)
	f.deliverPackets(oldAcknowledgements)
	require.EqualValues(t, 10, oldGate.GetWitnessedIndex())
	require.EqualValues(t, 10, newGate.GetWitnessedIndex())
	require.Zero(t, f.advanceCount)
	f.deliverPackets(*held)
	require.EqualValues(t, 11, newGate.GetWitnessedIndex())
}

func TestRefusalIsNoAcknowledgement(t *testing.T) {
	f := newFixture(t)
	f.members = []*wire.Member{f.members[0], {Id: 8, Address: "witness1"}, {Id: 9, Address: "witness2"}}
	gate := NewGate(10)
	f.announce(gate, 11, 100)
	f.RunFor(time.Second)
	require.EqualValues(t, 10, gate.GetWitnessedIndex())
}

func TestEntryWaitsForEveryRemainingWitnessAfterARevocation(t *testing.T) {
	f := newFixture(t)
	gate := NewGate(10)
	f.processes[0].Crash(false)
	f.processes[1].Crash(false)
	f.announce(gate, 11, 100)
	require.EqualValues(t, 10, gate.GetWitnessedIndex())
	f.isRevoked[1] = true
	f.announcer.RecheckRevocations()
	f.RunFor(100 * time.Millisecond)
	require.EqualValues(t, 10, gate.GetWitnessedIndex(), "a revocation is no acknowledgement")
	require.Equal(t, []uint32{2}, gate.GetBlockingWitnessIDs())
	f.isRevoked[2] = true
	f.announcer.RecheckRevocations()
	f.RunFor(100 * time.Millisecond)
	require.EqualValues(t, 11, gate.GetWitnessedIndex())
	f.announce(gate, 12, 100)
	require.EqualValues(t, 12, gate.GetWitnessedIndex())
}

func TestLargeBacklogIsSplitIntoBatches(t *testing.T) {
	f := newFixture(t)
	gate := NewGate(0)
	for index := range uint64(10) {
		announcement := &wire.Announcement{KeyHashes: make([]uint64, maxBatchBytes/16)}
		f.announcer.Announce(testRangeID, gate, index+1, announcement, f.members)
	}
	f.RunFor(time.Second)
	require.EqualValues(t, 10, gate.GetWitnessedIndex())
	require.Equal(t, 5, f.advanceCount)
}

func TestReleaseClosesConnections(t *testing.T) {
	f := newFixture(t)
	require.Len(t, f.nodes[0].initializer.stores, 1)
	f.announcer.Release(f.members)
	f.RunFor(time.Second)
	require.Empty(t, f.nodes[0].initializer.stores)
	require.Empty(t, f.announcer.GetReachableIDs())
}
