package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func (s *scenario) listChanges() (changes []*zephyrv1.Change) {
	for request := (&zephyrv1.ListChangesRequest{}); ; {
		reply, page := s.requireSuccess(s.startCall(s.writerCache, method.ListChanges.Wrap(request), callTimeout)).GetListReply(), &zephyrv1.ListChangesResponse{}
		require.NoError(s.t, page.UnmarshalVT(reply.Items))
		if changes, request.PageToken = append(changes, page.Changes...), reply.NextPageToken; request.PageToken == "" {
			return changes
		}
	}
}

func (s *scenario) acknowledgeChanges(changes ...*zephyrv1.Change) {
	request := &zephyrv1.AckChangesRequest{}
	for _, change := range changes {
		request.Entries = append(request.Entries, &zephyrv1.ObjectRevision{Bucket: change.Bucket, Key: change.Key, Revision: change.Revision})
	}
	s.requireSuccess(s.startCall(s.writerCache, method.AckChanges.Wrap(request), callTimeout))
}

// listSpans returns the spans of all pages, each as START..END without the bucket.
func (s *scenario) listSpans(request *zephyrv1.ListSpansRequest) (spans []string) {
	for request.Bucket = simulation.Bucket; ; {
		reply, page := s.requireSuccess(s.startCall(s.writerCache, method.ListSpans.Wrap(request), callTimeout)).GetListReply(), &zephyrv1.ListSpansResponse{}
		require.NoError(s.t, page.UnmarshalVT(reply.Items))
		for _, span := range page.Spans {
			_, start := keys.Decode(span.Start)
			_, end := keys.Decode(span.End)
			spans = append(spans, string(start)+".."+string(end))
		}
		if request.PageToken = reply.NextPageToken; request.PageToken == "" {
			return spans
		}
	}
}

func (s *scenario) requireSpansWithChanges(expected ...string) {
	s.RunFor(5 * time.Second)
	require.Equal(s.t, expected, s.listSpans(&zephyrv1.ListSpansRequest{HasChanges: true}))
}

func TestSpansWithChangesFollowSplitsLeadersAndMerges(t *testing.T) {
	s := newScenario(t, frequentCheckpoints)
	s.requireSpansWithChanges()
	s.putObject(&zephyrv1.PutRequest{Key: rightKey, ChangeLabel: "label"})
	s.RunFor(50 * time.Millisecond)
	require.Equal(t, []string{".."}, s.listSpans(&zephyrv1.ListSpansRequest{HasChanges: true}), "the report waits for no periodic heartbeat")
	s.splitRange(splitKey)
	s.requireSpansWithChanges(splitKey + "..")
	_, successor, _ := s.getReplicas(rightKey)
	s.transferLeadership(s.getRoute(rightKey), successor)
	s.requireSpansWithChanges(splitKey + "..")
	s.commitMerge(s.freezeRightRange())
	s.requireSpansWithChanges("..")
	s.acknowledgeChanges(s.listChanges()...)
	s.requireSpansWithChanges()
}

func TestSpansTileTheKeysWithoutOneController(t *testing.T) {
	s := newScenario(t, simulation.Options{CellCount: 2})
	for _, key := range []string{"d", "m", "t"} {
		s.splitRange(key)
	}
	s.RunFor(settleDelay)
	require.Equal(t, []string{"..d", "d..m", "m..t", "t.."}, s.listSpans(&zephyrv1.ListSpansRequest{}))
	require.Equal(t, []string{".."}, s.listSpans(&zephyrv1.ListSpansRequest{TargetBytes: 1 << 30}))
	require.Equal(t, []string{"ma..mb"}, s.listSpans(&zephyrv1.ListSpansRequest{Prefix: "ma"}))
	require.Empty(t, s.listSpans(&zephyrv1.ListSpansRequest{Prefix: "a", Span: &zephyrv1.KeySpan{Start: encodeKey("b"), End: encodeKey("c")}}))

	isQuery := func(packet *simloop.Packet) bool {
		control := packet.Message.GetControl()
		return control.GetListRangeSpans() != nil && control.Cell == 2
	}
	s.holdMessages(isQuery)
	require.Equal(t, []string{"..d", "d..m", "m..t", "t.."}, s.listSpans(&zephyrv1.ListSpansRequest{}))
}

func TestAcknowledgementOfOneKeyIsOneWrite(t *testing.T) {
	s := newScenario(t, frequentCheckpoints)
	for _, key := range []string{leftKey, leftKey, rightKey} {
		s.putObject(&zephyrv1.PutRequest{Key: key, ChangeLabel: "label"})
	}
	changes := s.listChanges()
	requests := s.observeMessages(func(packet *simloop.Packet) bool { return packet.Message.GetWriteRequest() != nil })
	s.acknowledgeChanges(changes[1], changes[2], changes[0])
	require.Len(t, requests.packets[0].Message.GetWriteRequest().Writes[0].Arguments.AcknowledgedRevisions, 2)
	require.Empty(t, s.listChanges())
}

func TestGarbageWaitsOnlyForTheChangesThatReferToIt(t *testing.T) {
	s := newScenario(t, frequentCheckpoints)
	for _, location := range []string{"first", "second", "third"} {
		s.putObject(&zephyrv1.PutRequest{Key: leftKey, Location: []byte(location), EnqueuePrevious: true, ChangeLabel: "label"})
	}
	s.enqueueObject(rightKey)
	for index, change := range s.listChanges() {
		require.Len(t, s.listGarbageEntries(), []int{1, 1, 2}[index])
		s.acknowledgeChanges(change)
	}
	require.Len(t, s.listGarbageEntries(), 3)
}

func TestFullChangeQueueRefusesOnlyItsLabelledWritesUntilItIsConsumed(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	require.Nil(t, s.changeSetting("max-change-backlog", "1MiB", 0))
	metadata, putCount := map[string]string{"name": strings.Repeat("v", 8000)}, 0
	var failure *wire.Error
	for ; failure == nil; putCount++ {
		require.Less(t, putCount, 400)
		s.RunFor(20 * time.Millisecond)
		failure = s.getPutError(&zephyrv1.PutRequest{UserMetadata: metadata, ChangeLabel: "label"})
	}
	require.Equal(t, wire.Code_CODE_RESOURCE_EXHAUSTED, failure.Code)
	require.Contains(t, failure.Message, "the change queue is full")
	require.Greater(t, putCount, 60, "each change has two objects of 8 KB")
	s.putObject(&zephyrv1.PutRequest{Key: leftKey})
	s.putObject(&zephyrv1.PutRequest{Key: rightKey, ChangeLabel: "label"})
	s.RunFor(settleDelay)
	require.Contains(t, strings.Join(s.listStoreFaults(), " "), "The change queue is full in 1 ranges")

	changes := s.listChanges()
	require.Len(t, changes, putCount)
	s.acknowledgeChanges(changes[:putCount-1]...)
	s.RunFor(settleDelay)
	s.putObject(&zephyrv1.PutRequest{Key: leftKey, ChangeLabel: "label"})
	require.Empty(t, s.listStoreFaults())
	for _, store := range s.GetNodes(0, simulation.RoleStore) {
		store.Process.JumpWallClock(2 * time.Hour)
	}
	require.Contains(t, strings.Join(s.listStoreFaults(), " "), "has not been acknowledged for 2h0m")
	for _, store := range s.GetNodes(0, simulation.RoleStore) {
		store.Process.JumpWallClock(-2 * time.Hour)
	}
}

func TestDamagedChangesAreRebuiltOrReportedByASalvage(t *testing.T) {
	s := newScenario(t, frequentCheckpoints)
	_, damaged, _ := s.getReplicas(leftKey)
	revision := s.putObject(&zephyrv1.PutRequest{Key: leftKey, ChangeLabel: "label"}).Version
	s.RunFor(settleDelay)
	s.putValue(rightKey) // The next checkpoint flushes the change.
	s.RunFor(settleDelay)
	countRecords := func(files *backuptest.Repository) map[string]int {
		counts := map[string]int{}
		require.NoError(t, files.VisitBackup(0, func(key, _ []byte) error { counts[keys.FindKeyspace(key).Name]++; return nil }))
		return counts
	}
	require.Equal(t, map[string]int{"objects": 2, "changes": 1}, countRecords(s.salvageStores(damaged).Files))
	damaged.CutPower()
	s.damageKey(damaged, keys.AppendChangeKey(nil, encodeKey(leftKey), revision), simulation.LoseFile)
	salvaged := s.salvageStores(damaged)
	require.Equal(t, map[string]int{"objects": 2}, countRecords(salvaged.Files))
	require.False(t, salvaged.IsCurrent(leftKey))
	require.True(t, salvaged.Manifest.Parts[0].LacksGarbage)

	damaged.Start()
	s.RunFor(settleDelay)
	require.NoError(t, s.WaitUntilConsistent())
	require.Equal(t, map[string]int{"objects": 2, "changes": 1}, countRecords(s.salvageStores(damaged).Files))
}

func TestCallsOfTheChangeQueueNeedFinalization(t *testing.T) {
	s := newScenario(t, simulation.Options{InitialVersion: clusterversion.V4})
	requests := []*wire.Message{
		method.ListChanges.Wrap(&zephyrv1.ListChangesRequest{}), method.AckChanges.Wrap(&zephyrv1.AckChangesRequest{}), method.ListSpans.Wrap(&zephyrv1.ListSpansRequest{}),
		method.Delete.Wrap(&zephyrv1.DeleteRequest{Bucket: simulation.Bucket, Key: leftKey, ChangeLabel: "label"}),
	}
	for _, request := range requests {
		require.Contains(t, s.waitForReply(s.startCall(s.writerCache, request, callTimeout)).GetError().GetMessage(), "zephyr upgrade finalize")
	}
	require.NoError(t, s.FinalizeUpgrade())
	for _, request := range requests {
		s.requireSuccess(s.startCall(s.writerCache, request, callTimeout))
	}
	s.requireSpansWithChanges()
}

func TestSpansOfLongKeysTileSeveralPages(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	expected, start := []string{}, ""
	for index := range 150 {
		end := fmt.Sprintf("%03d", index) + strings.Repeat("k", 1000)
		s.splitRange(end)
		expected, start = append(expected, start+".."+end), end
	}
	s.putObject(&zephyrv1.PutRequest{Key: start, ChangeLabel: "label"})
	s.RunFor(settleDelay)
	queries := s.observeMessages(func(packet *simloop.Packet) bool { return packet.Message.GetListSpans() != nil })
	require.Equal(t, append(expected, start+".."), s.listSpans(&zephyrv1.ListSpansRequest{}))
	require.Len(t, queries.packets, 2)
	s.requireSpansWithChanges(start + "..")
}
