package gateway_test

import (
	"net/url"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// listUploads returns the upload IDs and the common prefixes of all pages. It calls visit for each upload.
func (f *fixture) listUploads(input s3.ListMultipartUploadsInput, visit func(types.MultipartUpload)) (ids, prefixes []string) {
	input.Bucket = f.bucket
	for range 10 {
		page, err := f.first.ListMultipartUploads(f.t.Context(), &input)
		require.NoError(f.t, err)
		require.LessOrEqual(f.t, len(page.Uploads)+len(page.CommonPrefixes), int(*page.MaxUploads))
		for _, upload := range page.Uploads {
			ids = append(ids, *upload.UploadId)
			visit(upload)
		}
		for _, prefix := range page.CommonPrefixes {
			prefixes = append(prefixes, *prefix.Prefix)
		}
		if !*page.IsTruncated {
			return ids, prefixes
		}
		input.KeyMarker, input.UploadIdMarker = page.NextKeyMarker, page.NextUploadIdMarker
	}
	require.FailNow(f.t, "the listing does not end")
	return nil, nil
}

func TestUploadListingPaginates(t *testing.T) {
	f := newFixture(t)
	var all []string
	for _, key := range []string{"a", "b", "b", "b", "c/1", "c/2", "d"} {
		all = append(all, *f.uploadParts(key).UploadId)
	}
	ignoreUpload := func(types.MultipartUpload) {}
	for _, pageSize := range []int32{1, 2, 3, 1000} {
		ids, _ := f.listUploads(s3.ListMultipartUploadsInput{MaxUploads: &pageSize}, ignoreUpload)
		require.Equal(t, all, ids)
		ids, prefixes := f.listUploads(s3.ListMultipartUploadsInput{MaxUploads: &pageSize, Delimiter: new("/")}, ignoreUpload)
		require.Equal(t, append(all[:4:4], all[6]), ids)
		require.Equal(t, []string{"c/"}, prefixes)
		ids, _ = f.listUploads(s3.ListMultipartUploadsInput{MaxUploads: &pageSize, KeyMarker: new("b")}, ignoreUpload)
		require.Equal(t, all[4:], ids)
	}
	ids, _ := f.listUploads(s3.ListMultipartUploadsInput{MaxUploads: new(int32(0))}, ignoreUpload)
	require.Empty(t, ids)

	// A clean-up aborts the upload that the next page's marker names.
	ids, _ = f.listUploads(s3.ListMultipartUploadsInput{MaxUploads: new(int32(2))}, func(upload types.MultipartUpload) {
		require.Empty(t, abortOperation.call(t.Context(), f.first, s3.CompleteMultipartUploadInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId}))
	})
	require.Equal(t, all, ids)
}

func TestListingNeedsURLEncodingForNamesThatXMLCannotCarry(t *testing.T) {
	f, ctx, delimiter := newFixture(t), t.Context(), new("/")
	for _, key := range []string{"a\x1b", "a\x01/b", "a\uffff"} {
		f.putObject(key, "body")
		upload := f.uploadParts(key)
		require.Equal(t, "InvalidArgument", getErrorCode(f.first.ListObjects(ctx, &s3.ListObjectsInput{Bucket: f.bucket, Delimiter: delimiter})))
		require.Equal(t, "InvalidArgument", getErrorCode(f.first.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: f.bucket, Delimiter: delimiter})))
		_, err := f.first.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket, Delimiter: delimiter})
		require.ErrorContains(t, err, "encoding-type=url")

		page, err := f.first.ListObjects(ctx, &s3.ListObjectsInput{Bucket: f.bucket, EncodingType: types.EncodingTypeUrl})
		require.NoError(t, err)
		listedKey, err := url.QueryUnescape(*page.Contents[0].Key)
		require.NoError(t, err)
		require.Equal(t, key, listedKey)
		f.deleteObject(key)
		require.Empty(t, abortOperation.call(ctx, f.first, *upload))
	}
	f.putObject("a\t\r\n\ufffd", "body")
	require.Equal(t, []string{"a\t\r\n\ufffd"}, f.listV1("", "", 1000))
}
