package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// uncompactedEngine estimates the size of changes as if no compaction ever removed one.
type uncompactedEngine struct {
	storage.Engine
	maxChangeBytes uint64
}

func (e *uncompactedEngine) EstimateSize(span storage.Span) (uint64, error) {
	size, err := e.Engine.EstimateSize(span)
	if keys.FindKeyspace(span.Start) == keys.Changes {
		e.maxChangeBytes = max(e.maxChangeBytes, size)
		size = e.maxChangeBytes
	}
	return size, err
}

func TestChangeQueueIsNotFullOfAcknowledgedChanges(t *testing.T) {
	options := frequentCheckpoints
	options.Store.OpenEngine = func(engineOptions storage.Options) (storage.Engine, error) {
		engine, err := simulation.OpenEngine(engineOptions)
		return &uncompactedEngine{Engine: engine}, err
	}
	s, random := newScenario(t, options), rand.NewChaCha8([32]byte{})
	require.Nil(t, s.changeSetting("max-change-backlog", "1MiB", 0))
	const keptCount = 100 // A probe reads fewer, and these sort first.
	for index := range keptCount {
		s.putObject(&zephyrv1.PutRequest{Key: fmt.Sprint("a", index), ChangeLabel: "label"})
	}
	location := make([]byte, keys.MaxLocationBytes)
	for putCount := 0; s.getPutError(&zephyrv1.PutRequest{Location: location, ChangeLabel: "label"}) == nil; putCount++ {
		require.Less(t, putCount, 3000)
		_, _ = random.Read(location) // It never fails.
		s.RunFor(time.Millisecond)
	}
	s.RunFor(settleDelay)
	require.Contains(t, s.getPutError(&zephyrv1.PutRequest{ChangeLabel: "label"}).GetMessage(), "the change queue is full")
	for changes := range slices.Chunk(s.listChanges()[keptCount:], 500) {
		s.acknowledgeChanges(changes...)
	}
	for range 5 {
		s.RunFor(settleDelay)
		require.Nil(t, s.getPutError(&zephyrv1.PutRequest{ChangeLabel: "label"}))
	}
}

func (s *scenario) holdSpanQueries(cell uint32) {
	s.holdMessages(func(packet *simloop.Packet) bool {
		control := packet.Message.GetControl()
		return control.GetListRangeSpans() != nil && control.Cell == cell
	})
}

func TestSilentControllerDelaysNoListingOfSpans(t *testing.T) {
	s := newScenario(t, simulation.Options{CellCount: 2})
	s.putObject(&zephyrv1.PutRequest{Key: leftKey, ChangeLabel: "label"})
	s.holdSpanQueries(2)
	s.requireSpansWithChanges("..")
	startedAt := s.Now()
	for range 20 {
		require.Equal(t, []string{".."}, s.listSpans(&zephyrv1.ListSpansRequest{HasChanges: true}))
	}
	require.Less(t, s.Now()-startedAt, 250*time.Millisecond)
}

func TestSpansFollowTheRoutesWithoutAnyController(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	s.putValue(leftKey)
	s.putValue(rightKey)
	s.holdSpanQueries(1)
	for range 2 {
		require.Equal(t, []string{".." + splitKey, splitKey + ".."}, s.listSpans(&zephyrv1.ListSpansRequest{}))
	}
}

func TestPlainVersionDeletionPassesAFullDisk(t *testing.T) {
	s, metadata := newScenario(t, simulation.Options{}), map[string]string{"name": strings.Repeat("v", 8000)}
	version := s.putObject(&zephyrv1.PutRequest{Key: leftKey, Location: []byte("location"), UserMetadata: metadata, Versioning: zephyrv1.Versioning_VERSIONING_ENABLED}).Version
	s.setFreeSpace(s.getLeader(leftKey), reserveBytes*2/5)
	newRequest := func(request *zephyrv1.DeleteVersionRequest) *wire.Message {
		request.Bucket, request.Key, request.Version = simulation.Bucket, leftKey, &version
		return method.DeleteVersion.Wrap(request)
	}
	s.requireDiskFullError(newRequest(&zephyrv1.DeleteVersionRequest{EnqueuePrevious: true}))
	s.requireDiskFullError(newRequest(&zephyrv1.DeleteVersionRequest{ChangeLabel: "label"}))
	request := &zephyrv1.DeleteVersionRequest{RequestId: "id", FirstSentAt: timestamppb.New(s.process.WallTime())}
	previous := &zephyrv1.Object{}
	require.NoError(t, previous.UnmarshalVT(s.requireSuccess(s.startCall(s.writerCache, newRequest(request), callTimeout)).GetWriteReply().Previous))
	require.Equal(t, metadata, previous.UserMetadata)
	require.NoError(t, previous.UnmarshalVT(s.requireSuccess(s.startCall(s.writerCache, newRequest(request), callTimeout)).GetWriteReply().Previous))
	require.Equal(t, metadata, previous.UserMetadata)
}

func TestRetryGetsItsFirstResultWhileTheDiskOrTheQueueIsFull(t *testing.T) {
	for name, isDiskFull := range map[string]bool{"disk": true, "queue": false} {
		t.Run(name, func(t *testing.T) {
			s, metadata := newScenario(t, simulation.Options{}), map[string]string{"name": strings.Repeat("v", 8000)}
			require.Nil(t, s.changeSetting("max-change-backlog", "1MiB", 0))
			put := &zephyrv1.PutRequest{Key: leftKey, ChangeLabel: "label", RequestId: "id", FirstSentAt: timestamppb.New(s.process.WallTime())}
			version := s.putObject(put).Version
			if isDiskFull {
				s.setFreeSpace(s.getLeader(leftKey), reserveBytes/2)
			}
			for putCount := 0; s.getPutError(&zephyrv1.PutRequest{UserMetadata: metadata, ChangeLabel: "label"}) == nil; putCount++ {
				require.Less(t, putCount, 400)
				s.RunFor(20 * time.Millisecond)
			}
			require.Equal(t, version, s.putObject(put).Version)
		})
	}
}
