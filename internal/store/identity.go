package store

import (
	"errors"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store/datadir"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// identityKeeper persists the ID and the cluster version of the store, and passes them to the loop and the replicas.
type identityKeeper struct {
	*resources
	environment *replica.Environment
}

// adoptClusterVersion persists version if it is above the store's, and reports whether the store has it now.
// It precedes the entries and snapshots of a store with that version, so that no directory that an
// earlier release accepts has data that the release cannot read. It blocks the loop once per upgrade.
func (k *identityKeeper) adoptClusterVersion(version clusterversion.Version) (isAdopted bool) {
	if version <= k.environment.ClusterVersion {
		return true
	}
	if err := k.config.Identity.RaiseClusterVersion(version); err != nil {
		k.logger.Error("cannot persist the cluster version", "version", version, "error", err)
		return false
	}
	k.adoptIdentity()
	k.publishClusterVersion()
	return true
}

// publishClusterVersion passes the persisted cluster version to the replicas.
func (k *identityKeeper) publishClusterVersion() {
	if version := k.config.Identity.GetClusterVersion(); version > k.environment.ClusterVersion {
		k.logger.Info("raised the cluster version", "version", version)
		k.markDataDirectory()
		k.environment.ClusterVersion = version
		for _, r := range k.replicas.list() {
			r.execute(r.HandleClusterVersionChange())
		}
	}
}

func (k *identityKeeper) adoptIdentity() {
	identity := k.config.Identity.Get()
	k.self = &wire.Member{Id: identity.NodeId, Address: k.self.Address}
	member.BindLoop(k.loop, identity)
	k.markDataDirectory()
}

func (k *identityKeeper) markDataDirectory() {
	config := k.config.getDataConfig()
	if err := errors.Join(datadir.MarkCell(config), datadir.MarkClusterVersion(config)); err != nil { // The next boot repeats it.
		k.logger.Warn("recording the cell and its version in the data directory failed", "error", err)
	}
}

// update saves the changes of modify, which runs on a worker and must make none if it returns an error.
func (k *identityKeeper) update(modify func(identity *wire.Identity) error, done func(err error)) {
	k.workers.Run(func() error {
		var refusal error
		err := k.config.Identity.Update(func(identity *wire.Identity) *wire.Identity {
			refusal = modify(identity)
			return identity
		})
		return errors.Join(refusal, err)
	}, done)
}
