package gateway_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/lifecycle"
)

var (
	expiryAfterOneDay     = &types.LifecycleExpiration{Days: new(int32(1))}
	noncurrentAfterOneDay = &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(1))}
)

// putRules enables the rules without a status, and gives those without a filter the empty one. The rules end with
// the test, because the bucket does not.
func (f *fixture) putRules(rules ...types.LifecycleRule) string {
	for index := range rules {
		if rules[index].Status == "" {
			rules[index].Status = types.ExpirationStatusEnabled
		}
		if rules[index].Filter == nil {
			rules[index].Filter = &types.LifecycleRuleFilter{}
		}
	}
	bucket := *f.bucket
	f.t.Cleanup(func() {
		assert.NoError(f.t, f.collector.UpdateSettings(f.t.Context(), bucket, func(settings *catalog.Settings) { settings.Lifecycle = nil }))
	})
	return getErrorCode(f.first.PutBucketLifecycleConfiguration(f.t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: f.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
	}))
}

// applyRules makes a pass as if days had gone by.
func (f *fixture) applyRules(objects *catalog.Catalog, days int) {
	f.t.Helper()
	assert.NoError(f.t, objects.ApplyLifecycleRules(f.t.Context(), lifecycle.Clock{Now: time.Now().UTC().AddDate(0, 0, days), DayLength: lifecycle.Day}))
}

func TestRulesExpireOnlyWhatTheirFiltersSelect(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	for key, body := range map[string]string{
		"logs/a": "", "disabled/a": "", "dated/a": "", "future/a": "", "size/2": "12", "size/3": "123", "size/4": "1234", "tags/both": "", "tags/one": "",
	} {
		f.putObject(key, body)
	}
	f.setTags("tags/both", nil, "a", "1", "b", "")
	f.setTags("tags/one", nil, "a", "1")
	f.uploadParts("logs/upload", "part")
	keptUpload := f.uploadParts("upload", "part")
	newPrefixFilter := func(prefix string) *types.LifecycleRuleFilter { return &types.LifecycleRuleFilter{Prefix: &prefix} }
	rules := []types.LifecycleRule{
		{ID: new("logs"), Filter: newPrefixFilter("logs/"), Expiration: &types.LifecycleExpiration{Days: new(int32(5))},
			AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(5))}},
		{ID: new("disabled"), Filter: newPrefixFilter("disabled/"), Expiration: expiryAfterOneDay, Status: types.ExpirationStatusDisabled},
		{ID: new("dated"), Filter: newPrefixFilter("dated/"), Expiration: &types.LifecycleExpiration{Date: new(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))}},
		{ID: new("future"), Filter: newPrefixFilter("future/"), Expiration: &types.LifecycleExpiration{Date: new(time.Date(2999, 1, 1, 0, 0, 0, 0, time.UTC))}},
		{ID: new("size"), Expiration: expiryAfterOneDay, Filter: &types.LifecycleRuleFilter{
			And: &types.LifecycleRuleAndOperator{ObjectSizeGreaterThan: new(int64(2)), ObjectSizeLessThan: new(int64(4))},
		}},
		{ID: new("tags"), Expiration: expiryAfterOneDay, Filter: &types.LifecycleRuleFilter{And: &types.LifecycleRuleAndOperator{Tags: newTags("a", "1", "b", "")}}},
	}
	require.Empty(t, f.putRules(rules...))
	stored, err := f.second.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: f.bucket})
	require.NoError(t, err)
	require.Equal(t, rules, stored.Rules)
	head := f.headObject("logs/a", nil)
	require.Equal(t, fmt.Sprintf(`expiry-date="%s", rule-id="logs"`, head.LastModified.Truncate(lifecycle.Day).AddDate(0, 0, 6).Format(http.TimeFormat)), *head.Expiration)
	require.Nil(t, f.headObject("tags/one", nil).Expiration)

	f.applyRules(f.collector, 3)
	require.Equal(t, []string{"disabled/a", "future/a", "logs/a", "size/2", "size/4", "tags/one"}, f.listV2("", "", 1000))
	require.Len(t, f.listBlobs(), 8)
	f.applyRules(f.collector, 6)
	require.Equal(t, []string{"disabled/a", "future/a", "size/2", "size/4", "tags/one"}, f.listV2("", "", 1000))
	ids, _ := f.listUploads(s3.ListMultipartUploadsInput{}, func(types.MultipartUpload) {})
	require.Equal(t, []string{*keptUpload.UploadId}, ids)
	require.Len(t, f.listBlobs(), 6)
}

func TestRulesExpireVersionsAndThenTheirDeleteMarker(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(types.BucketVersioningStatusEnabled)
	for _, body := range []string{"1", "2", "3", "4"} {
		f.putObject("a", body)
	}
	f.putObject("a2", "1")
	f.putObject("a2", "2")
	keepingTwo := &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(1)), NewerNoncurrentVersions: new(int32(2))}
	require.Empty(t, f.putRules(types.LifecycleRule{NoncurrentVersionExpiration: keepingTwo}))
	f.applyRules(f.collector, 0)
	require.Len(t, f.listVersions(1000), 6)
	f.applyRules(f.collector, 2)
	require.Equal(t, "a=4 a=3 a=2 a2=2 a2=1", f.readHistory())

	require.Empty(t, f.putRules(types.LifecycleRule{Expiration: expiryAfterOneDay}))
	for range 2 {
		f.applyRules(f.collector, 2)
		require.Equal(t, "a=- a=4 a=3 a=2 a2=- a2=2 a2=1", f.readHistory())
	}
	require.Empty(t, f.putRules(types.LifecycleRule{NoncurrentVersionExpiration: noncurrentAfterOneDay}))
	f.applyRules(f.collector, 2)
	require.Equal(t, "a=- a2=-", f.readHistory())
	require.Empty(t, f.putRules(types.LifecycleRule{Expiration: &types.LifecycleExpiration{ExpiredObjectDeleteMarker: new(true)}}))
	f.putObject("empty", "")
	f.applyRules(f.collector, 0)
	require.Equal(t, "empty=", f.readHistory())
	require.Len(t, f.listBlobs(), 1)
}

// Before each call of a pass, a client gives it a reason to keep a noncurrent version.
func TestExpiryKeepsAVersionThatHasChangedSinceTheScan(t *testing.T) {
	f := newFixture(t)
	var oldID, newID string
	var metadata interruptibleMetadata
	expirer := f.openCatalog(metadata.getHooks())
	f.createBucket(true)
	require.Empty(t, f.putRules(types.LifecycleRule{
		NoncurrentVersionExpiration: noncurrentAfterOneDay, Filter: &types.LifecycleRuleFilter{Tag: &newTags("is-temporary", "yes")[0]},
	}))
	for name, protect := range map[string]func(){
		"legal hold": func() { assert.Empty(t, f.setLegalHold(f.first, oldID, "ON")) },
		"retention":  func() { assert.Empty(t, f.setRetention(f.first, oldID, governance, time.Now().Add(time.Hour), false)) },
		"other tags": func() { f.setTags("key", &oldID) },
		"promotion":  func() { assert.Empty(t, f.deleteVersion(f.first, "key", newID)) },
	} {
		for callIndex := int64(0); ; callIndex++ {
			oldID, newID = f.putVersion("key", "old"), f.putVersion("key", "new")
			f.setTags("key", &oldID, "is-temporary", "yes")
			isReached := metadata.interruptAt(callIndex, false, protect)
			if f.applyRules(expirer, 2); !isReached.Load() {
				require.Greater(t, callIndex, int64(2))
				require.Equal(t, "NoSuchVersion", f.setLegalHold(f.first, oldID, "OFF"))
				break
			}
			require.Equal(t, "old", f.readVersion("key", oldID), "%s at call %d", name, callIndex)
			require.Empty(t, f.setLegalHold(f.first, oldID, "OFF")+f.deleteWithBypass(oldID))
		}
	}
}

func TestExpiryKeepsALaterObjectAndEndsWithItsRule(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "old")
	require.Empty(t, f.putRules(types.LifecycleRule{Expiration: expiryAfterOneDay}))
	overwrite := f.newInterleavedPut("key", "new")
	f.applyRules(f.openCatalog(runBefore(func([]client.BatchOperation) { overwrite() })), 2)
	require.Equal(t, "new", f.readObject("key"))

	f.applyRules(f.openCatalog(runBefore(func(client.ScanRequest) {
		assert.Empty(t, getErrorCode(f.first.DeleteBucketLifecycle(t.Context(), &s3.DeleteBucketLifecycleInput{Bucket: f.bucket})))
	})), 2)
	require.Equal(t, "new", f.readObject("key"))
}

func TestPassRepeatsAScanThatWasShed(t *testing.T) {
	f, scanCount := newFixture(t), 0
	f.putObject("key", "body")
	require.Empty(t, f.putRules(types.LifecycleRule{Expiration: expiryAfterOneDay}))
	f.applyRules(f.openCatalog(interceptedMetadata{afterCall: func(request any, err error) error {
		if _, isScan := request.(client.ScanRequest); isScan && scanCount < 2 {
			scanCount++
			return client.ErrResourceExhausted
		}
		return err
	}}), 2)
	f.requireMissingObject("key")
}

func TestRefusedRulesLeaveTheEarlierOnes(t *testing.T) {
	f := newFixture(t)
	oversized := make([]types.LifecycleRule, 1000)
	for index := range oversized {
		oversized[index] = types.LifecycleRule{ID: new(rand.Text()[:12]), Filter: &types.LifecycleRuleFilter{Prefix: new(rand.Text()[:12])}, Expiration: expiryAfterOneDay}
	}
	require.Empty(t, f.putRules(oversized[:250]...))
	require.Empty(t, f.putRules(types.LifecycleRule{ID: new("earlier"), Expiration: expiryAfterOneDay}))
	require.Equal(t, "InvalidArgument", f.putRules(oversized...))
	require.Equal(t, "MalformedXML", f.putRules(types.LifecycleRule{Status: "enabled", Expiration: expiryAfterOneDay}))
	require.Equal(t, "InvalidStorageClass", f.putRules(types.LifecycleRule{Transitions: []types.Transition{{Days: new(int32(1)), StorageClass: "GLACIER"}}}))
	f.putObject("key", "body")
	require.Contains(t, *f.headObject("key", nil).Expiration, `rule-id="earlier"`)
}

func TestCommandAppliesRules(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "body")
	require.Empty(t, f.putRules(types.LifecycleRule{Expiration: &types.LifecycleExpiration{Date: new(time.Unix(0, 0).UTC())}}))
	process := f.startProcess(buildGateway(t), "--lifecycle-day", "1s")
	require.Eventually(t, func() bool { return len(f.listV2("", "", 1000)) == 0 }, time.Minute, 10*time.Millisecond)
	require.NoError(t, process.Process.Kill())
	require.ErrorContains(t, process.Wait(), "killed")
}
