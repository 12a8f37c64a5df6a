package gateway_test

import (
	"context"
	"net"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var supportedOperations = []string{
	"ListBuckets", "CreateBucket", "HeadBucket", "DeleteBucket", "GetBucketLocation", "GetBucketVersioning",
	"ListObjects", "ListObjectsV2", "PutObject", "CopyObject", "GetObject", "HeadObject", "GetObjectTagging",
	"DeleteObject", "DeleteObjects", "CreateMultipartUpload", "UploadPart", "UploadPartCopy",
	"CompleteMultipartUpload", "AbortMultipartUpload", "ListParts", "ListMultipartUploads",
	"GetBucketAcl", "GetObjectAcl", "GetObjectAttributes", "PutBucketVersioning", "ListObjectVersions",
	"GetBucketTagging", "PutBucketTagging", "DeleteBucketTagging", "PutObjectTagging", "DeleteObjectTagging",
	"GetObjectLockConfiguration", "PutObjectLockConfiguration", "GetObjectRetention", "PutObjectRetention",
	"GetObjectLegalHold", "PutObjectLegalHold",
	"GetBucketLifecycleConfiguration", "PutBucketLifecycleConfiguration", "DeleteBucketLifecycle",
}

// startIdleGateway returns a client of a gateway that must make no metadata call, and so can change
// nothing. The client connects only to that gateway, whatever host name an operation derives.
func (f *fixture) startIdleGateway() *s3.Client {
	var callCount atomic.Int64
	options := f.startGateway(interceptedMetadata{beforeCall: func(any) error { callCount.Add(1); return nil }}).Options()
	callCount.Store(0)
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", strings.TrimPrefix(*options.BaseEndpoint, "http://"))
	}}
	f.t.Cleanup(func() {
		transport.CloseIdleConnections()
		assert.Zero(f.t, callCount.Load(), "metadata calls")
	})
	options.HTTPClient = &http.Client{Transport: transport}
	return s3.New(options)
}

// withRequestEdit applies edit before the request is signed.
func withRequestEdit(edit func(*http.Request)) func(*s3.Options) {
	return s3.WithAPIOptions(func(stack *middleware.Stack) error {
		return stack.Finalize.Insert(middleware.FinalizeMiddlewareFunc("EditRequest", func(
			ctx context.Context, input middleware.FinalizeInput, next middleware.FinalizeHandler,
		) (middleware.FinalizeOutput, middleware.Metadata, error) {
			edit(input.Request.(*smithyhttp.Request).Request)
			return next.HandleFinalize(ctx, input)
		}), "Signing", middleware.Before)
	})
}

func TestAllOtherOperationsOfSDKAreNotImplemented(t *testing.T) {
	f := newFixture(t)
	skipValidation := s3.WithAPIOptions(func(stack *middleware.Stack) error {
		_, _ = stack.Initialize.Remove("OperationInputValidation") // Some operations have none.
		return nil
	})
	// Without this, the SDK needs a session before it sends ListDirectoryBuckets.
	options := f.startIdleGateway().Options()
	options.DisableS3ExpressSessionAuth = new(true)
	refusedCount := 0
	for method, call := range reflect.ValueOf(s3.New(options)).Methods() {
		if !call.Type().IsVariadic() || slices.Contains(supportedOperations, method.Name) {
			continue
		}
		input := reflect.New(call.Type().In(1).Elem())
		for name, value := range map[string]*string{"Bucket": f.bucket, "Key": new("key"), "RequestRoute": new("route")} {
			if field := input.Elem().FieldByName(name); field.IsValid() {
				field.Set(reflect.ValueOf(value))
			}
		}
		err, _ := call.Call([]reflect.Value{reflect.ValueOf(t.Context()), input, reflect.ValueOf(skipValidation)})[1].Interface().(error)
		assert.Equal(t, "NotImplemented", getErrorCode(nil, err), method.Name)
		refusedCount++
	}
	require.Greater(t, refusedCount, 61)
}

func TestUnsupportedOptionsAreNotImplemented(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	idle := f.startIdleGateway()
	for name, input := range map[string]s3.PutObjectInput{
		"X-Amz-Write-Offset-Bytes":        {WriteOffsetBytes: new(int64(0))},
		"X-Amz-Server-Side-Encryption":    {ServerSideEncryption: types.ServerSideEncryptionAes256},
		"X-Amz-Acl":                       {ACL: types.ObjectCannedACLPublicRead},
		"X-Amz-Grant-Read":                {GrantRead: new("id=other")},
		"X-Amz-Storage-Class":             {StorageClass: types.StorageClassGlacier},
		"X-Amz-Website-Redirect-Location": {WebsiteRedirectLocation: new("/other")},
		"If-Match":                        {IfMatch: new(`""`)},
	} {
		input.Bucket, input.Key = f.bucket, new("key")
		_, err := idle.PutObject(ctx, &input)
		require.Equal(t, "NotImplemented", getErrorCode(nil, err), name)
		require.ErrorContains(t, err, name)
	}
	for name, edit := range map[string]func(*http.Request){
		"unknown subresource": func(request *http.Request) { request.URL.RawQuery = "future" },
		"misspelled selector": func(request *http.Request) { request.URL.RawQuery = "uploadid=1" },
		"unknown header":      func(request *http.Request) { request.Header.Set("X-Amz-Future", "1") },
		"date condition": func(request *http.Request) {
			request.Header.Set("If-Unmodified-Since", time.Now().Format(http.TimeFormat))
		},
		"partial write":     func(request *http.Request) { request.Header.Set("Content-Range", "bytes 0-3/8") },
		"empty copy source": func(request *http.Request) { request.Header.Set("X-Amz-Copy-Source", "") },
	} {
		option := withRequestEdit(edit)
		require.Equal(t, "NotImplemented", getErrorCode(idle.PutObject(ctx, f.newPutInput("key", "body"), option)), name)
		require.Equal(t, "NotImplemented", getErrorCode(idle.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key")}, option)), name)
		require.Equal(t, "NotImplemented", getErrorCode(idle.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket}, option)), name)
	}
	misspellLock := withRequestEdit(func(request *http.Request) { request.Header.Set("X-Amz-Bucket-Object-Lock-Enabled", "yes") })
	require.Equal(t, "NotImplemented", getErrorCode(idle.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("locked")}, misspellLock)))
	addVersionID := withRequestEdit(func(request *http.Request) { request.URL.RawQuery = "versionId=null" })
	require.Equal(t, "NotImplemented", getErrorCode(idle.PutObject(ctx, f.newPutInput("key", "body"), addVersionID)))
	require.Equal(t, "NotImplemented", getErrorCode(idle.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: f.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled, MFADelete: types.MFADeleteEnabled},
	})))
}

func TestDefaultOptionsAndPresignedURLsAreAdmitted(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	input := f.newPutInput("key", "body")
	input.ACL, input.StorageClass = types.ObjectCannedACLPrivate, types.StorageClassStandard
	addProxyHeader := withRequestEdit(func(request *http.Request) { request.Header.Set("X-Forwarded-Proto", "https") })
	require.Empty(t, getErrorCode(f.first.PutObject(ctx, input, addProxyHeader)))
	require.Empty(t, getErrorCode(f.first.GetBucketLocation(ctx, &s3.GetBucketLocationInput{Bucket: f.bucket})))
	require.Empty(t, getErrorCode(f.first.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: f.bucket})))
	require.Empty(t, getErrorCode(f.first.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: f.bucket, Key: input.Key})))

	presigned, err := s3.NewPresignClient(f.second).PresignGetObject(ctx, &s3.GetObjectInput{
		Bucket: f.bucket, Key: input.Key, VersionId: new("null"), ChecksumMode: types.ChecksumModeEnabled,
	})
	require.NoError(t, err)
	response, err := http.Get(presigned.URL)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, "body", readBody(t, &s3.GetObjectOutput{Body: response.Body}))
}
