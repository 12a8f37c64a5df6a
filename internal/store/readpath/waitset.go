package readpath

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/intmap"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// maxWaitingReads bounds the reads of one Reader that wait for a position.
	maxWaitingReads = 16 << 10
	// expiryInterval is how late a waiting read can notice its deadline.
	expiryInterval = 10 * time.Millisecond
)

// waitSet holds the reads of one Reader whose replicas have yet to catch up.
type waitSet struct {
	reader *Reader
	// lists has one for each replica that has had a waiting read since the last expiry, and byRangeID the newest of a range.
	lists     []*waitList
	byRangeID intmap.Map[*waitList]
	readCount int
	expiry    *event.Trigger
}

// waitList holds the reads of one Reader that wait for one replica. The replica has it while reads is not empty.
type waitList struct {
	set     *waitSet
	replica *Replica
	// spareReads is memory for the next value of reads.
	reads, spareReads []*Read
	// awaitedIndex is the highest that Config.OnWait has been told for reads.
	awaitedIndex uint64
	// isWakePending is set from a call of wake until handleWake runs.
	isWakePending atomic.Bool
	handleWake    func()
}

func (s *waitSet) initialize(reader *Reader) {
	s.reader, s.expiry = reader, event.NewTrigger(reader.loop, s.retryAll)
}

func (s *waitSet) add(item *Read) {
	if s.readCount >= maxWaitingReads {
		s.reader.shed(item)
		return
	}
	list, index := s.getList(item.replica), routing.Position(item.Request.MinPosition).Index()
	isFirst := len(list.reads) == 0
	s.readCount++
	item.hasAwaitedPosition = true
	list.reads = append(list.reads, item)
	if isFirst {
		list.replica.addWaitList(list)
		list.wake() // The replica may have changed since TryStart.
	}
	if isFirst || index > list.awaitedIndex {
		list.awaitedIndex = index
		s.reportWait(list.replica.rangeID, index)
	}
}

func (s *waitSet) getList(replica *Replica) *waitList {
	list := s.byRangeID.Get(replica.rangeID)
	if list == nil || list.replica != replica {
		list = &waitList{set: s, replica: replica}
		list.handleWake = func() {
			list.isWakePending.Store(false)
			list.retryReads()
		}
		s.lists = append(s.lists, list)
		s.byRangeID.Set(replica.rangeID, list)
		s.expiry.ScheduleAfter(expiryInterval)
	}
	return list
}

func (s *waitSet) reportWait(rangeID, index uint64) {
	if config := &s.reader.source.config; s.reader.isOnStoreLoop {
		config.OnWait(rangeID, index)
	} else {
		config.Loop.Post(func() { config.OnWait(rangeID, index) })
	}
}

// retryAll ends the reads that have expired, and forgets the empty lists.
func (s *waitSet) retryAll() {
	for index := 0; index < len(s.lists); index++ { //nolint:intrange // A callback may append.
		s.lists[index].retryReads()
	}
	s.lists = slices.DeleteFunc(s.lists, func(list *waitList) bool {
		if len(list.reads) == 0 && s.byRangeID.Get(list.replica.rangeID) == list {
			s.byRangeID.Set(list.replica.rangeID, nil)
		}
		return len(list.reads) == 0
	})
	if len(s.lists) > 0 {
		s.expiry.ScheduleAfter(expiryInterval)
	}
}

// wake makes the list test its reads again. It is called on the loop of the store or of the reader.
func (l *waitList) wake() {
	wasPending := l.isWakePending.Swap(true)
	switch reader := l.set.reader; {
	case wasPending:
	case reader.isOnStoreLoop:
		reader.loop.Defer(l.handleWake)
	default:
		reader.loop.Post(l.handleWake)
	}
}

func (l *waitList) retryReads() {
	count := len(l.reads)
	if count == 0 {
		return
	}
	remaining := l.spareReads
	for index := range count {
		if item := l.reads[index]; !l.set.reader.TryStart(item) {
			remaining = append(remaining, item)
		}
	}
	l.set.readCount -= count - len(remaining)
	remaining = append(remaining, l.reads[count:]...) // Callbacks have added these.
	clear(l.reads)
	l.reads, l.spareReads = remaining, l.reads[:0]
	if len(l.reads) == 0 {
		l.replica.removeWaitList(l)
	}
}
