package recovery

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// Stores that were rolled back together agree with each other. So no replica is admitted before the
// store's disk has been compared with durable positions that cannot have been rolled back with it.

// IsDiskVerified reports whether that comparison has happened since the boot.
func (c *Collector) IsDiskVerified() bool { return c.isDiskVerified }

// updateVerification lets the inquiries conclude once a majority of the witnesses has shown a durable
// position. Fewer may all have been down, or have been rolled back, together with the stores. Without that
// majority it takes a verified store, or an answer from every witness.
func (c *Collector) updateVerification() {
	if c.isDiskVerified {
		return
	}
	addresses := c.config.GetIdentity().WitnessAddresses
	verifierCount, pendingCount, failingCount := 0, 0, 0
	for _, address := range addresses {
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
	if c.isDiskVerified = 2*verifierCount > len(addresses) || pendingCount == 0 && (isVerifiedByStore || failingCount == 0); c.isDiskVerified {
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
			waits = append(waits, Wait{Store: witness, Veto: "all stores have restarted, and only a majority of the witnesses can rule out that their disks are old copies"})
		}
	}
	return waits
}
