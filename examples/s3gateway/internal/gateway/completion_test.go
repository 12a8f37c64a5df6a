package gateway_test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// uploadModel is the sequential specification of one key and its upload, whose only part is "uploaded".
type uploadModel struct {
	hasEnded, isPartReplaced bool
	// object is empty for a missing key.
	object string
}

// uploadOperation is an S3 call and its specification. Both return the error code.
type uploadOperation struct {
	name  string
	call  func(context.Context, *s3.Client, s3.CompleteMultipartUploadInput) string
	apply func(*uploadModel) string
}

func newCompleteOperation(name string, ifNoneMatch *string) uploadOperation {
	return uploadOperation{name, func(ctx context.Context, gateway *s3.Client, input s3.CompleteMultipartUploadInput) string {
		input.IfNoneMatch = ifNoneMatch
		return getErrorCode(gateway.CompleteMultipartUpload(ctx, &input))
	}, func(model *uploadModel) string {
		switch {
		case model.hasEnded:
			return "NoSuchUpload"
		case model.isPartReplaced:
			return "InvalidPart"
		case ifNoneMatch != nil && model.object != "":
			return "PreconditionFailed"
		}
		model.hasEnded, model.object = true, "uploaded"
		return ""
	}}
}

var (
	completeOperation         = newCompleteOperation("complete", nil)
	completeIfAbsentOperation = newCompleteOperation("complete-if-absent", new("*"))

	abortOperation = uploadOperation{"abort", func(ctx context.Context, gateway *s3.Client, input s3.CompleteMultipartUploadInput) string {
		return getErrorCode(gateway.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: input.Bucket, Key: input.Key, UploadId: input.UploadId}))
	}, func(model *uploadModel) string {
		if model.hasEnded {
			return "NoSuchUpload"
		}
		model.hasEnded = true
		return ""
	}}

	replacePartOperation = uploadOperation{"replace-part", func(ctx context.Context, gateway *s3.Client, input s3.CompleteMultipartUploadInput) string {
		return getErrorCode(gateway.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: input.Bucket, Key: input.Key, UploadId: input.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("replaced"),
		}))
	}, func(model *uploadModel) string {
		if model.hasEnded {
			return "NoSuchUpload"
		}
		model.isPartReplaced = true
		return ""
	}}

	putOperation = uploadOperation{"put", func(ctx context.Context, gateway *s3.Client, input s3.CompleteMultipartUploadInput) string {
		return getErrorCode(gateway.PutObject(ctx, &s3.PutObjectInput{Bucket: input.Bucket, Key: input.Key, Body: strings.NewReader("put")}))
	}, func(model *uploadModel) string {
		model.object = "put"
		return ""
	}}
)

// unknownOutcome is the code of a call whose gateway has crashed. The call may have had its effect.
const unknownOutcome = "ServiceUnavailable"

type uploadCall struct {
	operation uploadOperation
	code      string
}

// isLinearizable reports whether some order of the concurrent calls explains their codes and the final state.
func isLinearizable(model uploadModel, calls []uploadCall, hasEnded bool, object string) bool {
	if len(calls) == 0 {
		return model.hasEnded == hasEnded && model.object == object
	}
	for index, call := range calls {
		next, remaining := model, slices.Delete(slices.Clone(calls), index, index+1)
		code := call.operation.apply(&next)
		if (code == call.code || call.code == unknownOutcome) && isLinearizable(next, remaining, hasEnded, object) ||
			call.code == unknownOutcome && isLinearizable(model, remaining, hasEnded, object) {
			return true
		}
	}
	return false
}

// requireLinearizable aborts the upload to learn whether it has ended, and reads and deletes the object.
func (f *fixture) requireLinearizable(input *s3.CompleteMultipartUploadInput, calls ...uploadCall) {
	f.t.Helper()
	ctx := f.t.Context()
	abortCode := abortOperation.call(ctx, f.second, *input)
	require.Contains(f.t, []string{"", "NoSuchUpload"}, abortCode)
	var object string
	if output, err := f.second.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: input.Key}); err == nil {
		object = readBody(f.t, output)
	} else {
		require.Equal(f.t, "NoSuchKey", getErrorCode(nil, err))
	}
	var history []string
	for _, call := range calls {
		history = append(history, call.operation.name+": "+call.code)
	}
	require.True(f.t, isLinearizable(uploadModel{}, calls, abortCode != "", object),
		"key %s: calls %q, final abort %q, object %q", *input.Key, history, abortCode, object)
	require.Empty(f.t, getErrorCode(f.second.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: input.Key})))
}

// interruptibleGateway runs a function before a chosen metadata call.
type interruptibleGateway struct {
	*s3.Client
	beforeCall atomic.Pointer[func() error]
}

func (f *fixture) startInterruptibleGateway() *interruptibleGateway {
	gateway := &interruptibleGateway{}
	gateway.beforeCall.Store(new(func() error { return nil }))
	gateway.Client = f.startGateway(interceptedMetadata{beforeCall: func() error { return (*gateway.beforeCall.Load())() }})
	return gateway
}

// interruptAt runs interrupt before the call with callIndex, counted from now. With isCrash, that
// call and all later ones fail. The result becomes true once the call is reached.
func (g *interruptibleGateway) interruptAt(callIndex int64, isCrash bool, interrupt func()) *atomic.Bool {
	var callCount atomic.Int64
	var isReached atomic.Bool
	g.beforeCall.Store(new(func() error {
		if callCount.Add(1)-1 == callIndex {
			interrupt()
			isReached.Store(true)
		}
		if isCrash && isReached.Load() {
			return client.ErrUnavailable
		}
		return nil
	}))
	return &isReached
}

// Each operation is interrupted before each of its metadata calls by each other operation, and then
// continues or crashes.
func TestEveryInterleavingOfUploadOperationsIsLinearizable(t *testing.T) {
	f := newFixture(t)
	gateway := f.startInterruptibleGateway()
	operations := []uploadOperation{completeOperation, completeIfAbsentOperation, abortOperation, replacePartOperation, putOperation}
	for _, isCrash := range []bool{false, true} {
		for _, outer := range operations[:4] {
			for _, inner := range operations {
				f.testInterleavings(gateway, outer, inner, isCrash)
			}
		}
		if isCrash {
			f.collectAfterCrash()
		}
		require.Empty(t, f.listBlobs())
	}
}

func (f *fixture) testInterleavings(gateway *interruptibleGateway, outer, inner uploadOperation, isCrash bool) {
	for callIndex := int64(0); ; callIndex++ {
		input := f.uploadParts(fmt.Sprint(outer.name, "/", inner.name, "/", callIndex, "/", isCrash), "uploaded")
		innerCodes := make(chan string, 1)
		isReached := gateway.interruptAt(callIndex, isCrash, func() { innerCodes <- inner.call(f.t.Context(), f.first, *input) })
		outerCall := uploadCall{outer, outer.call(f.t.Context(), gateway.Client, *input)}
		if !isReached.Load() {
			require.Greater(f.t, callIndex, int64(3))
			f.requireLinearizable(input, outerCall)
			return
		}
		require.True(f.t, isCrash || outerCall.code != unknownOutcome)
		f.requireLinearizable(input, outerCall, uploadCall{inner, <-innerCodes})
	}
}

func TestConcurrentUploadOperationsAreLinearizable(t *testing.T) {
	f := newFixture(t)
	for round := range 100 {
		input := f.uploadParts(fmt.Sprint(round), "uploaded")
		calls := []uploadCall{{operation: completeOperation}, {operation: completeIfAbsentOperation}}
		calls = append(calls, uploadCall{operation: []uploadOperation{abortOperation, replacePartOperation, putOperation}[round%3]})
		var callers sync.WaitGroup
		for index := range calls {
			callers.Go(func() {
				calls[index].code = calls[index].operation.call(t.Context(), []*s3.Client{f.first, f.second}[index%2], *input)
			})
		}
		callers.Wait()
		f.requireLinearizable(input, calls...)
	}
}

// crashCompletion completes an upload of key through a gateway that crashes after its claim or, with
// isObjectWritten, after the write of the object. The stored claim is backdated by claimAge.
func (f *fixture) crashCompletion(key string, isObjectWritten bool, claimAge time.Duration) *s3.CompleteMultipartUploadInput {
	input := f.uploadParts(key, "uploaded")
	var hasCrashed atomic.Bool
	gateway := f.startGateway(interceptedMetadata{
		beforeCall: func() error { return map[bool]error{true: client.ErrUnavailable}[hasCrashed.Load()] },
		beforePut: func(request *client.PutRequest) {
			state := request.UserMetadata[":state"]
			isClaim := strings.Contains(state, `"claim"`)
			if isClaim && claimAge > 0 {
				// Zephyr would have forgotten the request ID of a claim of this age.
				state = strings.Replace(state, `"request_id":"`, `"request_id":"forgotten-`, 1)
				request.UserMetadata[":state"] = regexp.MustCompile(`"first_sent_at":"[^"]+"`).
					ReplaceAllString(state, fmt.Sprintf(`"first_sent_at":%q`, time.Now().Add(-claimAge).Format(time.RFC3339)))
			}
			hasCrashed.Store(request.Key == key || isClaim && !isObjectWritten)
		},
	})
	require.Equal(f.t, unknownOutcome, completeOperation.call(f.t.Context(), gateway, *input))
	return input
}

func TestRecoveryDoesNotRepeatWriteOfObject(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	for _, claimAge := range []time.Duration{0, time.Hour} {
		input := f.crashCompletion(fmt.Sprint("overwritten", claimAge), true, claimAge)
		require.Equal(t, "uploaded", f.readObject(*input.Key))
		f.putObject(*input.Key, "later")
		require.Equal(t, "NoSuchUpload", completeOperation.call(ctx, f.first, *input))
		require.Equal(t, "later", f.readObject(*input.Key))
	}
	input := f.crashCompletion("deleted", true, 0)
	require.Empty(t, getErrorCode(f.first.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: input.Key})))
	require.Equal(t, "NoSuchUpload", completeOperation.call(ctx, f.first, *input))
	require.Equal(t, "NoSuchKey", getErrorCode(f.first.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: input.Key})))
}

func TestOldClaimIsResolvedByObject(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	written := f.crashCompletion("written", true, time.Hour)
	expired := f.crashCompletion("expired", false, time.Hour)
	// Zephyr refuses this write, but a store with another clock might still accept it.
	unresolved := f.crashCompletion("unresolved", false, time.Minute)

	f.collectAfterCrash()
	listed, err := f.first.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})
	require.NoError(t, err)
	require.Len(t, listed.Uploads, 2)

	require.Equal(t, "NoSuchUpload", abortOperation.call(ctx, f.first, *written))
	require.Equal(t, unknownOutcome, abortOperation.call(ctx, f.first, *unresolved))
	require.Empty(t, completeOperation.call(ctx, f.first, *expired))
	require.Equal(t, "uploaded", f.readObject("written"))
	require.Equal(t, "uploaded", f.readObject("expired"))
}

// A part is visible before its UploadPart call has advanced the upload's version. A completion that
// is refused because of it must also stop the completions that have already compared the parts.
func TestRefusalForReplacedPartHoldsForOtherCompletions(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	completer := f.startInterruptibleGateway()
	uploader := f.startGateway(interceptedMetadata{afterPut: func(request client.PutRequest, err error) error {
		if strings.HasSuffix(request.Bucket, "_parts") {
			return client.ErrUnavailable
		}
		return err
	}})
	for callIndex := int64(0); ; callIndex++ {
		input := f.uploadParts(fmt.Sprint(callIndex), "uploaded")
		innerCalls := make(chan uploadCall, 2)
		isReached := completer.interruptAt(callIndex, false, func() {
			innerCalls <- uploadCall{replacePartOperation, replacePartOperation.call(ctx, uploader, *input)}
			innerCalls <- uploadCall{completeOperation, completeOperation.call(ctx, f.first, *input)}
		})
		outerCall := uploadCall{completeOperation, completeOperation.call(ctx, completer.Client, *input)}
		if !isReached.Load() {
			require.Positive(t, callIndex)
			return
		}
		f.requireLinearizable(input, outerCall, <-innerCalls, <-innerCalls)
	}
}

func TestClaimedUploadIsListedAndAbortedWhilePutsAreRefused(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	metadata := interceptedMetadata{putErr: client.ErrResourceExhausted}
	gateway := f.startGateway(metadata)
	for _, claimAge := range []time.Duration{0, time.Hour} {
		written, claimed := f.crashCompletion("written", true, claimAge), f.crashCompletion("claimed", false, claimAge)
		require.Equal(t, "NoSuchUpload", abortOperation.call(ctx, gateway, *written))
		require.Equal(t, "uploaded", f.readObject("written"))

		listed, err := gateway.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})
		require.NoError(t, err)
		require.Len(t, listed.Uploads, 1)
		err = f.openCatalog(metadata).ResolveIntents(ctx, time.Now().Add(2*catalog.IntentLifetime))
		require.ErrorIs(t, err, client.ErrResourceExhausted, "the blob must outlast its claim")

		require.Empty(t, abortOperation.call(ctx, gateway, *claimed))
		require.Equal(t, "NoSuchUpload", completeOperation.call(ctx, f.first, *claimed))
		require.Equal(t, []string{"written"}, f.listV2("", "", 1000))
	}
	f.collectAfterCrash()
	require.Len(t, f.listBlobs(), 1)
}

func TestAbortWithoutPutsIsLinearizableWithACompletion(t *testing.T) {
	f := newFixture(t)
	gateway, abort := f.startGateway(interceptedMetadata{putErr: client.ErrResourceExhausted}), abortOperation
	abort.call = func(ctx context.Context, _ *s3.Client, input s3.CompleteMultipartUploadInput) string {
		return abortOperation.call(ctx, gateway, input)
	}
	f.testInterleavings(f.startInterruptibleGateway(), completeOperation, abort, false)
	require.Empty(t, f.listBlobs())
}
