package liveness

import (
	"slices"
	"strings"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/health"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// peer is another store. Each of the two sends on connections that it has dialed itself.
type peer struct {
	member *wire.Member
	// bulk carries appends, and control everything else, so that heartbeats, votes and acknowledgements
	// never queue behind entries. Only control decides whether the peer is live. A leader notices a lost
	// append by itself, because it stays awake until its entries are acknowledged.
	control, bulk outbox
	// inbound is the peer's control connection.
	inbound event.Conn
	// rangeCount is the number of local descriptors that name the peer, plus 1 if it is a position holder.
	rangeCount int
	// unneededTicks counts the ticks since either side last had a range that names the other.
	unneededTicks int

	link *health.Link
	// isLive means that messages pass both ways and that the peer's disk works.
	isLive bool
	// unreachableTicks counts the ticks since the peer was last live for this store, and downTicks for any peer too.
	unreachableTicks, downTicks int
	// bootEpoch is the newest one of the peer. Batches of earlier ones are ignored.
	bootEpoch uint64
	// hasConfirmed means that the peer has seen no durable position of this store that the disk lacks, and will
	// accept none from before this boot. Until then it gets neither Raft messages nor a new durable position,
	// which would replace the proof of a rollback.
	hasConfirmed bool

	// replicationTicksLeft counts down from the last append to the peer.
	replicationTicksLeft int
	isHeartbeatDue       bool
}

// newPeer copies member, whose address may alias a frame that will be recycled.
func newPeer(loop event.Loop, member *wire.Member, link *health.Link) *peer {
	p := &peer{member: member.CloneVT(), link: link}
	p.member.Address = strings.Clone(member.Address)
	p.control.conn, p.bulk.conn = rpc.NewMemberPeer(loop, p.member), rpc.NewMemberPeer(loop, p.member)
	return p
}

func (p *peer) getOutbox(isBulk bool) *outbox {
	if isBulk {
		return &p.bulk
	}
	return &p.control
}

func (p *peer) reportsWitness(witnessID uint32) bool {
	return slices.Contains(p.link.GetHeartbeat().GetReachableWitnessIds(), witnessID)
}

func (p *peer) close() {
	p.control.conn.Close()
	p.bulk.conn.Close()
}

// checkConnections replaces the connections that do not reach the peer.
func (p *peer) checkConnections() {
	if !p.link.GetHeartbeat().GetHasReceivedHeartbeat() {
		p.control.conn.Close()
	} else if p.isLive {
		p.bulk.sendPing()
	}
}
