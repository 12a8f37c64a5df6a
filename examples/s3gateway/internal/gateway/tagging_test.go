package gateway_test

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newTags(keysAndValues ...string) []types.Tag {
	tags := []types.Tag{}
	for index := 0; index < len(keysAndValues); index += 2 {
		tags = append(tags, types.Tag{Key: &keysAndValues[index], Value: &keysAndValues[index+1]})
	}
	return tags
}

func (f *fixture) setTags(key string, versionID *string, keysAndValues ...string) {
	f.t.Helper()
	assert.Empty(f.t, getErrorCode(f.first.PutObjectTagging(f.t.Context(), &s3.PutObjectTaggingInput{
		Bucket: f.bucket, Key: &key, VersionId: versionID, Tagging: &types.Tagging{TagSet: newTags(keysAndValues...)},
	})))
}

func (f *fixture) readTags(key string, versionID *string) []types.Tag {
	f.t.Helper()
	output, err := f.second.GetObjectTagging(f.t.Context(), &s3.GetObjectTaggingInput{Bucket: f.bucket, Key: &key, VersionId: versionID})
	require.NoError(f.t, err)
	return output.TagSet
}

func TestTagsBelongToOneVersionAndChangeNothingElse(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.setVersioning(types.BucketVersioningStatusEnabled)
	input := f.newPutInput("key", "old")
	input.Tagging, input.Metadata = new("z=1&a+b=%C3%A9"), map[string]string{"owner": "ada"}
	old, err := f.first.PutObject(ctx, input)
	require.NoError(t, err)
	require.Equal(t, newTags("a b", "é", "z", "1"), f.readTags("key", nil))
	copyInput := &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/key"), Tagging: new("own=")}
	require.Empty(t, getErrorCode(f.first.CopyObject(ctx, copyInput)))
	require.Equal(t, f.readTags("key", nil), f.readTags("copy", nil))
	copyInput.TaggingDirective = types.TaggingDirectiveReplace
	require.Empty(t, getErrorCode(f.first.CopyObject(ctx, copyInput)))
	require.Equal(t, newTags("own", ""), f.readTags("copy", nil))

	f.putObject("key", "new")
	before := f.headObject("key", old.VersionId)
	f.setTags("key", old.VersionId, "content-type", "tag")
	require.Empty(t, f.readTags("key", nil))
	require.Equal(t, newTags("content-type", "tag"), f.readTags("key", old.VersionId))
	require.EqualValues(t, 1, *f.headObject("key", old.VersionId).TagCount)
	require.Empty(t, getErrorCode(f.first.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: f.bucket, Key: new("key"), VersionId: old.VersionId})))
	after := f.headObject("key", old.VersionId)
	before.TagCount, before.ResultMetadata = nil, after.ResultMetadata
	require.Equal(t, before, after)
	require.Len(t, f.listBlobs(), 4)
}

func TestTagsBeyondTheLimitOfARecordAreRefused(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "body")
	var keysAndValues []string
	for _, letter := range "一二三四五六七八九十" {
		keysAndValues = append(keysAndValues, strings.Repeat(string(letter), 128), strings.Repeat(string(letter), 256))
	}
	require.Equal(t, "InvalidArgument", getErrorCode(f.first.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{
		Bucket: f.bucket, Key: new("key"), Tagging: &types.Tagging{TagSet: newTags(keysAndValues...)},
	})))
	require.Empty(t, f.readTags("key", nil))
}

func TestBucketTagsEndWithTheirBucket(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	tags := newTags("a", "1", "b", "2")
	require.Empty(t, getErrorCode(f.first.PutBucketTagging(ctx, &s3.PutBucketTaggingInput{Bucket: f.bucket, Tagging: &types.Tagging{TagSet: tags}})))
	f.setVersioning(types.BucketVersioningStatusEnabled)
	stored, err := f.second.GetBucketTagging(ctx, &s3.GetBucketTaggingInput{Bucket: f.bucket})
	require.NoError(t, err)
	require.Equal(t, tags, stored.TagSet)
	require.Empty(t, getErrorCode(f.first.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})))
	require.Empty(t, getErrorCode(f.first.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: f.bucket})))
	require.Equal(t, "NoSuchTagSet", getErrorCode(f.second.GetBucketTagging(ctx, &s3.GetBucketTaggingInput{Bucket: f.bucket})))
}
