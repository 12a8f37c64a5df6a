package gateway_test

import (
	"crypto/md5"
	"net/http"
	"strings"
	"testing"
	"time"

	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestConditionsMatchEachETagOfAList(t *testing.T) {
	f, ctx, key := newFixture(t), t.Context(), new("key")
	etag := *f.putObject(*key, "body")
	matching, weak, other := new(`"a", `+etag+`,"b"`), new(`"a", W/`+etag), new(`"a", "b"`)
	for expectedCode, inputs := range map[string][]s3.GetObjectInput{
		"":                   {{IfMatch: matching}, {IfNoneMatch: other}},
		"PreconditionFailed": {{IfMatch: other}, {IfMatch: weak}, {IfMatch: new(`"a,` + etag[1:len(etag)-1] + `,b"`)}},
		"NotModified":        {{IfNoneMatch: matching}, {IfNoneMatch: weak}},
	} {
		for _, input := range inputs {
			input.Bucket, input.Key = f.bucket, key
			require.Equal(t, expectedCode, getErrorCode(f.first.GetObject(ctx, &input)))
		}
	}
	copyInput := &s3.CopyObjectInput{Bucket: f.bucket, Key: new("target"), CopySource: new(*f.bucket + "/key"), CopySourceIfNoneMatch: matching}
	require.Equal(t, "PreconditionFailed", getErrorCode(f.first.CopyObject(ctx, copyInput)))
	copyInput.CopySourceIfNoneMatch = other
	require.Equal(t, "NotImplemented", getErrorCode(f.first.CopyObject(ctx, copyInput, withRequestEdit(func(request *http.Request) {
		request.Header.Add("X-Amz-Copy-Source-If-None-Match", etag)
	}))))
	f.requireMissingObject("target")

	putInput := f.newPutInput(*key, "body")
	putInput.IfMatch = matching
	require.Empty(t, getErrorCode(f.first.PutObject(ctx, putInput)))
	require.Empty(t, getErrorCode(f.first.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: key, IfMatch: matching})))
	f.requireMissingObject(*key)
}

func TestETagListsAreSplitAtCommasOutsideQuotes(t *testing.T) {
	f, ctx, key := newFixture(t), t.Context(), new("key")
	for template, isMatch := range map[string]bool{
		`a, ETAG`: true, `ETAG, "a"`: true, `, "ETAG"`: true, `"ETAG",`: true, `"a,b", "ETAG"`: true, `"ETAG", ",", "a"`: true,
		`"a,ETAG"`: false, `"a", ",ETAG"`: false, `W/",ETAG"`: false, `"ETAG,"`: false,
	} {
		header := new(strings.Replace(template, "ETAG", strings.Trim(*f.putObject(*key, "body"), `"`), 1))
		requireCode := func(isSatisfied bool, failureCode, actualCode string) {
			t.Helper()
			if isSatisfied {
				failureCode = ""
			}
			require.Equal(t, failureCode, actualCode, template)
		}
		requireCode(isMatch, "PreconditionFailed", getErrorCode(f.first.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: key, IfMatch: header})))
		requireCode(!isMatch, "NotModified", getErrorCode(f.first.HeadObject(ctx, &s3.HeadObjectInput{Bucket: f.bucket, Key: key, IfNoneMatch: header})))
		copyInput := &s3.CopyObjectInput{Bucket: f.bucket, Key: new("target"), CopySource: new(*f.bucket + "/key"), CopySourceIfMatch: header}
		requireCode(isMatch, "PreconditionFailed", getErrorCode(f.first.CopyObject(ctx, copyInput)))
		copyInput.CopySourceIfMatch, copyInput.CopySourceIfNoneMatch = nil, header
		requireCode(!isMatch, "PreconditionFailed", getErrorCode(f.first.CopyObject(ctx, copyInput)))
		putInput := f.newPutInput(*key, "body")
		putInput.IfMatch = header
		requireCode(isMatch, "PreconditionFailed", getErrorCode(f.first.PutObject(ctx, putInput)))
		putInput = f.newPutInput(*key, "body")
		putInput.IfNoneMatch = header
		requireCode(!isMatch, "PreconditionFailed", getErrorCode(f.first.PutObject(ctx, putInput)))
		requireCode(isMatch, "PreconditionFailed", getErrorCode(f.first.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: key, IfMatch: header})))
	}
}

func TestConditionOfADeleteAppliesToItsVersionAndFailsOnADeleteMarker(t *testing.T) {
	f, ctx, key := newFixture(t), t.Context(), new("key")
	f.setVersioning(types.BucketVersioningStatusEnabled)
	oldETag, oldID := f.putObject(*key, "old"), f.headObject(*key, nil).VersionId
	newETag := f.putObject(*key, "new")
	require.Equal(t, "PreconditionFailed", getErrorCode(f.first.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: key, VersionId: oldID, IfMatch: newETag})))
	output, err := f.first.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Quiet: new(true), Objects: []types.ObjectIdentifier{
		{Key: key, Size: new(int64(4))},
		{Key: key, VersionId: oldID, ETag: oldETag},
		{Key: key, ETag: newETag, Size: new(int64(3)), LastModifiedTime: f.headObject(*key, nil).LastModified},
	}}})
	require.NoError(t, err)
	require.Empty(t, output.Deleted)
	require.Len(t, output.Errors, 1)
	require.Equal(t, "PreconditionFailed", getErrorCode(f.first.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: key, IfMatch: new("*")})))
	require.Equal(t, "key=- key=new", f.readHistory())
}

func TestDeleteObjectsRefusesUnknownAndRepeatedConditions(t *testing.T) {
	f := newFixture(t)
	etag := *f.putObject("key", "body")
	for _, elements := range []string{"<Etag>other</Etag>", "<ETag>other</ETag><ETag>" + etag + "</ETag>"} {
		body := "<Delete><Object><Key>key</Key>" + elements + "</Object></Delete>"
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, *f.first.Options().BaseEndpoint+"/"+*f.bucket+"?delete=", strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set(payloadHashHeader, hashPayload(body))
		request.Header.Set("Content-Md5", *encodeDigest(computeDigest(md5.New(), body)))
		require.NoError(t, signer.NewSigner().SignHTTP(t.Context(), testCredentials, request, hashPayload(body), "s3", region, time.Now()))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusNotImplemented, response.StatusCode)
	}
	require.Equal(t, "body", f.readObject("key"))
}
