package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/test/simulation"
)

// newLatestVersionWrites returns one request of each call that has if_latest_version.
func newLatestVersionWrites(ifLatestVersion uint64) []*wire.Message {
	attachments := []*zephyrv1.AttachmentWrite{{Name: "n", Action: zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT}}
	return []*wire.Message{
		method.WriteAttachments.Wrap(&zephyrv1.WriteAttachmentsRequest{Bucket: simulation.Bucket, Key: leftKey, Attachments: attachments, IfLatestVersion: &ifLatestVersion}),
		method.DeleteVersion.Wrap(&zephyrv1.DeleteVersionRequest{Bucket: simulation.Bucket, Key: leftKey, NullVersion: true, IfLatestVersion: &ifLatestVersion}),
		method.Delete.Wrap(&zephyrv1.DeleteRequest{Bucket: simulation.Bucket, Key: leftKey, IfLatestVersion: &ifLatestVersion}),
		method.Put.Wrap(&zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: leftKey, IfLatestVersion: &ifLatestVersion}),
	}
}

func TestLatestVersionConditionNeedsFinalizationAndSeesMarkers(t *testing.T) {
	s := newScenario(t, simulation.Options{InitialVersion: clusterversion.V5})
	for _, request := range newLatestVersionWrites(0) {
		require.Contains(t, s.waitForReply(s.startCall(s.writerCache, request, callTimeout)).GetError().GetMessage(), "needs cluster version 6")
	}
	require.NoError(t, s.FinalizeUpgrade())
	for _, request := range newLatestVersionWrites(0) {
		s.requireSuccess(s.startCall(s.writerCache, request, callTimeout))
	}
	deletion := &zephyrv1.DeleteRequest{Bucket: simulation.Bucket, Key: leftKey, Versioning: zephyrv1.Versioning_VERSIONING_SUSPENDED}
	markerVersion := s.requireSuccess(s.startCall(s.writerCache, method.Delete.Wrap(deletion), callTimeout)).GetWriteReply().Version
	for _, request := range append(newLatestVersionWrites(0), newLatestVersionWrites(markerVersion-1)...) {
		require.Equal(t, wire.Reason_REASON_LATEST_MISMATCH, s.waitForReply(s.startCall(s.writerCache, request, callTimeout)).GetError().GetReason(), request)
	}
	require.Equal(t, wire.Reason_REASON_HAS_VERSIONS, s.getPutError(&zephyrv1.PutRequest{IfLatestVersion: &markerVersion}).GetReason())
	require.Nil(t, s.getPutError(&zephyrv1.PutRequest{IfLatestVersion: &markerVersion, IfAbsent: true, Versioning: zephyrv1.Versioning_VERSIONING_ENABLED}))
}
