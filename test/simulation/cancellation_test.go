package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// witnessDowntime is longer than a probe and shorter than leaseWait.
const witnessDowntime = 4 * time.Second

// Under a new ID the witness could not acknowledge the entry that adds it to the range, so writes
// would wait for the revocation of the lost zone's witness.
func TestScriptWritesResumeWhenAWitnessReturnsAfterTheLossOfAZone(t *testing.T) {
	for name, interruptWitness := range map[string]func(s *leaseScript, witness *Node) (restore func()){
		"pause":   func(_ *leaseScript, witness *Node) func() { witness.Process.Pause(); return witness.Process.Resume },
		"restart": func(_ *leaseScript, witness *Node) func() { witness.Kill(); return witness.Start },
		"isolation": func(s *leaseScript, witness *Node) func() {
			s.SetIsolated(witness, true)
			return func() { s.SetIsolated(witness, false) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLeaseScript(t, Options{})
			s.readerCache.CutPower()
			s.witnesses[0].CutPower()
			s.After(witnessDowntime, interruptWitness(s, s.witnesses[1]))
			outage := s.measureWrite()
			t.Logf("writes resumed after %v", outage)
			require.Less(t, outage, witnessDowntime+maxWriteOutage)
			for deadline := s.Now() + leaseWait; s.Now() < deadline; s.RunFor(200 * time.Millisecond) {
				require.Less(t, s.measureWrite(), 100*time.Millisecond)
			}
			require.Equal(t, s.witnessIDs[1], s.witnesses[1].GetID())
			require.Equal(t, 1, s.countRevoked())

			// Without stores, a read needs both remaining witnesses.
			s.reader = s.writer
			s.readFor(500 * time.Millisecond)
			s.separate(s.GetNodes(1, RoleStore)...)
			startedAt := s.Now()
			require.NoError(t, s.reader.GetAndWait(scriptKey))
			require.Less(t, s.Now()-startedAt, 10*time.Millisecond)
			s.Heal()
			s.StartAll()
		})
	}
}

// partitionCacheFromStores leaves the reader's cache its lease, its roster and its path to the witnesses.
func (s *leaseScript) partitionCacheFromStores() {
	for _, store := range s.GetNodes(1, RoleStore) {
		s.SetPartition(store.Address, s.readerCache.Address, true)
	}
}

// The leases from after the cancellation are still valid when the first revocation's timer fires.
func TestScriptRevocationAfterACancelledOneWaitsForTheNewLeases(t *testing.T) {
	s := newLeaseScript(t, Options{})
	s.partitionCacheFromStores()
	for _, witness := range s.witnesses[:2] {
		witness.Process.Pause()
		s.After(witnessDowntime, witness.Process.Resume)
	}
	s.putValue(s.writer)
	s.RunFor(500 * time.Millisecond)
	s.Heal()
	s.readFor(3 * time.Second)
	require.Zero(t, s.countRevoked())

	s.separate(s.witnesses[0], s.witnesses[1], s.readerCache)
	s.scheduleRemoval(s.witnessIDs[1])
	outage := s.measureWrite()
	s.requireFreshReads()
	require.Greater(t, outage, leaseWait)
}

func TestScriptWitnessesThatOnlySendHeartbeatsReleaseTheirIDs(t *testing.T) {
	s := newLeaseScript(t, Options{})
	s.partitionCacheFromStores()
	s.Filter = func(packet *simloop.Packet) bool {
		switch packet.Message.GetBody().(type) {
		case *wire.Message_Ping, *wire.Message_AnnounceRequest:
			return packet.To != s.witnesses[0].Address && packet.To != s.witnesses[1].Address || packet.From == s.readerCache.Address
		default:
			return true
		}
	}
	require.Less(t, s.measureWrite(), leaseWait/2)
	require.Equal(t, 2, s.countRevoked())
	s.requireFreshReads()
}
