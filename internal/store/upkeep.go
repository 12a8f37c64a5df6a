package store

import (
	"errors"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const (
	upkeepIntervalTicks = int(time.Second / tickInterval)
	// diskReserveBytes is kept free for the log and for compactions. Below it the store refuses
	// puts and snapshots, and still serves deletes and reads.
	diskReserveBytes = 512 << 20
	// A range is compacted once its deletes have stopped, if there were at least minDeleteCount
	// and they outnumber its remaining keys.
	minDeleteCount = 1000
)

// upkeep does the periodic disk work: it expires request records, watches the free space, and
// compacts spans that deletes have emptied, which no further writes would otherwise reach.
type upkeep struct {
	store *Store

	diskCapacityBytes, diskAvailableBytes uint64
	isDiskFull                            bool
	isRefreshing, isCompacting            bool

	deleting    []deletingRange
	compactions []compaction
}

type deletingRange struct {
	replica         *replica
	lastDeleteCount int
}

type compaction struct {
	span        *wire.Descriptor
	deleteCount int
}

func newUpkeep(s *Store) *upkeep {
	u := &upkeep{store: s}
	u.refresh()
	return u
}

func (u *upkeep) tick() {
	if u.store.tickCount%upkeepIntervalTicks != 0 {
		return
	}
	if !u.isRefreshing {
		u.refresh()
	}
	u.collectFinishedDeletes()
	if !u.isCompacting && len(u.compactions) > 0 {
		u.compact()
	}
}

func (u *upkeep) refresh() {
	s := u.store
	now, wallTime := s.loop.Now(), s.loop.WallTime()
	var capacity, available uint64
	u.isRefreshing = true
	s.runOnWorker(func() error {
		capacity, available = s.engine.GetDiskUsage()
		return s.engine.ExpireRequests(now, wallTime)
	}, func(err error) {
		if u.isRefreshing = false; err != nil {
			s.logger.Warn("expiring request records failed", "error", err)
		}
		u.diskCapacityBytes, u.diskAvailableBytes = capacity, available
		if isFull := available < min(diskReserveBytes, capacity/8); isFull != u.isDiskFull {
			u.isDiskFull = isFull
			s.logger.Warn("the free disk space crossed the reserve", "refuses_puts", isFull, "available_bytes", available)
		}
		s.metrics.replicas.Set(float64(len(s.replicas.byID)))
		s.metrics.diskAvailableBytes.Set(float64(available))
		s.metrics.diskCapacityBytes.Set(float64(capacity))
	})
}

func (u *upkeep) countDeletes(r *replica, count int) {
	if r.apply.deleteCount < minDeleteCount && r.apply.deleteCount+count >= minDeleteCount {
		u.deleting = append(u.deleting, deletingRange{replica: r})
	}
	r.apply.deleteCount += count
}

func (u *upkeep) collectFinishedDeletes() {
	deleting := u.deleting
	u.deleting = nil
	for _, entry := range deleting {
		r := entry.replica
		if r.apply.deleteCount > entry.lastDeleteCount {
			u.deleting = append(u.deleting, deletingRange{r, r.apply.deleteCount})
			continue
		}
		u.compactions = append(u.compactions, compaction{r.descriptor(), r.apply.deleteCount})
		r.apply.deleteCount = 0
	}
}

func (u *upkeep) compact() {
	s, compactions := u.store, u.compactions
	u.compactions, u.isCompacting = nil, true
	s.runOnWorker(func() (err error) {
		for _, c := range compactions {
			keyCount, countErr := s.engine.CountKeys(c.span.StartKey, c.span.EndKey, c.deleteCount)
			if err = errors.Join(err, countErr); countErr == nil && keyCount < c.deleteCount {
				err = errors.Join(err, s.engine.CompactSpan(c.span.StartKey, c.span.EndKey))
			}
		}
		return err
	}, func(err error) {
		if u.isCompacting = false; err != nil {
			s.logger.Warn("compacting deleted keys failed", "error", err)
		}
		for _, c := range compactions {
			if r := s.replicas.get(c.span.RangeId); r != nil && r.leader != nil {
				s.load.markResized(r.leader)
			}
		}
	})
}
