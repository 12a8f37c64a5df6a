package store

// A range ID is the ID of the store that proposed the split, an epoch and a counter. The epoch is
// durable before it is used, and rises at each boot and whenever the counter runs out.
const (
	rangeIDCounterBits = 12
	rangeIDEpochBits   = 32 - rangeIDCounterBits
)

type rangeIDAllocator struct {
	store          *Store
	epoch, counter uint32
	isDurable      bool
}

func newRangeIDAllocator(s *Store, lastEpoch uint32) *rangeIDAllocator {
	a := &rangeIDAllocator{store: s, epoch: lastEpoch}
	a.startEpoch()
	return a
}

func (a *rangeIDAllocator) startEpoch() {
	log := a.store.log
	a.epoch, a.counter, a.isDurable = a.epoch+1, 0, false
	log.open.SetRangeIDEpoch(a.epoch)
	log.open.advancesMark = true // so that a disk from before this epoch is recognized as old
	log.runAfterSync(func() { a.isDurable = a.epoch < 1<<rangeIDEpochBits })
}

func (a *rangeIDAllocator) canAllocate(count int) bool {
	if a.isDurable && int(a.counter)+count > 1<<rangeIDCounterBits {
		a.startEpoch()
	}
	return a.isDurable
}

func (a *rangeIDAllocator) allocate() uint64 {
	id := uint64(a.store.self.Id)<<32 | uint64(a.epoch)<<rangeIDCounterBits | uint64(a.counter)
	a.counter++
	return id
}
