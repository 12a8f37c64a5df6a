package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/test/versioncheck"
)

const (
	versionedBucket    = "versions"
	versionClientCount = 4
	versionThinkTime   = 20 * time.Millisecond
	// A write is repeated for up to versionRetryPeriod, which is within its retry window.
	versionRetryPeriod = 20 * time.Second
	// A restore is compared with the last restoredRoundCount rounds that had begun at the end of its backup.
	restoredRoundCount = 4
)

var versionedSuffixes = []string{"a", "b/x", "b/y", "c"}

// versionLane is a group of clients that make calls on version histories, half of the writes and gets in a Batch. Each
// round has new keys, and every second one also has attachments, scans and writes without versioning.
type versionLane struct {
	*environment
	mutex  sync.Mutex
	rounds []*versioncheck.Recorder
}

// runRounds records and checks rounds, from cluster version 5 on, until ctx ends.
func (l *versionLane) runRounds(ctx context.Context, random *rand.Rand) {
	for number := 0; ctx.Err() == nil; number++ {
		if !l.hasVersion(clusterversion.V5) {
			sleepFor(ctx, pollInterval)
			continue
		}
		var keys []string
		prefix := fmt.Sprintf("%06d/", number)
		for _, suffix := range versionedSuffixes {
			keys = append(keys, prefix+suffix)
		}
		round := versioncheck.NewRecorder(versionedBucket, keys)
		round.StartsBeforeVersion6 = !l.hasVersion(clusterversion.V6)
		round.HasAttachments = number%2 == 1
		l.mutex.Lock()
		l.rounds = append(l.rounds, round)
		l.mutex.Unlock()
		roundContext, cancel := context.WithTimeout(ctx, roundDuration)
		var clients sync.WaitGroup
		for range versionClientCount {
			s := versionSession{l.environment, round, prefix, forkRandom(random)}
			clients.Go(func() {
				for ; roundContext.Err() == nil; sleepFor(roundContext, pickDuration(s.random, 2*versionThinkTime)) {
					s.runCall()
				}
			})
		}
		for ; roundContext.Err() == nil; sleepFor(roundContext, pickDuration(random, roundDuration)) {
			_, _ = callAdmin(l.pickAdmin().Split, &zephyrv1.SplitRequest{Bucket: versionedBucket, Key: pickElement(random, keys)})
		}
		clients.Wait()
		cancel()
		l.checkRound(round, versionSession{environment: l.environment, random: random}.pickService, nil)
		l.report.addCount(groupOperations, "calls on versions", round.CountOperations())
	}
}

// listRecentRounds returns the rounds that a backup which ends now is compared with.
func (l *versionLane) listRecentRounds() []*versioncheck.Recorder {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.rounds[max(0, len(l.rounds)-restoredRoundCount):]
}

// checkRound reads all histories of round, and checks it. If backup is not nil, the services are those of its restore.
func (l *versionLane) checkRound(round *versioncheck.Recorder, pickService func() zephyrv1connect.MetadataServiceClient, backup *interval) {
	for _, key := range round.Keys {
		var entries []*zephyrv1.VersionEntry
		var attachments []*zephyrv1.Attachment
		start := readClock()
		if err := waitUntil(progressTimeout, func() (err error) {
			entries, err = listVersions(pickService, &zephyrv1.ListVersionsRequest{Bucket: round.Bucket, Prefix: key})
			if err == nil {
				attachments, err = listAttachments(pickService, &zephyrv1.ListAttachmentsRequest{Bucket: round.Bucket, Key: key})
			}
			return err
		}); err != nil {
			l.report.addFindings(newFinding(promiseProgress, "list the versions of %s: %v", key, err))
			return
		}
		if backup == nil {
			call := versioncheck.Interval{Start: int64(start), End: int64(readClock())}
			round.RecordHistory(key, entries, call)
			round.RecordAttachments(key, attachments, call)
			continue
		}
		round.RecordState(key, entries, attachments, versioncheck.Interval{Start: int64(backup.start), End: int64(backup.end)})
		l.report.addCount(groupProbes, "restored versions", len(entries))
		l.report.addCount(groupProbes, "restored attachments", len(attachments))
		if slices.ContainsFunc(entries, func(entry *zephyrv1.VersionEntry) bool { return entry.Object.IsVersioned }) {
			l.checkUnversionedDelete(pickService(), round.Bucket, key)
		}
	}
	if err := round.Check(); err != nil {
		l.report.addFindings(finding{promise: promiseHistory, summary: fmt.Sprintf("%.120q, with the backup %v", err, backup), details: err.Error()})
	}
}

// checkUnversionedDelete requires that a restored range knows which of its keys have versions, as key does.
func (l *versionLane) checkUnversionedDelete(restored service, bucket, key string) {
	if _, err := callMetadata(restored.Delete, &zephyrv1.DeleteRequest{Bucket: bucket, Key: key}); err == nil {
		l.report.addFindings(newFinding(promiseHistory, "after a restore, a Delete without versioning of %s has succeeded", key))
	}
}

// versionSession is one client in one round.
type versionSession struct {
	*environment
	round  *versioncheck.Recorder
	prefix string
	random *rand.Rand
}

func (s versionSession) pickService() zephyrv1connect.MetadataServiceClient {
	return s.pickHTTPEndpoint(s.random).(httpEndpoint).pickService(s.random)
}

func newPlainService(address string) zephyrv1connect.MetadataServiceClient {
	return zephyrv1connect.NewMetadataServiceClient(http.DefaultClient, "http://"+address)
}

func callMetadata[Request, Response any](
	method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	response, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func listVersions(pickService func() zephyrv1connect.MetadataServiceClient, request *zephyrv1.ListVersionsRequest) (entries []*zephyrv1.VersionEntry, _ error) {
	for {
		page, err := callMetadata(pickService().ListVersions, request)
		if err != nil {
			return nil, err
		}
		if entries, request.PageToken = append(entries, page.Versions...), page.NextPageToken; request.PageToken == "" {
			return entries, nil
		}
	}
}

func (s versionSession) runCall() {
	start, key := int64(readClock()), pickElement(s.random, s.round.Keys)
	getInterval := func() versioncheck.Interval { return versioncheck.Interval{Start: start, End: int64(readClock())} }
	var err error
	var entries []*zephyrv1.VersionEntry
	switch choice := s.random.IntN(10); {
	case s.round.HasAttachments && s.random.IntN(5) < 2:
		err = s.runAttachmentCallOrScan(key, getInterval)
	case choice < 5:
		s.runWrites(shuffleCopy(s.random, s.round.Keys)[:pickElement(s.random, []int{1, 1, 2, 3})])
	case choice < 8:
		var response *zephyrv1.GetVersionResponse
		read := s.round.NewRead(s.random, key)
		if response, err = callMetadata(s.pickService().GetVersion, read.Request); err == nil || connect.CodeOf(err) == connect.CodeNotFound {
			s.round.RecordRead(read, response, getInterval())
		}
	case choice < 9:
		if entries, err = listVersions(s.pickService, &zephyrv1.ListVersionsRequest{Bucket: s.round.Bucket, Prefix: key}); err == nil {
			s.round.RecordHistory(key, entries, getInterval())
		}
	default:
		if entries, err = listVersions(s.pickService, &zephyrv1.ListVersionsRequest{Bucket: s.round.Bucket, Prefix: s.prefix, MaxKeys: 1 + s.random.Int32N(8)}); err == nil {
			s.round.RecordListing(entries, getInterval())
		}
	}
	if err != nil {
		s.isDefinite(convertToBatchError(err))
	}
}

// runWrites writes each of keys, and repeats the writes of unknown outcome. Several share a Batch, with a get.
func (s versionSession) runWrites(keys []string) {
	var writes []*versioncheck.Write
	for _, key := range keys {
		writes = append(writes, s.round.StartWrite(s.random, key, int64(readClock()), time.Now()))
	}
	for deadline := readClock() + versionRetryPeriod; readClock() < deadline; time.Sleep(pollInterval) {
		var results []*zephyrv1.BatchResult
		if len(keys) == 1 {
			results = []*zephyrv1.BatchResult{sendOperation(s.pickService(), writes[0].Request)}
		} else {
			results = s.sendBatch(writes)
		}
		for index, result := range slices.Backward(results) {
			if s.isDefinite(result.GetError()) {
				s.round.FinishWrite(writes[index], result, int64(readClock()))
				writes = slices.Delete(writes, index, index+1)
			}
		}
		if len(writes) == 0 {
			return
		}
	}
}

// sendBatch returns the results of writes, or none if the whole call has failed.
func (s versionSession) sendBatch(writes []*versioncheck.Write) []*zephyrv1.BatchResult {
	get, start := &zephyrv1.GetRequest{Bucket: s.round.Bucket, Key: pickElement(s.random, s.round.Keys)}, readClock()
	request := &zephyrv1.BatchRequest{Operations: []*zephyrv1.BatchOperation{{Request: &zephyrv1.BatchOperation_Get{Get: get}}}}
	for _, write := range writes {
		request.Operations = append(request.Operations, write.Request)
	}
	response, err := callMetadata(s.pickService().Batch, request)
	if err != nil {
		s.isDefinite(convertToBatchError(err))
		return nil
	}
	s.report.addCount(groupOperations, "batch", 1)
	if result := response.Results[0]; s.isDefinite(result.GetError()) {
		s.round.RecordGet(get.Key, result.GetGet().GetObject(), versioncheck.Interval{Start: int64(start), End: int64(readClock())})
	}
	return response.Results[1:]
}

// sendOperation makes a write as a call of its own.
func sendOperation(service zephyrv1connect.MetadataServiceClient, operation *zephyrv1.BatchOperation) *zephyrv1.BatchResult {
	var err error
	result := &zephyrv1.BatchResult{}
	switch request := operation.Request.(type) {
	case *zephyrv1.BatchOperation_Put:
		response := &zephyrv1.BatchResult_Put{}
		response.Put, err = callMetadata(service.Put, request.Put)
		result.Response = response
	case *zephyrv1.BatchOperation_Delete:
		response := &zephyrv1.BatchResult_Delete{}
		response.Delete, err = callMetadata(service.Delete, request.Delete)
		result.Response = response
	case *zephyrv1.BatchOperation_Update:
		response := &zephyrv1.BatchResult_Update{}
		response.Update, err = callMetadata(service.Update, request.Update)
		result.Response = response
	case *zephyrv1.BatchOperation_DeleteVersion:
		response := &zephyrv1.BatchResult_DeleteVersion{}
		response.DeleteVersion, err = callMetadata(service.DeleteVersion, request.DeleteVersion)
		result.Response = response
	}
	if err != nil {
		result.Response = &zephyrv1.BatchResult_Error{Error: convertToBatchError(err)}
	}
	return result
}

func convertToBatchError(err error) *zephyrv1.BatchError {
	if !connect.IsWireError(err) {
		return &zephyrv1.BatchError{Code: string(codeNoResponse), Message: err.Error()}
	}
	failure, _ := errors.AsType[*connect.Error](err)
	return &zephyrv1.BatchError{Code: failure.Code().String(), Message: failure.Message()}
}

// isDefinite reports whether failure, which may be nil, tells the outcome of its call. Any other must be retryable.
func (s versionSession) isDefinite(failure *zephyrv1.BatchError) bool {
	if failure == nil || failure.Code == connect.CodeNotFound.String() || failure.Code == connect.CodeFailedPrecondition.String() {
		return true
	}
	if !code(failure.Code).isRetryable() {
		s.report.addFindings(newFinding(promiseRetryableErrors, "a call on the versions of %s got %v", s.prefix, failure))
	}
	return false
}
