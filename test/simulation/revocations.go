package simulation

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// revocationMonitor checks that no cache asks a witness after its revocation, unless the cache's
// clocks were stopped or the witness has released its ID.
type revocationMonitor struct {
	cluster *Cluster
	// publications holds each roster that was the newest of its cell when it reached a store.
	publications map[uint32][]publication
	wasSuspended map[string]bool // by address
	isReleased   map[uint32]bool // by witness ID
}

type publication struct {
	roster *wire.Roster
	sentAt time.Duration
}

func newRevocationMonitor(c *Cluster) *revocationMonitor {
	return &revocationMonitor{cluster: c, publications: map[uint32][]publication{}, wasSuspended: map[string]bool{}, isReleased: map[uint32]bool{}}
}

func (m *revocationMonitor) inspectPacket(packet *simloop.Packet) {
	response := packet.Message.GetControlResponse().GetHeartbeat()
	if roster := response.GetRoster(); roster != nil && response.RegistrationId == 0 {
		if known := m.publications[roster.Cell]; len(known) == 0 || roster.Version > known[len(known)-1].roster.Version {
			m.publications[roster.Cell] = append(known, publication{roster.CloneVT(), packet.SentAt})
		}
	}
	if id := packet.Message.GetControl().GetHeartbeat().GetReleasedWitnessId(); id != 0 {
		m.isReleased[id] = true
	}
	if m.isLateCheck(packet) && !m.wasSuspended[packet.From] && !m.isReleased[packet.Message.GetCheckRequest().WitnessId] {
		m.cluster.Failf("%s asks witness %d after its revocation", packet.From, packet.Message.GetCheckRequest().WitnessId)
	}
}

// isLateCheck reports whether packet is a check that a cache sent to a revoked witness.
func (m *revocationMonitor) isLateCheck(packet *simloop.Packet) bool {
	check := packet.Message.GetCheckRequest()
	return check.GetRegistrationId() != 0 && m.isRevoked(check.WitnessId, packet.SentAt)
}

// isRevoked reports whether a store had been sent the revocation of a witness before the given time.
func (m *revocationMonitor) isRevoked(witnessID uint32, at time.Duration) bool {
	known := m.publications[routing.GetIssuingCell(witnessID)]
	for index := len(known) - 1; index >= 0; index-- {
		if known[index].sentAt < at {
			return routing.IsRevoked(known[index].roster, witnessID)
		}
	}
	return false
}

// isFenced reports whether the newest roster that a store has been sent fences a witness.
func (m *revocationMonitor) isFenced(witnessID uint32) bool {
	known := m.publications[routing.GetIssuingCell(witnessID)]
	return len(known) > 0 && routing.IsFenced(known[len(known)-1].roster, witnessID)
}
