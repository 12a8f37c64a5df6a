package witness

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// markSaveDelay lets the marks of all stores share one write.
const markSaveDelay = 250 * time.Millisecond

// markKeeper remembers how far each store has synced its log, so that a store learns of an old disk
// even while its peers are away or are rolled back with it. The marks outlast the witness's ID.
type markKeeper struct {
	loop     event.Loop
	identity *member.IdentityFile
	logger   *slog.Logger
	marks    map[uint32]*wire.Mark
	saver    *event.Trigger
	isSaving bool
}

func newMarkKeeper(loop event.Loop, identity *member.IdentityFile, logger *slog.Logger) *markKeeper {
	k := &markKeeper{loop: loop, identity: identity, logger: logger, marks: map[uint32]*wire.Mark{}}
	for _, saved := range identity.Get().StoreMarks {
		k.marks[saved.StoreId] = saved.Mark
	}
	k.saver = event.NewTrigger(loop, k.save)
	return k
}

// exchange records mark, which may be nil, and returns the newest one before it.
func (k *markKeeper) exchange(storeID uint32, mark *wire.Mark) *wire.Mark {
	previous := k.marks[storeID]
	if routing.IsMarkAfter(mark, previous) {
		k.marks[storeID] = mark
		k.saver.ScheduleAfter(markSaveDelay)
	}
	return previous
}

func (k *markKeeper) save() {
	if k.isSaving {
		k.saver.ScheduleAfter(markSaveDelay)
		return
	}
	var marks []*wire.StoreMark
	for _, storeID := range slices.Sorted(maps.Keys(k.marks)) {
		marks = append(marks, &wire.StoreMark{StoreId: storeID, Mark: k.marks[storeID]})
	}
	var err error
	k.isSaving = true
	k.loop.Go(func() {
		err = k.identity.Update(func(identity *wire.Identity) *wire.Identity {
			identity.StoreMarks = marks
			return identity
		})
	}, func() {
		if k.isSaving = false; err != nil {
			k.logger.Warn("cannot save the stores' marks", "error", err)
		}
	})
}

// HandleMessage implements [event.Handler].
func (n *Node) HandleMessage(conn event.Conn, message *wire.Message) {
	request := message.GetEvidenceRequest()
	switch {
	case request == nil:
		n.server.HandleMessage(conn, message)
	case n.isClosed || n.loop.GetIdentity().ClusterID == 0:
		// The marks of a store of another cluster would later condemn the store with that ID.
		rpc.Reply(conn, message, rpc.NewError(wire.Code_CODE_UNAVAILABLE, "the witness belongs to no cluster"))
	default:
		response := &wire.EvidenceResponse{Mark: n.marks.exchange(request.From.GetId(), request.Mark)}
		for _, rangeID := range request.RangeIds {
			evidence := &wire.ReplicaEvidence{RangeId: rangeID, LastPosition: uint64(n.tags.getMaxPosition(rangeID))}
			response.Replicas = append(response.Replicas, evidence)
		}
		rpc.Reply(conn, message, &wire.Message{Body: &wire.Message_EvidenceResponse{EvidenceResponse: response}})
	}
}
