package cache

import (
	"slices"
	"time"
	"unsafe"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// initializationTimeout is how long after a range lost its quorum reads keep asking uninitialized
// witnesses, which normally need one round trip to the leader, before they fall back to ReadIndex.
const initializationTimeout = 50 * time.Millisecond

// tieBreakerTimeout is far above the delay at which a check is hedged. A witness that is
// descheduled for a few milliseconds would otherwise send every disputed read to the stores.
const tieBreakerTimeout = 50 * time.Millisecond

// reader is the part of a read that differs between a Get and one range of a LIST.
type reader interface {
	// handleStaleCandidate is called before a fetch at the barrier. It may offer a newer candidate.
	handleStaleCandidate()
	// serveCandidate consumes the candidate, which is fresh. barrier is 0 after ReadIndex.
	serveCandidate(barrier routing.Position)
}

// candidate is a result that a replica produced under the tag of the read's target.
type candidate struct {
	position routing.Position // applied; 0 if there is no candidate
	value    []byte
	page     *wire.ScanPage
}

// read applies the freshness rule to one key or scan:
//
//	A result that a replica produced at applied position p may be served if and only if p is at
//	least the barrier, which is the larger of the bounds of two initialized witnesses that were
//	asked, under the same tag, after the request arrived.
//
// A write commits only after two of the three witnesses have recorded it, so every quorum contains
// a bound at or above each committed write of the key. It does not matter where the candidate comes
// from: the entry table, a fetch that was already in flight, or a follower. Without a quorum, or
// if no replica reaches the barrier, the read falls back to ReadIndex at the leader.
//
// Events only record what they learn and call evaluate, which alone decides to serve.
type read struct {
	operation
	reader  reader
	key     []byte     // the key, or the start of the scan
	keyHash uint64     // 0 for a scan, which asks the witnesses for max_position
	scan    *wire.Scan // nil for a key
	// entryHash is the hash of a key in the entry table.
	entryHash uint64
	// valueBuffer holds the value of the candidate, whose source may be overwritten meanwhile.
	valueBuffer []byte
	// lastInheritedTag keeps a read from repeating an inheritance that has failed.
	lastInheritedTag routing.Tag
	readAttempt
}

type readAttempt struct {
	check     check
	checkedAt time.Duration // when a witness was last asked
	// overdueCheckedAt is the checkedAt from before the check was hedged at the witness with hedgeIndex, or 0.
	overdueCheckedAt time.Duration
	candidate        candidate
	// fetch is the fetch that the read waits for, or nil.
	fetch *fetch
	// isFallback means that fetch uses ReadIndex, and that the check is abandoned.
	isFallback bool
	// hasFailedLocally sends the remaining fetches of the attempt to the stores as messages.
	hasFailedLocally bool
	// isReadingMemory is set while the read waits for the memoryReader, and hasMissedMemory once that has had no result.
	isReadingMemory, hasMissedMemory bool
	hedgeIndex                       uint8
	inheritance                      inheritance
}

// readHandle refers to one attempt of a read.
type readHandle struct {
	read    *read
	attempt uint64
}

func (r *read) getHandle() readHandle { return readHandle{r, r.attempt} }

func (h readHandle) isCurrent() bool { return h.read.attempt == h.attempt }

// prefetch assumes that the read is the start of a get.
func (h readHandle) prefetch() { prefetch.BytesForWrite(h.read, int(unsafe.Sizeof(get{}))) }

// startCheck asks at least two witnesses of the target. If it cannot, the read falls back.
func (r *read) startCheck() {
	if len(r.target.witnesses) == 0 {
		r.fallBack(fallbackNoWitnesses)
		return
	}
	spareIndex := r.worker.checker.pickSpareWitness(r.target.witnesses)
	for index := range routing.WitnessCount {
		if index != spareIndex {
			r.queryWitness(index)
		}
	}
	if r.check.countStatus(witnessPending) < routing.WitnessQuorum {
		r.seekQuorum()
	}
}

func (r *read) queryWitness(index int) {
	if witness := r.target.witnesses[index]; !witness.grant.includes(witness.id) || !witness.peer.CheckResponsiveness() {
		r.worker.checker.grants.requestIfMissing(witness, r.worker.loop.Now())
		r.check.statuses[index] = witnessFailed
		return
	}
	r.check.statuses[index], r.checkedAt = witnessPending, r.worker.loop.Now()
	r.worker.checker.enqueueCheck(r, index)
}

func (r *read) queryWitnesses(status witnessStatus) {
	for index := range routing.WitnessCount {
		if r.check.statuses[index] == status {
			r.queryWitness(index)
		}
	}
}

func (r *read) handleBound(index int, status witnessStatus, bound routing.Position) {
	r.check.statuses[index], r.check.bounds[index] = status, bound
	if r.overdueCheckedAt != 0 && index == int(r.hedgeIndex) && r.check.getBarrier() != 0 {
		r.penalizePendingWitness(r.target.witnesses[index])
	}
	r.evaluate()
}

func (r *read) handleFetchResult(result candidate) {
	if !r.reserveValue(len(result.value) + len(result.page.GetItems())) {
		return
	}
	r.fetch = nil
	if r.isFallback {
		r.candidate = result
		r.reader.serveCandidate(0)
		return
	}
	r.offerCandidate(result)
	r.evaluate()
}

func (r *read) offerCandidate(offer candidate) {
	if offer.position > r.candidate.position {
		r.valueBuffer = append(r.valueBuffer[:0], offer.value...)
		r.candidate = candidate{position: offer.position, value: r.valueBuffer, page: offer.page}
	}
}

func (r *read) handleFetchFailure(failed *fetch, failure *wire.Error) {
	r.fetch = nil
	switch {
	case failure == errNoLocalResult:
		r.hasFailedLocally = true
		r.worker.fetcher.startFetch(r, r.check.getBarrier())
	case failure == errNoCredit:
		r.shed(shedByStoreLimit)
	case failure.Code == wire.Code_CODE_RESOURCE_EXHAUSTED:
		r.shed(shedByStore)
	case failure.Code == wire.Code_CODE_DEADLINE_EXCEEDED && failed.minPosition != 0 && failed.minPosition <= r.check.getBarrier():
		r.fallBack(fallbackBarrierNotReached)
	default:
		r.isWaitingForLeader = r.isWaitingForLeader || r.isFallback && failure.Code != wire.Code_CODE_RANGE_MISMATCH
		r.retryNow(failure.Message)
	}
}

func (r *read) evaluate() {
	if r.inheritance.isActive() {
		r.evaluateInheritance()
		return
	}
	barrier := r.check.getBarrier()
	if barrier == 0 {
		r.seekQuorum()
		return
	}
	r.target.quorumLostAt = 0
	if r.candidate.position < barrier {
		if r.fetch != nil || r.isReadingMemory || !r.worker.fetcher.local.hasReached(r.target, barrier) && r.awaitTieBreaker() {
			return
		}
		if r.reader.handleStaleCandidate(); !r.reserveValue(len(r.valueBuffer)) {
			return
		}
	}
	if r.candidate.position >= barrier {
		r.reader.serveCandidate(barrier)
	} else {
		r.worker.fetcher.startFetch(r, barrier)
	}
}

// awaitTieBreaker reports whether the third witness may yet clear the candidate, and asks it. After
// a restart one witness has a high floor, which would otherwise invalidate whole ranges.
func (r *read) awaitTieBreaker() bool {
	index := r.check.findTieBreaker(r.candidate.position)
	if index < 0 {
		return false
	}
	if r.check.statuses[index] == witnessNotQueried {
		r.queryWitness(index)
	}
	return r.isAnswerExpected(index)
}

// isAnswerExpected reports whether to wait for a witness that the read could do without.
func (r *read) isAnswerExpected(index int) bool {
	return r.check.statuses[index] == witnessPending &&
		max(r.worker.loop.Now()-r.checkedAt, r.target.witnesses[index].peer.GetSilence()) < tieBreakerTimeout
}

// seekQuorum makes sure that a read without a barrier is waiting for something.
func (r *read) seekQuorum() {
	countLive := func() int { return r.check.countStatus(witnessAnswered) + r.check.countStatus(witnessPending) }
	if countLive() >= routing.WitnessQuorum {
		return
	}
	r.queryWitnesses(witnessNotQueried)
	if countLive() >= routing.WitnessQuorum {
		return
	}
	now := r.worker.loop.Now()
	if r.target.quorumLostAt == 0 {
		r.target.quorumLostAt = now
	}
	canInitialize := countLive()+r.check.countStatus(witnessUninitialized) >= routing.WitnessQuorum
	if !canInitialize || now-r.target.quorumLostAt >= initializationTimeout {
		r.fallBack(fallbackNoQuorum)
	}
}

// fallBack starts a new attempt, so that the replies to earlier checks and fetches are ignored.
func (r *read) fallBack(reason fallbackReason) {
	r.attempt++
	r.isFallback = true
	r.worker.stats.fallbacks[reason].Add(1)
	r.worker.fetcher.startFallback(r)
}

// pollAttempt implements task.
func (r *read) pollAttempt(now time.Duration) {
	if r.isFallback {
		if r.hasLeaderChanged(r.key, r.fetch.store) {
			r.isWaitingForLeader = true
			r.retryNow("the leader has changed or is unresponsive")
		}
		return
	}
	if r.fetch != nil {
		r.worker.fetcher.hedgeIfSlow(r.fetch, now)
	}
	if r.check.getBarrier() == 0 && !r.inheritance.isActive() {
		if r.check.countStatus(witnessUninitialized) > 0 && r.worker.router.findRange(r.key) != r.target {
			r.retryNow("the range's tag has changed")
			return
		}
		r.hedgeCheck(now)
	}
	r.evaluate()
}

// hedgeCheck asks the spare witness if another is slow, and asks uninitialized witnesses again.
func (r *read) hedgeCheck(now time.Duration) {
	spareIndex := slices.Index(r.check.statuses[:], witnessNotQueried)
	if spareIndex >= 0 && now-r.checkedAt >= r.target.witnesses[spareIndex].getHedgeDelay() {
		r.overdueCheckedAt, r.hedgeIndex = r.checkedAt, uint8(spareIndex)
		r.queryWitness(spareIndex)
	}
	r.queryWitnesses(witnessUninitialized)
}

// penalizePendingWitness is called when the hedge of the check, at winner, has completed the quorum.
func (r *read) penalizePendingWitness(winner *witnessClient) {
	now, index := r.worker.loop.Now(), slices.Index(r.check.statuses[:], witnessPending)
	if index >= 0 && now-r.checkedAt < winner.getHedgeDelay() {
		r.target.witnesses[index].health.Penalize(r.overdueCheckedAt, now)
	}
}
