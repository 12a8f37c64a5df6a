package store

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// maxBatchBytes splits what one iteration sends into frames below the transport's limit.
	maxBatchBytes = 4 << 20
	// maxBufferedBytes is the backlog of a connection at which Raft messages are dropped.
	maxBufferedBytes = 32 << 20
)

// peer is another store. Each of the two sends on a connection that it has dialed itself.
type peer struct {
	member   *wire.Member
	outbound *rpc.Peer
	inbound  event.Conn
	// rangeCount is the number of local descriptors that name the peer.
	rangeCount int
	// unneededTicks counts the ticks since either side last had a range that names the other.
	unneededTicks int

	// heartbeat is the last one received. It is nil while the peer is not heard.
	heartbeat   *wire.StoreHeartbeat
	silentTicks int
	// lag is the local wall clock at the arrival of heartbeat minus the one in it: the transit time
	// less the peer's clock offset. The heartbeat has the same figure for the opposite direction.
	lag time.Duration
	// isLive means that messages pass both ways and that the peer's disk works.
	isLive bool
	// downTicks counts the ticks since the peer was last live.
	downTicks int
	// bootEpoch is the newest one of the peer. Batches of earlier ones are ignored.
	bootEpoch uint64
	// hasConfirmed means that the peer has seen no mark of this store that the disk lacks, and will
	// accept none from before this boot. Until then it gets neither Raft messages nor a new mark,
	// which would replace the proof of a rollback.
	hasConfirmed bool

	outbox         []*wire.RaftMessage
	isHeartbeatDue bool
}

func (p *peer) reportsWitness(witnessID uint32) bool {
	return slices.Contains(p.heartbeat.GetReachableWitnessIds(), witnessID)
}

// getRoundTrip, like getClockOffset, requires a heartbeat with hears_receiver.
func (p *peer) getRoundTrip() time.Duration {
	return time.Duration(p.heartbeat.ReceiverLagNanoseconds) + p.lag
}

// getClockOffset returns how far the peer's wall clock is ahead.
func (p *peer) getClockOffset() time.Duration {
	return time.Duration(p.heartbeat.ReceiverLagNanoseconds)/2 - p.lag/2
}

// takeMessages removes up to about maxBatchBytes of messages from the outbox.
func (p *peer) takeMessages() []*wire.RaftMessage {
	const messageOverheadBytes = 64
	count, byteCount := 0, 0
	for count < len(p.outbox) && byteCount < maxBatchBytes {
		byteCount += messageOverheadBytes
		for _, entry := range p.outbox[count].Entries {
			byteCount += messageOverheadBytes + len(entry.Data)
		}
		count++
	}
	messages := p.outbox[:count]
	if p.outbox = p.outbox[count:]; len(p.outbox) == 0 {
		p.outbox = nil
	}
	return messages
}
