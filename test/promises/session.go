package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	readTimeout  = 700 * time.Millisecond
	writeTimeout = 2 * time.Second
	retryDelay   = 30 * time.Millisecond
	// retryWindow is the API's.
	retryWindow = 30 * time.Second
	// maxRetryAge is when a session leaves a write unresolved.
	maxRetryAge  = 25 * time.Second
	racerCount   = 3
	maxPageCount = 40
)

// session is one sequential client of a lane, for one round.
type session struct {
	lane   *lane
	round  *round
	random *rand.Rand
}

func (s *session) repeatOperation(ctx context.Context, runOperation func()) {
	for ctx.Err() == nil {
		runOperation()
		time.Sleep(pickDuration(s.random, 2*s.lane.meanThinkTime))
	}
}

func (s *session) pickEndpoint() endpoint {
	if s.random.Float64() < s.lane.httpShare {
		return s.lane.pickHTTPEndpoint(s.random)
	}
	return pickElement(s.random, s.lane.nativeEndpoints)
}

func (s *session) runReadOperation() {
	if s.random.IntN(8) == 0 {
		s.runListing()
	} else {
		s.runGet(s.random.IntN(len(s.round.keys)))
	}
}

func (s *session) runMixedOperation() {
	keyIndex := s.random.IntN(len(s.round.keys))
	switch choice := s.random.IntN(100); {
	case choice < 30:
		s.runReadOperation()
	case choice < 35:
		s.runRace(keyIndex)
	case choice < 36:
		request := s.buildWrite(keyIndex)
		request.firstSentAt, request.requiredCode = time.Now().Add(-retryWindow-time.Second), codeDeadlineExceeded
		s.runWrite(request)
	case choice < 37:
		request := s.buildWrite(keyIndex)
		request.firstSentAt, request.requiredCode = time.Time{}, codeInvalidArgument
		s.runWrite(request)
	default:
		w := s.runWrite(s.buildWrite(keyIndex))
		if w.findAnswer() != nil && choice < 39 {
			reuse := s.buildWrite(keyIndex)
			reuse.isDelete, reuse.requestID, reuse.firstSentAt, reuse.requiredCode = false, w.requestID, w.firstSentAt, codeInvalidArgument
			s.runWrite(reuse)
		}
		// A read through another cache right after an acknowledgement is the likeliest to be stale.
		if s.random.IntN(2) == 0 {
			s.runGet(keyIndex)
		}
	}
}

func (s *session) runGet(keyIndex int) {
	r := read{key: s.round.keys[keyIndex]}
	if r.call = callGet(s.pickEndpoint(), readTimeout, s.round.bucket, r.key); !r.code.isRetryable() {
		s.round.seenVersions[keyIndex].Store(r.object.version)
	}
	s.round.mutex.Lock()
	defer s.round.mutex.Unlock()
	s.round.reads = append(s.round.reads, r)
}

// runListing sends each page's request to an endpoint of its own.
func (s *session) runListing() {
	l := listing{listRequest: listRequest{
		bucket: s.round.bucket, prefix: s.round.prefix + pickElement(s.random, []string{"", "", "", "a", "m/"}),
		delimiter: pickElement(s.random, []string{"", "", "/", "/x"}), maxKeys: pickElement(s.random, []int{1, 3, 5, 1000, 1000}),
	}}
	if s.random.IntN(4) == 0 {
		l.startAfter = pickElement(s.random, s.round.keys)
	}
	for pageToken, failureCount := "", 0; failureCount < 2 && len(l.pages) < maxPageCount; {
		p := callList(s.pickEndpoint(), readTimeout, l.listRequest, pageToken)
		if l.pages = append(l.pages, p); p.code != codeOK {
			failureCount++
		} else if pageToken = p.nextPageToken; pageToken == "" {
			break
		}
	}
	s.round.mutex.Lock()
	defer s.round.mutex.Unlock()
	s.round.listings = append(s.round.listings, l)
}

func (s *session) buildWrite(keyIndex int) writeRequest {
	id := s.lane.lastWriteID.Add(1)
	request := writeRequest{
		id: id, bucket: s.round.bucket, key: s.round.keys[keyIndex], requestID: fmt.Sprint("request-", id), firstSentAt: time.Now(),
		isDelete: s.random.IntN(4) == 0, returnsPrevious: s.random.IntN(2) == 0, enqueuesPrevious: s.random.IntN(2) == 0,
	}
	if request.usesRevision = s.round.hasUpdates; s.round.hasUpdates && !request.isDelete && s.random.IntN(2) == 0 {
		request.isUpdate, request.returnsPrevious = true, false
	}
	if s.random.IntN(3) == 0 {
		request.setCondition(s.round.seenVersions[keyIndex].Load())
	}
	return request
}

// setCondition makes the write expect version, or a missing key if version is 0.
func (r *writeRequest) setCondition(version uint64) {
	r.ifVersion, r.ifAbsent = version, version == 0
	r.isDelete, r.isUpdate = r.isDelete && version != 0, r.isUpdate && version != 0
}

// runRace sends concurrent writes that have the same condition.
func (s *session) runRace(keyIndex int) {
	s.runGet(keyIndex)
	version := s.round.seenVersions[keyIndex].Load()
	var racers sync.WaitGroup
	for range racerCount {
		racer, request := &session{lane: s.lane, round: s.round, random: forkRandom(s.random)}, s.buildWrite(keyIndex)
		request.setCondition(version)
		racers.Go(func() { racer.runWrite(request) })
	}
	racers.Wait()
}

// runWrite sends request through random endpoints, usually until it has an answer.
func (s *session) runWrite(request writeRequest) *write {
	w := &write{writeRequest: request}
	deadline := readClock() + maxRetryAge
	w.attempts = s.sendFirstAttempts(&request)
	for w.findAnswer() == nil && w.requiredCode == "" && readClock() < deadline {
		// A shed write must stay invisible, which only shows if it is not sent again.
		if last := w.attempts[len(w.attempts)-1]; !last.code.isRetryable() || !w.mayHaveApplied() {
			break
		}
		if len(w.attempts) > 1 {
			time.Sleep(retryDelay)
		}
		w.attempts = append(w.attempts, callWrite(s.pickEndpoint(), writeTimeout, &request))
	}
	if answer := w.findAnswer(); answer != nil && w.enqueuesPrevious && answer.previous.exists() {
		s.lane.garbage.addEntries(answer.end, listedObject{w.key, answer.previous})
	}
	if w.findAnswer() != nil && s.random.IntN(20) == 0 {
		s.lane.replayer.scheduleReplay(w, deadline, forkRandom(s.random))
	}
	s.round.mutex.Lock()
	defer s.round.mutex.Unlock()
	s.round.writes = append(s.round.writes, w)
	return w
}

// sendFirstAttempts makes duplicates likely: it can send two attempts at once, or time one out
// while it is still in flight.
func (s *session) sendFirstAttempts(request *writeRequest) []call {
	first := s.pickEndpoint()
	switch s.random.IntN(10) {
	case 0:
		duplicate, second := make(chan call), s.pickEndpoint()
		go func() { duplicate <- callWrite(second, writeTimeout, request) }()
		return []call{callWrite(first, writeTimeout, request), <-duplicate}
	case 1:
		return []call{callWrite(first, pickDuration(s.random, 5*time.Millisecond), request)}
	default:
		return []call{callWrite(first, writeTimeout, request)}
	}
}
