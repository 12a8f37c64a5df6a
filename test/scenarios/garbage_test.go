package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/test/simulation"
)

// enqueueObject writes key twice, and returns the version that has become garbage.
func (s *scenario) enqueueObject(key string) uint64 {
	first := s.putObject(&zephyrv1.PutRequest{Key: key})
	s.putObject(&zephyrv1.PutRequest{Key: key, EnqueuePrevious: true})
	return first.Version
}

func TestDamagedGarbageRebuildsItsRange(t *testing.T) {
	s := newScenario(t, frequentCheckpoints)
	s.splitRange(splitKey)
	_, damaged, _ := s.getReplicas(leftKey)
	id, version := damaged.GetID(), s.enqueueObject(leftKey)
	s.RunFor(settleDelay)
	s.putValue(rightKey) // The next checkpoint flushes the garbage record.
	s.RunFor(settleDelay)
	damaged.CutPower()
	require.False(t, s.salvageStores(damaged).Manifest.Parts[0].LacksGarbage)
	s.damageKey(damaged, keys.AppendGarbageKey(nil, encodeKey(leftKey), version), simulation.LoseFile)
	require.True(t, s.salvageStores(damaged).Manifest.Parts[0].LacksGarbage)

	offers := s.observeSnapshotOffers(damaged)
	damaged.Start()
	s.waitUntil("the store is offered a snapshot", func() bool { return len(offers.packets) > 0 })
	s.RunFor(settleDelay)
	require.Equal(t, id, damaged.GetID())
	require.Len(t, offers.packets, 1)
	require.Equal(t, s.getRangeID(leftKey), offers.packets[0].Message.GetStoreRequest().GetOfferSnapshot().State.Range.RangeId)
	require.NoError(t, s.WaitUntilConsistent())
}

func TestAcknowledgementKeepsLiveObjectCached(t *testing.T) {
	s := newScenario(t, frequentCheckpoints)
	cache, version := s.GetNodes(0, simulation.RoleCache)[0], s.enqueueObject(leftKey)
	live, _ := s.getObject(cache, leftKey)
	ack := &zephyrv1.AckGarbageRequest{Entries: []*zephyrv1.ObjectVersion{{Bucket: simulation.Bucket, Key: leftKey, Version: version}}}
	s.requireSuccess(s.startCall(cache, &wire.Message{Body: &wire.Message_AckGarbage{AckGarbage: ack}}, callTimeout))
	object, isHit := s.getObject(cache, leftKey)
	require.True(t, isHit)
	require.Equal(t, live.Version, object.Version)
}

func TestEmptyAcknowledgementNeedsACluster(t *testing.T) {
	s := newScenario(t, frequentCheckpoints)
	cache, request := s.writerCache, &wire.Message{Body: &wire.Message_AckGarbage{AckGarbage: &zephyrv1.AckGarbageRequest{}}}
	s.requireSuccess(s.startCall(cache, request, callTimeout))
	stores := s.GetNodes(0, simulation.RoleStore)
	for _, stopped := range append([]*node{cache}, stores...) {
		stopped.Kill()
	}
	cache.Start()
	s.RunFor(settleDelay)
	require.Contains(t, s.waitForReply(s.startCall(cache, request, callTimeout)).GetError().GetMessage(), "has not found its cluster")
	for _, store := range stores {
		store.Start()
	}
}

func TestMinAgeHoldsUnlessTheClocksOfCacheAndStoreAreBothAhead(t *testing.T) {
	s := newScenario(t, frequentCheckpoints)
	cache := s.GetNodes(0, simulation.RoleCache)[0]
	s.enqueueObject(leftKey)
	listGarbage := func() []byte {
		request := &wire.Message{Body: &wire.Message_ListGarbage{ListGarbage: &zephyrv1.ListGarbageRequest{MinAge: durationpb.New(time.Hour)}}}
		return s.requireSuccess(s.startCall(cache, request, callTimeout)).GetListReply().GetItems()
	}
	cache.Process.JumpWallClock(2 * time.Hour)
	require.Empty(t, listGarbage())
	for _, store := range s.GetNodes(0, simulation.RoleStore) {
		store.Process.JumpWallClock(2 * time.Hour)
	}
	require.NotEmpty(t, listGarbage())
	cache.Process.JumpWallClock(-2 * time.Hour)
	require.Empty(t, listGarbage())
	for _, store := range s.GetNodes(0, simulation.RoleStore) {
		store.Process.JumpWallClock(-2 * time.Hour)
	}
}
