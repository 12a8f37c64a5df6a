package witness

import (
	"math"
	"math/rand/v2"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/intmap"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// tagBytes estimates the heap memory of a tag. Tags may use 1/tagBudgetDivisor of the budget.
	tagBytes         = 256
	tagBudgetDivisor = 16
	// minTagLimit keeps a tiny budget from evicting tags faster than they initialize.
	minTagLimit = 64
	// sweepStepCount is the number of calls of sweep that visit all tags once.
	sweepStepCount = 10
	// stealInterval is the number of evictions per attempt to take a page from another table.
	stealInterval = 16
	// A table starts with initialPageCount pages while memory is plentiful. An eviction from a table of
	// one page raises the bound of 3% of all keys, also after the table has grown.
	initialPageCount = 16
)

// tagState is what a witness knows about one tag.
type tagState struct {
	table
	tag routing.Tag
	// nonce names this period of recording, and changes with each renewal. The table holds every announcement of the period.
	nonce uint64
	// isInitialized is set once the table also covers everything before the period.
	isInitialized bool
	// isAwaitingLeader is set from the first request with nonce, at requestedAt, until its answer.
	isAwaitingLeader bool
	// renewedAt is the requestedAt of the last answer. Both count from the machine's boot.
	requestedAt, renewedAt time.Duration
	// splitPosition is that of the newest split that was announced, or 0. It is a floor for ordinary checks only.
	splitPosition routing.Position
	// isInitRequested is set while the initializer holds the tag.
	isInitRequested bool
	initRetryDelay  time.Duration // of the last request
	isEvicted       bool
	lastCheckedAt   time.Duration
	// recentWrites is a decaying count of announced keys.
	recentWrites float64
	// listIndex is the index in tagSet.list.
	listIndex int
}

// getBarrierBound returns the bound of a key in an ordinary check.
func (s *tagState) getBarrierBound(keyHash uint64) routing.Position {
	return max(s.splitPosition, s.getBound(keyHash))
}

// tagSet holds the state of all tags and divides the memory budget among their tables.
//
// A table takes another page whenever it evicts a key. Once no page is free, it takes pages from
// tables that have more of them per recent write, so all tables remember about equally far back.
type tagSet struct {
	// byRange holds only the newest epoch of each range. A cache that checks an older one is told
	// "uninitialized", and learns the new descriptor from its fallback read.
	byRange intmap.Map[*tagState]
	// ended holds the older epochs that a split has ended, from which caches move their entries.
	ended  map[routing.Tag]*tagState
	list   []*tagState
	random *rand.Rand
	arena  *arena
	// untagged holds the positions that no element of list has.
	untagged positionTable

	maxTagCount    int
	maxBucketCount uint32
	wayCount       int

	sweepIndex    int
	evictionCount uint64
}

// newTagSet counts the floor of a bucket as one of maxSlotsPerRange slots. 0 means no limit.
func newTagSet(memoryBytes int64, maxSlotsPerRange int, random *rand.Rand) *tagSet {
	if maxSlotsPerRange <= 0 || maxSlotsPerRange > math.MaxInt32 {
		maxSlotsPerRange = math.MaxInt32
	}
	tagBudget := memoryBytes / tagBudgetDivisor
	maxTagCount := max(minTagLimit, int(tagBudget/tagBytes))
	return &tagSet{
		ended:          map[routing.Tag]*tagState{},
		random:         random,
		arena:          newArena(max(1, int(memoryBytes-tagBudget)/pageBytes)),
		untagged:       positionTable{generationSize: maxTagCount},
		maxTagCount:    maxTagCount,
		maxBucketCount: uint32(max(1, maxSlotsPerRange/(maxWays+1))),
		wayCount:       min(maxWays, maxSlotsPerRange-1),
	}
}

func (s *tagSet) find(tag routing.Tag) *tagState {
	if state := s.byRange.Get(tag.RangeID); state != nil && state.tag == tag {
		return state
	}
	return s.ended[tag]
}

// prefetchState does nothing if the tags are few enough to stay in the CPU's cache.
func (s *tagSet) prefetchState(rangeID uint64) {
	const maxCachedTagCount = 32
	if len(s.list) <= maxCachedTagCount {
		return
	}
	if state := s.byRange.Get(rangeID); state != nil {
		prefetch.ForWrite(state)
	}
}

// findOrCreate starts recording for a tag that has no state. It returns nil for a superseded tag.
func (s *tagSet) findOrCreate(tag routing.Tag) *tagState {
	existing := s.byRange.Get(tag.RangeID)
	switch {
	case existing == nil:
	case existing.tag == tag:
		return existing
	case existing.tag.WitnessEpoch > tag.WitnessEpoch:
		return nil
	case existing.splitPosition != 0:
		s.untagged.raise(tag.RangeID, existing.getBarrierBound(0))
		s.byRange.Set(tag.RangeID, nil)
		s.ended[existing.tag] = existing
	default:
		s.forget(existing)
	}
	if len(s.list) >= s.maxTagCount {
		s.forget(s.pickStaleTag())
	}
	state := &tagState{
		table: table{arena: s.arena, wayCount: s.wayCount},
		tag:   tag, nonce: s.random.Uint64(), listIndex: len(s.list),
	}
	s.byRange.Set(tag.RangeID, state)
	s.list = append(s.list, state)
	return state
}

// getMaxPosition returns the highest position of a range under any tag, or 0.
func (s *tagSet) getMaxPosition(rangeID uint64) routing.Position {
	position := s.untagged.get(rangeID)
	if state := s.byRange.Get(rangeID); state != nil {
		position = max(position, state.getBarrierBound(0))
	}
	return position
}

// record applies an announcement. Only its position is kept if its tag has no state.
func (s *tagSet) record(announcement *wire.Announcement) {
	state := s.find(routing.Tag{RangeID: announcement.RangeId, WitnessEpoch: announcement.WitnessEpoch})
	position := routing.Position(announcement.Position)
	if announcement.LeaderTerm != 0 && routing.FitsPosition(announcement.LeaderTerm, 0) {
		// A log that ends in a term between the two is above the entry, and may lack it.
		s.untagged.raise(announcement.RangeId, routing.NewPosition(announcement.LeaderTerm, 0))
	}
	if state == nil {
		s.untagged.raise(announcement.RangeId, position)
		return
	}
	if announcement.IsSplit {
		state.splitPosition = max(state.splitPosition, position)
	} else if announcement.RaisesFloor {
		state.raiseFloor(position)
	}
	state.recentWrites += float64(len(announcement.KeyHashes))
	if state.bucketCount == 0 && len(announcement.KeyHashes) > 0 {
		s.growTable(state)
		for count := 1; count < initialPageCount && !s.arena.isHalfFull(); count++ {
			s.growTable(state)
		}
	}
	for _, keyHash := range announcement.KeyHashes {
		if state.recordWrite(keyHash, position) {
			s.evictionCount++
			if !s.arena.isFull() || s.evictionCount%stealInterval == 0 {
				s.growTable(state)
			}
		}
	}
}

func (s *tagSet) growTable(state *tagState) {
	if s.wayCount == 0 || state.bucketCount >= s.maxBucketCount {
		return
	}
	if s.arena.isFull() {
		victim := s.pickRandomTag()
		// Compare the pages per write, with a margin that keeps pages from moving back and forth.
		const margin = 1.25
		if float64(len(victim.pages))*state.recentWrites <= margin*float64(len(state.pages)+1)*victim.recentWrites {
			return
		}
		victim.removePage()
	}
	state.addPage(s.maxBucketCount)
}

// sweep visits a share of the tags. It forgets those last checked before idleBefore.
func (s *tagSet) sweep(idleBefore time.Duration) {
	const decayPerVisit = 0.9
	for range (len(s.list) + sweepStepCount - 1) / sweepStepCount {
		s.sweepIndex %= len(s.list)
		state := s.list[s.sweepIndex]
		if state.lastCheckedAt < idleBefore {
			s.forget(state)
			continue
		}
		state.recentWrites *= decayPerVisit
		s.sweepIndex++
	}
}

func (s *tagSet) forgetAll() {
	for len(s.list) > 0 {
		s.forget(s.list[0])
	}
}

func (s *tagSet) forget(state *tagState) {
	s.untagged.raise(state.tag.RangeID, state.getBarrierBound(0))
	state.releasePages()
	state.isEvicted = true
	if delete(s.ended, state.tag); s.byRange.Get(state.tag.RangeID) == state {
		s.byRange.Set(state.tag.RangeID, nil)
	}
	last := len(s.list) - 1
	s.list[last].listIndex = state.listIndex
	s.list[state.listIndex], s.list[last] = s.list[last], nil
	s.list = s.list[:last]
}

func (s *tagSet) pickRandomTag() *tagState { return s.list[s.random.IntN(len(s.list))] }

// pickStaleTag approximates the least recently checked tag by sampling.
func (s *tagSet) pickStaleTag() *tagState {
	const sampleCount = 5
	leastRecent := s.pickRandomTag()
	for range sampleCount - 1 {
		if other := s.pickRandomTag(); other.lastCheckedAt < leastRecent.lastCheckedAt {
			leastRecent = other
		}
	}
	return leastRecent
}
