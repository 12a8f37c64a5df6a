package node

import (
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/witness"
)

type witnessService struct {
	*witness.Node
	identity *member.IdentityFile
}

func openWitnessService(env *environment) (service, error) {
	identity, err := env.openIdentity()
	if err != nil {
		return nil, err
	}
	return witnessService{identity: identity, Node: witness.New(env.loops[0], witness.Config{
		Node: env.description, Identity: identity, JoinAddresses: env.config.JoinAddresses, ClusterID: env.config.ClusterID,
		MemoryBytes: env.config.getTableBytes(), MaxSlotsPerRange: env.config.Witness.MaxSlotsPerRange,
		Logger: env.logger, Metrics: env.metrics,
	})}, nil
}

func (s witnessService) Handlers() []event.Handler { return []event.Handler{s.Node} }

// Drain has nothing to hand off: the other two witnesses of each range are a quorum.
func (s witnessService) Drain(done func()) { done() }

func (s witnessService) Close(done func()) {
	s.Node.Close()
	s.SaveDurablePositions(func() {
		s.identity.Close()
		done()
	})
}
