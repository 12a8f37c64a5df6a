package readpath

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// Replica is what readers know of one local replica. Only the store's loop changes it, and any loop may read it.
type Replica struct {
	rangeID    uint64
	owner      Owner
	state      atomic.Pointer[appliedState]
	isReadable atomic.Bool
	// waitListCount repeats the length of waitLists.
	waitListCount atomic.Int32
	// firstState backs state until the descriptor changes, which saves a CPU cache miss per read.
	firstState appliedState

	// mutex guards waitLists.
	mutex     sync.Mutex
	waitLists []*waitList

	writes writeMeter
}

// Owner identifies the store of a replica.
type Owner struct {
	ClusterID uint64
	StoreID   uint32
}

// GetOwner returns the argument of Source.AddReplica.
func (r *Replica) GetOwner() Owner { return r.owner }

// appliedState is replaced when the descriptor changes, so position is always one at which descriptor was current.
type appliedState struct {
	descriptor *wire.Descriptor
	position   atomic.Uint64
	// The other fields repeat descriptor, for the same reason.
	witnessEpoch     uint32
	servesKeys       bool
	startKey, endKey []byte
	keyStorage       [128]byte
}

func (s *appliedState) initialize(state *wire.RangeState) {
	d := state.Range
	bounds := append(append(s.keyStorage[:0], d.StartKey...), d.EndKey...)
	s.descriptor, s.witnessEpoch, s.startKey, s.endKey = d, d.WitnessEpoch, bounds[:len(d.StartKey)], bounds[len(d.StartKey):]
	s.servesKeys = d.FrozenFor == nil && d.RestoringCell == 0 && !routing.IsSystem(d)
	s.position.Store(state.AppliedPosition)
}

// servesKey reports whether the replica may return key.
func (s *appliedState) servesKey(key []byte) bool {
	return s.servesKeys && bytes.Compare(s.startKey, key) <= 0 && bytes.Compare(key, s.endKey) < 0
}

func (s *appliedState) getPosition() routing.Position { return routing.Position(s.position.Load()) }

// PublishApplied requires that the engine has the effects of state. After a split, it must precede the start
// of the new replicas, which may delete their keys.
func (r *Replica) PublishApplied(state *wire.RangeState) {
	switch current := r.state.Load(); {
	case current == nil:
		r.firstState.initialize(state)
		r.state.Store(&r.firstState)
	case current.descriptor == state.Range:
		current.position.Store(state.AppliedPosition)
	default:
		next := &appliedState{}
		next.initialize(state)
		r.state.Store(next)
	}
	r.wakeWaitLists()
}

// SetReadable must be called with false before any key of the replica is deleted or replaced, and never with
// true afterwards.
func (r *Replica) SetReadable(isReadable bool) {
	if r.isReadable.Load() != isReadable {
		r.isReadable.Store(isReadable)
		r.wakeWaitLists()
	}
}

// GetPosition returns the applied position, or 0 unless the replica is readable under witnessEpoch. r may be nil.
func (r *Replica) GetPosition(witnessEpoch uint32) routing.Position {
	if r == nil {
		return 0
	}
	if state := r.state.Load(); r.isReadable.Load() && state.witnessEpoch == witnessEpoch {
		return state.getPosition()
	}
	return 0
}

// Prefetch starts loading what PublishApplied and HasWaitingReads need into the CPU's cache.
func (r *Replica) Prefetch() {
	prefetch.BytesForRead(r, int(unsafe.Offsetof(r.firstState)+unsafe.Offsetof(r.firstState.witnessEpoch)))
}

// HasWaitingReads reports whether a read on any loop waits for the replica to apply more entries.
func (r *Replica) HasWaitingReads() bool { return r.waitListCount.Load() > 0 }

// addWaitList makes every later change wake list. The caller tests the state again afterwards.
func (r *Replica) addWaitList(list *waitList) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waitLists = append(r.waitLists, list)
	r.waitListCount.Add(1)
}

func (r *Replica) removeWaitList(list *waitList) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waitLists = slices.DeleteFunc(r.waitLists, func(other *waitList) bool { return other == list })
	r.waitListCount.Add(-1)
}

func (r *Replica) wakeWaitLists() {
	if !r.HasWaitingReads() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, list := range r.waitLists {
		list.wake()
	}
}
