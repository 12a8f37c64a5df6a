package gateway_test

import (
	"context"
	"io"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
)

// usesAccount reports whether request, or one of its operations, is charged to account.
func usesAccount(request any, account string) bool {
	value := reflect.Indirect(reflect.ValueOf(request))
	if operations, isBatch := request.([]client.BatchOperation); isBatch {
		for _, operation := range operations {
			for _, field := range reflect.ValueOf(operation).Fields() {
				if !field.IsNil() && usesAccount(field.Interface(), account) {
					return true
				}
			}
		}
		return false
	}
	return value.FieldByName("Account").String() == account
}

// Before each call under its account, a PUT waits for that of another bucket.
func TestPutThatWaitsForItsAccountDelaysNoOtherBucket(t *testing.T) {
	f := newFixture(t)
	other := *f
	other.createBucket(false)
	var waitCount int
	other.first = f.startGateway(interceptedMetadata{beforeCall: func(request any) error {
		if usesAccount(request, *f.bucket) {
			waitCount++
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			assert.Empty(t, getErrorCode(other.first.PutObject(ctx, other.newPutInput("key", "body"))))
		}
		return nil
	}})
	for range 2 {
		require.Empty(t, getErrorCode(other.first.PutObject(t.Context(), f.newPutInput("key", "body"))))
	}
	require.Greater(t, waitCount, 2)
}

func TestMaintenanceMakesNoCallUnderTheAccountOfABucket(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "body")
	f.uploadParts("upload", "part")
	require.Empty(t, getErrorCode(f.first.CompleteMultipartUpload(t.Context(), f.uploadParts("completed", "part"))))
	require.Empty(t, f.putRules(
		types.LifecycleRule{Expiration: expiryAfterOneDay},
		types.LifecycleRule{AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(1))}},
	))
	unrestricted := f.collector
	defer func() { f.collector = unrestricted }()
	f.collector = f.openCatalog(interceptedMetadata{beforeCall: func(request any) error {
		assert.False(t, usesAccount(request, *f.bucket), "%+v", request)
		return nil
	}})
	f.applyRules(f.collector, 2)
	f.collectAfterCrash()
	require.Empty(t, f.listFiles())
}

func TestBucketWhoseRequestsAllWaitLeavesSlotsForOthers(t *testing.T) {
	const maxRequestsPerBucket = 1024
	f := newFixture(t)
	other := *f
	other.createBucket(false)
	var waitingCount atomic.Int64
	canResume := make(chan struct{})
	gateway := f.startGateway(interceptedMetadata{beforeCall: func(request any) error {
		if usesAccount(request, *f.bucket) {
			waitingCount.Add(1)
			<-canResume
		}
		return nil
	}})
	input := &s3.HeadBucketInput{Bucket: f.bucket}
	var requests sync.WaitGroup
	defer requests.Wait()
	defer close(canResume)
	for range maxRequestsPerBucket {
		requests.Go(func() { _, _ = gateway.HeadBucket(t.Context(), input) }) // Only its slot matters.
	}
	require.Eventually(t, func() bool { return waitingCount.Load() == maxRequestsPerBucket }, time.Minute, time.Millisecond)
	require.Equal(t, "SlowDown", getErrorCode(gateway.GetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("key")})))
	require.Empty(t, getErrorCode(gateway.PutObject(t.Context(), other.newPutInput("key", "body"))))
}

func TestUploadWhoseBodyStallsIsEnded(t *testing.T) {
	f := newFixture(t)
	f.idleTimeout = 100 * time.Millisecond
	f.first = f.startGateway(interceptedMetadata{})
	request := f.newRawPut("key")
	request.Header.Set(payloadHashHeader, "UNSIGNED-PAYLOAD")
	require.NoError(t, signer.NewSigner().SignHTTP(t.Context(), testCredentials, request, "UNSIGNED-PAYLOAD", "s3", region, time.Now()))
	status, body := f.exchangeRawRequest(request, "Content-Length: 1000000", strings.Repeat("x", 16<<10), false)
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, body, "RequestTimeout")
	f.requireMissingObject("key")
	require.Empty(t, f.listFiles())
}

func TestStalledDownloadLastsUntilItsConnectionIsNeeded(t *testing.T) {
	const connectionCount = 4200 // It exceeds the gateway's limit.
	f, body := newFixture(t), strings.Repeat(minimalPart, 8)
	f.putObject("large", body)
	f.idleTimeout = time.Millisecond
	gateway := f.startGateway(interceptedMetadata{})
	var downloads [2]*s3.GetObjectOutput
	for index := range downloads {
		var err error
		downloads[index], err = gateway.GetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("large")})
		require.NoError(t, err)
		defer downloads[index].Body.Close()
	}
	time.Sleep(100 * time.Millisecond)
	require.True(t, readBody(t, downloads[0]) == body)

	// The second round evicts every connection that was evictable at the end of the first.
	for range 2 * connectionCount {
		dialGateway(t, gateway)
	}
	require.Empty(t, getErrorCode(gateway.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: f.bucket})))
	_, err := io.Copy(io.Discard, downloads[1].Body)
	require.Error(t, err)
}
