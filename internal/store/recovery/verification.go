package recovery

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// Stores that were rolled back together agree with each other. So no replica is admitted before the
// store's disk has been compared with durable positions that cannot have been rolled back with it.

// IsDiskVerified reports whether that comparison has happened since the boot.
func (c *Collector) IsDiskVerified() bool { return c.isDiskVerified }

// updateVerification lets the inquiries conclude once a quorum of witnesses has shown a durable position.
// If the others are unreachable, one witness or one verified store is enough. If no witness has a
// position, nothing is left to wait for.
func (c *Collector) updateVerification() {
	if c.isDiskVerified {
		return
	}
	verifierCount, pendingCount, failingCount := 0, 0, 0
	for _, address := range c.config.GetIdentity().WitnessAddresses {
		switch s := c.useSource(&wire.Member{Address: address}); {
		case s.hasVerifiedDisk:
			verifierCount++
		case s.hasAnswered || s.isEmptyWitness:
		case s.isFailing:
			failingCount++
		default:
			pendingCount++
		}
	}
	isVerifiedByStore := slices.ContainsFunc(c.sources, func(s *source) bool { return s.storeID != 0 && s.hasVerifiedDisk })
	if c.isDiskVerified = verifierCount >= routing.WitnessQuorum || pendingCount == 0 && (verifierCount > 0 || isVerifiedByStore || failingCount == 0); c.isDiskVerified {
		c.sentPosition = nil // The witnesses get no position of a disk that is not verified.
		c.offerDurablePosition()
		for _, i := range c.ordered {
			i.advance(false)
		}
	}
}

// listWitnessWaits returns the silent witnesses for which the verification waits.
func (c *Collector) listWitnessWaits() (waits []Wait) {
	if c.isDiskVerified || c.tickCount <= 2*pollTicks {
		return nil
	}
	for _, address := range c.config.GetIdentity().WitnessAddresses {
		witness := &wire.Member{Address: address}
		if s := c.findSource(witness); s != nil && !s.hasAnswered && !s.isEmptyWitness {
			waits = append(waits, Wait{Store: witness, Veto: "all stores have restarted, and only a witness can rule out that their disks are old copies"})
		}
	}
	return waits
}
