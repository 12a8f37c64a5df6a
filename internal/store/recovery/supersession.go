package recovery

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// While a store was down, "zephyr recover" may have replaced one of its user ranges. The lost voters agree
// with each other, and behind a partition no witness or peer tells them. So a store that has booted
// completes no quorum before it has the controller's list of recoveries. It may join a quorum that is
// running without it, because a recovery requires the lost voters to be stopped.
// See journal/bugs/recover-beside-running-majority.md.

// requestRecoveryList asks all stores of the system range at once, so that a silent one delays nothing.
func (c *Manager) requestRecoveryList() {
	storeID := c.config.GetIdentity().NodeId
	if c.recoveryList != nil || len(c.attempts) == 0 || storeID == 0 {
		return
	}
	control := &wire.Control{Cell: routing.GetIssuingCell(storeID), Body: &wire.Control_ListRecoveries{ListRecoveries: &wire.ListRecoveries{StoreId: storeID}}}
	control.SystemEpochs = c.config.GetIdentity().SystemEpochs
	for _, address := range c.config.GetControllerAddresses() {
		if c.isAskingController[address] {
			continue
		}
		c.isAskingController[address] = true
		c.controllers.Get(address).Call(&wire.Message{Body: &wire.Message_Control{Control: control}}, callTimeout, func(reply *wire.Message) {
			delete(c.isAskingController, address)
			if list := reply.GetControlResponse().GetListRecoveries(); list != nil && !c.isClosed {
				c.setRecoveryList(list)
			}
		})
	}
}

func (c *Manager) setRecoveryList(list *wire.RecoveryList) {
	c.recoveryList = list
	c.loop.Post(c.controllers.Close)
	for _, attempt := range c.ordered {
		if attempt.isWaiting() {
			attempt.advance(false)
		}
	}
}

// mayBeSuperseded reports whether a recovery may have replaced the range of d. answers are those of the other stores.
func (c *Manager) mayBeSuperseded(d *wire.Descriptor, answers answerList) bool {
	switch {
	case routing.IsSystem(d):
		return false
	case c.recoveryList == nil:
		return !routing.HasQuorum(d, func(replica *wire.Replica) bool { return answers.find(replica.Store.Id).GetIsAdmitted() })
	}
	return slices.ContainsFunc(c.recoveryList.Spans, func(span *wire.Span) bool { return routing.IsSupersededBy(d, span) })
}
