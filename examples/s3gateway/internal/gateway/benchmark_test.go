package gateway_test

import (
	"bytes"
	"crypto/md5"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var benchmarkedBinary = flag.String("gateway", "", "path of the s3gateway that BenchmarkRequests runs; the default is that of this checkout")

// requester sends signed requests without the SDK, whose parsing would cost more than the gateway's work.
type requester struct {
	b       *testing.B
	baseURL string
	signer  *signer.Signer
	client  *http.Client
}

// send copies the body of the response to output, and returns the ETag. It fails the benchmark unless the status is 2xx.
func (r requester) send(method, path string, body []byte, output io.Writer, headerNamesAndValues ...string) (etag string) {
	request, err := http.NewRequestWithContext(r.b.Context(), method, r.baseURL+path, bytes.NewReader(body))
	require.NoError(r.b, err)
	for index := 0; index < len(headerNamesAndValues); index += 2 {
		request.Header.Set(headerNamesAndValues[index], headerNamesAndValues[index+1])
	}
	request.Header.Set(payloadHashHeader, "UNSIGNED-PAYLOAD")
	require.NoError(r.b, r.signer.SignHTTP(r.b.Context(), testCredentials, request, "UNSIGNED-PAYLOAD", "s3", region, time.Now()))
	response, err := r.client.Do(request)
	require.NoError(r.b, err)
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotImplemented {
		r.b.Skip("the gateway lacks " + method + " " + path)
	}
	require.Less(r.b, response.StatusCode, 300, "%s %s", method, path)
	_, err = io.CopyBuffer(struct{ io.Writer }{output}, response.Body, make([]byte, min(128<<10, max(4096, response.ContentLength))))
	require.NoError(r.b, err)
	return response.Header.Get("ETag")
}

// sendForText also fails if the body has an error.
func (r requester) sendForText(method, path, body string, headerNamesAndValues ...string) string {
	var output strings.Builder
	r.send(method, path, []byte(body), &output, append(headerNamesAndValues, "Content-MD5", *encodeDigest(computeDigest(md5.New(), body)))...)
	require.False(r.b, strings.Contains(output.String(), "<Error>"), "%s %s", method, path)
	return output.String()
}

// runConcurrently calls work with each index below count.
func runConcurrently(workerCount, count int, work func(index int)) {
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
				work(index)
			}
		})
	}
	workers.Wait()
}

func (r requester) putKeys(prefix string, count int, body []byte) {
	runConcurrently(32, count, func(index int) { r.send(http.MethodPut, fmt.Sprint(prefix, index), body, io.Discard) })
}

// uploadParts returns the path and the body of the completion.
func (r requester) uploadParts(path string, partCount int, part []byte, headerNamesAndValues ...string) (completionPath, document string) {
	response := r.sendForText(http.MethodPost, path+"?uploads", "", headerNamesAndValues...)
	uploadID := regexp.MustCompile(`<UploadId>(.*)</UploadId>`).FindStringSubmatch(response)[1]
	elements := make([]string, partCount)
	runConcurrently(4, partCount, func(index int) {
		etag := r.send(http.MethodPut, fmt.Sprintf("%s?partNumber=%d&uploadId=%s", path, index+1, uploadID), part, io.Discard)
		elements[index] = fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, etag)
	})
	return path + "?uploadId=" + uploadID, "<CompleteMultipartUpload>" + strings.Join(elements, "") + "</CompleteMultipartUpload>"
}

// BenchmarkRequests runs a cluster and a gateway process. Each benchmark has a new bucket, and a fixed count of requests.
func BenchmarkRequests(b *testing.B) {
	endpoint, stopCluster, err := startCluster(b.TempDir())
	require.NoError(b, err)
	defer func() { assert.NoError(b, stopCluster()) }()
	if *benchmarkedBinary == "" {
		*benchmarkedBinary = buildGateway(b)
	}
	process := startProcess(b, *benchmarkedBinary, "--endpoint", endpoint, "--dir", b.TempDir(), "--retention", "168h")
	defer func() { assert.NoError(b, errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait())) }()
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	// prepare returns the request with an index. It is not timed.
	run := func(name string, workerCount, count int, prepare func(r requester) func(index int)) {
		b.Run(name, func(b *testing.B) {
			r := requester{b, *process.client.Options().BaseEndpoint + "/" + strings.ToLower(rand.Text()), signer.NewSigner(), httpClient}
			r.sendForText(http.MethodPut, "", "")
			work := prepare(r)
			startedAt := time.Now()
			runConcurrently(workerCount, count, work)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(count)/time.Since(startedAt).Seconds(), "requests/s")
		})
	}
	small, large := bytes.Repeat([]byte("s"), 1<<10), bytes.Repeat([]byte("l"), 64<<20)
	for _, test := range []struct {
		name               string
		body               []byte
		workerCount, count int
	}{{"1KiB", small, 1, 500}, {"1KiB-32-clients", small, 32, 5000}, {"64MiB", large, 1, 8}} {
		run("Put/"+test.name, test.workerCount, test.count, func(r requester) func(int) {
			return func(index int) { r.send(http.MethodPut, fmt.Sprint("/", index), test.body, io.Discard) }
		})
		run("Get/"+test.name, test.workerCount, 4*test.count, func(r requester) func(int) {
			keyCount := test.count / 4
			r.putKeys("/", keyCount, test.body)
			return func(index int) { r.send(http.MethodGet, fmt.Sprint("/", index%keyCount), nil, io.Discard) }
		})
	}
	run("Copy/64MiB", 1, 8, func(r requester) func(int) {
		r.putKeys("/source", 1, large)
		source := r.baseURL[strings.LastIndex(r.baseURL, "/"):] + "/source0"
		return func(index int) {
			r.sendForText(http.MethodPut, fmt.Sprint("/", index), "", "X-Amz-Copy-Source", source)
		}
	})
	run("Multipart/1x1KiB", 1, 200, func(r requester) func(int) {
		return func(index int) {
			path, document := r.uploadParts(fmt.Sprint("/", index), 1, small)
			r.sendForText(http.MethodPost, path, document)
		}
	})
	for name, header := range map[string][]string{"200x5MiB": nil, "200x5MiB-CRC32": {"X-Amz-Checksum-Algorithm", "CRC32", "X-Amz-Checksum-Type", "FULL_OBJECT"}} {
		run("Complete/"+name, 1, 1, func(r requester) func(int) {
			path, document := r.uploadParts("/key", 200, large[:5<<20], header...)
			return func(int) { r.sendForText(http.MethodPost, path, document) }
		})
	}
	for _, keyCount := range []int{10, 1000} {
		for name, query := range map[string]string{"ListObjects": "?list-type=2", "ListVersions": "?versions"} {
			run(fmt.Sprint(name, "/", keyCount), 1, 200, func(r requester) func(int) {
				r.putKeys("/", keyCount, small)
				return func(int) { r.send(http.MethodGet, query, nil, io.Discard) }
			})
		}
		requestCount := max(4, 1000/keyCount)
		run(fmt.Sprint("DeleteObjects/", keyCount), 1, requestCount, func(r requester) func(int) {
			r.putKeys("/", requestCount*keyCount, small)
			return func(index int) {
				var document strings.Builder
				for offset := range keyCount {
					fmt.Fprintf(&document, "<Object><Key>%d</Key></Object>", index*keyCount+offset)
				}
				r.sendForText(http.MethodPost, "?delete", "<Delete>"+document.String()+"</Delete>")
			}
		})
	}
}
