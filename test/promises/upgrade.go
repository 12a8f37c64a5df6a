package promises

import (
	"errors"
	"fmt"
	"slices"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

// upgrader takes a cluster of the previous release through a rolling upgrade, between the other faults.
type upgrader struct {
	*injector
	previousPath string
	isUpgraded   map[string]bool
}

// runUpgrade runs the faults on a mix of releases that changes before each of them, finalizes the upgrade
// among crashes, and runs a third of the faults again.
func (i *injector) runUpgrade(config runConfig) error {
	u := &upgrader{injector: i, previousPath: config.previousBinaryPath, isUpgraded: map[string]bool{}}
	mixed, finalization, finalized := config, config, config
	mixed.faults = nil
	for _, f := range config.faults {
		mixed.faults = append(mixed.faults, fault{f.name, func(i *injector) error {
			if err := u.runFault(fault{"change of release", u.changeReleases}); err != nil {
				return err
			}
			if err := waitUntil(progressTimeout, i.refreshRanges); err != nil {
				return err
			}
			return f.inject(i)
		}})
	}
	finalization.faults, finalization.duration = []fault{{"finalization", u.finalizeAmongCrashes}}, 0
	finalized.faults, finalized.duration = shuffleCopy(i.random, config.faults)[:(len(config.faults)+2)/3], 0
	for _, phase := range []runConfig{mixed, finalization, finalized} {
		if err := i.runFaults(phase); err != nil {
			return err
		}
	}
	return nil
}

// changeReleases upgrades or rolls back one node of each role in each cell. The first call upgrades half of all.
func (u *upgrader) changeReleases(*injector) error {
	var names []string
	for cell := range uint32(cellCount) {
		for _, role := range []string{localcluster.RoleStore, localcluster.RoleWitness, localcluster.RoleCache} {
			candidates := u.pickNodes(cell+1, role)
			if len(u.isUpgraded) == 0 {
				names = append(names, candidates[:(len(candidates)+1)/2]...)
			} else {
				names = append(names, candidates[0])
			}
		}
	}
	for _, name := range names {
		if err := u.installRelease(name, !u.isUpgraded[name]); err != nil {
			return err
		}
	}
	return nil
}

// installRelease stops the node by SIGTERM or SIGKILL, so the other release also replays its log.
func (u *upgrader) installRelease(name string, isUpgrade bool) error {
	path, action := u.previousPath, "release rolled back"
	if u.isUpgraded[name] = isUpgrade; isUpgrade {
		path, action = u.binaryPath, "release upgraded"
	}
	u.logAction("%s on %s", action, name)
	u.report.addCount(groupFaults, action, 1)
	restart, err := pickElement(u.random, []disturbance{u.killNode, u.terminateNode})(name)
	return errors.Join(err, u.cluster.SetBinary(name, path), restart())
}

// finalizeAmongCrashes kills the root's leader and other nodes while the cluster version spreads. One store is
// rolled back after it has answered the check, and before it has learned the version.
func (u *upgrader) finalizeAmongCrashes(*injector) error {
	for _, node := range u.cluster.Nodes() {
		if !u.isUpgraded[node.Name] {
			if err := u.installRelease(node.Name, true); err != nil {
				return err
			}
		}
	}
	if err := errors.Join(waitUntil(progressTimeout, u.checkReplication), waitUntil(progressTimeout, u.refreshRanges)); err != nil {
		return err
	}
	root := u.ranges[0]
	outsiders := slices.DeleteFunc(u.pickNodes(root.Cell%cellCount+1, localcluster.RoleStore), func(name string) bool { return slices.Contains(root.Voters, name) })
	lateName := outsiders[0]
	// The store answers the caches, but hears from no controller and no other store.
	heal, err := u.partitionFromStores(lateName)
	if err != nil {
		return err
	}
	time.Sleep(3 * pollInterval) // A partition takes effect shortly after its call returns.
	err = waitUntil(progressTimeout, func() error {
		_, err := callAdmin(u.pickAdmin().FinalizeUpgrade, &zephyrv1.FinalizeUpgradeRequest{})
		return err
	})
	u.logAction("the cluster version is committed")
	if err = errors.Join(err, u.installRelease(lateName, false), heal()); err != nil {
		return err
	}
	victims := append([]string{pickElement(u.random, root.Voters)}, u.pickTargets()...)
	for _, name := range victims {
		if name != lateName {
			u.logAction("restart %s", name)
			err = errors.Join(err, u.restartNode(name))
		}
		time.Sleep(pickDuration(u.random, 3*pollInterval))
	}
	time.Sleep(pickDuration(u.random, u.maxHoldTime))
	err = errors.Join(err, u.installRelease(lateName, true), waitUntil(progressTimeout, u.checkFinalization))
	if err == nil {
		u.clusterVersion.Store(uint32(clusterversion.Latest))
	}
	return err
}

func (u *upgrader) checkFinalization() error {
	status, err := callAdmin(u.pickAdmin().GetUpgradeStatus, &zephyrv1.GetUpgradeStatusRequest{})
	if err == nil && (status.ClusterVersion != status.TargetVersion || len(status.Obstacles) > 0) {
		return fmt.Errorf("the cluster has version %d, and waits for %q", status.ClusterVersion, status.Obstacles)
	}
	return err
}
