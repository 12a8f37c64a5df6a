package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

const ownerThinkTime = 10 * time.Millisecond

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
	// lastWrite is for the details of a finding.
	lastWrite *zephyrv1.BatchOperation
}

func newBucketOwner(e *environment, bucket string, random *rand.Rand) *bucketOwner {
	return &bucketOwner{
		environment: e, random: random, bucket: bucket, objects: map[string]*zephyrv1.Object{}, earlierObjects: map[string]*zephyrv1.Object{},
		attachmentLocations: map[string]string{}, changes: map[string][]*zephyrv1.Change{}, garbage: map[string]*zephyrv1.Object{},
	}
}

func (o *bucketOwner) newViolation(violated promise, format string, arguments ...any) error {
	f := newFinding(violated, "%s: %s", o.bucket, fmt.Sprintf(format, arguments...))
	f.details = fmt.Sprintf("at %v\nlast write: %v\nobjects: %v\nchanges: %v\ngarbage: %v", readClock(), o.lastWrite, o.objects, o.changes, o.garbage)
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

func (o *bucketOwner) pickService() service {
	return o.pickHTTPEndpoint(o.random).(httpEndpoint).pickService(o.random)
}

// writeKey makes a random write, and reads its key. Without a response in the retry window, that read tells the outcome.
func (o *bucketOwner) writeKey() error {
	key, firstSentAt := pickElement(o.random, ownedKeys), time.Now()
	w := o.buildWrite(key, timestamppb.New(firstSentAt))
	o.lastWrite = w.operation
	var result *zephyrv1.BatchResult
	for result == nil && time.Since(firstSentAt) < retryWindow {
		if result = sendOperation(o.pickService(), w.operation); code(result.GetError().GetCode()).isRetryable() {
			result = nil
			time.Sleep(retryDelay)
		}
	}
	read, err := repeatCall(o.pickService, &zephyrv1.GetRequest{Bucket: o.bucket, Key: key}, service.Get)
	if err != nil || result == nil && proto.Equal(read.GetObject(), o.objects[key]) {
		return err
	}
	return o.checkWrite(w, result, read.GetObject())
}
