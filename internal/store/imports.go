package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// isImport reports whether a snapshot with descriptor d starts a move from another cell.
//
// A cell may be removed only if no range can arrive afterwards. Its controller cannot ensure that,
// because a placement that it or a predecessor granted can be carried out at any later time. So the
// stores refuse imports, and the controller waits until each has reported that it does.
func (s *snapshotReceiver) isImport(d *wire.Descriptor) bool {
	return d.Cell != s.store.config.Node.Cell && routing.FindReplicaOnStore(d, s.store.self.Id).GetRole() == wire.ReplicaRole_REPLICA_ROLE_LEARNER
}

// refusesImports reports whether the store's present replicas are the last from other cells.
func (s *snapshotReceiver) refusesImports() bool {
	return !s.acceptsImports && !slices.ContainsFunc(s.transfers, func(t *incomingSnapshot) bool { return s.isImport(t.state.Range) })
}
