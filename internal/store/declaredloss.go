package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// This file records the nodes that an operator has removed, for which recovery then no longer waits.

func (s *Store) handleDeclareLost(c call, request *wire.DeclareLost) {
	reply := func(err error) {
		if err != nil {
			c.Fail(wire.Code_CODE_UNAVAILABLE, "save the loss of a node on %s: %v", s.self.Address, err)
		} else {
			c.Reply(&wire.Message{})
		}
	}
	switch storeID := request.GetStoreId(); {
	case storeID == 0:
		s.forgetWitness(request.GetWitnessAddress(), reply)
	case s.peers.IsLive(storeID):
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "store %d is not lost: %s exchanges heartbeats with it", storeID, s.self.Address)
	default:
		s.saveDeclaredLoss(storeID, true, func(err error) {
			reply(err)
			if s.peers.IsLive(storeID) { // It has returned meanwhile.
				s.withdrawDeclaredLoss(storeID)
			}
		})
	}
}

// forgetWitness lasts until a controller sends its list of witnesses.
func (s *Store) forgetWitness(address string, done func(err error)) {
	s.workers.Run(func() error {
		return s.config.Identity.Update(func(identity *wire.Identity) *wire.Identity {
			identity.WitnessAddresses = slices.DeleteFunc(identity.WitnessAddresses, func(other string) bool { return other == address })
			return identity
		})
	}, done)
}

// withdrawDeclaredLoss makes later restarts wait again for a store that has returned after all.
func (s *Store) withdrawDeclaredLoss(storeID uint32) {
	if slices.Contains(s.config.Identity.Get().LostStoreIds, storeID) {
		s.saveDeclaredLoss(storeID, false, func(err error) {
			s.logger.Warn("a store that was declared lost has returned", "store_id", storeID, "save_error", err)
		})
	}
}

func (s *Store) saveDeclaredLoss(storeID uint32, isLost bool, done func(err error)) {
	s.workers.Run(func() error {
		return s.config.Identity.Update(func(identity *wire.Identity) *wire.Identity {
			identity.LostStoreIds = slices.DeleteFunc(identity.LostStoreIds, func(id uint32) bool { return id == storeID })
			if isLost {
				identity.LostStoreIds = append(identity.LostStoreIds, storeID)
			}
			return identity
		})
	}, done)
}
