package replica

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// A range's version is a field of its descriptor, so splits, snapshots and recoveries carry it along, and
// routing.CanMerge joins only ranges of one version. Nothing is proposed behind a change of the descriptor,
// so every entry is applied in the version for which it was proposed.

// HandleClusterVersionChange lets a leader raise its range's version.
func (r *Replica) HandleClusterVersionChange() Actions {
	if r.leader != nil && r.isVersionOutdated() {
		r.wake()
	}
	return r.getActions()
}

func (r *Replica) isVersionOutdated() bool {
	return clusterversion.GetRangeVersion(r.GetSummary()) < r.env.ClusterVersion
}

// raiseVersion proposes the store's cluster version. It waits for a move or merge, which names a generation.
func (l *Leader) raiseVersion() {
	r := l.replica
	if r.isVersionOutdated() && l.CanPropose() && l.reconfiguration == nil && l.merge == nil && routing.IsSettled(r.GetDescriptor()) {
		next := l.newDescriptor()
		next.StateMachineVersion = r.env.ClusterVersion.Encode()
		l.proposeChange(rpc.IncomingCall{}, &wire.Change{Range: next, RecordsUpgrade: r.env.ClusterVersion >= clusterversion.V6})
	}
}
