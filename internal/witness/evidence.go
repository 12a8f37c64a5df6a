package witness

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// This file is a witness's part in the recovery of stores. Package recovery describes the protocol.

// storeBoot is the newest boot of a store that has asked for positions.
type storeBoot struct {
	epoch   uint64
	askedAt time.Duration
}

// HandleMessage implements [event.Handler].
func (n *Node) HandleMessage(conn event.Conn, message *wire.Message) {
	request := message.GetEvidenceRequest()
	switch {
	case message.GetControl().GetHeartbeat() != nil:
		rpc.Reply(conn, message, n.link.NewRedirect())
	case request == nil:
		n.server.HandleMessage(conn, message)
	case n.isClosed:
		rpc.Reply(conn, message, rpc.NewError(wire.Code_CODE_UNAVAILABLE, "the witness is stopping"))
	case !n.hasCluster():
		// The durable positions of a store of another cluster would later condemn the store with that ID.
		rpc.Reply(conn, message, rpc.NewNoClusterError())
	default:
		rpc.Reply(conn, message, &wire.Message{Body: &wire.Message_EvidenceResponse{EvidenceResponse: n.collectEvidence(request)}})
	}
}

func (n *Node) collectEvidence(request *wire.EvidenceRequest) *wire.EvidenceResponse {
	storeID := request.From.GetId()
	response := &wire.EvidenceResponse{DurablePosition: n.durablePositions.exchange(storeID, request.DurablePosition)}
	response.SystemEpochs = n.identity.Get().SystemEpochs
	if request.NeedsAllDurablePositions {
		response.AllDurablePositions = routing.SortDurablePositions(n.durablePositions.positions)
	}
	if len(request.RangeIds) == 0 {
		return response
	}
	if n.storeBoots[storeID].epoch != request.BootEpoch {
		now, _ := n.loop.ReadClocks()
		n.storeBoots[storeID] = storeBoot{request.BootEpoch, now}
		n.startSession()
		n.link.ScheduleHeartbeat()
	}
	if n.leaseRequestedAt > n.storeBoots[storeID].askedAt {
		response.ConfirmedWitnessId = n.id
	}
	for _, rangeID := range request.RangeIds {
		response.Replicas = append(response.Replicas, &wire.ReplicaEvidence{
			RangeId: rangeID, LastPosition: uint64(n.tags.getMaxPosition(rangeID)), IsComplete: n.tags.untagged.getRecord(rangeID).hasBaseline,
		})
	}
	return response
}

func (s *server) hasCluster() bool { return s.loop.GetIdentity().ClusterID != 0 }

// startSession makes every leader ask its followers again before it counts another acknowledgement of
// this witness.
func (s *server) startSession() { s.sessionID++ }

// recordBaselines ignores those for another run.
func (s *server) recordBaselines(baselines []*wire.Baseline) {
	for _, baseline := range baselines {
		if baseline.RunId == s.runID {
			s.tags.untagged.mergeRecord(baseline.RangeId, positionRecord{routing.Position(baseline.Position), true})
		}
	}
}

// getAcknowledgement returns the reply to a store that knows of knownSessionID.
func (s *server) getAcknowledgement(knownSessionID uint64) *wire.Message {
	if knownSessionID == s.sessionID {
		return &s.acknowledgement
	}
	response := &wire.AnnounceResponse{SessionId: s.sessionID, RunId: s.runID}
	return &wire.Message{Body: &wire.Message_AnnounceResponse{AnnounceResponse: response}}
}
