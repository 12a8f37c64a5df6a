package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 2 * time.Second
)

// timeouts limit the retries of a call, and the time for which its first attempt may move no byte.
type timeouts struct{ timeout, idleTimeout time.Duration }

// ErrTransient marks the failure of a call that may succeed later.
var ErrTransient = errors.New("every attempt has failed")

var errStalled = errors.New("the server has neither accepted nor sent a byte")

// callWithRetries repeats call while it fails in a transient way, for b.timeout. That ends no transfer which is
// advancing, because the files have any size. call must pass its option to the SDK.
func (b *bucket) callWithRetries(ctx context.Context, call func(ctx context.Context, option func(*s3.Options)) error) error {
	deadline, idleTimeout := time.Now().Add(b.timeout), b.idleTimeout
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		attemptContext, cancel := context.WithCancelCause(ctx)
		attempt := &watchedAttempt{idleTimeout: idleTimeout, timer: time.AfterFunc(idleTimeout, func() { cancel(errStalled) })}
		err := call(attemptContext, func(options *s3.Options) { options.HTTPClient = attempt })
		attempt.timer.Stop()
		cancel(nil)
		switch {
		case err == nil || ctx.Err() != nil:
			return err
		case errors.Is(context.Cause(attemptContext), errStalled):
			err, idleTimeout = fmt.Errorf("%w for %v", errStalled, idleTimeout), 2*idleTimeout // The server may be slow to answer.
		case !attempt.hasBrokenBody.Load() && !isTransient(err):
			return err
		}
		if time.Until(deadline) <= delay {
			return fmt.Errorf("%w for %v: %w", ErrTransient, b.timeout, err)
		}
		select {
		case <-ctx.Done():
			return errors.Join(err, context.Cause(ctx))
		case <-time.After(delay):
		}
		idleTimeout = min(idleTimeout, max(time.Until(deadline), b.idleTimeout))
	}
}

func isTransient(err error) bool {
	response, hasResponse := errors.AsType[*awshttp.ResponseError](err)
	return hasResponse && response.HTTPStatusCode() == http.StatusTooManyRequests || retry.IsErrorRetryables(retry.DefaultRetryables).IsErrorRetryable(err).Bool()
}

// watchedAttempt is the HTTP client of one attempt. It restarts timer whenever a body advances.
type watchedAttempt struct {
	timer         *time.Timer
	idleTimeout   time.Duration
	hasBrokenBody atomic.Bool
}

// Do implements s3.HTTPClient.
func (a *watchedAttempt) Do(request *http.Request) (*http.Response, error) {
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = watchedBody{request.Body, a}
	}
	a.timer.Reset(a.idleTimeout)
	response, err := httpClient.Do(request)
	if err == nil {
		response.Body = watchedBody{response.Body, a}
	}
	return response, err
}

type watchedBody struct {
	io.ReadCloser
	attempt *watchedAttempt
}

func (b watchedBody) Read(buffer []byte) (int, error) {
	b.attempt.timer.Reset(b.attempt.idleTimeout)
	count, err := b.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		b.attempt.hasBrokenBody.Store(true)
	}
	return count, err
}
