package gateway_test

import (
	"crypto/md5"
	"crypto/rand"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

func TestRequestsNeedValidSignatures(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.putObject("key", "private")
	for expected, provider := range map[string]aws.CredentialsProvider{
		"AccessDenied":          nil,
		"InvalidAccessKeyId":    credentials.NewStaticCredentialsProvider("other", secretKey, ""),
		"SignatureDoesNotMatch": credentials.NewStaticCredentialsProvider(accessKey, "other", ""),
	} {
		// A client caches its signing key by access key, and would ignore a changed secret.
		caller := newClient(*f.first.Options().BaseEndpoint, provider)
		require.Equal(t, expected, getErrorCode(caller.PutObject(ctx, f.newPutInput("key", "changed"))))
		require.Equal(t, expected, getErrorCode(caller.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: new("key")})))
		require.Equal(t, expected, getErrorCode(caller.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: f.bucket})))
		// These two have controllers of their own.
		require.Equal(t, expected, getErrorCode(caller.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: f.bucket, Key: new("key")})))
		require.Equal(t, expected, getErrorCode(caller.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: f.bucket})))
	}
	require.Equal(t, "private", f.readObject("key"))
	require.Len(t, f.listBlobs(), 1)
}

func TestBucketLifecycle(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	require.Equal(t, "BucketAlreadyOwnedByYou",
		getErrorCode(f.second.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: f.bucket, ObjectLockEnabledForBucket: new(true)})))
	listed, err := f.second.ListBuckets(ctx, &s3.ListBucketsInput{Prefix: f.bucket})
	require.NoError(t, err)
	require.Len(t, listed.Buckets, 1)

	f.putObject("key", "body")
	require.Empty(t, getErrorCode(f.second.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: f.bucket})), "as in S3's us-east-1")
	require.Equal(t, "BucketNotEmpty", getErrorCode(f.second.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})))
	deleted, err := f.second.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: new("key")}, {Key: new("missing")}},
	}})
	require.NoError(t, err)
	require.Len(t, deleted.Deleted, 2)
	f.uploadParts("unfinished", "part")
	require.Empty(t, getErrorCode(f.second.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})))
	require.Equal(t, "NoSuchBucket", getErrorCode(f.first.PutObject(ctx, f.newPutInput("key", "body"))))
	require.Empty(t, f.listBlobs())
}

func TestBucketNameNeedsValidLabelsUnlessTheBucketExists(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	for _, infix := range []string{"..", ".-", "-."} {
		input := &s3.CreateBucketInput{Bucket: new(*f.bucket + infix + "a")}
		require.Equal(t, "InvalidBucketName", getErrorCode(f.first.CreateBucket(ctx, input)))
		require.NoError(t, f.collector.CreateBucket(ctx, *input.Bucket, catalog.Settings{})) // Earlier releases have done so.
		require.Empty(t, getErrorCode(f.first.CreateBucket(ctx, input)))
		require.Empty(t, getErrorCode(f.first.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: input.Bucket})))
	}
}

func TestChunkedEncodingIsNotPartOfTheObject(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	for sent, expected := range map[string]string{"aws-chunked": "", "aws-chunked, gzip": "gzip", "gzip, aws-chunked": "gzip", "br, gzip": "br, gzip"} {
		input := f.newPutInput("key", "body")
		input.ContentEncoding = &sent
		require.Empty(t, getErrorCode(f.first.PutObject(ctx, input)))
		require.Equal(t, expected, aws.ToString(f.headObject("key", nil).ContentEncoding), sent)
	}
}

func TestEveryBucketAndObjectIsPrivate(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	require.Equal(t, "NoSuchKey", getErrorCode(f.first.GetObjectAcl(ctx, &s3.GetObjectAclInput{Bucket: f.bucket, Key: new("key")})))
	acl, err := f.first.GetBucketAcl(ctx, &s3.GetBucketAclInput{Bucket: f.bucket})
	require.NoError(t, err)
	require.Equal(t, []types.Grant{{
		Grantee: &types.Grantee{Type: types.TypeCanonicalUser, ID: new(accessKey), DisplayName: new(accessKey)}, Permission: types.PermissionFullControl,
	}}, acl.Grants)
}

func TestKeysAreNeverPaths(t *testing.T) {
	f := newFixture(t)
	keys := []string{"../sibling", "a/../b", "a//b", "b", "dir/", "dir", "with space+plus%20?#&.txt", "日本語/é 🌬", strings.Repeat("k", 1024)}
	for _, key := range keys {
		f.putObject(key, key)
	}
	for _, key := range keys {
		require.Equal(t, key, f.readObject(key))
	}
	slices.Sort(keys)
	require.Equal(t, keys, f.listV2("", "", 1000))
	require.Len(t, f.listBlobs(), len(keys))
	for _, path := range f.listBlobs() {
		require.Regexp(t, `^[0-9a-f]{32}$`, filepath.Base(path))
	}
}

func TestHeadersRangesAndCopies(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	const key, body = "sö urce+", "0123456789"
	input := f.newPutInput(key, body)
	input.ContentType, input.Metadata = new("text/plain"), map[string]string{"owner": "ada"}
	require.Empty(t, getErrorCode(f.first.PutObject(ctx, input)))
	copyInput := &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/" + url.QueryEscape(key))}
	require.Empty(t, getErrorCode(f.first.CopyObject(ctx, copyInput)))
	require.Empty(t, getErrorCode(f.first.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: new(key)})))
	require.Equal(t, "NoSuchKey", getErrorCode(f.second.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: new(key)})))

	head, err := f.second.HeadObject(ctx, &s3.HeadObjectInput{Bucket: f.bucket, Key: new("copy")})
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum([]byte(body))), *head.ETag)
	require.Equal(t, input.ContentType, head.ContentType)
	require.Equal(t, input.Metadata, head.Metadata)
	require.EqualValues(t, len(body), *head.ContentLength)

	partial, err := f.second.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: new("copy"), Range: new("bytes=2-4")})
	require.NoError(t, err)
	require.Equal(t, "234", readBody(t, partial))
	require.Equal(t, "bytes 2-4/10", *partial.ContentRange)

	copyInput.CopySource = new(*f.bucket + "/copy")
	require.Equal(t, "InvalidRequest", getErrorCode(f.first.CopyObject(ctx, copyInput)), "the copy onto itself would change nothing")
	copyInput.MetadataDirective = types.MetadataDirectiveReplace
	copyInput.Metadata = map[string]string{"owner": "grace"}
	require.Empty(t, getErrorCode(f.first.CopyObject(ctx, copyInput)))
	replaced, err := f.second.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: new("copy")})
	require.NoError(t, err)
	require.Equal(t, body, readBody(t, replaced))
	require.Equal(t, copyInput.Metadata, replaced.Metadata)
	require.Len(t, f.listBlobs(), 1)
}

func TestETagOfALargeObjectIsItsMD5(t *testing.T) {
	f, body := newFixture(t), make([]byte, 3<<20+1)
	_, _ = rand.Read(body) // crypto/rand.Read never fails.
	require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum(body)), *f.putObject("key", string(body)))
	require.True(t, f.readObject("key") == string(body))
}

func TestRefusedWritesChangeNothing(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.putObject("key", "original")
	for _, test := range []struct {
		expected string
		modify   func(*s3.PutObjectInput)
	}{
		{"PreconditionFailed", func(input *s3.PutObjectInput) { input.IfNoneMatch = new("*") }},
		{"PreconditionFailed", func(input *s3.PutObjectInput) { input.IfMatch = new(`"other"`) }},
		{"NoSuchKey", func(input *s3.PutObjectInput) { input.Key, input.IfMatch = new("missing"), new(`"other"`) }},
		{"BadDigest", func(input *s3.PutObjectInput) { input.ContentMD5 = new("AAAAAAAAAAAAAAAAAAAAAA==") }},
		{"BadDigest", func(input *s3.PutObjectInput) { input.ChecksumCRC32 = new("AAAAAA==") }},
		{"BadDigest", func(input *s3.PutObjectInput) { input.ChecksumCRC32 = new("AA==") }},
		{"PreconditionFailed", func(input *s3.PutObjectInput) { input.IfMatch, input.IfNoneMatch = new("*"), new("*") }},
		{"PreconditionFailed", func(input *s3.PutObjectInput) { input.IfMatch = new(strings.Repeat("a", 100)) }},
		{"InvalidTag", func(input *s3.PutObjectInput) { input.Tagging = new("a&b&c&d&e&f&g&h&i&j&k") }},
		{"InvalidArgument", func(input *s3.PutObjectInput) { input.Tagging = new("a=b&a=c") }},
		{"InvalidRequest", func(input *s3.PutObjectInput) { input.ObjectLockLegalHoldStatus = types.ObjectLockLegalHoldStatusOn }},
	} {
		input := f.newPutInput("key", "changed")
		test.modify(input)
		require.Equal(t, test.expected, getErrorCode(f.first.PutObject(ctx, input)))
	}
	require.Equal(t, "original", f.readObject("key"))
	require.Len(t, f.listBlobs(), 1)
}

func TestConditionalReadsAndDeletes(t *testing.T) {
	f, ctx, key := newFixture(t), t.Context(), new("key")
	staleETag, etag := f.putObject(*key, "first"), f.putObject(*key, "second")
	require.Equal(t, "NotModified", getErrorCode(f.second.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: key, IfNoneMatch: etag})))
	require.Equal(t, "PreconditionFailed", getErrorCode(f.second.HeadObject(ctx, &s3.HeadObjectInput{Bucket: f.bucket, Key: key, IfMatch: staleETag})))
	require.Equal(t, "PreconditionFailed", getErrorCode(f.second.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: key, IfMatch: staleETag})))
	require.Empty(t, getErrorCode(f.second.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: key, IfMatch: etag})))
	require.Empty(t, f.listBlobs())

	for _, ifMatch := range []*string{etag, new("*")} {
		require.Equal(t, "NoSuchKey", getErrorCode(f.second.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: key, IfMatch: ifMatch})))
	}
	for _, input := range []s3.DeleteObjectInput{{}, {IfMatchSize: new(int64(1))}} {
		input.Bucket, input.Key = f.bucket, key
		require.Empty(t, getErrorCode(f.second.DeleteObject(ctx, &input)), "a delete of a missing key succeeds")
	}
}

func TestIfMatchWildcardRequiresAnyObject(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.putObject("source", "copied")
	putObject := func() string {
		input := f.newPutInput("key", "changed")
		input.IfMatch = new("*")
		return getErrorCode(f.first.PutObject(ctx, input))
	}
	copyInput := &s3.CopyObjectInput{Bucket: f.bucket, Key: new("key"), CopySource: new(*f.bucket + "/source"), IfMatch: new("*")}
	completion := f.uploadParts("key", "completed")
	completion.IfMatch = new("*")
	require.Equal(t, "NoSuchKey", putObject())
	require.Equal(t, "NoSuchKey", getErrorCode(f.first.CompleteMultipartUpload(ctx, completion)))
	require.Equal(t, "NoSuchKey", getErrorCode(f.first.CopyObject(ctx, copyInput)))

	f.putObject("key", "original")
	require.Empty(t, putObject())
	require.Equal(t, "changed", f.readObject("key"))
	require.Empty(t, getErrorCode(f.first.CopyObject(ctx, copyInput)))
	require.Equal(t, "copied", f.readObject("key"))
	require.Empty(t, getErrorCode(f.first.CompleteMultipartUpload(ctx, completion)))
	require.Equal(t, "completed", f.readObject("key"))
}

func TestBothListVersionsPaginate(t *testing.T) {
	f := newFixture(t)
	keys := []string{"a", "b/1", "b/2", "b/c/3", "b0", "c/1", "d/1", "é"}
	for _, key := range keys {
		f.putObject(key, "")
	}
	for _, list := range []func(prefix, delimiter string, maxKeys int32) []string{f.listV1, f.listV2} {
		for _, maxKeys := range []int32{1, 2, 3, 1000} {
			require.Equal(t, keys, list("", "", maxKeys))
			require.Equal(t, []string{"a", "b/", "b0", "c/", "d/", "é"}, list("", "/", maxKeys))
			require.Equal(t, []string{"b/1", "b/2", "b/c/"}, list("b/", "/", maxKeys))
		}
		require.Empty(t, list("", "", 0))
	}
}

func (f *fixture) listV1(prefix, delimiter string, maxKeys int32) (names []string) {
	input := &s3.ListObjectsInput{Bucket: f.bucket, Prefix: &prefix, Delimiter: &delimiter, MaxKeys: &maxKeys}
	for {
		page, err := f.second.ListObjects(f.t.Context(), input)
		require.NoError(f.t, err)
		names = append(names, f.getPageNames(page.Contents, page.CommonPrefixes, maxKeys, *page.IsTruncated)...)
		if !*page.IsTruncated {
			return names
		}
		if input.Marker = page.NextMarker; delimiter == "" { // S3 then omits NextMarker.
			input.Marker = &names[len(names)-1]
		}
	}
}

func (f *fixture) listV2(prefix, delimiter string, maxKeys int32) (names []string) {
	input := &s3.ListObjectsV2Input{Bucket: f.bucket, Prefix: &prefix, Delimiter: &delimiter, MaxKeys: &maxKeys}
	for {
		page, err := f.second.ListObjectsV2(f.t.Context(), input)
		require.NoError(f.t, err)
		names = append(names, f.getPageNames(page.Contents, page.CommonPrefixes, maxKeys, *page.IsTruncated)...)
		if input.ContinuationToken = page.NextContinuationToken; !*page.IsTruncated {
			return names
		}
	}
}

func (f *fixture) getPageNames(objects []types.Object, prefixes []types.CommonPrefix, maxKeys int32, isTruncated bool) (names []string) {
	for _, object := range objects {
		names = append(names, *object.Key)
	}
	for _, prefix := range prefixes {
		names = append(names, *prefix.Prefix)
	}
	require.True(f.t, len(names) == int(maxKeys) || len(names) < int(maxKeys) && !isTruncated, "page %q with max-keys %d", names, maxKeys)
	slices.Sort(names)
	return names
}
