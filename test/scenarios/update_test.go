package scenarios

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/test/simulation"
)

func (s *scenario) startUpdate(update *zephyrv1.UpdateRequest) *pendingCall {
	update.Bucket, update.Key = simulation.Bucket, leftKey
	return s.startCall(s.writerCache, method.Update.Wrap(update), callTimeout)
}

func (s *scenario) getPutError(put *zephyrv1.PutRequest) *wire.Error {
	put.Bucket, put.Key = simulation.Bucket, leftKey
	return s.waitForReply(s.startCall(s.writerCache, method.Put.Wrap(put), callTimeout)).GetError()
}

func (s *scenario) listGarbageEntries() []*zephyrv1.GarbageEntry {
	reply := s.requireSuccess(s.startCall(s.readerCache, method.ListGarbage.Wrap(&zephyrv1.ListGarbageRequest{}), callTimeout))
	page := &zephyrv1.ListGarbageResponse{}
	require.NoError(s.t, page.UnmarshalVT(reply.GetListReply().Items))
	return page.Entries
}

func TestUpdateReplacesCachedObject(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.requireError(s.startUpdate(&zephyrv1.UpdateRequest{}), wire.Code_CODE_NOT_FOUND)
	s.putObject(&zephyrv1.PutRequest{
		Key: leftKey, Size: 7, Checksum: []byte("sum"), Location: []byte("old"), Attributes: []byte("cold"), UserMetadata: map[string]string{"a": "1", "b": "2", "c": "3"},
	})
	expected, _ := s.getObject(s.readerCache, leftKey)
	s.requireError(s.startUpdate(&zephyrv1.UpdateRequest{Version: new(expected.Version + 1)}), wire.Code_CODE_NOT_FOUND)
	s.requireSuccess(s.startUpdate(&zephyrv1.UpdateRequest{
		Version: &expected.Version, Attributes: []byte{}, SetMetadata: map[string]string{"a": "4", "d": "5"}, RemoveMetadata: []string{"b", "missing"},
	}))
	expected.Revision, expected.Attributes, expected.UserMetadata = expected.Version+1, nil, map[string]string{"a": "4", "c": "3", "d": "5"}
	for _, cache := range []*node{s.writerCache, s.readerCache} {
		object, isHit := s.getObject(cache, leftKey)
		require.EqualExportedValues(t, expected, object)
		require.Equal(t, cache == s.writerCache, isHit)
	}
}

func TestConditionsGiveTheirReason(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	for _, request := range []*zephyrv1.PutRequest{{IfExists: true}, {IfVersion: new(uint64(1))}, {IfRevision: new(uint64(1))}, {IfChecksum: []byte{}}, {IfLocation: []byte{}}} {
		require.Equal(t, wire.Reason_REASON_ABSENT, s.getPutError(request).GetReason(), request)
	}
	version := s.putObject(&zephyrv1.PutRequest{Key: leftKey, Checksum: []byte("sum"), Location: []byte("old")}).Version
	s.requireSuccess(s.startUpdate(&zephyrv1.UpdateRequest{Location: []byte("new"), IfLocation: []byte("old")}))
	require.Equal(t, wire.Reason_REASON_EXISTS, s.getPutError(&zephyrv1.PutRequest{IfAbsent: true}).GetReason())
	for _, request := range []*zephyrv1.PutRequest{{IfVersion: new(version + 1)}, {IfRevision: &version}, {IfChecksum: []byte{}}, {IfLocation: []byte("old")}} {
		require.Equal(t, wire.Reason_REASON_MISMATCH, s.getPutError(request).GetReason(), request)
	}
	require.Nil(t, s.getPutError(&zephyrv1.PutRequest{IfExists: true, IfVersion: &version, IfRevision: new(version + 1), IfChecksum: []byte("sum"), IfLocation: []byte("new")}))
}

func TestLateAcknowledgementKeepsSecondRelocation(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	version := s.putObject(&zephyrv1.PutRequest{Key: leftKey, Location: []byte("first")}).Version
	acknowledge := func(entry *zephyrv1.GarbageEntry) {
		ack := &zephyrv1.AckGarbageRequest{Entries: []*zephyrv1.ObjectVersion{{Bucket: entry.Bucket, Key: entry.Object.Key, Version: entry.Object.Version}}}
		s.requireSuccess(s.startCall(s.writerCache, method.AckGarbage.Wrap(ack), callTimeout))
	}
	s.requireSuccess(s.startUpdate(&zephyrv1.UpdateRequest{Location: []byte("second"), EnqueuePrevious: true}))
	first := s.listGarbageEntries()[0]
	acknowledge(first)
	s.requireSuccess(s.startUpdate(&zephyrv1.UpdateRequest{Attributes: []byte("keeps the location"), EnqueuePrevious: true}))
	s.requireSuccess(s.startUpdate(&zephyrv1.UpdateRequest{Location: []byte("third"), EnqueuePrevious: true}))
	acknowledge(first)

	entries := s.listGarbageEntries()
	require.Len(t, entries, 1)
	require.Equal(t, "second", string(entries[0].Object.Location))
	require.Equal(t, version, entries[0].OriginalVersion)
	acknowledge(entries[0])
	require.Empty(t, s.listGarbageEntries())
}

func TestMetadataLimitAppliesAfterTheMerge(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	half := strings.Repeat("x", keys.MaxUserMetadataBytes/2)
	s.putObject(&zephyrv1.PutRequest{Key: leftKey, UserMetadata: map[string]string{"a": half}})
	refused := &zephyrv1.UpdateRequest{SetMetadata: map[string]string{"b": half}, RequestId: "id", FirstSentAt: timestamppb.New(s.process.WallTime())}
	require.Contains(t, s.waitForReply(s.startUpdate(refused)).GetError().GetMessage(), "user_metadata would exceed")
	s.requireSuccess(s.startUpdate(&zephyrv1.UpdateRequest{SetMetadata: map[string]string{"b": half}, RemoveMetadata: []string{"a"}}))
	require.Contains(t, s.waitForReply(s.startUpdate(refused)).GetError().GetMessage(), "user_metadata would exceed", "the retry")
}

func TestVersion5FieldsNeedFinalization(t *testing.T) {
	s := newScenario(t, simulation.Options{InitialVersion: clusterversion.V4})
	s.putObject(&zephyrv1.PutRequest{Key: leftKey})
	requests := []*zephyrv1.PutRequest{{IfExists: true}, {IfLocation: []byte{}}, {Attributes: []byte{0}}, {ChangeLabel: "label"}, {ModifiedAt: &timestamppb.Timestamp{}}}
	for _, request := range requests {
		require.Contains(t, s.getPutError(request).GetMessage(), "zephyr upgrade finalize")
	}
	require.Contains(t, s.waitForReply(s.startUpdate(&zephyrv1.UpdateRequest{})).GetError().GetMessage(), "zephyr upgrade finalize")
	failure := s.getPutError(&zephyrv1.PutRequest{IfAbsent: true})
	require.Equal(t, wire.Code_CODE_FAILED_PRECONDITION, failure.Code)
	require.Zero(t, failure.Reason, "version 4 cannot read a deduplication record with a reason")

	require.NoError(t, s.FinalizeUpgrade())
	for _, request := range requests {
		require.Nil(t, s.getPutError(request))
	}
	object, _ := s.getObject(s.readerCache, leftKey)
	require.Zero(t, object.ModifiedAt.AsTime().UnixNano())
}

// The caches claim version 4 and would serve the request, so only the client can refuse it.
func TestClientSendsNoNewFieldToOldCache(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	var addresses []string
	for _, cache := range s.GetNodes(0, simulation.RoleCache) {
		cache.Process.SetBinaryVersion(clusterversion.V4)
		addresses = append(addresses, cache.Address)
	}
	core := clientcore.New(s.process, clientcore.Config{ClusterID: s.process.GetIdentity().ClusterID, CacheAddresses: addresses})
	getPutError := func(request *zephyrv1.PutRequest) (failure *wire.Error) {
		isDone := false
		request.Bucket, request.Key = simulation.Bucket, leftKey
		core.Put(request, callTimeout, func(_ *wire.WriteReply, result *wire.Error) { failure, isDone = result, true })
		s.waitUntil("the put ends", func() bool { return isDone })
		return failure
	}
	for _, connectionState := range []string{"new", "established"} {
		require.Contains(t, getPutError(&zephyrv1.PutRequest{IfExists: true}).GetMessage(), "needs cluster version 5", connectionState)
		require.Nil(t, getPutError(&zephyrv1.PutRequest{}), connectionState)
	}
}
