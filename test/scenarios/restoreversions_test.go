package scenarios

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/test/simulation"
)

// markRestore makes the first or the last change of a restore in all ranges.
func (s *scenario) markRestore(i *simulation.Importer, isComplete bool) {
	marker := &wire.RestoreMarker{InputId: []byte("backup"), Version: 1 << 48, IsComplete: isComplete}
	update := &wire.Import{Run: &wire.ImportRun{InputId: marker.InputId, Sequence: 1}, MaxVersion: marker.Version, Restore: marker}
	i.Start(func(ctx context.Context) error {
		return i.Loader.UpdateRanges(ctx, []byte(keys.UserStart), []byte(keys.UserEnd), update)
	})
	s.waitForImport(i)
}

func TestWritesOnVersionsWaitForTheEndOfARestore(t *testing.T) {
	const key, enabled = "versioned", zephyrv1.Versioning_VERSIONING_ENABLED
	s := newScenario(t, simulation.Options{})
	attachments := []*zephyrv1.AttachmentWrite{{Name: "n", Action: zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT}}
	newRequests := func() []*wire.Message {
		return []*wire.Message{
			method.Put.Wrap(&zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: key, Versioning: zephyrv1.Versioning_VERSIONING_SUSPENDED}),
			method.Delete.Wrap(&zephyrv1.DeleteRequest{Bucket: simulation.Bucket, Key: key, Versioning: enabled}),
			method.Update.Wrap(&zephyrv1.UpdateRequest{Bucket: simulation.Bucket, Key: key, NullVersion: true, Attributes: []byte("new")}),
			method.DeleteVersion.Wrap(&zephyrv1.DeleteVersionRequest{Bucket: simulation.Bucket, Key: key, NullVersion: true}),
			method.WriteAttachments.Wrap(&zephyrv1.WriteAttachmentsRequest{Bucket: simulation.Bucket, Key: key, Attachments: attachments}),
			method.Put.Wrap(&zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: "attached", Attachments: attachments}),
		}
	}
	restorer := s.NewImporter(throughLog)
	s.markRestore(restorer, false)
	s.putValue(leftKey)
	for _, request := range newRequests() {
		failure := s.waitForReply(s.startCall(s.writerCache, request, callTimeout)).GetError()
		require.Equal(t, wire.Code_CODE_UNAVAILABLE, failure.GetCode())
		require.Contains(t, failure.Message, "zephyr restore")
	}
	s.markRestore(restorer, true)
	for _, request := range newRequests() {
		s.requireSuccess(s.startCall(s.writerCache, request, callTimeout))
	}
}
