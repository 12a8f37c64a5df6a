package gateway_test

import (
	"context"
	"crypto/md5"
	"fmt"
	"net/http"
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

const governance, compliance = types.ObjectLockRetentionModeGovernance, types.ObjectLockRetentionModeCompliance

func (f *fixture) setRetention(gateway *s3.Client, versionID string, mode types.ObjectLockRetentionMode, until time.Time, bypasses bool) string {
	return getErrorCode(gateway.PutObjectRetention(f.t.Context(), &s3.PutObjectRetentionInput{
		Bucket: f.bucket, Key: new("key"), VersionId: &versionID, BypassGovernanceRetention: &bypasses,
		Retention: &types.ObjectLockRetention{Mode: mode, RetainUntilDate: &until},
	}))
}

func (f *fixture) setLegalHold(gateway *s3.Client, versionID string, status types.ObjectLockLegalHoldStatus) string {
	return getErrorCode(gateway.PutObjectLegalHold(f.t.Context(), &s3.PutObjectLegalHoldInput{
		Bucket: f.bucket, Key: new("key"), VersionId: &versionID, LegalHold: &types.ObjectLockLegalHold{Status: status},
	}))
}

func (f *fixture) configureLock(gateway *s3.Client, rule *types.ObjectLockRule) string {
	return getErrorCode(gateway.PutObjectLockConfiguration(f.t.Context(), &s3.PutObjectLockConfigurationInput{
		Bucket: f.bucket, ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled, Rule: rule},
	}))
}

func (f *fixture) deleteWithBypass(versionID string) string {
	return getErrorCode(f.second.DeleteObject(f.t.Context(), &s3.DeleteObjectInput{
		Bucket: f.bucket, Key: new("key"), VersionId: &versionID, BypassGovernanceRetention: new(true),
	}))
}

func TestObjectLockNeedsVersioningForGood(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.putObject("key", "body")
	require.Equal(t, "InvalidBucketState", f.configureLock(f.first, nil))
	require.Equal(t, "InvalidRequest", f.setLegalHold(f.first, "null", "ON"))
	require.Equal(t, "ObjectLockConfigurationNotFoundError",
		getErrorCode(f.first.GetObjectLockConfiguration(ctx, &s3.GetObjectLockConfigurationInput{Bucket: f.bucket})))
	f.setVersioning(types.BucketVersioningStatusEnabled)
	require.Empty(t, f.configureLock(f.first, nil))
	require.Equal(t, "InvalidBucketState", getErrorCode(f.second.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: f.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusSuspended},
	})))
}

func TestRetentionAndLegalHoldProtectAVersion(t *testing.T) {
	f, earlier, later := newFixture(t), time.Now().Add(time.Hour), time.Now().Add(2*time.Hour)
	f.createBucket(true)
	id := f.putVersion("key", "governed")
	require.Empty(t, f.setRetention(f.first, id, governance, later, false))
	require.Equal(t, "AccessDenied", f.deleteVersion(f.second, "key", id))
	require.Equal(t, "AccessDenied", f.setRetention(f.second, id, governance, earlier, false))
	require.Equal(t, "AccessDenied", f.setRetention(f.second, id, compliance, later, false))
	require.Empty(t, f.setRetention(f.second, id, governance, earlier, true)+f.setLegalHold(f.first, id, "ON"))
	require.Equal(t, "AccessDenied", f.deleteWithBypass(id))
	require.Empty(t, f.setLegalHold(f.first, id, "OFF")+f.deleteWithBypass(id))

	id = f.putVersion("key", "compliant")
	require.Empty(t, f.setRetention(f.first, id, compliance, earlier, false)+f.setRetention(f.first, id, compliance, later, false))
	require.Equal(t, "AccessDenied", f.setRetention(f.second, id, compliance, earlier, true))
	require.Equal(t, "AccessDenied", f.setRetention(f.second, id, governance, later, true))
	f.setTags("key", nil, "a", "b")
	f.putObject("key", "later")
	f.deleteObject("key")
	require.Equal(t, "AccessDenied", f.deleteWithBypass(id))
	require.Equal(t, "key=- key=later key=compliant", f.readHistory())

	id = f.putVersion("key", "expired")
	bucket, err := f.collector.GetBucket(t.Context(), *f.bucket)
	require.NoError(t, err)
	_, err = bucket.UpdateObject(t.Context(), "key", id, func(properties *catalog.Properties) error {
		return properties.Lock.SetRetention(catalog.Retention{Mode: string(compliance), Until: time.Now()}, false)
	})
	require.NoError(t, err)
	require.Empty(t, f.deleteVersion(f.first, "key", id))
}

func TestEachKindOfWriteGetsTheDefaultRetentionUnlessItHasOne(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.createBucket(true)
	completion := f.uploadParts("completed", "part")
	rule := &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{Mode: governance, Days: new(int32(2))}}
	require.Empty(t, f.configureLock(f.second, rule))
	stored, err := f.first.GetObjectLockConfiguration(ctx, &s3.GetObjectLockConfigurationInput{Bucket: f.bucket})
	require.NoError(t, err)
	require.Equal(t, rule, stored.ObjectLockConfiguration.Rule)

	input := f.newPutInput("explicit", "body")
	input.ChecksumAlgorithm = types.ChecksumAlgorithmCrc32 // A lock requires a checksum.
	input.ObjectLockMode, input.ObjectLockRetainUntilDate = types.ObjectLockModeCompliance, new(time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC))
	require.Empty(t, getErrorCode(f.first.PutObject(ctx, input)))
	require.Equal(t, input.ObjectLockRetainUntilDate, f.headObject("explicit", nil).ObjectLockRetainUntilDate)
	f.putObject("put", "body")
	require.Empty(t, getErrorCode(f.first.CompleteMultipartUpload(ctx, completion)))
	require.Empty(t, getErrorCode(f.first.CopyObject(ctx, &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copied"), CopySource: new(*f.bucket + "/explicit")})))
	for _, key := range []string{"put", "completed", "copied"} {
		head := f.headObject(key, nil)
		require.Equal(t, types.ObjectLockModeGovernance, head.ObjectLockMode, key)
		require.WithinDuration(t, time.Now().Add(48*time.Hour), *head.ObjectLockRetainUntilDate, time.Hour)
	}
}

func TestExactlyOneOfLockAndDeletionSucceeds(t *testing.T) {
	f := newFixture(t)
	f.createBucket(true)
	gateway := f.startInterruptibleGateway()
	setHold := func(gateway *s3.Client, id string) string { return f.setLegalHold(gateway, id, "ON") }
	deleteVersion := func(gateway *s3.Client, id string) string { return f.deleteVersion(gateway, "key", id) }
	for _, pair := range [][2]func(*s3.Client, string) string{{setHold, deleteVersion}, {deleteVersion, setHold}} {
		for callIndex := int64(0); ; callIndex++ {
			id, innerCode := f.putVersion("key", "body"), ""
			isReached := gateway.interruptAt(callIndex, false, func() { innerCode = pair[1](f.first, id) })
			outerCode := pair[0](gateway.Client, id)
			if !isReached.Load() {
				require.Greater(t, callIndex, int64(2))
				break
			}
			require.Empty(t, innerCode)
			readCode := getErrorCode(f.first.GetObjectLegalHold(t.Context(), &s3.GetObjectLegalHoldInput{Bucket: f.bucket, Key: new("key"), VersionId: &id}))
			require.Contains(t, [][2]string{{"AccessDenied", ""}, {"NoSuchVersion", "NoSuchVersion"}}, [2]string{outerCode, readCode})
		}
	}
}

// Each of these requests would write back the retention that it has read.
func TestConcurrentUpdateShortensNoRetention(t *testing.T) {
	f, earlier, later := newFixture(t), time.Now().Add(time.Hour), time.Now().Add(2*time.Hour)
	f.createBucket(true)
	var id string
	var extendOnce func()
	gateway := f.startGateway(runBefore(func(client.UpdateRequest) { extendOnce() }))
	for expectedCode, update := range map[string]func() string{
		"AccessDenied": func() string { return f.setRetention(gateway, id, compliance, earlier, false) },
		"":             func() string { return f.setLegalHold(gateway, id, "OFF") },
	} {
		id = f.putVersion("key", "body")
		require.Empty(t, f.setRetention(f.first, id, compliance, earlier, false))
		extendOnce = sync.OnceFunc(func() { assert.Empty(t, f.setRetention(f.first, id, compliance, later, false)) })
		require.Equal(t, expectedCode, update())
		require.WithinDuration(t, later, *f.headObject("key", &id).ObjectLockRetainUntilDate, time.Second)
	}
}

// A request that has begun before versioning and object lock were enabled would replace the null version. The calls
// that enable them crash right after their writes, so no fence follows those.
func TestWriteFromBeforeObjectLockRemovesNoLockedVersion(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	gateway := f.startInterruptibleGateway()
	enabler := f.startGateway(interceptedMetadata{afterCall: func(request any, err error) error {
		if _, isUpdate := request.(client.UpdateRequest); isUpdate {
			return client.ErrUnavailable
		}
		return err
	}})
	deleteOperation := uploadOperation{name: "delete", call: func(ctx context.Context, gateway *s3.Client, input s3.CompleteMultipartUploadInput) string {
		return getErrorCode(gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: input.Bucket, Key: input.Key}))
	}}
	// Its first write has a conflict, so it goes on without a read.
	var overwrite func()
	hooks := gateway.getHooks()
	hooks.afterCall = func(request any, err error) error {
		if get, isGet := request.(client.GetRequest); isGet && get.Key == "key" {
			overwrite()
		}
		return err
	}
	contendedGateway := f.startGateway(hooks)
	contendedDeletion := uploadOperation{name: "contended delete", call: func(ctx context.Context, _ *s3.Client, input s3.CompleteMultipartUploadInput) string {
		overwrite = f.newInterleavedPut("key", "overwritten")
		return deleteOperation.call(ctx, contendedGateway, input)
	}}
	for _, isSuspended := range []bool{false, true} {
		for _, operation := range []uploadOperation{putOperation, completeOperation, deleteOperation, contendedDeletion} {
			for callIndex := int64(0); ; callIndex++ {
				if f.createBucket(false); isSuspended {
					f.setVersioning(types.BucketVersioningStatusSuspended)
				}
				f.putObject("key", "original")
				input, lockedBody := f.uploadParts("key", "uploaded"), ""
				isReached := gateway.interruptAt(callIndex, false, func() {
					assert.Equal(t, unknownOutcome, getErrorCode(enabler.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
						Bucket: f.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
					})))
					assert.Equal(t, unknownOutcome, f.configureLock(enabler, nil))
					assert.Empty(t, f.setLegalHold(f.first, "null", "ON"))
					lockedBody = f.readVersion("key", "null")
				})
				require.Empty(t, operation.call(ctx, gateway.Client, *input))
				if !isReached.Load() {
					break
				}
				description := fmt.Sprint(operation.name, " at call ", callIndex, ", suspended: ", isSuspended)
				require.Equal(t, lockedBody, f.readVersion("key", "null"), description)
				require.Equal(t, types.ObjectLockLegalHoldStatusOn, f.headObject("key", new("null")).ObjectLockLegalHoldStatus, description)
			}
		}
	}
}

func TestRetentionBeyondTheYear9999IsReadable(t *testing.T) {
	f := newFixture(t)
	f.createBucket(true)
	require.Empty(t, getErrorCode(f.first.PutObject(t.Context(), f.newPutInput("key", "body"), withRequestEdit(func(request *http.Request) {
		request.Header.Set("Content-Md5", *encodeDigest(computeDigest(md5.New(), "body")))
		request.Header.Set("X-Amz-Object-Lock-Mode", "GOVERNANCE")
		request.Header.Set("X-Amz-Object-Lock-Retain-Until-Date", "9999-12-31T23:59:59-05:00")
	}))))
	output, err := f.first.GetObjectRetention(t.Context(), &s3.GetObjectRetentionInput{Bucket: f.bucket, Key: new("key")})
	require.NoError(t, err)
	require.Equal(t, 9999, output.Retention.RetainUntilDate.Year())
	require.Equal(t, 9999, f.headObject("key", nil).ObjectLockRetainUntilDate.Year())
}

func TestPutObjectRetentionRefusesADateBeyondTheYear9999(t *testing.T) {
	f := newFixture(t)
	f.createBucket(true)
	f.putObject("key", "body")
	for date, expectedCode := range map[string]int{"9999-12-31T23:59:59-05:00": http.StatusBadRequest, "9999-12-31T23:59:59Z": http.StatusOK} {
		body := "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>" + date + "</RetainUntilDate></Retention>"
		require.Equal(t, expectedCode, f.sendDocument(http.MethodPut, "/key?retention=", body, body), date)
	}
}
