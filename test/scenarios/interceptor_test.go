package scenarios

import (
	"slices"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// interceptor records the messages that match it, and may keep them from their receivers.
type interceptor struct {
	// filter returns whether the packet matches and whether it is delivered.
	filter    func(packet *simloop.Packet) (isMatch, isDelivered bool)
	isStopped bool

	packets []*simloop.Packet
	// raftMessages is filled by the interceptors of Raft messages.
	raftMessages []raftMessage
}

// raftMessage is one message of a batch between two stores.
type raftMessage struct {
	*wire.RaftMessage
	packet *simloop.Packet
}

func (m raftMessage) hasType(messageType raft.MessageType) bool {
	return raft.MessageType(m.Type) == messageType
}

func (m raftMessage) isFrom(store *node) bool { return m.packet.From == store.Address }
func (m raftMessage) isTo(store *node) bool   { return m.packet.To == store.Address }

func (i *interceptor) hasMatched() bool { return len(i.packets) > 0 }

// stop lets later messages pass. Those that were held are lost, unless deliverHeld is called.
func (i *interceptor) stop() { i.isStopped = true }

// deliverHeld delivers a copy of every recorded packet.
func (i *interceptor) deliverHeld() {
	for _, packet := range i.packets {
		packet.Deliver()
	}
}

func (i *interceptor) release() {
	i.stop()
	i.deliverHeld()
}

func (s *scenario) filterPacket(packet *simloop.Packet) bool {
	for _, i := range s.interceptors {
		if i.isStopped {
			continue
		}
		isMatch, isDelivered := i.filter(packet)
		if isMatch {
			i.packets = append(i.packets, packet)
		}
		if !isDelivered {
			return false
		}
	}
	return true
}

func (s *scenario) observeMessages(matches func(*simloop.Packet) bool) *interceptor {
	return s.addInterceptor(&interceptor{filter: func(packet *simloop.Packet) (bool, bool) { return matches(packet), true }})
}

func (s *scenario) holdMessages(matches func(*simloop.Packet) bool) *interceptor {
	return s.addInterceptor(&interceptor{filter: func(packet *simloop.Packet) (bool, bool) {
		isMatch := matches(packet)
		return isMatch, !isMatch
	}})
}

func (s *scenario) observeRaftMessages(matches func(raftMessage) bool) *interceptor {
	return s.interceptRaftMessages(matches, false)
}

// holdRaftMessages removes messages from their batches. The stores' heartbeats and the messages of
// other ranges still pass.
func (s *scenario) holdRaftMessages(matches func(raftMessage) bool) *interceptor {
	return s.interceptRaftMessages(matches, true)
}

func (s *scenario) interceptRaftMessages(matches func(raftMessage) bool, isHeld bool) *interceptor {
	i := &interceptor{}
	i.filter = func(packet *simloop.Packet) (isMatch, isDelivered bool) {
		if batch := packet.Message.GetStoreBatch(); batch != nil {
			batch.Messages = slices.DeleteFunc(batch.Messages, func(message *wire.RaftMessage) bool {
				candidate := raftMessage{message, packet}
				if !matches(candidate) {
					return false
				}
				isMatch, i.raftMessages = true, append(i.raftMessages, candidate)
				return isHeld
			})
		}
		return isMatch, true
	}
	return s.addInterceptor(i)
}

func (s *scenario) addInterceptor(i *interceptor) *interceptor {
	s.interceptors = append(s.interceptors, i)
	return i
}

// holdAppends makes the replica on store lag behind the range that now contains key.
func (s *scenario) holdAppends(key string, store *node) *interceptor {
	rangeID := s.getRangeID(key)
	return s.holdRaftMessages(func(m raftMessage) bool { return m.RangeId == rangeID && m.isTo(store) && m.hasType(raft.MsgAppend) })
}

func (s *scenario) holdRoutingUpdates(cache *node) *interceptor {
	return s.holdMessages(func(p *simloop.Packet) bool { return p.To == cache.Address && p.Message.GetRoutingUpdate() != nil })
}

func (s *scenario) observeSnapshotOffers(store *node) *interceptor {
	return s.observeMessages(func(p *simloop.Packet) bool {
		return p.To == store.Address && p.Message.GetStoreRequest().GetOfferSnapshot() != nil
	})
}

func (s *scenario) holdSnapshotChunks(store *node) *interceptor {
	return s.holdMessages(func(p *simloop.Packet) bool {
		return p.To == store.Address && p.Message.GetStoreRequest().GetSnapshotChunk() != nil
	})
}

// observeReply records the reply to the call in request.
func (s *scenario) observeReply(request *simloop.Packet) *interceptor {
	return s.observeMessages(func(p *simloop.Packet) bool {
		return p.ConnectionID == request.ConnectionID && p.From == request.To && p.Message.CallId == request.Message.CallId
	})
}

// decodeCommand returns the command of a log entry, or nil if the entry is empty.
func (s *scenario) decodeCommand(entry *wire.RaftEntry) *wire.Command {
	data := entry.Data
	if len(data) == 0 {
		return nil
	}
	command := &wire.Command{}
	require.NoError(s.t, command.UnmarshalVT(data[1:])) // after the kind byte
	return command
}
