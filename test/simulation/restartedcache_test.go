package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func (s *leaseScript) restartReaderCache() {
	s.readerCache.Kill()
	s.readerCache.Start()
	s.RunFor(2 * time.Second)
}

func TestScriptRestartedCacheDelaysNoRevocation(t *testing.T) {
	s := newLeaseScript(t, Options{})
	s.restartReaderCache()
	s.restartReaderCache()
	s.killTwoWitnesses()
	require.Less(t, s.measureWrite(), maxWriteOutage)
	s.requireFreshReads()
}

func TestScriptCacheThatRestartsDuringARevocationEndsTheWait(t *testing.T) {
	s := newLeaseScript(t, Options{})
	s.readerCache.Kill()
	s.restartController() // The next controller knows the binding only from the record.
	s.killTwoWitnesses()
	s.After(4*time.Second, s.readerCache.Start)
	require.Less(t, s.measureWrite(), 4*time.Second+maxWriteOutage)
}

func TestScriptDelayedHeartbeatOfAKilledCacheKeepsItsSuccessorRegistered(t *testing.T) {
	s := newLeaseScript(t, Options{})
	var delayed *wire.Message
	s.Filter = func(packet *simloop.Packet) bool {
		if packet.Message.GetControl().GetHeartbeat().GetNode().GetAddress() == s.readerCache.Address {
			delayed = proto.CloneOf(packet.Message)
		}
		return true
	}
	s.RunFor(3 * time.Second)
	s.Filter = nil
	s.restartReaderCache()
	s.readFor(500 * time.Millisecond)
	s.separate(s.readerCache, s.witnesses[0], s.witnesses[1])

	peer := rpc.NewPeer(s.StartProcess("delayed-sender"), s.getController().Address)
	sendDelayed := func() {
		reply := s.Call(func(done func(*wire.Message)) { peer.Call(proto.CloneOf(delayed), time.Second, done) })
		require.Nil(t, reply.GetError())
	}
	sendDelayed()
	delayed.GetControl().GetHeartbeat().ReleasesRegistration = true
	sendDelayed()
	s.scheduleRemoval(s.witnessIDs[1])
	require.Greater(t, s.measureWrite(), leaseWait)
	s.requireFreshReads()
}
