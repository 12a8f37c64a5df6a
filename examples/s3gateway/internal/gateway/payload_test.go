package gateway_test

import (
	"bufio"
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
)

const payloadHashHeader = "X-Amz-Content-Sha256"

var testCredentials = aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}

func hashPayload(data string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(data))) }

func (f *fixture) newRawPut(target string) *http.Request {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodPut, *f.first.Options().BaseEndpoint+"/"+*f.bucket+"/"+target, nil)
	require.NoError(f.t, err)
	return request
}

// newStreamingPut returns the signed headers of a PUT whose aws-chunked body has decodedLength bytes of data.
func (f *fixture) newStreamingPut(target, payloadType string, decodedLength int) *http.Request {
	request := f.newRawPut(target)
	request.Header.Set(payloadHashHeader, payloadType)
	request.Header.Set("Content-Encoding", "aws-chunked")
	request.Header.Set("X-Amz-Decoded-Content-Length", strconv.Itoa(decodedLength))
	if strings.HasSuffix(payloadType, "-TRAILER") {
		request.Header.Set("X-Amz-Trailer", "x-amz-checksum-crc32")
	}
	require.NoError(f.t, signer.NewSigner().SignHTTP(f.t.Context(), testCredentials, request, payloadType, "s3", region, time.Now()))
	return request
}

// sendRawRequest sends the headers of request, framingHeader and body, ends its half of the connection, and
// returns the status of the response. It repeats a request that the gateway has rightly taken for abandoned.
func (f *fixture) sendRawRequest(request *http.Request, framingHeader, body string) int {
	const halfCloseTimeout, kernelTick, maxAttemptCount = time.Second, 10 * time.Millisecond, 10
	for range maxAttemptCount {
		startedAt := time.Now()
		status, responseBody := f.exchangeRawRequest(request, framingHeader, body, true)
		if !strings.Contains(responseBody, "RequestTimeout") {
			return status
		}
		require.GreaterOrEqual(f.t, time.Since(startedAt), halfCloseTimeout-kernelTick, responseBody)
	}
	require.FailNow(f.t, "every attempt got RequestTimeout")
	return 0
}

func (f *fixture) exchangeRawRequest(request *http.Request, framingHeader, body string, closesWrite bool) (status int, responseBody string) {
	conn, err := net.Dial("tcp", request.Host)
	require.NoError(f.t, err)
	defer conn.Close()
	var headers bytes.Buffer
	require.NoError(f.t, request.Header.Write(&headers))
	_, err = fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: %s\r\n%s%s\r\n\r\n%s", request.URL.RequestURI(), request.Host, &headers, framingHeader, body)
	require.NoError(f.t, err)
	if closesWrite {
		require.NoError(f.t, conn.(*net.TCPConn).CloseWrite())
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	require.NoError(f.t, err)
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, errors.Join(err, response.Body.Close()))
	return response.StatusCode, string(content)
}

// sendRawBody requires the same status from a client that keeps its connection open.
func (f *fixture) sendRawBody(request *http.Request, body string) int {
	framingHeader := fmt.Sprint("Content-Length: ", len(body))
	status, responseBody := f.exchangeRawRequest(request, framingHeader, body, false)
	require.Equal(f.t, status, f.sendRawRequest(request, framingHeader, body), responseBody)
	return status
}

// newUnsignedPuts returns a PUT of UNSIGNED-PAYLOAD with an Authorization header, and a presigned one.
func (f *fixture) newUnsignedPuts(target string) []*http.Request {
	signed, presigned := f.newRawPut(target), f.newRawPut(target)
	signed.Header.Set(payloadHashHeader, "UNSIGNED-PAYLOAD")
	require.NoError(f.t, signer.NewSigner().SignHTTP(f.t.Context(), testCredentials, signed, "UNSIGNED-PAYLOAD", "s3", region, time.Now()))
	presigned.URL.RawQuery += "&X-Amz-Expires=600"
	location, _, err := signer.NewSigner().PresignHTTP(f.t.Context(), testCredentials, presigned, "UNSIGNED-PAYLOAD", "s3", region, time.Now())
	require.NoError(f.t, err)
	_, presigned.URL.RawQuery, _ = strings.Cut(location, "?")
	return []*http.Request{signed, presigned}
}

func TestUploadWithMissingOrUnmetContentLengthChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", "old")
	completion := f.uploadParts("multipart", "old")
	for _, target := range []string{"key", "multipart?partNumber=1&uploadId=" + *completion.UploadId} {
		for _, request := range f.newUnsignedPuts(target) {
			require.Equal(t, http.StatusLengthRequired, f.sendRawRequest(request, "X-Original-Content-Length: 3", "new"), request.URL)
			require.Equal(t, http.StatusLengthRequired, f.sendRawRequest(request, "Transfer-Encoding: chunked", "3\r\nnew\r\n0\r\n\r\n"))
			require.Equal(t, http.StatusBadRequest, f.sendRawRequest(request, "Content-Length: 20000", strings.Repeat("n", 19999)))
			// fasthttp reads the first 8 KiB before any handler runs.
			for _, body := range []string{"", "new"} {
				status, responseBody := f.exchangeRawRequest(request, "Content-Length: 4", body, true)
				require.Equal(t, http.StatusBadRequest, status)
				require.Contains(t, responseBody, "<Code>IncompleteBody</Code>")
			}
		}
	}
	require.Empty(t, getErrorCode(f.first.CompleteMultipartUpload(t.Context(), completion)))
	require.Equal(t, "old", f.readObject("multipart"))
	require.Equal(t, "old", f.readObject("key"))

	copyRequest := f.newRawPut("copy")
	copyRequest.Header = http.Header{"X-Amz-Copy-Source": {*f.bucket + "/key"}, payloadHashHeader: {hashPayload("")}}
	require.NoError(t, signer.NewSigner().SignHTTP(t.Context(), testCredentials, copyRequest, hashPayload(""), "s3", region, time.Now()))
	require.Equal(t, http.StatusOK, f.sendRawRequest(copyRequest, "Accept: */*", ""), "a copy has no body, and needs no length")
	require.Equal(t, http.StatusOK, f.sendRawRequest(f.newUnsignedPuts("key")[0], "content-LENGTH: 0", ""))
	require.Empty(t, f.readObject("key"))
}

// The AWS CLI sends this form to an HTTPS endpoint.
func TestInterruptedChunkedUploadChangesNothing(t *testing.T) {
	const data = "the new bytes"
	f := newFixture(t)
	f.putObject("key", "old")
	completion := f.uploadParts("multipart", "old")
	body := fmt.Sprintf("%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n", len(data), data, *encodeDigest(computeDigest(crc32.NewIEEE(), data)))
	body = fmt.Sprintf("%x\r\n%s", len(body), body)
	sendBody := func(target, body string) int {
		return f.sendRawRequest(f.newStreamingPut(target, "STREAMING-UNSIGNED-PAYLOAD-TRAILER", len(data)), "Transfer-Encoding: chunked", body)
	}
	for _, target := range []string{"key", "multipart?partNumber=1&uploadId=" + *completion.UploadId} {
		for length := range len(body) {
			require.Equal(t, http.StatusBadRequest, sendBody(target, body[:length]), "%s: %q", target, body[:length])
		}
	}
	require.Empty(t, getErrorCode(f.first.CompleteMultipartUpload(t.Context(), completion)))
	require.Equal(t, "old", f.readObject("multipart"))
	require.Equal(t, "old", f.readObject("key"))
	require.Len(t, f.listBlobs(), 2)

	require.Equal(t, http.StatusOK, sendBody("key", body+"\r\n0\r\n\r\n"))
	require.Equal(t, data, f.readObject("key"))
}

// encodeSignedChunks returns one chunk with data and the final chunk, with the signatures that follow from that of request.
func encodeSignedChunks(request *http.Request, data string) (body string) {
	sign := func(key []byte, text string) []byte { return []byte(computeDigest(hmac.New(sha256.New, key), text)) }
	date := request.Header.Get("X-Amz-Date")
	key, scope := []byte("AWS4"+secretKey), []string{date[:8], region, "s3", "aws4_request"}
	for _, element := range scope {
		key = sign(key, element)
	}
	_, signature, _ := strings.Cut(request.Header.Get("Authorization"), "Signature=")
	for _, chunk := range []string{data, ""} {
		lines := []string{"AWS4-HMAC-SHA256-PAYLOAD", date, strings.Join(scope, "/"), signature, hashPayload(""), hashPayload(chunk)}
		signature = fmt.Sprintf("%x", sign(key, strings.Join(lines, "\n")))
		body += fmt.Sprintf("%x;chunk-signature=%s\r\n%s\r\n", len(chunk), signature, chunk)
	}
	return body
}

func TestSignedChunksNeedTheFinalChunkAndTheDeclaredLength(t *testing.T) {
	f := newFixture(t)
	request := f.newStreamingPut("key", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", len("signed"))
	body := encodeSignedChunks(request, "signed")
	require.Equal(t, http.StatusOK, f.sendRawBody(request, body))
	forged := strings.Replace(body, "signed", "forged", 1)
	for length := range len(forged) + 1 {
		require.Contains(t, []int{http.StatusBadRequest, http.StatusForbidden}, f.sendRawBody(request, forged[:length]), "%q", forged[:length])
	}
	for _, data := range []string{"short", "too long"} {
		require.Equal(t, http.StatusBadRequest, f.sendRawBody(request, encodeSignedChunks(request, data)))
	}
	require.Equal(t, "signed", f.readObject("key"))
}

func TestPresignedPayloadIsVerifiedOrRefused(t *testing.T) {
	f := newFixture(t)
	hashParameter := "?" + payloadHashHeader + "=" + hashPayload("intended")
	for _, test := range []struct {
		query          string
		header         http.Header
		body           string
		expectedStatus int
	}{
		{hashParameter, http.Header{}, "intended", http.StatusOK},
		{hashParameter, http.Header{}, "damaged", http.StatusBadRequest},
		{"", http.Header{payloadHashHeader: {"UNSIGNED-PAYLOAD"}}, "intended", http.StatusOK},
		{"", http.Header{payloadHashHeader: {hashPayload("intended")}}, "intended", http.StatusOK},
		{"", http.Header{payloadHashHeader: {hashPayload("intended")}}, "damaged", http.StatusBadRequest},
		{"", http.Header{payloadHashHeader: {"STREAMING-UNSIGNED-PAYLOAD-TRAILER"}}, "0\r\n\r\n", http.StatusNotImplemented},
		{"", http.Header{"Content-Encoding": {"aws-chunked"}}, "0\r\n\r\n", http.StatusNotImplemented},
		{"", http.Header{"X-Amz-Trailer": {"x-amz-checksum-crc32"}}, "unverified", http.StatusNotImplemented},
	} {
		request := f.newRawPut("key" + test.query)
		request.URL.RawQuery, request.Header = request.URL.RawQuery+"&X-Amz-Expires=600", test.header
		location, _, err := signer.NewSigner().PresignHTTP(t.Context(), testCredentials, request, "UNSIGNED-PAYLOAD", "s3", region, time.Now(),
			func(options *signer.SignerOptions) { options.DisableHeaderHoisting = true })
		require.NoError(t, err)
		_, request.URL.RawQuery, _ = strings.Cut(location, "?")
		require.Equal(t, test.expectedStatus, f.sendRawBody(request, test.body), "%+v", test)
		require.Equal(t, "intended", f.readObject("key"))
	}
}

func TestTruncatedBlobIsNeitherServedNorCopied(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.putObject("key", "all bytes")
	completion, source := f.uploadParts("multipart", "all bytes"), new(*f.bucket+"/key")
	for _, path := range f.listBlobs() {
		require.NoError(t, os.Truncate(path, 3))
	}
	for _, key := range []string{"copy", "key"} {
		input := &s3.CopyObjectInput{Bucket: f.bucket, Key: &key, CopySource: source, MetadataDirective: "REPLACE"}
		require.Equal(t, "InternalError", getErrorCode(f.first.CopyObject(ctx, input)))
	}
	require.Equal(t, "InternalError", getErrorCode(f.first.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: f.bucket, Key: completion.Key, UploadId: completion.UploadId, PartNumber: new(int32(2)), CopySource: source,
	})))
	require.Equal(t, "InternalError", getErrorCode(f.first.CompleteMultipartUpload(ctx, completion)))
	require.Equal(t, "InternalError", getErrorCode(f.first.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: new("key")})))
}

// The kernel of a client that has gone delivers the rest of a large body when the gateway reads again.
func TestAbandonedPutWhoseBodyEndsLateStartsNoWrite(t *testing.T) {
	testAbandonedPut(t, func(request string) (early, late string) { return request[:len(request)-1], request[len(request)-1:] })
}

// A gateway that resumes after a pause sends these to a client that has gone long before.
func TestOutputOfGatewayRevivesNoAbandonedPut(t *testing.T) {
	t.Run("100 Continue", func(t *testing.T) {
		testAbandonedPut(t, func(request string) (early, late string) {
			return "", strings.Replace(request, "\r\n", "\r\nExpect: 100-continue\r\n", 1)
		})
	})
	t.Run("pipelined response", func(t *testing.T) {
		testAbandonedPut(t, func(request string) (early, late string) {
			// These responses overflow any output buffer.
			return "", strings.Repeat("GET / HTTP/1.1\r\nHost: gateway\r\n\r\n", 30) + request
		})
	})
}

// testAbandonedPut sends what splitRequest makes of a PUT, with over a second in between, and half-closes.
func testAbandonedPut(t *testing.T, splitRequest func(request string) (early, late string)) {
	const halfCloseTimeout = time.Second
	f := newFixture(t)
	f.putObject("key", "later")
	isClosed := make(chan struct{})
	f.first = f.startGateway(runBefore(func(client.WriteAttachmentsRequest) { <-isClosed }))
	request := f.newRawPut("key")
	request.Body, request.ContentLength = io.NopCloser(strings.NewReader("abandoned")), int64(len("abandoned"))
	request.Header.Set(payloadHashHeader, "UNSIGNED-PAYLOAD")
	require.NoError(t, signer.NewSigner().SignHTTP(t.Context(), testCredentials, request, "UNSIGNED-PAYLOAD", "s3", region, time.Now()))
	var encoded bytes.Buffer
	require.NoError(t, request.Write(&encoded))

	conn, err := net.Dial("tcp", request.Host)
	require.NoError(t, err)
	defer conn.Close()
	early, late := splitRequest(encoded.String())
	_, err = io.WriteString(conn, early)
	require.NoError(t, err)
	time.Sleep(halfCloseTimeout + 100*time.Millisecond)
	_, err = io.WriteString(conn, late)
	require.NoError(t, errors.Join(err, conn.(*net.TCPConn).CloseWrite()))
	close(isClosed)
	response, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Contains(t, string(response), "RequestTimeout")
	require.Equal(t, "later", f.readObject("key"))
}
