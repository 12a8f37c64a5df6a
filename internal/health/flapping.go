package health

import (
	"cmp"
	"slices"
	"strings"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// A link stalls if a ping is unanswered for stallTicks, which is less than TCP's shortest retransmission timeout.
	// Ticks omit the pauses of this process.
	stallTicks = 3
	// A link flaps while its last flapStallCount stalls have begun within flapWindow.
	flapStallCount = 3
	flapWindow     = 30 * time.Second
)

// FlapDetector finds the links to other nodes that keep stalling, each time too briefly to count as down. It belongs to one loop.
//
// The silence of an ordinary connection may be that of slow requests. So it only starts a probe, whose pings have a
// connection of their own. A link that has not stalled for flapWindow costs nothing.
//
// A loop that lacks CPU time sends no pings. An overloaded cell has silences on all links, and probing them would add to its load.
type FlapDetector struct {
	loop event.Loop
	// probes is sorted by nodeID. A timer runs while it is not empty.
	probes []*flapProbe
	// pauses measures the lag of that timer.
	pauses pauseMeter
}

type flapProbe struct {
	nodeID uint32
	peer   *rpc.Peer
	endsAt time.Duration
	// silentTicks counts the ticks since the last answer.
	silentTicks int
	// stallTimes has the beginnings of the last flapStallCount stalls, oldest first.
	stallTimes []time.Duration
}

// NewFlapDetector returns a detector without probes.
func NewFlapDetector(loop event.Loop) *FlapDetector { return &FlapDetector{loop: loop} }

// Suspect probes the link to node until it has not stalled for flapWindow.
func (d *FlapDetector) Suspect(node *wire.Member) {
	if len(d.probes) == 0 {
		// The lag is unknown, and counts as high until the ticks show otherwise.
		d.pauses = pauseMeter{tickedAt: d.loop.Now(), steadyLag: starvedLag}
		event.Every(d.loop, TickInterval, d.tick)
	}
	index, isProbed := slices.BinarySearchFunc(d.probes, node.Id, func(p *flapProbe, id uint32) int { return cmp.Compare(p.nodeID, id) })
	if !isProbed {
		peer := rpc.NewMemberPeer(d.loop, &wire.Member{Id: node.Id, Address: strings.Clone(node.Address)})
		d.probes = slices.Insert(d.probes, index, &flapProbe{nodeID: node.Id, peer: peer})
	}
	d.probes[index].endsAt = d.loop.Now() + flapWindow
}

func (d *FlapDetector) tick() (shouldRepeat bool) {
	now := d.loop.Now()
	d.pauses.recordTick(now)
	d.probes = slices.DeleteFunc(d.probes, func(p *flapProbe) bool {
		if now >= p.endsAt {
			p.peer.Close()
			return true
		}
		if d.pauses.steadyLag >= recoveredLag {
			return false
		}
		if p.silentTicks++; p.silentTicks == stallTicks+1 { // The first tick has sent the ping.
			p.stallTimes, p.endsAt = append(p.stallTimes[max(0, len(p.stallTimes)+1-flapStallCount):], now), now+flapWindow
		}
		p.peer.TryPing(func(reply *wire.Message) {
			if reply.GetError() == nil {
				p.silentTicks = 0
			}
		})
		return false
	})
	return len(d.probes) > 0
}

// ListFlappingIDs returns the nodes whose links flap, in ascending order.
func (d *FlapDetector) ListFlappingIDs() (nodeIDs []uint32) {
	for _, p := range d.probes {
		if len(p.stallTimes) == flapStallCount && d.loop.Now()-p.stallTimes[0] < flapWindow {
			nodeIDs = append(nodeIDs, p.nodeID)
		}
	}
	return nodeIDs
}

// Close ends all probes.
func (d *FlapDetector) Close() {
	for _, p := range d.probes {
		p.peer.Close()
	}
	d.probes = nil
}
