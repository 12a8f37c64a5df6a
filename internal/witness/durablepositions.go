package witness

import (
	"log/slog"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
)

// positionSaveInterval lets the durable positions of all stores share one write.
const positionSaveInterval = 250 * time.Millisecond

// durablePositionRegistry remembers how far each store has synced its log, so that a store learns of an old disk
// even while its peers are away or are rolled back with it. The durable positions outlast the witness's ID.
type durablePositionRegistry struct {
	loop      event.Loop
	identity  *member.IdentityFile
	logger    *slog.Logger
	positions map[uint32]*wire.DurableLogPosition
	saver     *event.Trigger
	isSaving  bool
	// onSaved, if set, is called after the next save that starts.
	onSaved func()
}

func newDurablePositionRegistry(loop event.Loop, identity *member.IdentityFile, logger *slog.Logger) *durablePositionRegistry {
	k := &durablePositionRegistry{loop: loop, identity: identity, logger: logger, positions: map[uint32]*wire.DurableLogPosition{}}
	for _, saved := range identity.Get().StoreDurablePositions {
		k.positions[saved.StoreId] = saved.DurablePosition
	}
	k.saver = event.NewTrigger(loop, k.save)
	return k
}

// exchange records position, which may be nil, and returns the newest one before it.
func (k *durablePositionRegistry) exchange(storeID uint32, position *wire.DurableLogPosition) *wire.DurableLogPosition {
	previous := k.positions[storeID]
	if routing.IsDurablePositionAfter(position, previous) {
		k.positions[storeID] = position
		k.saver.ScheduleAfter(positionSaveInterval)
	}
	return previous
}

func (k *durablePositionRegistry) save() {
	if k.isSaving {
		k.saver.ScheduleAfter(positionSaveInterval)
		return
	}
	positions := routing.SortDurablePositions(k.positions)
	var err error
	onSaved := k.onSaved
	k.isSaving, k.onSaved = true, nil
	k.loop.Go(func() {
		err = k.identity.Update(func(identity *wire.Identity) *wire.Identity {
			identity.StoreDurablePositions = positions
			return identity
		})
	}, func() {
		if k.isSaving = false; err != nil {
			k.logger.Warn("cannot save the stores' durable positions", "error", err)
		}
		if onSaved != nil {
			onSaved()
		}
	})
}

// SaveDurablePositions calls done once the durable positions that the witness has received are on its disk, or
// the save has failed. It follows Close.
func (n *Node) SaveDurablePositions(done func()) {
	n.durablePositions.onSaved = done
	n.durablePositions.save()
}
