package gateway_test

import (
	"net/http/httptrace"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
)

func TestLongCompletionSendsItsHeadFirstAndItsOutcomeInTheBody(t *testing.T) {
	f := newFixture(t)
	f.putObject("existing", "old")
	var callers sync.WaitGroup
	for key, expectedCode := range map[string]string{"new": "", "existing": "PreconditionFailed"} {
		input, hasHead := f.uploadParts(key, "uploaded"), make(chan struct{})
		input.IfNoneMatch = new("*")
		// The copy of a part starts with a Get of its record.
		gateway := f.startGateway(interceptedMetadata{afterGet: func(request client.GetRequest) {
			if !strings.HasSuffix(request.Bucket, "_parts") {
				return
			}
			select {
			case <-hasHead:
			case <-time.After(time.Minute):
				assert.Fail(t, "the client has received nothing during the copy")
			}
		}})
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotFirstResponseByte: func() { close(hasHead) }})
		callers.Go(func() {
			output, err := gateway.CompleteMultipartUpload(ctx, input)
			if assert.Equal(t, expectedCode, getErrorCode(output, err)) && err == nil {
				assert.NotEmpty(t, output.ETag)
			}
		})
	}
	callers.Wait()
	require.Equal(t, "uploaded", f.readObject("new"))
	require.Equal(t, "old", f.readObject("existing"))
}
