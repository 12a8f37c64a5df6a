package simulation

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// barrierMonitor checks the invariant behind the read rule, from messages alone: once any store has
// shown a newer version of a key, no two witnesses report bounds that an older version would pass.
// Two revoked witnesses may, and so may a fenced one beside any other, except to checks that caches sent after the revocation.
//
// A history shows a broken barrier only if a cache holds that very version, asks those two
// witnesses, and is read just then. The monitor needs none of the three.
type barrierMonitor struct {
	cluster *Cluster
	// keyStates is indexed by key hash.
	keyStates map[uint64]*keyState
	witnesses map[routing.Tag][]*wire.Member
	// onReply holds what to do with the replies to the calls in flight.
	onReply map[callID]func(reply *wire.Message)

	// prober is nil unless the monitor sends checks of its own.
	prober *rpc.Pool
	// superseded lists the views in the order in which their stalePosition rose.
	superseded []*keyView
}

type callID struct{ connectionID, id uint64 }

type keyState struct {
	latestVersion uint64
	views         []*keyView
}

// keyView is what stores have shown of one key under one tag.
type keyView struct {
	key []byte
	tag routing.Tag
	// position is the highest at which the latest version was shown, or 0.
	position routing.Position
	// stalePosition is the highest at which a version was shown that is now superseded.
	stalePosition routing.Position
	// missedWrites holds, per witness, the highest stalePosition that its bound has failed to exceed.
	missedWrites []missedWrite
	// ended is the view for the checks of an ended tag. Only versions shown under the tag itself
	// supersede one there, of which endedVersion is the latest.
	ended        *keyView
	endedVersion uint64
}

type missedWrite struct {
	witnessID     uint32
	stalePosition routing.Position
	// isLate means that a cache asked after the witness's revocation.
	isLate bool
}

func newBarrierMonitor(c *Cluster) *barrierMonitor {
	return &barrierMonitor{
		cluster: c, keyStates: map[uint64]*keyState{},
		witnesses: map[routing.Tag][]*wire.Member{}, onReply: map[callID]func(*wire.Message){},
	}
}

// startProbing checks each superseded version at once, and a recent one every interval, from a
// process that no partition affects. That keeps tags initialized, so not every run should probe.
func (m *barrierMonitor) startProbing(interval time.Duration) {
	const recentCount = 8
	process := m.cluster.startBoundProcess("prober")
	m.prober = rpc.NewPool(process)
	event.Every(process, interval, func() bool {
		if recent := m.superseded[max(0, len(m.superseded)-recentCount):]; len(recent) > 0 {
			m.probeView(pick(process.Rand(), recent...))
		}
		return m.prober != nil
	})
}

func (m *barrierMonitor) stopProbing() { m.prober = nil }

func (m *barrierMonitor) probeView(view *keyView) {
	if m.prober == nil {
		return
	}
	for _, witness := range m.witnesses[view.tag] {
		request := &wire.CheckRequest{
			WitnessId: witness.Id, RangeIds: []uint64{view.tag.RangeID},
			WitnessEpochs: []uint32{view.tag.WitnessEpoch}, KeyHashes: []uint64{keys.Hash(view.key)},
		}
		m.prober.Get(witness.Address).Call(&wire.Message{Body: &wire.Message_CheckRequest{CheckRequest: request}},
			time.Second, func(*wire.Message) {})
	}
}

func (m *barrierMonitor) inspectPacket(packet *simloop.Packet) {
	id := callID{packet.ConnectionID, packet.Message.CallId}
	switch body := packet.Message.Body.(type) {
	case *wire.Message_ReadRequest:
		request := body.ReadRequest.CloneVT()
		m.onReply[id] = func(reply *wire.Message) { m.recordRead(request, reply.GetReadResponse()) }
	case *wire.Message_WriteRequest:
		request := body.WriteRequest.CloneVT()
		m.onReply[id] = func(reply *wire.Message) { m.recordWrites(request, reply.GetWriteResponse()) }
	case *wire.Message_CheckRequest:
		m.onReply[id] = m.expectBounds(body.CheckRequest, m.cluster.revocations.isLateCheck(packet))
	case *wire.Message_ReadResponse, *wire.Message_WriteResponse, *wire.Message_CheckResponse, *wire.Message_Error:
		if handleReply := m.onReply[id]; handleReply != nil {
			delete(m.onReply, id)
			handleReply(packet.Message)
		}
	}
}

func (m *barrierMonitor) recordRead(request *wire.ReadRequest, response *wire.ReadResponse) {
	tag := routing.Tag{RangeID: request.RangeId, WitnessEpoch: request.WitnessEpoch}
	for i, value := range response.GetValues() {
		m.recordVersion(request.Keys[i], tag, keys.GetRevision(value), routing.Position(response.Position))
	}
}

func (m *barrierMonitor) recordWrites(request *wire.WriteRequest, response *wire.WriteResponse) {
	for i, result := range response.GetResults() {
		if result.IsFinal {
			revision := result.Version
			if request.Writes[i].Arguments.GetUpdate() != nil {
				revision = keys.GetRevision(result.Previous)
			}
			tag := routing.Tag{RangeID: request.RangeId, WitnessEpoch: response.WitnessEpoch}
			m.recordVersion(request.Writes[i].Key, tag, revision, routing.Position(response.Position))
			if view := m.keyStates[keys.Hash(request.Writes[i].Key)].findView(tag); view != nil {
				m.markStale(view, routing.InitialPosition) // the position of an inherited entry
			}
		}
	}
}

// recordVersion ignores a missing key, which has no version to order it by.
func (m *barrierMonitor) recordVersion(key []byte, tag routing.Tag, version uint64, position routing.Position) {
	if version == 0 {
		return
	}
	keyHash := keys.Hash(key)
	if m.keyStates[keyHash] == nil {
		m.keyStates[keyHash] = &keyState{}
	}
	state := m.keyStates[keyHash]
	if version > state.latestVersion {
		state.latestVersion = version
		for _, view := range state.views {
			m.markStale(view, view.position)
			view.position = 0
		}
	}
	view := state.findView(tag)
	if view == nil {
		view = &keyView{key: key, tag: tag, ended: &keyView{key: key, tag: tag}}
		state.views = append(state.views, view)
	}
	view.recordEndedVersion(version, position)
	if version == state.latestVersion {
		view.position = max(view.position, position)
	} else {
		m.markStale(view, position)
	}
}

func (v *keyView) recordEndedVersion(version uint64, position routing.Position) {
	switch ended := v.ended; {
	case version > v.endedVersion:
		v.endedVersion, ended.stalePosition, ended.position = version, max(ended.stalePosition, ended.position), position
	case version == v.endedVersion:
		ended.position = max(ended.position, position)
	default:
		ended.stalePosition = max(ended.stalePosition, position)
	}
}

func (m *barrierMonitor) markStale(view *keyView, position routing.Position) {
	if position > view.stalePosition {
		view.stalePosition = position
		m.superseded = append(m.superseded, view)
		m.probeView(view)
	}
}

func (s *keyState) findView(tag routing.Tag) *keyView {
	if s == nil {
		return nil
	}
	for _, view := range s.views {
		if view.tag == tag {
			return view
		}
	}
	return nil
}

// expectBounds notes what is stale as request arrives, and returns the handler of its reply.
func (m *barrierMonitor) expectBounds(request *wire.CheckRequest, isLate bool) func(reply *wire.Message) {
	witnessID := request.WitnessId
	views, stalePositions := make([]*keyView, len(request.KeyHashes)), make([]routing.Position, len(request.KeyHashes))
	for i, keyHash := range request.KeyHashes {
		views[i] = m.keyStates[keyHash].findView(routing.Tag{RangeID: request.RangeIds[i], WitnessEpoch: request.WitnessEpochs[i]})
		if views[i] != nil {
			if slices.Contains(request.EndedIndexes, uint32(i)) {
				views[i] = views[i].ended
			}
			stalePositions[i] = views[i].stalePosition
		}
	}
	return func(reply *wire.Message) {
		for i, bound := range reply.GetCheckResponse().GetBounds() {
			if bound != 0 && routing.Position(bound) <= stalePositions[i] {
				m.recordMissedWrite(views[i], missedWrite{witnessID, stalePositions[i], isLate}, routing.Position(bound))
			}
		}
	}
}

// recordMissedWrite permits one witness to miss a write, and fails if another has missed the same one.
func (m *barrierMonitor) recordMissedWrite(view *keyView, added missedWrite, bound routing.Position) {
	if m.cluster.IsReplacedCellUninformed && routing.GetIssuingCell(added.witnessID) == m.cluster.ReplacedCell {
		return
	}
	isKnown := false
	for i, earlier := range view.missedWrites {
		if earlier.witnessID == added.witnessID && earlier.isLate == added.isLate {
			view.missedWrites[i].stalePosition, isKnown = max(earlier.stalePosition, added.stalePosition), true
		} else if bound <= earlier.stalePosition && earlier.stalePosition <= added.stalePosition && m.canFormBarrier(earlier, added) {
			m.cluster.Failf("witnesses %d and %d both pass a superseded version of %s at position %v under tag %v",
				earlier.witnessID, added.witnessID, keys.Format(view.key), earlier.stalePosition, view.tag)
		}
	}
	if !isKnown {
		view.missedWrites = append(view.missedWrites, added)
	}
}

// canFormBarrier reports whether a read could rest on both answers.
func (m *barrierMonitor) canFormBarrier(a, b missedWrite) bool {
	revocations, now := m.cluster.revocations, m.cluster.Now()
	areRevoked := revocations.isRevoked(a.witnessID, now) && revocations.isRevoked(b.witnessID, now)
	isOneFenced := revocations.isFenced(a.witnessID) || revocations.isFenced(b.witnessID)
	return a.witnessID != b.witnessID && (!areRevoked && !isOneFenced || a.isLate && b.isLate)
}
