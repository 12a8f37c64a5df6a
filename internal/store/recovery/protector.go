package recovery

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// maxCallsPerHolder lets consecutive syncs be replicated without waiting for each other.
	maxCallsPerHolder = 4
	// backgroundTicks bounds the age of a sync that is not protected.
	backgroundTicks = 20
	// holderRepeatTicks separates two copies of an unchanged position, for a holder whose own disk has lost it.
	holderRepeatTicks = 5 * backgroundTicks

	holderWaitReason = "it keeps the log position of a store that reaches fewer than three of its five position holders. " +
		"That store waits until three answer, or until all silent ones are removed, which must then never start with their disks"
)

// protectorConfig connects a protector to its store.
type protectorConfig struct {
	Config
	// CanAdvertisePosition is that of the [Manager]. It implies IsChecked.
	CanAdvertisePosition func() bool
	// OnChecked is called when IsChecked has become true.
	OnChecked func()
}

// protector replicates the durable position of a store to its position holders, and compares the disk with
// their positions after a boot. It belongs to one loop.
type protector struct {
	loop      event.Loop
	config    protectorConfig
	sender    *event.Trigger
	tickCount int
	isClosed  bool

	// current and previous may share elements. They are ahead of the log while isSaving.
	current, previous []*holder
	isSaving          bool
	// changeSequence is that of a position which includes the record of current.
	changeSequence uint64
	// requestedSequence is the highest one that something waits for, and protectedSequence the highest one
	// that a quorum of both sets has synced in this boot.
	requestedSequence, protectedSequence uint64
	// Neither of these becomes false again.
	isChecked, isDiskProven bool
}

// holder is what a store has learned of one of its position holders since the boot.
type holder struct {
	member *wire.Member
	peer   *rpc.Peer
	// hasResponded means that the disk has reached the position that the holder had.
	hasResponded bool
	// isLost means that the last answer came from another ID.
	isLost bool
	// isRetired means that the controller no longer lists the holder, which has not answered since.
	isRetired bool
	// heldSequence is that of the newest position that the holder has synced, and sentSequence that of the last call.
	heldSequence, sentSequence uint64
	callCount                  int
	// failingTicks counts the ticks since the last answer in which calls have been failing, or waiting for a store that
	// is not live. A live holder may take two of its syncs.
	failingTicks int
	isFailing    bool
}

// newProtector returns a protector that starts to check the disk.
func newProtector(loop event.Loop, config protectorConfig) *protector {
	p := &protector{loop: loop, config: config, changeSequence: config.GetDurablePosition().Sequence}
	p.sender = event.NewTrigger(loop, p.sendPositions)
	p.setHolders(config.Holders)
	p.isChecked = !p.isEnabled()
	p.RequestProtection()
	return p
}

// Close closes all connections. No callback runs afterwards.
func (p *protector) Close() {
	p.isClosed = true
	for _, h := range p.listHolders() {
		h.peer.Close()
	}
}

// IsChecked reports whether the disk has been compared with the positions of all holders that can be expected to answer.
func (p *protector) IsChecked() bool { return p.isChecked }

// IsDiskProven reports whether the disk is known to have every vote and acknowledgement that the store has sent as protected.
func (p *protector) IsDiskProven() bool { return p.isDiskProven }

// HasHolders reports whether the store expects to prove its disk at its next boot.
func (p *protector) HasHolders() bool { return len(p.current) > 0 && (p.isDiskProven || !p.isChecked) }

// ListHolders returns the current and the previous holders.
func (p *protector) ListHolders() []*wire.Member { return listMembers(p.listHolders()) }

// ListHolderIDs returns those of the current holders.
func (p *protector) ListHolderIDs() []uint32 { return listIDs(p.current) }

// ListPreviousHolderIDs returns those of the holders that a change of holders still needs.
func (p *protector) ListPreviousHolderIDs() []uint32 { return listIDs(p.previous) }

func listIDs(holders []*holder) (ids []uint32) {
	for _, h := range holders {
		ids = append(ids, h.member.Id)
	}
	return ids
}

// ListSilentHolderIDs returns those of the current and previous holders that do not answer.
func (p *protector) ListSilentHolderIDs() (ids []uint32) {
	for _, h := range p.listHolders() {
		if h.isSilent() {
			ids = append(ids, h.member.Id)
		}
	}
	return ids
}

// RecordRetiredHolders takes the IDs that the controller no longer lists. They may have left while the store was down.
func (p *protector) RecordRetiredHolders(ids []uint32) {
	for _, h := range p.listHolders() {
		h.isRetired = h.isSilent() && slices.Contains(ids, h.member.Id)
	}
}

// IsProtected reports whether a disk without the sync with sequence would be detected, or else need evidence.
func (p *protector) IsProtected(sequence uint64) bool {
	return !p.isEnabled() || sequence <= p.protectedSequence
}

// RequestProtection starts to protect the durable position.
func (p *protector) RequestProtection() {
	if p.isEnabled() {
		p.requestedSequence = p.config.GetDurablePosition().Sequence
		p.sender.Schedule()
	}
}

// ChangeHolders switches to members, which may be empty, unless the last change has not ended. A store whose disk
// is not proven takes holders only if hasRecovered: its disk then has all that the constraints of its replicas stand for.
func (p *protector) ChangeHolders(members []*wire.Member, hasRecovered func() bool) {
	needsRecovery := len(members) > 0 && !p.isDiskProven
	if !p.config.CanAdvertisePosition() || p.isSaving || len(p.previous) > 0 || needsRecovery && !hasRecovered() {
		return
	}
	p.isDiskProven = p.isDiskProven || needsRecovery
	if !slices.EqualFunc(members, listMembers(p.current), (*wire.Member).EqualVT) {
		p.saveHolders((&wire.PositionHolders{Current: members, Previous: listMembers(p.current)}).CloneVT())
	}
}

// Tick repeats failed calls, and protects the syncs that nothing waits for.
func (p *protector) Tick() {
	if !p.isEnabled() {
		return
	}
	p.tickCount++
	if p.tickCount%backgroundTicks == 0 {
		p.RequestProtection()
	}
	for _, h := range p.listHolders() {
		if h.isFailing || h.callCount > 0 && !p.config.IsLive(h.member.Id) {
			h.failingTicks++
		}
		if h.callCount == 0 && (h.isFailing || p.tickCount%holderRepeatTicks == 0) {
			p.sendCall(h)
		}
	}
	p.sendPositions()
	p.updateQuorums() // An operator may have removed a holder.
}

// HandleStoreUp replaces the connection to a holder that has returned, which TCP's backoff may keep silent.
func (p *protector) HandleStoreUp(storeID uint32) {
	for _, h := range p.listHolders() {
		if h.member.Id == storeID && h.failingTicks > pollTicks {
			h.peer.Close()
		}
	}
}

// CanProtect reports whether enough holders answer for the store to boot and to protect its syncs.
func (p *protector) CanProtect() bool {
	return p.hasQuorums(func(h *holder) bool { return !h.isSilent() && !p.isLost(h) })
}

// ListWaits returns the silent holders unless CanProtect.
func (p *protector) ListWaits() (waits []Wait) {
	for _, h := range p.listHolders() {
		if h.isSilent() && !p.isLost(h) && !p.CanProtect() {
			waits = append(waits, Wait{Store: h.member, BlockingReason: holderWaitReason})
		}
	}
	return waits
}

func (h *holder) isSilent() bool { return h.failingTicks > 2*pollTicks }

func (p *protector) isEnabled() bool { return len(p.current)+len(p.previous) > 0 }

// listHolders returns the holders of both sets, each once.
func (p *protector) listHolders() []*holder {
	holders := slices.Clip(p.current)
	for _, h := range p.previous {
		if !slices.Contains(p.current, h) {
			holders = append(holders, h)
		}
	}
	return holders
}

func listMembers(holders []*holder) (members []*wire.Member) {
	for _, h := range holders {
		members = append(members, h.member)
	}
	return members
}

func (p *protector) setHolders(record *wire.PositionHolders) {
	known := p.listHolders()
	findHolders := func(members []*wire.Member) (holders []*holder) {
		for _, member := range members {
			index := slices.IndexFunc(known, func(h *holder) bool { return h.member.Id == member.Id })
			if index < 0 {
				index, known = len(known), append(known, &holder{member: member, peer: rpc.NewPeer(p.loop, member.Address)})
				p.config.RetainPeer(member)
			}
			holders = append(holders, known[index])
		}
		return holders
	}
	p.current, p.previous = findHolders(record.GetCurrent()), findHolders(record.GetPrevious())
	for _, h := range known {
		if !slices.Contains(p.listHolders(), h) {
			h.peer.Close()
			p.config.ReleasePeer(h.member)
		}
	}
}

// saveHolders uses record at once. Its quorums include those of the record before it, unless that one has been
// replicated to its previous holders.
func (p *protector) saveHolders(record *wire.PositionHolders) {
	p.isSaving = true
	p.setHolders(record)
	p.config.SaveHolders(record, func() {
		p.isSaving, p.changeSequence = false, p.config.GetDurablePosition().Sequence
		p.RequestProtection()
	})
}

func (p *protector) isLost(h *holder) bool {
	return h.isLost || h.isRetired || slices.Contains(p.config.GetIdentity().LostStoreIds, h.member.Id)
}

func (p *protector) countResponses(holders []*holder, hasResponded func(*holder) bool) HolderTally {
	tally := HolderTally{Total: len(holders)}
	for _, h := range holders {
		if hasResponded(h) {
			tally.Responded++
		} else if p.isLost(h) {
			tally.Lost++
		}
	}
	return tally
}

func (p *protector) hasQuorums(hasResponded func(*holder) bool) bool {
	return p.countResponses(p.current, hasResponded).HasQuorum() && p.countResponses(p.previous, hasResponded).HasQuorum()
}

// sendPositions leaves the failing holders to the next tick, so that a refused connection is no busy loop.
func (p *protector) sendPositions() {
	for _, h := range p.listHolders() {
		switch {
		case h.isFailing || h.isLost:
		case !h.hasResponded && h.callCount == 0,
			p.canSendPosition(h) && h.sentSequence < p.requestedSequence && h.callCount < maxCallsPerHolder:
			p.sendCall(h)
		}
	}
}

// canSendPosition is false while a new position could replace the proof of a rollback.
func (p *protector) canSendPosition(h *holder) bool {
	return h.hasResponded && p.config.CanAdvertisePosition()
}

func (p *protector) sendCall(h *holder) {
	if p.isClosed {
		return
	}
	request := &wire.HoldPosition{StoreId: p.config.GetIdentity().NodeId, HolderId: h.member.Id}
	if p.canSendPosition(h) {
		request.DurablePosition = p.config.GetDurablePosition()
	}
	sequence := request.DurablePosition.GetSequence()
	h.callCount, h.sentSequence = h.callCount+1, sequence
	message := &wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: &wire.StoreRequest{Operation: &wire.StoreRequest_HoldPosition{HoldPosition: request}}}}
	h.peer.Call(message, callTimeout, func(reply *wire.Message) {
		h.callCount--
		if !p.isClosed {
			p.handleReply(h, sequence, reply.GetEvidenceResponse())
		}
	})
}

// handleReply takes a nil response for a failed call.
func (p *protector) handleReply(h *holder, sequence uint64, response *wire.EvidenceResponse) {
	h.isFailing = response == nil
	if h.isFailing {
		return
	}
	p.config.LearnEpochs(response.SystemEpochs)
	h.isLost, h.isRetired, h.failingTicks = response.StoreId != h.member.Id, false, 0
	if !h.isLost {
		if !p.config.CheckDurablePosition(response.DurablePosition, h.member.Address) {
			return
		}
		h.hasResponded, h.heldSequence = true, max(h.heldSequence, sequence)
	}
	p.updateQuorums()
	p.sender.Schedule()
}

func (p *protector) updateQuorums() {
	if !p.isChecked {
		p.updateCheck()
		return
	}
	protectedSequence := p.protectedSequence
	protect := func(sequence uint64) {
		if sequence > protectedSequence && p.hasQuorums(func(h *holder) bool { return h.heldSequence >= sequence }) {
			protectedSequence = sequence
		}
	}
	protect(p.requestedSequence)
	for _, h := range p.listHolders() {
		protect(h.heldSequence)
	}
	if protectedSequence == p.protectedSequence {
		return
	}
	p.protectedSequence = protectedSequence
	if len(p.previous) > 0 && !p.isSaving && protectedSequence >= p.changeSequence {
		p.saveHolders(&wire.PositionHolders{Current: listMembers(p.current)})
	}
	p.config.OnProtected()
}

// updateCheck decides once per boot whether the holders prove the disk. A later majority would not, because by
// then the store may have replaced their positions. So a store whose disk they do not prove first gives them up.
func (p *protector) updateCheck() {
	hasResponded := func(h *holder) bool { return h.hasResponded }
	if p.isSaving || !p.hasQuorums(hasResponded) {
		return
	}
	hasMajority := p.countResponses(p.current, hasResponded).HasMajority()
	if !hasMajority && len(p.current) > 0 {
		// A lost holder that returns could get a new position first, and prove this disk at the next boot.
		// Every earlier disk asks the previous holders, if there are any.
		askedHolders := p.previous
		if len(askedHolders) == 0 {
			askedHolders = p.current
		}
		p.saveHolders(&wire.PositionHolders{Previous: listMembers(askedHolders)})
		return
	}
	p.isChecked, p.isDiskProven = true, hasMajority
	p.config.OnChecked()
}
