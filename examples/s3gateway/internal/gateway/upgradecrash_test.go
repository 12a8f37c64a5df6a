package gateway_test

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

const earlierIntents, earlierOwner = "_s3gateway_intents", "shared"

// earlierWriter writes the records of format 1 that crashed gateways leave.
type earlierWriter struct {
	*fixture
	zephyr    *client.Client
	blobs     *blobstore.Store
	namespace string
}

func (w earlierWriter) putRecord(namespace, key string, location []byte, body string, fields map[string]string) {
	_, err := w.zephyr.Put(w.t.Context(), client.PutRequest{
		Bucket: namespace, Key: key, Location: location, Size: uint64(len(body)), Checksum: fmt.Appendf(nil, `"%x"`, md5.Sum([]byte(body))), UserMetadata: fields,
	})
	require.NoError(w.t, err)
}

func (w earlierWriter) enqueueRecord(namespace, key string) {
	_, err := w.zephyr.Delete(w.t.Context(), client.DeleteRequest{Bucket: namespace, Key: key, EnqueuePrevious: true})
	require.NoError(w.t, err)
}

// putBlob stores a blob with its intent, and its record if isCommitted.
func (w earlierWriter) putBlob(namespace, key, body string, isCommitted bool) blobstore.ID {
	id := blobstore.NewID()
	_, _, err := w.blobs.Write(id, strings.NewReader(body))
	require.NoError(w.t, err)
	w.putRecord(earlierIntents, id.String(), id[:], "", map[string]string{"namespace": namespace, "key": key})
	if isCommitted {
		w.putRecord(namespace, key, id[:], body, nil)
	}
	return id
}

// putClaimedUpload stores an upload with one part, whose completion has crashed.
func (w earlierWriter) putClaimedUpload(key string, isObjectWritten bool) {
	uploadID := uuid.NewString()
	w.putBlob(w.namespace+"_parts", uploadID+"/00001", "part", true)
	id := w.putBlob(w.namespace, key, "part", isObjectWritten)
	w.putRecord(w.namespace+"_uploads", uploadID, nil, "", map[string]string{
		":key": key, "x-amz-meta-owner": "ada",
		":state": fmt.Sprintf(`{"checksum":{"algorithm":"SHA256","type":"COMPOSITE"},"claim":{"location":%q}}`, base64.StdEncoding.EncodeToString(id[:])),
	})
}

func (w earlierWriter) putCrashedState() {
	w.putRecord("_s3gateway_settings", "owner", []byte(earlierOwner), "", nil)
	w.putRecord("_s3gateway_buckets", *w.bucket, []byte(w.namespace), "", map[string]string{"created-at": "2026-01-01T00:00:00Z"})
	w.putBlob(w.namespace, "uncommitted", "body", false)
	w.putBlob("deleted_AAAAAAAAAAAA", "orphan", "body", true)
	w.putBlob(w.namespace+"_parts", uuid.NewString()+"/00001", "part of an ended upload", true)
	// A backup can have the entry of an intent beside the record with its blob.
	w.enqueueRecord(earlierIntents, w.putBlob(w.namespace, "committed", "body", true).String())
	w.putClaimedUpload("completed", true)
	w.putClaimedUpload("deleted", true)
	w.enqueueRecord(w.namespace, "deleted")
	w.putClaimedUpload("open", false)
}

func TestUpgradeThatCrashesAtAnyCallKeepsExactlyTheLiveBlobs(t *testing.T) {
	f, ctx := &fixture{t: t, endpoint: startPrivateCluster(t), directory: t.TempDir(), bucket: new("clips")}, t.Context()
	_, err := blobstore.Create(f.directory, earlierOwner)
	require.NoError(t, err)
	blobs, err := blobstore.Open(f.directory, earlierOwner)
	require.NoError(t, err)
	zephyr := f.dialZephyr()
	earlierWriter{f, zephyr, blobs, "clips_" + rand.Text()[:12]}.putCrashedState()

	require.NoError(t, blobs.BindCluster(zephyr.GetClusterID(), func() error { return nil }))
	require.ErrorContains(t, catalog.Upgrade(ctx, zephyr, f.directory, 0), "is in use", "an earlier gateway still runs")
	require.NoError(t, blobs.Close())
	shortCtx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, catalog.Upgrade(shortCtx, zephyr, f.directory, time.Hour), context.DeadlineExceeded, "it waits for unfinished writes")

	// Each run continues the work of the previous one, and crashes later.
	var crashing interruptibleMetadata
	metadata := crashing.getHooks()
	metadata.Client = zephyr
	for callIndex := int64(0); ; callIndex++ {
		isReached := crashing.interruptAt(callIndex/2, true, func() {})
		err := catalog.Upgrade(ctx, metadata, f.directory, 0)
		if !isReached.Load() {
			require.NoError(t, err)
			break
		}
		_, err = catalog.Open(ctx, zephyr, f.directory)
		require.ErrorIs(t, err, catalog.ErrEarlierFormat)
	}
	// An earlier gateway takes the location for the owner.
	owner, err := zephyr.Get(ctx, client.GetRequest{Bucket: "_s3gateway_settings", Key: "owner"})
	require.NoError(t, err)
	_, err = blobstore.Open(f.directory, string(owner.Location))
	require.ErrorContains(t, err, "a later release of s3gateway has upgraded the records")

	f.startGateways()
	f.collectAfterCrash()
	require.Equal(t, "committed=body(null) completed=part(null)", f.readHistory())
	require.Len(t, f.listFiles(), 3)
	ids, _ := f.listUploads(s3.ListMultipartUploadsInput{}, func(upload types.MultipartUpload) { require.Equal(t, "open", *upload.Key) })
	require.Len(t, ids, 1)
	require.NoError(t, f.completeSinglePart(ctx, f.first, new("open"), &ids[0], new(fmt.Sprintf(`"%x"`, md5.Sum([]byte("part"))))))
	head := f.headObject("open", nil)
	require.Equal(t, map[string]string{"owner": "ada"}, head.Metadata)
	require.Equal(t, *encodeDigest(computeDigest(sha256.New(), computeDigest(sha256.New(), "part")))+"-1", *head.ChecksumSHA256)
	f.collectAfterCrash()
	f.requireExactBlobs()
}

// unfinalizedMetadata refuses the later calls as a cluster of version 4 does.
type unfinalizedMetadata struct{ catalog.Metadata }

func (unfinalizedMetadata) GetVersion(context.Context, client.GetVersionRequest) (*client.VersionEntry, error) {
	return nil, &client.Error{Code: client.CodeInvalidArgument, Message: "GetVersion needs cluster version 5"}
}

// Any other call would panic.
func TestClusterThatIsNotFinalizedIsRefusedBeforeAnyChange(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "objects")
	_, err := catalog.Open(t.Context(), unfinalizedMetadata{}, directory)
	require.ErrorContains(t, err, "needs a cluster whose upgrade is finalized")
	_, err = os.Stat(directory)
	require.ErrorIs(t, err, os.ErrNotExist)
}

// The upgrade crashes at each of its writes of an attachment or of the owner in turn, and that write arrives after the
// next run has finished and a client has aborted the upload.
func TestDelayedWriteOfAnInterruptedUpgradeChangesNothing(t *testing.T) {
	t.Parallel()
	f, ctx := &fixture{t: t, endpoint: startPrivateCluster(t), directory: t.TempDir()}, t.Context()
	_, err := blobstore.Create(f.directory, earlierOwner)
	require.NoError(t, err)
	blobs, err := blobstore.Open(f.directory, earlierOwner)
	require.NoError(t, err)
	zephyr := f.dialZephyr()
	for writeIndex := 0; ; writeIndex++ {
		f.bucket = new(fmt.Sprint("clips", writeIndex))
		earlier := earlierWriter{f, zephyr, blobs, *f.bucket + "_" + rand.Text()[:12]}
		earlier.putRecord(settingsNamespace, "owner", []byte(earlierOwner), "", nil)
		earlier.putRecord(bucketsNamespace, *f.bucket, []byte(earlier.namespace), "", nil)
		earlier.putClaimedUpload("key", false)

		var delayed any
		var writeCount int
		err := catalog.Upgrade(ctx, interceptedMetadata{Client: zephyr, beforeCall: func(request any) error {
			put, _ := request.(client.PutRequest)
			if _, isAttachmentWrite := request.(client.WriteAttachmentsRequest); isAttachmentWrite || put.Key == "owner" {
				if writeCount++; writeCount > writeIndex {
					delayed = request
					return client.ErrUnavailable
				}
			}
			return nil
		}}, f.directory, 0)
		if delayed == nil {
			require.NoError(t, err)
			require.Greater(t, writeIndex, 3)
			return
		}
		require.NoError(t, catalog.Upgrade(ctx, zephyr, f.directory, 0))
		objects, err := catalog.Open(ctx, zephyr, f.directory)
		require.NoError(t, err)
		bucket, err := objects.GetBucket(ctx, *f.bucket)
		require.NoError(t, err)
		uploads, err := bucket.ListUploads(ctx, catalog.Query{Limit: 1})
		require.NoError(t, err)
		require.NoError(t, errors.Join(bucket.AbortUpload(ctx, "key", uploads.Entries[0].Item.ID), objects.Close()))

		switch request := delayed.(type) {
		case client.PutRequest:
			_, err = zephyr.Put(ctx, request)
		case client.WriteAttachmentsRequest:
			if _, err = zephyr.WriteAttachments(ctx, request); hasIntentAction(request, client.AttachmentPut) {
				continue // An intent only expires.
			}
		}
		require.ErrorIs(t, err, client.ErrFailedPrecondition, "write %d", writeIndex)
	}
}
