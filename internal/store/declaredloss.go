package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/liveness"
)

// lossRecorder records the nodes that an operator has removed, for which recovery then no longer waits.
type lossRecorder struct {
	*resources
	peers *liveness.Tracker
}

func (m *lossRecorder) handleDeclareLost(c call, request *wire.DeclareLost) {
	reply := func(err error) {
		if err != nil {
			c.Fail(wire.Code_CODE_UNAVAILABLE, "save the loss of a node on %s: %v", m.self.Address, err)
		} else {
			c.Reply(&wire.Message{})
		}
	}
	switch storeID := request.GetStoreId(); {
	case storeID == 0:
		m.forgetWitness(request.GetWitnessAddress(), reply)
	case m.peers.IsLive(storeID):
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "store %d is not lost: %s exchanges heartbeats with it", storeID, m.self.Address)
	default:
		m.saveDeclaredLoss(storeID, true, func(err error) {
			reply(err)
			if m.peers.IsLive(storeID) { // It has returned meanwhile.
				m.withdrawDeclaredLoss(storeID)
			}
		})
	}
}

// forgetWitness lasts until a controller sends its list of witnesses.
func (m *lossRecorder) forgetWitness(address string, done func(err error)) {
	m.workers.Run(func() error {
		return m.config.Identity.Update(func(identity *wire.Identity) *wire.Identity {
			identity.WitnessAddresses = slices.DeleteFunc(identity.WitnessAddresses, func(other string) bool { return other == address })
			return identity
		})
	}, done)
}

// withdrawDeclaredLoss makes later restarts wait again for a store that has returned after all.
func (m *lossRecorder) withdrawDeclaredLoss(storeID uint32) {
	if slices.Contains(m.config.Identity.Get().LostStoreIds, storeID) {
		m.saveDeclaredLoss(storeID, false, func(err error) {
			m.logger.Warn("a store that was declared lost has returned", "store_id", storeID, "save_error", err)
		})
	}
}

func (m *lossRecorder) saveDeclaredLoss(storeID uint32, isLost bool, done func(err error)) {
	m.workers.Run(func() error {
		return m.config.Identity.Update(func(identity *wire.Identity) *wire.Identity {
			identity.LostStoreIds = slices.DeleteFunc(identity.LostStoreIds, func(id uint32) bool { return id == storeID })
			if isLost {
				identity.LostStoreIds = append(identity.LostStoreIds, storeID)
			}
			return identity
		})
	}, done)
}
