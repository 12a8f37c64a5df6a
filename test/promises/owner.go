package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
)

const ownerThinkTime = 10 * time.Millisecond

// maxLateWriteMargins bound how long before the end of its retry window a late write is sent.
var maxLateWriteMargins = []time.Duration{10 * time.Millisecond, 50 * time.Millisecond, 250 * time.Millisecond}

var ownedKeys = []string{"a", "b/x", "b/y", "c", "d", "e"}

// bucketOwner is the only client of its bucket, and makes one call at a time. So it knows every field of every
// result in advance, except for the numbers and times that a write assigns.
type bucketOwner struct {
	*environment
	random *rand.Rand
	bucket string
	// objects has the current objects by key, and earlierObjects an earlier one of each.
	objects, earlierObjects map[string]*zephyrv1.Object
	// attachmentLocations has the location of the one attachment of each key.
	attachmentLocations map[string]string
	// changes has the unacknowledged changes by key, without their revisions.
	changes map[string][]*zephyrv1.Change
	// garbage has the unacknowledged entries by location. That of an attachment has no revision.
	garbage map[string]*zephyrv1.Object
	// lastWrite describes that write, for findings.
	lastWrite string
}

func newBucketOwner(e *environment, bucket string, random *rand.Rand) *bucketOwner {
	return &bucketOwner{
		environment: e, random: random, bucket: bucket, objects: map[string]*zephyrv1.Object{}, earlierObjects: map[string]*zephyrv1.Object{},
		attachmentLocations: map[string]string{}, changes: map[string][]*zephyrv1.Change{}, garbage: map[string]*zephyrv1.Object{},
	}
}

// violationError ends an owner, whose model is no longer valid.
type violationError struct{ finding }

func (v violationError) Error() string { return v.summary }

func (o *bucketOwner) newViolation(violated promise, format string, arguments ...any) error {
	f := newFinding(violated, "%s: %s", o.bucket, fmt.Sprintf(format, arguments...))
	f.details = fmt.Sprintf("at %v\nlast write: %s\nobjects: %v\nchanges: %v\ngarbage: %v", readClock(), o.lastWrite, o.objects, o.changes, o.garbage)
	return violationError{f}
}

// runSteps runs until ctx ends or a step fails.
func (o *bucketOwner) runSteps(ctx context.Context) {
	steps := []func() error{o.writeKey, o.writeKey, o.writeKey, o.writeKey, o.writeKey, o.writeKey, o.scanBucket, o.collectGarbage, o.consumeChanges}
	for ; ctx.Err() == nil; sleepFor(ctx, pickDuration(o.random, 2*ownerThinkTime)) {
		if o.random.IntN(100) == 0 {
			_, _ = callAdmin(o.pickAdmin().Split, &zephyrv1.SplitRequest{Bucket: o.bucket, Key: pickElement(o.random, ownedKeys)})
		}
		if err := pickElement(o.random, steps)(); err != nil {
			violation, isViolation := errors.AsType[violationError](err)
			if !isViolation {
				violation.finding = newFinding(promiseProgress, "%s: %v", o.bucket, err)
			}
			o.report.addFindings(violation.finding)
			return
		}
		o.report.addCount(groupOperations, "step of an owner", 1)
	}
}

func (o *bucketOwner) pickService() zephyrv1connect.MetadataServiceClient {
	return o.pickHTTPEndpoint(o.random).(httpEndpoint).pickService(o.random)
}

// repeatCall sends request through random endpoints until it gets a response, which is nil for not_found.
func repeatCall[Request, Response any](
	o *bucketOwner, request *Request,
	method func(zephyrv1connect.MetadataServiceClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
) (response *Response, err error) {
	timeoutError := waitUntil(progressTimeout, func() error {
		response, err = callMetadata(func(ctx context.Context, r *connect.Request[Request]) (*connect.Response[Response], error) {
			return method(o.pickService(), ctx, r)
		}, request)
		if err != nil && code(convertToBatchError(err).Code).isRetryable() {
			return err
		}
		return nil
	})
	if timeoutError != nil || err == nil || connect.CodeOf(err) == connect.CodeNotFound {
		return response, timeoutError
	}
	return nil, o.newViolation(promiseRetryableErrors, "%v got %v", request, err)
}

func (o *bucketOwner) getObject(key string) (*zephyrv1.Object, error) {
	response, err := repeatCall(o, &zephyrv1.GetRequest{Bucket: o.bucket, Key: key}, service.Get)
	return response.GetObject(), err
}

// writeKey makes a random write, and reads its key. One write in eight is late: it is sent once, just before its retry
// window ends, and only the read after that end tells its outcome.
func (o *bucketOwner) writeKey() error {
	key, firstSentAt := pickElement(o.random, ownedKeys), time.Now()
	isLate := o.random.IntN(8) == 0
	if isLate {
		firstSentAt = firstSentAt.Add(pickDuration(o.random, pickElement(o.random, maxLateWriteMargins)) - retryWindow)
	}
	w := o.buildWrite(key, timestamppb.New(firstSentAt))
	o.lastWrite = fmt.Sprintf("%v, late %t", w.operation, isLate)
	var result *zephyrv1.BatchResult
	results := make(chan *zephyrv1.BatchResult, 1)
	if isLate {
		target := o.pickService()
		go func() { results <- sendOperation(target, w.operation) }()
	}
	for !isLate && result == nil && time.Since(firstSentAt) < retryWindow {
		if result = sendOperation(o.pickService(), w.operation); code(result.GetError().GetCode()).isRetryable() {
			result = nil
			time.Sleep(retryDelay)
		}
	}
	if result == nil {
		time.Sleep(time.Until(firstSentAt.Add(retryWindow)))
	}
	stored, err := o.getObject(key)
	if err != nil {
		return err
	}
	hasChanged := !proto.Equal(stored, o.objects[key])
	if result == nil {
		o.report.addCount(groupProbes, fmt.Sprintf("outcomes settled by a read as applied=%t", hasChanged), 1)
	}
	if isLate {
		// The attempt has ended, and must not have changed what the read has told.
		if result = <-results; code(result.GetError().GetCode()).isRetryable() {
			result = nil
		}
		if again, err := o.getObject(key); err != nil {
			return err
		} else if !proto.Equal(again, stored) {
			return o.newViolation(promiseSettled, "%s was read as %v after the window of a write, and then as %v", key, stored, again)
		}
	}
	if result == nil && !hasChanged {
		return nil
	}
	return o.checkWrite(w, result, stored)
}
