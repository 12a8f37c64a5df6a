package witness

import (
	"cmp"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// maxKeysPerIteration bounds how long checks delay the acknowledgements of an iteration.
	maxKeysPerIteration = 4096
	// maxQueuedKeys is the backlog at which checks are shed.
	maxQueuedKeys = 1 << 18
	// maxFreeCheckCount bounds the memory that a backlog leaves behind.
	maxFreeCheckCount = 64
	sweepInterval     = time.Second
)

// server answers announcements and checks under one ID. It acknowledges announcements as they
// arrive, and answers checks at the end of the iteration.
type server struct {
	loop        event.Loop
	metrics     *metrics
	tags        *tagSet
	initializer *initializer

	// id is 0 while the node is not a member. lease and tags belong to this ID only.
	id    uint32
	lease member.Lease
	// registrations came with lease.
	registrations *wire.RegistrationList
	fence         *wire.RecoveryFence

	// runID and sessionID are those of wire.AnnounceResponse.
	runID, sessionID uint64

	checks         []*queuedCheck
	queuedKeyCount int
	// freeChecks are answered checks, which keep the capacity of their lists.
	freeChecks []*queuedCheck
	checker    *event.Trigger
	keys       []tableKey // scratch space for the keys of one message
	// acknowledgement has no body.
	acknowledgement wire.Message
	isClosed        bool
}

type queuedCheck struct {
	conn      event.Conn
	callID    uint64
	mayBeLost bool
	deadline  time.Duration
	request   wire.CheckRequest
	// reply is set once the tables have been read, to a refusal or to &answer.
	reply *wire.Message
	// answer has response as its body.
	answer   wire.Message
	response wire.CheckResponse
}

func newServer(loop event.Loop, config Config) *server {
	s := &server{
		loop:    loop,
		metrics: newMetrics(config.Metrics),
		tags:    newTagSet(config.MemoryBytes, config.MaxSlotsPerRange, loop.Rand()),
	}
	s.runID = max(1, loop.Rand().Uint64()>>1)
	s.sessionID = s.runID
	s.initializer = newInitializer(loop, s.tags, s.metrics)
	s.checker = event.NewTrigger(loop, s.answerChecks)
	event.Every(loop, sweepInterval, func() bool {
		s.tags.sweep(loop.Now() - config.TagIdleTimeout)
		s.metrics.tags.Set(float64(len(s.tags.list)))
		s.metrics.tableBytes.Set(float64(s.tags.arena.getUsedPageCount() * pageBytes))
		return !s.isClosed
	})
	return s
}

// setID discards the lease and the state of the previous ID.
func (s *server) setID(id uint32) {
	if id != s.id {
		s.id, s.lease = id, member.Lease{}
		s.tags.forgetAll()
	}
}

func (s *server) hasLease() bool { return s.lease.IsValid(s.loop.ReadClocks()) }

// HandleMessage implements [event.Handler].
func (s *server) HandleMessage(conn event.Conn, message *wire.Message) {
	switch body := message.Body.(type) {
	case *wire.Message_AnnounceRequest:
		rpc.Reply(conn, message, s.recordAnnouncements(conn, body.AnnounceRequest))
		s.loop.RecycleMessage(message)
	case *wire.Message_CheckRequest:
		if refusal := s.enqueueCheck(conn, message); refusal != nil {
			s.metrics.refusedChecks.Inc()
			rpc.Reply(conn, message, refusal)
		}
		s.loop.RecycleMessage(message)
	case *wire.Message_InitResponse:
		for _, answer := range body.InitResponse.Tags {
			if answer.Position == 0 {
				s.findInitialized(routing.Tag{RangeID: answer.RangeId, WitnessEpoch: answer.WitnessEpoch})
			}
		}
		s.initializer.handleResponse(body.InitResponse)
	default:
		rpc.Reply(conn, message, rpc.NewWrongRoleError("witness", message))
	}
}

// HandleClose implements [event.Handler].
func (s *server) HandleClose(conn event.Conn, _ error) { s.initializer.removeStore(conn) }

// checkAddressee returns a refusal for a message to another ID, or nil.
func (s *server) checkAddressee(witnessID uint32) *wire.Message {
	if witnessID == s.id && s.id != 0 {
		return nil
	}
	return rpc.NewError(wire.Code_CODE_UNAVAILABLE, "the message is for witness %d, and this is witness %d", witnessID, s.id)
}

// checkRegistration returns a refusal for a cache whose registration has ended, or nil. The
// controller no longer waits for that cache when it revokes a witness.
func (s *server) checkRegistration(id uint64) *wire.Message {
	if id == 0 || id > s.registrations.GetLastIssuedId() || slices.Contains(s.registrations.GetIds(), id) {
		return nil
	}
	return rpc.NewError(wire.Code_CODE_UNAVAILABLE, "cache registration %d has ended", id)
}

// recordAnnouncements needs neither state nor a lease: a tag without state will be initialized to
// a position that the leader notes later.
func (s *server) recordAnnouncements(conn event.Conn, request *wire.AnnounceRequest) *wire.Message {
	switch {
	case request.WitnessId != 0:
		if refusal := cmp.Or(s.checkAddressee(request.WitnessId), s.checkFence(request)); refusal != nil {
			return refusal
		}
		s.initializer.addStore(conn)
	case !s.hasCluster():
		return rpc.NewNoClusterError()
	}
	s.recordBaselines(request.Baselines)
	s.prefetchAnnounced(request.Announcements)
	keyCount, evictionsBefore := 0, s.tags.evictionCount
	for _, announcement := range request.Announcements {
		s.tags.record(announcement)
		keyCount += len(announcement.KeyHashes)
	}
	s.metrics.announcedKeys.Add(float64(keyCount))
	s.metrics.evictions.Add(float64(s.tags.evictionCount - evictionsBefore))
	return s.getAcknowledgement(request.SessionId)
}

func (s *server) prefetchAnnounced(announcements []*wire.Announcement) {
	for _, announcement := range announcements {
		s.tags.prefetchState(announcement.RangeId)
	}
	keys := s.keys[:0]
	for _, announcement := range announcements {
		state := s.tags.find(routing.Tag{RangeID: announcement.RangeId, WitnessEpoch: announcement.WitnessEpoch})
		for _, keyHash := range announcement.KeyHashes {
			keys = append(keys, tableKey{state: state, keyHash: keyHash})
		}
	}
	prefetchBuckets(keys)
	clear(keys)
	s.keys = keys
}

func (s *server) enqueueCheck(conn event.Conn, message *wire.Message) (refusal *wire.Message) {
	request := message.GetCheckRequest()
	keyCount := len(request.KeyHashes)
	if keyCount == 0 || len(request.RangeIds) != keyCount || len(request.WitnessEpochs) != keyCount {
		return rpc.NewError(wire.Code_CODE_INVALID_ARGUMENT,
			"a check needs equal, nonzero counts of range_ids, witness_epochs and key_hashes, and has %d, %d and %d",
			len(request.RangeIds), len(request.WitnessEpochs), keyCount)
	}
	if s.queuedKeyCount >= maxQueuedKeys {
		return rpc.NewError(wire.Code_CODE_RESOURCE_EXHAUSTED, "witness %d has %d keys to check", s.id, s.queuedKeyCount)
	}
	check := s.takeCheck()
	check.conn, check.callID, check.deadline = conn, message.CallId, s.loop.Now()+rpc.GetTimeout(message)
	check.mayBeLost = message.MayBeLost
	check.request.WitnessId, check.request.RegistrationId = request.WitnessId, request.RegistrationId
	check.request.RangeIds = append(check.request.RangeIds[:0], request.RangeIds...)
	check.request.WitnessEpochs = append(check.request.WitnessEpochs[:0], request.WitnessEpochs...)
	check.request.KeyHashes = append(check.request.KeyHashes[:0], request.KeyHashes...)
	check.request.EndedIndexes = append(check.request.EndedIndexes[:0], request.EndedIndexes...)
	s.checks = append(s.checks, check)
	s.queuedKeyCount += keyCount
	s.checker.Schedule()
	return nil
}

func (s *server) takeCheck() *queuedCheck {
	if last := len(s.freeChecks) - 1; last >= 0 {
		check := s.freeChecks[last]
		s.freeChecks = s.freeChecks[:last]
		return check
	}
	check := &queuedCheck{}
	check.answer.Body = &wire.Message_CheckResponse{CheckResponse: &check.response}
	return check
}

func (s *server) releaseCheck(check *queuedCheck) {
	check.conn, check.reply = nil, nil
	if len(s.freeChecks) < maxFreeCheckCount && cap(check.request.KeyHashes) <= maxKeysPerIteration {
		s.freeChecks = append(s.freeChecks, check)
	}
}

func (s *server) answerChecks() {
	count, keyCount := 0, 0
	for ; count < len(s.checks) && keyCount < maxKeysPerIteration; count++ {
		check := s.checks[count]
		request := &check.request
		s.queuedKeyCount -= len(request.KeyHashes)
		if check.deadline < s.loop.Now() {
			continue
		}
		keyCount += len(request.KeyHashes)
		if check.reply = cmp.Or(s.checkAddressee(request.WitnessId), s.checkRegistration(request.RegistrationId)); check.reply == nil {
			check.response.Bounds, check.reply = s.readBounds(request, check.response.Bounds), &check.answer
		}
	}
	// A lease that is valid now was valid while the tables were read. In the opposite order, a
	// pause between the two steps could outlast the revocation.
	hasLease := s.hasLease()
	for _, check := range s.checks[:count] {
		if !hasLease && check.reply.GetCheckResponse() != nil {
			check.reply = rpc.NewError(wire.Code_CODE_UNAVAILABLE, "witness %d has no valid lease", s.id)
		}
		if check.reply.GetCheckResponse() == nil {
			s.metrics.refusedChecks.Inc()
		}
		if check.reply != nil && check.callID != 0 {
			check.reply.CallId, check.reply.MayBeLost = check.callID, check.mayBeLost
			check.conn.Send(check.reply)
		}
		s.releaseCheck(check)
	}
	clear(s.checks[:count])
	if count == len(s.checks) {
		s.checks = s.checks[:0]
	} else {
		s.checks = s.checks[count:]
		s.loop.Post(s.checker.Schedule)
	}
}

// readBounds returns one bound per key of request. It reuses the capacity of buffer.
func (s *server) readBounds(request *wire.CheckRequest, buffer []uint64) []uint64 {
	keys, endedIndexes := s.keys[:0], request.EndedIndexes
	sinceBoot, _ := s.loop.ReadClocks()
	for _, rangeID := range request.RangeIds {
		s.tags.prefetchState(rangeID)
	}
	for i, rangeID := range request.RangeIds {
		tag, key := routing.Tag{RangeID: rangeID, WitnessEpoch: request.WitnessEpochs[i]}, tableKey{keyHash: request.KeyHashes[i]}
		if key.isTagEnded = len(endedIndexes) > 0 && int(endedIndexes[0]) == i; key.isTagEnded {
			key.state, endedIndexes = s.findEnded(tag), endedIndexes[1:]
		} else {
			key.state = s.findRenewed(tag, sinceBoot)
		}
		keys = append(keys, key)
	}
	prefetchBuckets(keys)
	bounds, uninitializedCount := buffer[:0], 0
	for _, key := range keys {
		switch {
		case key.state == nil || key.state.isEvicted: // A later key of the request can have displaced the tag.
			bounds = append(bounds, 0)
			uninitializedCount++
		case key.isTagEnded:
			bounds = append(bounds, uint64(key.state.getBound(key.keyHash)))
		default:
			bounds = append(bounds, uint64(key.state.getBarrierBound(key.keyHash)))
		}
	}
	clear(keys)
	s.keys = keys
	s.metrics.checkedKeys.Add(float64(len(bounds)))
	s.metrics.uninitializedChecks.Add(float64(uninitializedCount))
	return bounds
}

// findInitialized returns the state of a tag, or starts its initialization and returns nil.
func (s *server) findInitialized(tag routing.Tag) *tagState {
	state := s.tags.findOrCreate(tag)
	if state == nil {
		return nil
	}
	state.lastCheckedAt = s.loop.Now()
	if !state.isInitialized {
		s.initializer.request(state)
		return nil
	}
	return state
}

// findEnded returns the state of a tag that a split has ended, or nil. An initialization would be
// useless, because its floor would be above every entry of the tag.
func (s *server) findEnded(tag routing.Tag) *tagState {
	state := s.tags.find(tag)
	if state == nil || !state.isInitialized {
		return nil
	}
	state.lastCheckedAt = s.loop.Now()
	return state
}
