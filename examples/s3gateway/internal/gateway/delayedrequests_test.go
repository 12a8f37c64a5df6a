package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// getFirstSentAt reports whether request is a write of anything but the generation, a writer record or an intent.
func getFirstSentAt(request any) (firstSentAt time.Time, isWrite bool) {
	switch request := request.(type) {
	case client.PutRequest:
		return request.FirstSentAt, !isDirectoryCheck(request)
	case client.UpdateRequest:
		return request.FirstSentAt, !isDirectoryCheck(request)
	case client.DeleteRequest:
		return request.FirstSentAt, !isDirectoryCheck(request)
	case client.WriteAttachmentsRequest:
		isIntent := hasIntentAction(request, client.AttachmentPut) || hasIntentAction(request, client.AttachmentDelete)
		return request.FirstSentAt, !isIntent || len(request.Attachments) > 1
	case []client.BatchOperation:
		return request[0].Delete.FirstSentAt, true
	}
	return time.Time{}, false
}

// Each request that writes is abandoned before each of its checks.
func TestNoRequestWritesAfterItsClientHasGone(t *testing.T) {
	f := newFixture(t)
	var bucket *catalog.Bucket
	var upload *catalog.Upload
	var beforeCall func(request any)
	objects := f.openCatalog(interceptedMetadata{beforeCall: func(request any) error {
		if beforeCall != nil {
			beforeCall(request)
		}
		return nil
	}})
	for name, execute := range map[string]func(context.Context) error{
		"create bucket": func(ctx context.Context) error {
			return objects.CreateBucket(ctx, bucket.Name+"-2", catalog.Settings{})
		},
		"delete bucket": func(ctx context.Context) error {
			f.deleteObject("key")
			return objects.DeleteBucket(ctx, bucket.Name)
		},
		"update settings": func(ctx context.Context) error {
			return objects.UpdateSettings(ctx, bucket.Name, func(settings *catalog.Settings) { settings.Versioning = client.VersioningSuspended })
		},
		"put": func(ctx context.Context) error {
			_, _, err := objects.PutObject(ctx, bucket.Name, catalog.Write{Key: "key", Content: newTestContent()})
			return err
		},
		"update": func(ctx context.Context) error {
			_, err := bucket.UpdateObject(ctx, "key", "", func(properties *catalog.Properties) error { properties.Tags["a"] = "b"; return nil })
			return err
		},
		"delete": func(ctx context.Context) error {
			return bucket.DeleteObjects(ctx, []catalog.Deletion{{Key: "key"}})[0].Err
		},
		"create upload": func(ctx context.Context) error {
			_, err := bucket.CreateUpload(ctx, "key", catalog.Properties{})
			return err
		},
		"put part": func(ctx context.Context) error {
			_, err := upload.PutPart(ctx, 1, newTestContent())
			return err
		},
		"abort": func(ctx context.Context) error { return bucket.AbortUpload(ctx, "key", upload.ID) },
	} {
		for checkCount, isComplete := 0, false; !isComplete; checkCount++ {
			beforeCall = nil
			f.createBucket(false)
			f.putObject("key", "body")
			uploadID := *f.uploadParts("key", "part").UploadId
			var err error
			bucket, err = objects.GetBucket(t.Context(), *f.bucket)
			require.NoError(t, err)
			upload, err = bucket.GetUpload(t.Context(), "key", uploadID)
			require.NoError(t, err)

			remainingCount, writeCount := checkCount, 0
			ctx := context.WithValue(t.Context(), catalog.WriteCheckKey{}, func() error {
				if remainingCount--; remainingCount < 0 {
					return context.Canceled
				}
				return nil
			})
			beforeCall = func(request any) {
				if firstSentAt, isWrite := getFirstSentAt(request); isWrite {
					// The later writes of a request only finish the work of the first.
					assert.True(t, writeCount > 0 || !firstSentAt.IsZero() && checkCount > 0, "%s: the write has had no check", name)
					writeCount++
				}
			}
			if err = execute(ctx); err != nil {
				require.ErrorIs(t, err, context.Canceled, name)
				require.True(t, writeCount == 0 || name == "delete bucket" && writeCount == 1, "%s has made %d writes", name, writeCount)
			}
			isComplete = err == nil
		}
	}
}

// The abandoned request has read the bucket before the acknowledged one, so its first write has a conflict.
func TestAbandonedChangeOfSettingsIsNotRepeatedAfterAConflict(t *testing.T) {
	f := newFixture(t)
	ctx, abandon := newAbandonableContext(t)
	enable := sync.OnceFunc(func() { abandon(); f.setVersioning(types.BucketVersioningStatusEnabled) })
	err := f.openCatalog(runBefore(func(client.UpdateRequest) { enable() })).UpdateSettings(ctx, *f.bucket, func(settings *catalog.Settings) {
		settings.Versioning = client.VersioningSuspended
	})
	require.ErrorIs(t, err, context.Canceled)
	require.NotEmpty(t, f.putVersion("key", "body"))
}

// Before each call of a delete, versioning is enabled and the object is read, so the delete must add a marker.
func TestDelayedDeleteKeepsTheNullVersionOnceVersioningIsEnabled(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	gateway := f.startInterruptibleGateway()
	for _, test := range []struct {
		ifMatch         *string
		hasLaterVersion bool
		expectedHistory string
	}{
		{nil, false, "key=- key=old(null)"},
		{nil, true, "key=- key=new key=old(null)"},
		{new("*"), false, "key=- key=old(null)"},
		{new("*"), true, "key=- key=new key=old(null)"},
	} {
		for callIndex := int64(0); ; callIndex++ {
			f.createBucket(false)
			f.putObject("key", "old")
			isReached := gateway.interruptAt(callIndex, false, func() {
				if f.setVersioning(types.BucketVersioningStatusEnabled); test.hasLaterVersion {
					f.putObject("key", "new")
				}
			})
			require.Empty(t, getErrorCode(gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key"), IfMatch: test.ifMatch})))
			if !isReached.Load() {
				require.Empty(t, f.readHistory())
				break
			}
			require.Equal(t, test.expectedHistory, f.readHistory(), "call %d", callIndex)
		}
	}
}

// The restore of a cell can take the record of a bucket back to before its versioning and its object lock.
func TestDeleteDestroysNoVersionUnderAnOlderRecordOfItsBucket(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "held")
	f.setVersioning(types.BucketVersioningStatusEnabled)
	f.putObject("versioned", "body")
	require.Empty(t, f.configureLock(f.first, nil)+f.setLegalHold(f.first, "null", "ON"))
	require.NoError(t, f.collector.UpdateSettings(t.Context(), *f.bucket, func(settings *catalog.Settings) { *settings = catalog.Settings{} }))
	f.deleteObject("key")
	f.deleteObject("versioned")
	require.Equal(t, "key=- key=held(null) versioned=- versioned=body", f.readHistory())
}

// deleteAtDiskReserve deletes an object without an intent, and runs interrupt before the write.
func (f *fixture) deleteAtDiskReserve(interrupt func()) (errorCode string) {
	f.putObject("key", "old")
	interrupt = sync.OnceFunc(interrupt)
	gateway := f.startGateway(interceptedMetadata{beforeCall: func(request any) error {
		if _, isBatch := request.([]client.BatchOperation); isBatch {
			interrupt()
		}
		return refusePuts(request)
	}})
	return getErrorCode(gateway.DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key")}))
}

func TestDeleteAtTheDiskReserveKeepsANullVersionThatHasASuccessor(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, "SlowDown", f.deleteAtDiskReserve(func() {
		f.setVersioning(types.BucketVersioningStatusEnabled)
		f.putObject("key", "new")
	}))
	require.Equal(t, "key=new key=old(null)", f.readHistory())
}

// Before each call of one delete, another one with the same condition succeeds.
func TestExactlyOneConditionalDeleteSucceeds(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	gateway := f.startInterruptibleGateway()
	for name, test := range map[string]struct {
		versionID    *string
		isBatch      bool
		expectedCode string
	}{
		"current object": {nil, false, "NoSuchKey"},
		"named version":  {new("null"), false, "NoSuchVersion"},
		"batch":          {nil, true, "NoSuchKey"},
	} {
		deleteIfMatch := func(gateway *s3.Client, etag *string) string {
			if !test.isBatch {
				return getErrorCode(gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key"), VersionId: test.versionID, IfMatch: etag}))
			}
			objects := []types.ObjectIdentifier{{Key: new("key"), ETag: etag}}
			output, err := gateway.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: objects}})
			if err == nil && len(output.Errors) > 0 {
				return *output.Errors[0].Code
			}
			return getErrorCode(output, err)
		}
		for callIndex := int64(0); ; callIndex++ {
			etag := f.putObject("key", "body")
			isReached := gateway.interruptAt(callIndex, false, func() { assert.Empty(t, deleteIfMatch(f.first, etag)) })
			code := deleteIfMatch(gateway.Client, etag)
			if !isReached.Load() {
				require.Empty(t, code)
				break
			}
			require.Equal(t, test.expectedCode, code, "%s, call %d", name, callIndex)
		}
	}
}

func TestDeleteObjectsRefusesAnEmptyVersionID(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "body")
	objects := []types.ObjectIdentifier{{Key: new("key"), VersionId: new("")}}
	require.Equal(t, "InvalidArgument", getErrorCode(f.first.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: objects}})))
	require.Equal(t, "body", f.readObject("key"))
}

// Each of the two is interrupted before each of its metadata calls by the other.
func TestExactlyOneOfDeleteMarkerAndBucketDeletionSucceeds(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	gateway := f.startInterruptibleGateway()
	requests := [2]func(*s3.Client) string{
		func(gateway *s3.Client) string {
			return getErrorCode(gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key")}))
		},
		func(gateway *s3.Client) string {
			return getErrorCode(gateway.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket}))
		},
	}
	for outer := range requests {
		for callIndex := int64(0); ; callIndex++ {
			f.createBucket(true)
			var codes [2]string
			isReached := gateway.interruptAt(callIndex, false, func() { codes[1-outer] = requests[1-outer](f.first) })
			if codes[outer] = requests[outer](gateway.Client); !isReached.Load() {
				break
			}
			require.True(t, slices.Contains([][2]string{{"", "BucketNotEmpty"}, {"NoSuchBucket", ""}}, codes), fmt.Sprint(outer, callIndex, codes))
		}
	}
}
