package integration

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

// listAttachmentNames returns KEY:NAME=VALUE@LOCATION for each attachment, and the common prefixes.
func listAttachmentNames(t *testing.T, c *client.Client, request client.ListAttachmentsRequest) (names []string) {
	for request.MaxEntries = 2; ; {
		page, err := c.ListAttachments(newContext(t), request)
		require.NoError(t, err)
		for _, a := range page.Attachments {
			names = append(names, fmt.Sprintf("%s:%s=%s@%s", a.Key, a.Name, a.Value, a.Location))
		}
		if names, request.PageToken = append(names, page.CommonPrefixes...), page.NextPageToken; request.PageToken == "" {
			return names
		}
	}
}

func TestAttachmentsSurviveBackupsAndRestores(t *testing.T) {
	t.Parallel()
	source, url := startCluster(t, localcluster.Options{Cells: 2, Caches: 1}), "file://"+t.TempDir()
	source.runClientCommand("split", "clips/d/y", "--cell", "2").requireSuccess(t)
	c, all := source.dialClient(), client.ListAttachmentsRequest{Bucket: "clips"}
	for _, key := range []string{"a", "d/x", "d/z", "z"} {
		source.runClientCommand("attachments", "put", "clips/"+key, "upload", "--value", "open", "--if-absent",
			"--attachment", `{"name":"part","action":"ATTACHMENT_ACTION_PUT","location":"YmxvYg=="}`).requireSuccess(t)
	}
	source.runClientCommand("attachments", "check", "clips/z", "upload", "other", "--if-exists").requireFailure(t, 4, `attachment_absent: attachments[1], named "other"`)
	source.runClientCommand("attachments", "delete", "clips/z", "part", "part").requireFailure(t, 2, "have the same name")
	require.Regexp(t, `^\S+ +\d+ +4  clips/a  upload\nPREFIX .* clips/d/\n.* clips/z  upload\n$`,
		source.runClientCommand("attachments", "list", "clips", "--delimiter", "/", "--name-prefix", "up").requireSuccess(t))
	source.runClientCommand("backup", "--to", url).requireSuccess(t)

	completion := client.PutRequest{Bucket: "clips", Key: "z", Location: []byte("blob"), Attachments: []client.AttachmentWrite{
		{Name: "upload", Action: client.AttachmentPut, Value: []byte("done"), IfRevision: new(uint64(1 << 40))},
		{Name: "part", Action: client.AttachmentDelete, EnqueuePrevious: true},
	}}
	_, err := c.Put(newContext(t), completion)
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, client.ReasonAttachmentMismatch, failure.Reason)
	source.runClientCommand("get", "clips/z").requireFailure(t, 3, "does not exist")
	page, err := c.ListAttachments(newContext(t), client.ListAttachmentsRequest{Bucket: "clips", Key: "z", NamePrefix: "upload", MaxEntries: 1})
	require.NoError(t, err)
	require.Empty(t, page.NextPageToken)
	completion.Attachments[0].IfRevision = &page.Attachments[0].Revision
	_, err = c.Put(newContext(t), completion)
	require.NoError(t, err)
	require.Empty(t, listAllGarbage(t, c, client.ListGarbageRequest{}), "the object has taken over the location")
	expected := []string{"a:part=@blob", "a:upload=open@", "d/x:part=@blob", "d/x:upload=open@", "d/z:part=@blob", "d/z:upload=open@", "z:upload=done@"}
	require.Equal(t, expected, listAttachmentNames(t, c, all))
	source.runClientCommand("backup", "--to", url).requireSuccess(t)

	target := startCluster(t, localcluster.Options{})
	target.runClientCommand("restore", "--from", url).requireSuccess(t)
	restored := target.dialClient()
	require.Equal(t, expected, listAttachmentNames(t, restored, client.ListAttachmentsRequest{}))
	target.runClientCommand("restore", "--from", url, "--bucket", "clips", "--as", "copy").requireFailure(t, 1, "the same bytes as bucket clips")
	for _, key := range []string{"a", "d/x", "d/z", "z"} {
		_, err := restored.Delete(newContext(t), client.DeleteRequest{Bucket: "clips", Key: key, Attachments: []client.AttachmentWrite{
			{Name: "upload", Action: client.AttachmentDelete, IfExists: true}, {Name: "part", Action: client.AttachmentDelete, EnqueuePrevious: true},
		}})
		require.NoError(t, err)
	}
	require.Empty(t, listAttachmentNames(t, restored, all))
	require.Len(t, listAllGarbage(t, restored, client.ListGarbageRequest{}), 3)
	require.Contains(t, target.runClientCommand("restore", "--from", url, "--bucket", "clips", "--as", "copy").requireSuccess(t), "restored 4 attachments\nleft out 3")
	require.Contains(t, target.runClientCommand("restore", "--from", url, "--bucket", "clips", "--confirm-bytes-kept", "--allow-shared-bytes").requireSuccess(t), "restored 7 attachments\nremoved 3 entries")
	require.Equal(t, expected, listAttachmentNames(t, restored, all))
	firstRestore := []string{"restore", "--from", url, "--number", "1", "--bucket", "clips", "--resume", "--confirm-bytes-kept", "--allow-shared-bytes"}
	target.runClientCommand(firstRestore...).requireFailure(t, 1, "the buckets are not empty")
	require.Equal(t, expected, listAttachmentNames(t, restored, all))
	require.Contains(t, target.runClientCommand(append(firstRestore, "--recreate-deleted")...).requireSuccess(t), "restored 7 attachments\nleft out 1")
	require.Equal(t, expected, listAttachmentNames(t, restored, all), "the object of z has the location of an attachment in backup 1")
	target.waitUntilVerified()
}

func TestProxyServesTheLargestAttachmentRequests(t *testing.T) {
	p := startClusterWithProxy(t)
	ctx, bucket := newContext(t), strings.Repeat("b", keys.MaxBucketBytes)
	metadata := map[string]string{"": ""}
	for index, byteCount := 0, 0; byteCount+2 <= keys.MaxUserMetadataBytes; index++ {
		name := strings.TrimPrefix(string([]byte{byte(index / 128), byte(index % 128)}), "\x00")
		metadata[name], byteCount = "", byteCount+len(name)
	}
	newAttachments := func(count, totalBytes int) (attachments []*zephyrv1.AttachmentWrite) {
		for index := range count {
			attachments = append(attachments, &zephyrv1.AttachmentWrite{
				Name: fmt.Sprintf("%03d", index) + strings.Repeat("\x01", keys.MaxAttachmentNameBytes-3), Action: zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT,
				Value: bytes.Repeat([]byte{0xff}, totalBytes/count-keys.MaxAttachmentNameBytes), EnqueuePrevious: true,
			})
		}
		return attachments
	}
	for prefix, encoding := range map[string]connect.ClientOption{"grpc": connect.WithGRPC(), "json": connect.WithProtoJSON()} {
		service := zephyrv1connect.NewMetadataServiceClient(p.newHTTPClient(certs.RoleClient), p.url, encoding)
		key := prefix + strings.Repeat("k", keys.MaxKeyBytes-len(prefix))
		write := &zephyrv1.WriteAttachmentsRequest{
			Bucket: bucket, Key: key, Attachments: newAttachments(keys.MaxAttachmentWrites, keys.MaxAttachmentWriteBytes), RequestId: "r", FirstSentAt: timestamppb.Now(),
		}
		written, err := service.WriteAttachments(ctx, connect.NewRequest(write))
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), written.Msg.ModifiedAt.AsTime(), time.Minute)
		put := &zephyrv1.PutRequest{
			Bucket: bucket, Key: key, Account: bucket, UserMetadata: metadata, Location: make([]byte, keys.MaxLocationBytes), Attributes: make([]byte, keys.MaxAttributesBytes),
			Attachments: newAttachments(keys.MaxObjectAttachmentWrites, keys.MaxObjectAttachmentWriteBytes),
		}
		stored, err := service.Put(ctx, connect.NewRequest(put))
		require.NoError(t, err)
		repeated, err := service.WriteAttachments(ctx, connect.NewRequest(write))
		require.NoError(t, err)
		require.True(t, proto.Equal(written.Msg, repeated.Msg))

		var attachments []*zephyrv1.Attachment
		for request := (&zephyrv1.ListAttachmentsRequest{Bucket: bucket, Key: key}); attachments == nil || request.PageToken != ""; {
			page, err := service.ListAttachments(ctx, connect.NewRequest(request))
			require.NoError(t, err)
			attachments, request.PageToken = append(attachments, page.Msg.Attachments...), page.Msg.NextPageToken
		}
		require.Len(t, attachments, keys.MaxAttachmentWrites)
		expected := &zephyrv1.Attachment{
			Bucket: bucket, Key: key, Name: put.Attachments[0].Name, Value: put.Attachments[0].Value, Revision: stored.Msg.Object.Version, ModifiedAt: stored.Msg.Object.ModifiedAt,
		}
		require.True(t, proto.Equal(expected, attachments[0]), "the retry has not applied again")

		put.Attachments[0].Value = append(put.Attachments[0].Value, 0)
		_, err = service.Put(ctx, connect.NewRequest(put))
		require.ErrorContains(t, err, "invalid_argument: attachments has 24577 bytes; the limit is 24576")
	}
}
