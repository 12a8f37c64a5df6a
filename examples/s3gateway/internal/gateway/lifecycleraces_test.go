package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
)

// putHistoryWithNoncurrentMarker stores an object, a delete marker and a later object, whose ID it returns.
func (f *fixture) putHistoryWithNoncurrentMarker(key string) (latestID string) {
	f.putObject(key, "deleted")
	f.deleteObject(key)
	return f.putVersion(key, "latest")
}

func newNoncurrentExpiryFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.setVersioning(types.BucketVersioningStatusEnabled)
	require.Empty(t, f.putRules(types.LifecycleRule{NoncurrentVersionExpiration: noncurrentAfterOneDay}))
	return f
}

// Before each call of a pass, a client makes the marker the latest version.
func TestExpiryKeepsADeleteMarkerThatHasBecomeTheLatest(t *testing.T) {
	f := newNoncurrentExpiryFixture(t)
	var metadata interruptibleMetadata
	expirer := f.openCatalog(metadata.getHooks())
	for callIndex := int64(0); ; callIndex++ {
		latestID := f.putHistoryWithNoncurrentMarker("key")
		isReached := metadata.interruptAt(callIndex, false, func() { assert.Empty(t, f.deleteVersion(f.first, "key", latestID)) })
		if f.applyRules(expirer, 2); !isReached.Load() {
			require.Equal(t, "key=latest", f.readHistory())
			break
		}
		require.Equal(t, "key=-", f.readHistory(), "call %d", callIndex)
	}
}

func TestMarkerOfAKeyThatChangesBeforeEachWriteExpires(t *testing.T) {
	f := newNoncurrentExpiryFixture(t)
	f.putHistoryWithNoncurrentMarker("key")
	f.applyRules(f.openCatalog(runBefore(func([]client.BatchOperation) { f.putObject("key", "later") })), 2)
	require.False(t, slices.ContainsFunc(f.listVersions(1000), func(version listedVersion) bool { return version.isDeleteMarker }))
}

// The hook replaces each write with if_latest_version by an invalid one, as if the cluster had version 5.
func TestOnlyNoncurrentMarkersWaitForTheFinalization(t *testing.T) {
	f := newNoncurrentExpiryFixture(t)
	f.putHistoryWithNoncurrentMarker("key")
	f.applyRules(f.openCatalog(runBefore(func(operations []client.BatchOperation) {
		for _, operation := range operations {
			if request := operation.DeleteVersion; request.IfLatestVersion != nil {
				request.IfRevision = new(uint64(0))
			}
		}
	})), 2)
	require.Equal(t, "key=latest key=-", f.readHistory())
}

// Between two pages of one key, a client deletes the noncurrent version that the rule has kept.
func TestExpiryCountsTheNewerVersionsForEachPage(t *testing.T) {
	const pageSize = 256
	f := newFixture(t)
	f.setVersioning(types.BucketVersioningStatusEnabled)
	f.putObject("key", "oldest")
	for range pageSize {
		f.deleteObject("key")
	}
	keptID := f.listVersions(1000)[0].id
	f.putObject("key", "latest")
	keepingOne := &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(1)), NewerNoncurrentVersions: new(int32(1))}
	require.Empty(t, f.putRules(types.LifecycleRule{NoncurrentVersionExpiration: keepingOne}))
	f.applyRules(f.openCatalog(runBefore(func(request client.ScanRequest) {
		if request.PageToken != "" {
			assert.Empty(t, f.deleteVersion(f.first, "key", keptID))
		}
	})), 2)
	require.Equal(t, "key=latest key=oldest", f.readHistory())
}

// Before each call of a pass, a client removes the rule.
func TestCurrentObjectDoesNotExpireAfterTheRemovalOfItsRule(t *testing.T) {
	f := newFixture(t)
	var metadata interruptibleMetadata
	expirer := f.openCatalog(metadata.getHooks())
	for callIndex := int64(0); ; callIndex++ {
		f.putObject("key", "body")
		require.Empty(t, f.putRules(types.LifecycleRule{Expiration: expiryAfterOneDay}))
		isReached := metadata.interruptAt(callIndex, false, func() {
			assert.Empty(t, getErrorCode(f.first.DeleteBucketLifecycle(t.Context(), &s3.DeleteBucketLifecycleInput{Bucket: f.bucket})))
		})
		if f.applyRules(expirer, 2); !isReached.Load() {
			f.requireMissingObject("key")
			return
		}
		require.Equal(t, "key=body(null)", f.readHistory(), "call %d", callIndex)
	}
}

// No leader accepts a write more than 30 s after its FirstSentAt, however long the gateway is delayed.
func TestEachExpiryIsDatedBeforeAReadingOfItsRule(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(types.BucketVersioningStatusEnabled)
	for _, key := range []string{"a", "b"} {
		f.putObject(key, "old")
		f.putObject(key, "new")
		f.uploadParts(key)
	}
	require.Empty(t, f.putRules(types.LifecycleRule{
		NoncurrentVersionExpiration:    noncurrentAfterOneDay,
		AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(1))},
	}))
	var rulesReadAt time.Time
	var writeCount int
	f.applyRules(f.openCatalog(interceptedMetadata{beforeCall: func(request any) error {
		var firstSentAt time.Time
		switch request := request.(type) {
		case client.GetRequest:
			if request.Bucket == bucketsNamespace {
				rulesReadAt = time.Now()
			}
			return nil
		case []client.BatchOperation:
			firstSentAt = request[0].DeleteVersion.FirstSentAt
		case client.WriteAttachmentsRequest:
			firstSentAt = request.FirstSentAt
		default:
			return nil
		}
		assert.False(t, firstSentAt.IsZero() || firstSentAt.After(rulesReadAt))
		writeCount++
		return nil
	}}), 2)
	require.Equal(t, 3, writeCount, "one batch and two aborts")
}

// Before each call of a pass, a client deletes the latest version, or the noncurrent one that the rule keeps.
func TestExpiryKeepsAVersionThatHasBecomeOneOfTheNewest(t *testing.T) {
	f := newFixture(t)
	var metadata interruptibleMetadata
	expirer := f.openCatalog(metadata.getHooks())
	for deletedIndex, expectedHistory := range []string{"key=latest key=oldest", "key=kept key=oldest"} {
		for callIndex := int64(0); ; callIndex++ {
			f.startKeepingOneNoncurrentVersion()
			f.putObject("key", "oldest")
			versionIDs := []string{f.putVersion("key", "kept"), f.putVersion("key", "latest")}
			isReached := metadata.interruptAt(callIndex, false, func() { assert.Empty(t, f.deleteVersion(f.first, "key", versionIDs[deletedIndex])) })
			if f.applyRules(expirer, 2); !isReached.Load() {
				require.Equal(t, "key=latest key=kept", f.readHistory())
				break
			}
			require.Equal(t, expectedHistory, f.readHistory(), "call %d", callIndex)
			require.Empty(t, getErrorCode(f.first.DeleteBucketLifecycle(t.Context(), &s3.DeleteBucketLifecycleInput{Bucket: f.bucket})))
		}
		require.Empty(t, getErrorCode(f.first.DeleteBucketLifecycle(t.Context(), &s3.DeleteBucketLifecycleInput{Bucket: f.bucket})))
	}
}

func (f *fixture) startKeepingOneNoncurrentVersion() {
	f.createBucket(true)
	keepingOne := &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(1)), NewerNoncurrentVersions: new(int32(1))}
	require.Empty(f.t, f.putRules(types.LifecycleRule{NoncurrentVersionExpiration: keepingOne}))
}

// Before each call of a pass, a client deletes the noncurrent version that the rule keeps.
func TestExpiryKeepsADeleteMarkerThatHasBecomeOneOfTheNewest(t *testing.T) {
	f := newFixture(t)
	var metadata interruptibleMetadata
	expirer := f.openCatalog(metadata.getHooks())
	for callIndex, isDone := int64(0), false; !isDone; callIndex++ {
		f.startKeepingOneNoncurrentVersion()
		f.deleteObject("key")
		keptID := f.putVersion("key", "kept")
		f.putObject("key", "latest")
		isReached := metadata.interruptAt(callIndex, false, func() { assert.Empty(t, f.deleteVersion(f.first, "key", keptID)) })
		f.applyRules(expirer, 2)
		if isDone = !isReached.Load(); isDone {
			require.Equal(t, "key=latest key=kept", f.readHistory())
		} else {
			require.Len(t, f.listVersions(1000), 2, "call %d", callIndex)
		}
		require.Empty(t, getErrorCode(f.first.DeleteBucketLifecycle(t.Context(), &s3.DeleteBucketLifecycleInput{Bucket: f.bucket})))
	}
}
