package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// uploadModel is the sequential specification of one key and its upload, whose only part is "uploaded".
type uploadModel struct {
	hasEnded, isCompleted, isPartReplaced bool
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
		case model.isCompleted:
			return ""
		case model.hasEnded:
			return "NoSuchUpload"
		case model.isPartReplaced:
			return "InvalidPart"
		case ifNoneMatch != nil && model.object != "":
			return "PreconditionFailed"
		}
		model.hasEnded, model.isCompleted, model.object = true, true, "uploaded"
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
			require.Greater(f.t, callIndex, int64(2))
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

func TestRepeatedCompletionReturnsTheFirstResultAndChangesNothing(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.setVersioning(types.BucketVersioningStatusEnabled)
	input := f.uploadWithChecksums(types.ChecksumAlgorithmSha256, "")
	first, err := f.first.CompleteMultipartUpload(ctx, &input)
	require.NoError(t, err)
	f.putObject("key", "later")
	repeated, err := f.second.CompleteMultipartUpload(ctx, &input)
	require.NoError(t, err)
	require.Equal(t, []*string{first.ETag, first.VersionId, first.ChecksumSHA256}, []*string{repeated.ETag, repeated.VersionId, repeated.ChecksumSHA256})
	require.Equal(t, "later", f.readObject("key"))
	require.Len(t, f.listVersions(1000), 3)

	other := input
	other.MultipartUpload = &types.CompletedMultipartUpload{Parts: input.MultipartUpload.Parts[:1]}
	require.Equal(t, "NoSuchUpload", completeOperation.call(ctx, f.first, other))
	f.collectAfterCrash()
	require.Equal(t, "NoSuchUpload", completeOperation.call(ctx, f.first, input), "the result has expired")
}

// A store at its disk reserve refuses puts, and only deletions and the collector free its space.
func TestUploadsAreListedAndBytesAreFreedWhilePutsAreRefused(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.putObject("key", "body")
	input, metadata := f.uploadParts("key", "uploaded"), interceptedMetadata{beforeCall: refusePuts}
	f.first, f.collector = f.startGateway(metadata), f.openCatalog(metadata)
	require.Equal(t, "SlowDown", completeOperation.call(ctx, f.first, *input))
	ids, _ := f.listUploads(s3.ListMultipartUploadsInput{}, func(types.MultipartUpload) {})
	require.Len(t, ids, 1)
	require.Empty(t, getErrorCode(f.first.ListParts(ctx, &s3.ListPartsInput{Bucket: f.bucket, Key: input.Key, UploadId: input.UploadId})))
	require.Empty(t, abortOperation.call(ctx, f.first, *input))
	f.deleteObject("key")
	require.Empty(t, f.listBlobs())
}
