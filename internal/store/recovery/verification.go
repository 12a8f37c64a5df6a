package recovery

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// Stores that were rolled back together agree with each other. So no replica is admitted before the
// store's disk has been compared with durable positions that cannot have been rolled back with it.
//
// A store that was down during the lost writes passes that comparison, and its own record of its peers is
// as old as their disks. So it takes over the positions of all stores from the nodes that verify it, and
// only then verifies others. No store advertises a position before it is verified.

// IsDiskVerified reports whether that comparison has happened since the boot.
func (c *Manager) IsDiskVerified() bool { return c.isDiskVerified }

// CanAdvertisePosition reports whether the store's new durable positions can replace no proof of a rollback. Other
// nodes pass them on, also to its position holders.
func (c *Manager) CanAdvertisePosition() bool {
	return c.isDiskVerified && c.IsChecked()
}

// handleVerificationStep must be called when the store's position holders have checked the disk.
func (c *Manager) handleVerificationStep() {
	c.sentPosition = nil // The witnesses get no position of a disk that is not verified.
	c.offerDurablePosition()
	c.RequestProtection()
	for _, attempt := range c.ordered {
		attempt.advance(false)
	}
}

// recordDurablePositions takes an answer of s whose durable position the disk has reached.
func (c *Manager) recordDurablePositions(s *source, response *wire.EvidenceResponse) {
	selfID := c.config.GetIdentity().NodeId
	for _, other := range response.AllDurablePositions {
		if other.StoreId != selfID {
			c.config.RecordDurablePosition(other.StoreId, other.DurablePosition)
		}
	}
	if s.storeID != 0 {
		isSameCell := routing.GetIssuingCell(s.storeID) == routing.GetIssuingCell(selfID) // Other cells have other witnesses.
		s.hasVerifiedDisk = response.StoreId == s.storeID && isSameCell && response.IsDiskVerified && response.DurablePosition != nil
	} else if !s.hasAnswered {
		s.hasVerifiedDisk = response.DurablePosition != nil
	}
}

// listDesignatedWitnesses returns the addresses of the witnesses that get the position of every sync. The others
// get one with each poll.
func (c *Manager) listDesignatedWitnesses() []string {
	addresses := c.config.GetIdentity().WitnessAddresses
	return addresses[:min(len(addresses), routing.WitnessCount)]
}

// updateVerification lets the attempts conclude once a majority of the witnesses has shown a durable
// position. Fewer may all have been down, or have been rolled back, together with the stores. Without that
// majority it takes a verified store of the cell, or an answer from every witness. Unless a majority of the
// designated witnesses has shown a position too, every call must have been answered or have failed.
func (c *Manager) updateVerification() {
	if c.isDiskVerified {
		return
	}
	addresses, designated := c.config.GetIdentity().WitnessAddresses, c.listDesignatedWitnesses()
	verifierCount, designatedCount, pendingCount, failingCount := 0, 0, 0, 0
	for _, address := range addresses {
		switch s := c.useSource(&wire.Member{Address: address}); {
		case s.hasVerifiedDisk:
			verifierCount++
			if slices.Contains(designated, address) {
				designatedCount++
			}
		case s.hasAnswered || s.isEmptyWitness:
		case s.isFailing:
			failingCount++
		default:
			pendingCount++
		}
	}
	isVerifiedByStore := slices.ContainsFunc(c.sources, func(s *source) bool { return s.storeID != 0 && s.hasVerifiedDisk })
	hasMajority := 2*verifierCount > len(addresses)
	c.isDiskVerified = hasMajority && 2*designatedCount > len(designated) || pendingCount == 0 && (isVerifiedByStore || hasMajority || failingCount == 0)
	if c.isDiskVerified {
		c.handleVerificationStep()
	}
}

// listWitnessWaits returns the silent witnesses for which the verification waits.
func (c *Manager) listWitnessWaits() (waits []Wait) {
	if c.isDiskVerified || c.tickCount <= 2*pollTicks {
		return nil
	}
	for _, address := range c.config.GetIdentity().WitnessAddresses {
		witness := &wire.Member{Address: address}
		if s := c.findSource(witness); s != nil && !s.hasAnswered && !s.isEmptyWitness {
			waits = append(waits, Wait{Store: witness, BlockingReason: "all stores have restarted, and only a majority of the witnesses can rule out that their disks are old copies"})
		}
	}
	return waits
}

// canSendDurablePosition reports whether s is a witness that may keep the store's durable position. Sent any
// earlier, that would replace the proof of a rollback.
func (c *Manager) canSendDurablePosition(s *source) bool {
	return s.storeID == 0 && s.hasAnswered && !s.isFailing && c.CanAdvertisePosition()
}

// PublishDurablePosition sends the position of a sync to the designated witnesses. It must precede every message that
// depends on the sync, so that the position is on its way before a write can commit. A poll repeats a lost one.
func (c *Manager) PublishDurablePosition() {
	request := &wire.EvidenceRequest{From: &wire.Member{Id: c.config.GetIdentity().NodeId}, DurablePosition: c.config.GetDurablePosition()}
	message := &wire.Message{Body: &wire.Message_EvidenceRequest{EvidenceRequest: request}}
	for _, address := range c.listDesignatedWitnesses() {
		if s := c.findSource(&wire.Member{Address: address}); s != nil && !c.isClosed && c.canSendDurablePosition(s) && !c.config.TrySendToWitness(address, message) {
			s.peer.Send(message)
		}
	}
}
