package gateway_test

import (
	"errors"
	"net/http/httptrace"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLongCompletionSendsItsHeadFirstAndItsOutcomeInTheBody(t *testing.T) {
	f := newFixture(t)
	f.putObject("existing", "old")
	var callers sync.WaitGroup
	startFunctions := map[string]func(){}
	for key, expectedCode := range map[string]string{"new": "", "existing": "PreconditionFailed"} {
		earlierPaths := f.listFiles()
		input, hasHead := f.uploadParts(key, ""), make(chan struct{})
		input.IfNoneMatch = new("*")
		// The completion cannot open this part until the pipe has a writer.
		partPath := slices.DeleteFunc(f.listFiles(), func(path string) bool { return slices.Contains(earlierPaths, path) })[0]
		require.NoError(t, errors.Join(os.Remove(partPath), syscall.Mkfifo(partPath, 0o600)))
		startFunctions[key] = func() {
			callers.Go(func() {
				select {
				case <-hasHead:
				case <-time.After(time.Minute):
					assert.Fail(t, "the client has received nothing during the completion")
				}
				pipe, err := os.OpenFile(partPath, os.O_RDWR, 0)
				assert.NoError(t, err)
				t.Cleanup(func() { assert.NoError(t, pipe.Close()) })
			})
			ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotFirstResponseByte: func() { close(hasHead) }})
			callers.Go(func() {
				output, err := f.first.CompleteMultipartUpload(ctx, input)
				if assert.Equal(t, expectedCode, getErrorCode(output, err)) && err == nil {
					assert.NotEmpty(t, output.ETag)
				}
			})
		}
	}
	for _, start := range startFunctions {
		start()
	}
	callers.Wait()
	require.Equal(t, []string{"existing", "new"}, f.listV2("", "", 1000))
	require.Equal(t, "old", f.readObject("existing"))
}
