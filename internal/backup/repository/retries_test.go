package repository

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// listing is also the content of every file.
const listing = "<ListBucketResult><Contents><Key>data/file</Key><Size>7</Size></Contents></ListBucketResult>"

func sendHalfOfBody(writer http.ResponseWriter) {
	writer.Header().Set("Content-Length", fmt.Sprint(len(listing)))
	_, _ = io.WriteString(writer, listing[:len(listing)/2]) // The client may have left.
	writer.(http.Flusher).Flush()
}

func sendStatus(status int) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(status) }
}

// openFaultyBucket returns a bucket whose first faultCount requests get fault, and the number of its requests.
func openFaultyBucket(t *testing.T, timeout time.Duration, faultCount int64, fault http.HandlerFunc) (Repository, *atomic.Int64) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := io.Copy(io.Discard, request.Body); err == nil && requestCount.Add(1) <= faultCount {
			fault(writer, request)
		} else if request.Method == http.MethodGet {
			_, _ = io.WriteString(writer, listing) // The client may have left.
		}
	}))
	t.Cleanup(server.Close)
	location := &zephyrv1.BackupLocation{Url: "s3://backups", Endpoint: server.URL, Region: "test", AccessKeyId: "test", SecretAccessKey: "test"}
	files, err := OpenWithTimeout(location, timeout)
	require.NoError(t, err)
	return files, &requestCount
}

func TestCallsOutlastTransientFailures(t *testing.T) {
	calls := map[string]func(context.Context, Repository) (any, error){
		"write": func(ctx context.Context, files Repository) (any, error) {
			return nil, files.Write(ctx, "data/file", []byte("content"))
		},
		"delete": func(ctx context.Context, files Repository) (any, error) { return nil, files.Delete(ctx, "data/file") },
		"read":   func(ctx context.Context, files Repository) (any, error) { return files.Read(ctx, "data/file", nil) },
		"list":   func(ctx context.Context, files Repository) (any, error) { return files.List(ctx, "data") },
	}
	expected := map[string]any{"read": []byte(listing), "list": map[string]int64{"data/file": 7}}
	var runs []func()
	for faultName, test := range map[string]struct {
		count int64
		fault http.HandlerFunc
	}{
		"status 503":        {6, sendStatus(http.StatusServiceUnavailable)},
		"status 429":        {2, sendStatus(http.StatusTooManyRequests)},
		"closed connection": {6, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }},
		"truncated body":    {2, func(writer http.ResponseWriter, _ *http.Request) { sendHalfOfBody(writer) }},
		"no response":       {1, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }},
		"stalled body": {1, func(writer http.ResponseWriter, request *http.Request) {
			sendHalfOfBody(writer)
			<-request.Context().Done()
		}},
	} {
		for callName, call := range calls {
			files, _ := openFaultyBucket(t, 12*time.Second, test.count, test.fault)
			var result any
			failure := make(chan error, 1)
			go func() {
				var err error
				result, err = call(t.Context(), files)
				failure <- err
			}()
			runs = append(runs, func() {
				require.NoError(t, <-failure, "%s: %s", callName, faultName)
				require.Equal(t, expected[callName], result, "%s: %s", callName, faultName)
			})
		}
	}
	for _, checkRun := range runs {
		checkRun()
	}
}

func TestLastingFailureEndsWithTheTimeout(t *testing.T) {
	for _, fault := range []http.HandlerFunc{sendStatus(http.StatusServiceUnavailable), func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }} {
		files, _ := openFaultyBucket(t, 300*time.Millisecond, 1000, fault)
		_, err := files.Read(t.Context(), "data/file", nil)
		require.ErrorIs(t, err, ErrTransient)
	}
}

func TestRefusedCallIsNotRepeated(t *testing.T) {
	files, requestCount := openFaultyBucket(t, time.Hour, 1000, sendStatus(http.StatusForbidden))
	require.Error(t, files.Write(t.Context(), "data/file", nil))
	require.EqualValues(t, 1, requestCount.Load())
}
