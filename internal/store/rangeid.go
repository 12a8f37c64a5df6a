package store

// A range ID is the ID of the store that proposed the split, an epoch and a counter. The epoch is
// durable before it is used, and rises at each boot and whenever the counter runs out.
const (
	rangeIDCounterBits = 12
	rangeIDEpochBits   = 32 - rangeIDCounterBits
)

type rangeIDAllocator struct {
	log            *logWriter
	epoch, counter uint32
	isDurable      bool
}

func newRangeIDAllocator(log *logWriter, lastEpoch uint32) *rangeIDAllocator {
	a := &rangeIDAllocator{log: log, epoch: lastEpoch}
	a.startEpoch()
	return a
}

func (a *rangeIDAllocator) startEpoch() {
	a.epoch, a.counter, a.isDurable = a.epoch+1, 0, false
	a.log.open.SetRangeIDEpoch(a.epoch)
	a.log.open.advancesDurablePosition = true // so that a disk from before this epoch is recognized as old
	a.log.runAfterSync(func() { a.isDurable = a.epoch < 1<<rangeIDEpochBits })
}

// allocate returns the first of count consecutive IDs, or 0 while it waits for a new epoch.
func (a *rangeIDAllocator) allocate(storeID uint32, count int) (firstID uint64) {
	if a.isDurable && int(a.counter)+count > 1<<rangeIDCounterBits {
		a.startEpoch()
	}
	if !a.isDurable {
		return 0
	}
	firstID = uint64(storeID)<<32 | uint64(a.epoch)<<rangeIDCounterBits | uint64(a.counter)
	a.counter += uint32(count)
	return firstID
}
