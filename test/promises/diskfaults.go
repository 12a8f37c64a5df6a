package promises

import (
	"errors"
	"fmt"
	"slices"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

const (
	// detectedRollbackAge is an age at which durable positions on other nodes' disks must reveal a restored disk.
	detectedRollbackAge = 1500 * time.Millisecond
	// durablePositionTimeout is how long a store that need not give up its ID is watched for doing so.
	durablePositionTimeout = 5 * time.Second
)

var maxRollbackAges = []time.Duration{5 * time.Millisecond, 100 * time.Millisecond, time.Second, 4 * time.Second}

// pickStore returns the leader of r or one of candidates.
func (i *injector) pickStore(r *zephyrv1.RangeStatus, candidates []string) string {
	if r.Leader != "" && i.random.IntN(2) == 0 {
		return r.Leader
	}
	return pickElement(i.random, candidates)
}

func (i *injector) wipeStore() error {
	r := i.pickUserRange()
	name := i.pickStore(r, i.pickNodes(r.Cell, localcluster.RoleStore))
	i.logAction("wipe %s", name)
	return i.replaceDisk(name, i.cluster.Wipe)
}

func (i *injector) rollBackStore() error {
	r := i.pickUserRange()
	name := i.pickStore(r, i.pickNodes(r.Cell, localcluster.RoleStore))
	isVoter := slices.ContainsFunc(buildProbes(i.ranges), func(p *probe) bool { return slices.Contains(p.target.Voters, name) })
	if err := i.cluster.SaveDisk(name); err != nil {
		return err
	}
	i.startWrites(name)
	time.Sleep(detectedRollbackAge)
	// After a restart of all nodes, only the durable positions on the peers' disks reveal the rollback.
	restartsAll := i.random.IntN(2) == 0
	i.logAction("roll back %s, restarting all nodes %t", name, restartsAll)
	restore := func(string) error {
		if err := errors.Join(i.cluster.RestoreDisk(name), i.syncDisk(name)); err != nil || !restartsAll {
			return err
		}
		return i.killAllNodes()
	}
	if isVoter {
		return i.replaceDisk(name, restore)
	}
	// A store without a replica may lose the positions that it holds for others, or nothing.
	oldID, err := i.waitForNodeID(name)
	if err := errors.Join(err, restore(name), i.restartNode(name)); err != nil {
		return err
	}
	i.allowKeptID(name, oldID)
	return nil
}

// allowKeptID waits for the new ID of a rolled-back store, which may keep its ID if no other node has a later durable position.
func (i *injector) allowKeptID(name string, oldID uint32) {
	if i.waitForNewID(name, oldID, durablePositionTimeout) != nil {
		i.report.addCount(groupProbes, "ID kept after a rollback", 1)
	}
}

// startWrites sends a write to each range of the named store. A store with only imported keys is
// otherwise idle, so that its saved disk would still be current.
func (i *injector) startWrites(name string) {
	for _, p := range buildProbes(i.ranges) {
		if slices.Contains(p.target.Voters, name) {
			target := pickElement(i.random, i.httpEndpoints)
			go func() { _ = i.attemptProbe(p, target) }()
		}
	}
}

// rollBackStoreWithPeersAway restores a disk that is between milliseconds and seconds old.
func (i *injector) rollBackStoreWithPeersAway() error {
	name, oldID, age, err := i.alterDiskWithPeersAway(i.cluster.RestoreDisk)
	if err != nil {
		return err
	}
	if age >= detectedRollbackAge {
		return i.waitForNewID(name, oldID, progressTimeout)
	}
	i.allowKeptID(name, oldID)
	return nil
}

func (i *injector) damageFileWithPeersAway() error {
	name, oldID, _, err := i.alterDiskWithPeersAway(i.damageFile)
	if err != nil || i.waitForNewID(name, oldID, durablePositionTimeout) == nil {
		return err
	}
	// The damage may be in a block that nobody has read yet, and must not last into the next fault.
	i.report.addCount(groupProbes, "ID kept after file damage", 1)
	if err := errors.Join(i.checkProgress(i.ranges), waitUntil(progressTimeout, i.checkReplication)); err != nil {
		return err
	}
	i.logAction("wipe %s", name)
	return i.replaceDisk(name, i.cluster.Wipe)
}

// alterDiskWithPeersAway saves the disk of one voter of a range, lets it acknowledge writes for age
// while a second voter is cut off, and restarts it after alter. The third voter, which then has the
// only copy of those writes, is away meanwhile, in long runs also beyond --dead-timeout.
func (i *injector) alterDiskWithPeersAway(alter func(name string) error) (name string, oldID uint32, age time.Duration, err error) {
	voters := shuffleCopy(i.random, i.pickUserRange().Voters)
	name, lagging, current := voters[0], voters[1], voters[2]
	if oldID, err = i.waitForNodeID(name); err != nil {
		return "", 0, 0, err
	}
	reconnect, err := i.isolateNode(lagging)
	holdTime := i.maxHoldTime/2 + pickDuration(i.random, i.maxHoldTime)
	if i.random.IntN(3) > 0 {
		err = errors.Join(err, i.hideDurablePositions(name, current))
	}
	time.Sleep(time.Second + pickDuration(i.random, i.maxHoldTime/4)) // for elections without the lagging voter
	age = pickDuration(i.random, pickElement(i.random, maxRollbackAges))
	err = errors.Join(err, i.cluster.SaveDisk(name))
	i.startWrites(name)
	time.Sleep(age)
	err = errors.Join(err, i.cluster.Kill(name))
	i.logAction("alter the disk of %s, saved %v ago", name, age)
	undo, stopError := i.startDisturbances([]string{current}, i.crashNode, i.pauseNode, i.isolateNode)
	err = errors.Join(err, stopError, alter(name), i.syncDisk(name), reconnect(), i.cluster.Heal(name), i.restartNode(name))
	if i.random.IntN(3) == 0 {
		i.logAction("restart %s", lagging)
		err = errors.Join(err, i.restartNode(lagging))
	}
	time.Sleep(holdTime)
	return name, oldID, age, errors.Join(err, undo())
}

// hideDurablePositions lets the durable positions of the named store reach no node but peerName, until the store is
// healed.
func (i *injector) hideDurablePositions(name, peerName string) (err error) {
	i.logAction("partition %s from all witnesses and stores but %s", name, peerName)
	for _, node := range i.cluster.Nodes() {
		if node.Role != localcluster.RoleCache && node.Name != name && node.Name != peerName {
			err = errors.Join(err, i.cluster.Partition(name, node.Name))
		}
	}
	return err
}

// replaceDisk returns once the store has a new ID. Until then the status can look healthy, and
// the loss of another disk would be that of a majority.
func (i *injector) replaceDisk(name string, replace func(name string) error) error {
	oldID, err := i.waitForNodeID(name)
	if err := errors.Join(err, replace(name), i.restartNode(name)); err != nil {
		return err
	}
	return i.waitForNewID(name, oldID, progressTimeout)
}

func (i *injector) waitForNewID(name string, oldID uint32, timeout time.Duration) error {
	return waitUntil(timeout, func() error {
		id, err := i.getNodeID(name)
		if err == nil && id == oldID {
			return fmt.Errorf("%s still has ID %d", name, id)
		}
		return err
	})
}

func (i *injector) waitForNodeID(name string) (id uint32, err error) {
	err = waitUntil(progressTimeout, func() (err error) {
		id, err = i.getNodeID(name)
		return err
	})
	return id, err
}

func (i *injector) getNodeID(name string) (uint32, error) {
	status, err := callAdmin(i.pickAdmin().GetStatus, &zephyrv1.GetStatusRequest{})
	for _, cell := range status.GetCells() {
		for _, node := range cell.Nodes {
			if node.Name == name {
				return node.Id, nil
			}
		}
	}
	return 0, errors.Join(err, fmt.Errorf("the status has no node %s", name))
}
