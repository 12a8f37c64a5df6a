package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/test/simulation"
)

// deleteVersionsOnFullDisks removes more versions of leftKey than the disks have space for results. It returns the requests and their results.
func (s *scenario) deleteVersionsOnFullDisks() (requests []*wire.Message, results [][]byte) {
	const versionCount, freeBytes = 80, reserveBytes / 24
	metadata := map[string]string{"name": strings.Repeat("v", 8000)}
	for index := range versionCount {
		version := s.putObject(&zephyrv1.PutRequest{Key: leftKey, UserMetadata: metadata, Versioning: zephyrv1.Versioning_VERSIONING_ENABLED}).Version
		requests = append(requests, method.DeleteVersion.Wrap(&zephyrv1.DeleteVersionRequest{
			Bucket: simulation.Bucket, Key: leftKey, Version: &version, RequestId: fmt.Sprint(index), FirstSentAt: timestamppb.New(s.process.WallTime()),
		}))
	}
	for _, store := range s.GetNodes(1, simulation.RoleStore) {
		s.setFreeSpace(store, freeBytes)
	}
	for _, request := range requests {
		results = append(results, s.requireSuccess(s.startCall(s.writerCache, request, callTimeout)).GetWriteReply().Previous)
	}
	return requests, results
}

func TestRetryOfAVersionDeletionOnFullDisksGetsItsFirstResultFromAnyLeader(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	requests, results := s.deleteVersionsOnFullDisks()
	requireFirstResults := func() {
		for index, request := range requests {
			require.Equal(t, results[index], s.requireSuccess(s.startCall(s.writerCache, request, callTimeout)).GetWriteReply().Previous)
		}
	}
	requireFirstResults()
	leader := s.getLeader(leftKey)
	leader.Kill()
	s.waitForNewLeader(leftKey, leader)
	requireFirstResults()
}

func TestKnownBugRestartOnAFullDiskForgetsABufferedResult(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	requests, results := s.deleteVersionsOnFullDisks()
	s.RunFor(5 * time.Second) // The stores make a checkpoint, and so do not replay the deletions.
	for _, store := range s.GetNodes(1, simulation.RoleStore) {
		store.Kill()
		store.Start()
	}
	s.RunFor(3 * settleDelay)
	require.Equal(t, results[0], s.requireSuccess(s.startCall(s.writerCache, requests[0], callTimeout)).GetWriteReply().Previous)
	failure := s.waitForReply(s.startCall(s.writerCache, requests[len(requests)-1], callTimeout)).GetError()
	require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, failure.GetCode())
	require.Contains(t, failure.Message, "a full disk has not kept the first result")
}

func TestUpdateOfOnlyTheRevisionPassesAFullDiskLikeADeleteThatCopies(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	version := s.putObject(&zephyrv1.PutRequest{Key: leftKey, Versioning: zephyrv1.Versioning_VERSIONING_ENABLED}).Version
	s.putObject(&zephyrv1.PutRequest{Key: leftKey, Versioning: zephyrv1.Versioning_VERSIONING_ENABLED})
	newUpdate := func(attributes []byte) *wire.Message {
		return method.Update.Wrap(&zephyrv1.UpdateRequest{
			Bucket: simulation.Bucket, Key: leftKey, Version: &version, IfRevision: &version, RemoveMetadata: []string{"name"}, Attributes: attributes,
		})
	}
	s.setFreeSpace(s.getLeader(leftKey), reserveBytes/4)
	s.requireDiskFullError(newUpdate(nil))
	s.setFreeSpace(s.getLeader(leftKey), reserveBytes*3/4)
	s.requireDiskFullError(newUpdate([]byte("attributes")))
	s.requireSuccess(s.startCall(s.writerCache, newUpdate(nil), callTimeout))
}
