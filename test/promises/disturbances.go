package promises

import (
	"context"
	"errors"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

// disturbance starts a failure of one node and returns the function that ends it.
type disturbance func(name string) (undo func() error, err error)

// startDisturbances starts a failure of a random kind on each named node. undo ends them all.
func (i *injector) startDisturbances(names []string, kinds ...disturbance) (undo func() error, err error) {
	var undoSteps []func() error
	for _, name := range names {
		undoStep, startError := pickElement(i.random, kinds)(name)
		undoSteps, err = append(undoSteps, undoStep), errors.Join(err, startError)
	}
	return func() (err error) {
		for _, undoStep := range undoSteps {
			err = errors.Join(err, undoStep())
		}
		return err
	}, err
}

func (i *injector) restartNode(name string) error {
	ctx, cancel := context.WithTimeout(context.Background(), progressTimeout)
	defer cancel()
	return i.cluster.Restart(ctx, name)
}

func (i *injector) killNode(name string) (func() error, error) {
	i.logAction("kill %s", name)
	return func() error { return i.restartNode(name) }, i.cluster.Kill(name)
}

func (i *injector) terminateNode(name string) (func() error, error) {
	i.logAction("terminate %s", name)
	return func() error { return i.restartNode(name) }, i.cluster.Terminate(name)
}

func (i *injector) pauseNode(name string) (func() error, error) {
	i.logAction("pause %s", name)
	return func() error { return i.cluster.Resume(name) }, i.cluster.Pause(name)
}

func (i *injector) isolateNode(name string) (func() error, error) {
	i.logAction("isolate %s", name)
	return func() error { return i.cluster.Heal(name) }, i.cluster.Isolate(name)
}

// partitionNode drops one direction of the traffic between the named node and all nodes of some
// roles, or a random half of all nodes. A leader can so keep its caches and lose its followers.
func (i *injector) partitionNode(name string) (undo func() error, err error) {
	role := pickElement(i.random, []string{localcluster.RoleStore, localcluster.RoleStore, localcluster.RoleWitness, "random"})
	isOutbound := i.random.IntN(2) == 0
	i.logAction("partition %s from %s nodes, outbound %t", name, role, isOutbound)
	for _, peer := range i.cluster.Nodes() {
		switch isSelected := peer.Role == role || role == "random" && i.random.IntN(2) == 0; {
		case !isSelected || peer.Name == name:
		case isOutbound:
			err = errors.Join(err, i.cluster.Partition(name, peer.Name))
		default:
			err = errors.Join(err, i.cluster.Partition(peer.Name, name))
		}
	}
	return func() error { return i.cluster.Heal(name) }, err
}

func (i *injector) destroyNode(name string) (func() error, error) {
	i.logAction("destroy %s", name)
	return func() error { return i.restartNode(name) }, i.cluster.Wipe(name)
}

// partitionFromStores leaves witnesses and caches able to reach each other, without announcements or leases.
func (i *injector) partitionFromStores(name string) (undo func() error, err error) {
	i.logAction("partition %s from all stores", name)
	for _, peer := range i.cluster.Nodes() {
		if peer.Role == localcluster.RoleStore {
			err = errors.Join(err, i.cluster.Partition(name, peer.Name), i.cluster.Partition(peer.Name, name))
		}
	}
	return func() error { return i.cluster.Heal(name) }, err
}
