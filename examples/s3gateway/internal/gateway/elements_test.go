package gateway_test

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
)

// sendDocument sends body with the Content-MD5 of digestInput to target, which follows the bucket's URL.
func (f *fixture) sendDocument(method, target, body, digestInput string) (status int) {
	request, err := http.NewRequestWithContext(f.t.Context(), method, *f.first.Options().BaseEndpoint+"/"+*f.bucket+target, strings.NewReader(body))
	require.NoError(f.t, err)
	request.Header.Set(payloadHashHeader, hashPayload(body))
	request.Header.Set("Content-Md5", *encodeDigest(computeDigest(md5.New(), digestInput)))
	require.NoError(f.t, signer.NewSigner().SignHTTP(f.t.Context(), testCredentials, request, hashPayload(body), "s3", region, time.Now()))
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	require.NoError(f.t, response.Body.Close())
	return response.StatusCode
}

// Each document gets an unknown element at each position, text in its root, a second root and a wrong digest.
func TestNoPartOfADocumentIsIgnored(t *testing.T) {
	const tag = "<Tag><Key>a</Key><Value>b</Value></Tag>"
	f := newFixture(t)
	f.createBucket(true)
	f.putObject("key", "body")
	upload := f.uploadParts("key", "part")
	for _, test := range []struct{ method, target, document string }{
		{http.MethodPut, "-new", "<CreateBucketConfiguration><Tags>" + tag + "</Tags></CreateBucketConfiguration>"},
		{http.MethodPut, "?versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"},
		{http.MethodPut, "?tagging=", "<Tagging><TagSet>" + tag + "</TagSet></Tagging>"},
		{http.MethodPut, "/key?tagging=", "<Tagging><TagSet>" + tag + "</TagSet></Tagging>"},
		{http.MethodPut, "/key?legal-hold=", "<LegalHold><Status>ON</Status></LegalHold>"},
		{http.MethodPut, "/key?retention=", "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2200-01-01T00:00:00Z</RetainUntilDate></Retention>"},
		{http.MethodPut, "?object-lock=", "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>" +
			"<Rule><DefaultRetention><Mode>GOVERNANCE</Mode><Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>"},
		{http.MethodPost, "/key?uploadId=" + *upload.UploadId,
			fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", *upload.MultipartUpload.Parts[0].ETag)},
		{http.MethodPost, "?delete=", "<Delete><Object><Key>key</Key></Object></Delete>"},
	} {
		document := test.document
		variants := []string{strings.Replace(document, ">", ">text", 1), document + document}
		for offset := 1; offset < len(document); offset++ {
			if document[offset] == '<' {
				variants = append(variants, document[:offset]+"<Unknown/>"+document[offset:])
			}
		}
		for _, variant := range variants {
			require.Contains(t, []int{http.StatusNotImplemented, http.StatusBadRequest}, f.sendDocument(test.method, test.target, variant, variant), variant)
		}
		require.Equal(t, http.StatusBadRequest, f.sendDocument(test.method, test.target, document, "other"), document)
		require.Less(t, f.sendDocument(test.method, test.target, document, document), http.StatusMultipleChoices, document)
	}
	misplaced := "<Tagging>" + tag + "</Tagging>"
	require.Equal(t, http.StatusNotImplemented, f.sendDocument(http.MethodPut, "?tagging=", misplaced, misplaced))
}
