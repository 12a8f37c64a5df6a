package promises

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/test/lossyfs"
)

const (
	// maxSyncDelay makes it likely that a power loss interrupts an fsync.
	maxSyncDelay = 3 * time.Millisecond
	// The disks that belong to no node.
	savedDisk, repositoryDisk, repositoryCopyDisk = "saved", "backups", "backups-after-power-loss"
)

// powerFaults need lossy disks.
var powerFaults = []fault{
	{"power loss", expectIntactDisks(func(i *injector) error { return i.disturbNodes(i.cutPower) })},
	{"power loss with other faults", expectIntactDisks(func(i *injector) error {
		return i.disturbNodes(i.cutPower, i.slowDownDisk, i.slowDownDisk, i.pauseNode, i.isolateNode, i.partitionNode)
	})},
	{"power loss of a range's voters", expectIntactDisks(func(i *injector) error { return i.cyclePower(i.pickUserRange().Voters) })},
	{"power loss of all", expectIntactDisks(func(i *injector) error { return i.cyclePower(i.listProcessNames()) })},
	{"power loss during recovery", expectIntactDisks((*injector).cutPowerDuringRecovery)},
}

// mountDisks puts the data directories of the cluster in clusterDirectory on a lossy file system.
func mountDisks(clusterDirectory string) (*lossyfs.FileSystem, error) {
	disks, err := lossyfs.Mount(filepath.Join(clusterDirectory, "data"), maxSyncDelay)
	if err != nil {
		return nil, err
	}
	// A saved disk has hard links to its original.
	if err := errors.Join(os.Mkdir(disks.GetPath(savedDisk), 0o700), os.Symlink(disks.GetPath(savedDisk), filepath.Join(clusterDirectory, "saved"))); err != nil {
		return nil, errors.Join(err, disks.Unmount())
	}
	return disks, nil
}

// unmountDisks keeps a copy of the disks if the run has findings. All nodes have stopped.
func (e *environment) unmountDisks() (err error) {
	if e.disks == nil {
		return nil
	}
	if len(e.report.getFindings()) > 0 {
		err = os.CopyFS(filepath.Join(e.report.directory, "disks"), os.DirFS(e.disks.GetPath("")))
	}
	return errors.Join(err, e.disks.Unmount())
}

// syncDisk makes the test's own changes to the disk of the named node durable.
func (e *environment) syncDisk(name string) error {
	if e.disks == nil {
		return nil
	}
	return e.disks.SyncDisk(name)
}

// copyAfterPowerLoss drops all unsynced changes in half of the cases, and otherwise some.
func (e *environment) copyAfterPowerLoss(destination, source string, random *rand.Rand) error {
	droppedCount, err := e.disks.CopyAfterPowerLoss(destination, source, pickElement(random, []*rand.Rand{nil, random}))
	e.report.addCount(groupProbes, "disks after a power loss", 1)
	e.report.addCount(groupProbes, "disks that dropped unsynced changes", min(droppedCount, 1))
	return err
}

// cutPower kills the process of the named node, and drops unsynced changes from its disk.
func (i *injector) cutPower(name string) (func() error, error) {
	i.logAction("cut the power of %s", name)
	disk := i.findNode(name).GetProcessName()
	return func() error { return i.restartNode(name) }, errors.Join(i.cluster.Kill(name), i.copyAfterPowerLoss(disk, disk, i.random))
}

// crashNode is a kill, or on lossy disks most often a power loss.
func (i *injector) crashNode(name string) (func() error, error) {
	if i.disks != nil && i.random.IntN(3) > 0 {
		return i.cutPower(name)
	}
	return i.killNode(name)
}

// slowDownDisk leaves the writes of a store or witness unsynced for longer, and ends with its power loss.
func (i *injector) slowDownDisk(name string) (func() error, error) {
	if i.findNode(name).Role == localcluster.RoleCache {
		return i.cutPower(name)
	}
	i.logAction("slow down the disk of %s", name)
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	// This fails if another disturbance has stopped the process.
	_ = i.cluster.SetSyncDelay(ctx, name, pickDuration(i.random, time.Second))
	return func() error {
		restart, err := i.cutPower(name)
		return errors.Join(err, restart())
	}, nil
}

// cyclePower cuts the power of the named nodes at the same moment, and restores it to each at a random time.
func (i *injector) cyclePower(names []string) error {
	i.logAction("cut the power of %v", names)
	err := runOnAll(names, i.cluster.Kill)
	var restarts errgroup.Group
	maxDelay := pickElement(i.random, []time.Duration{0, i.maxHoldTime})
	for _, name := range names {
		err = errors.Join(err, i.copyAfterPowerLoss(name, name, i.random))
		delay := pickDuration(i.random, maxDelay)
		restarts.Go(func() error {
			time.Sleep(delay)
			return i.restartNode(name)
		})
	}
	return errors.Join(err, restarts.Wait())
}

// cutPowerDuringRecovery kills a range's voters, which then read changes that are not durable. It cuts their power
// while they replay those or just after, and then again.
func (i *injector) cutPowerDuringRecovery() error {
	voters := i.pickUserRange().Voters
	err := errors.Join(runOnAll(voters, i.cluster.Kill), runOnAll(voters, i.restartNode))
	for range 2 {
		time.Sleep(pickDuration(i.random, pickElement(i.random, []time.Duration{pollInterval, i.maxHoldTime / 2})))
		err = errors.Join(err, i.cyclePower(voters))
	}
	return err
}

// damageMessage matches what a store logs when it finds its disk old or damaged.
var damageMessage = regexp.MustCompile(`.*(an old or damaged one|data is damaged|file is corrupt|damaged data).*`)

// expectIntactDisks requires that no store finds its disk old or damaged after inject. One that does has lost a change
// that it took for durable, which a repair from its peers would hide from the clients.
func expectIntactDisks(inject func(*injector) error) func(*injector) error {
	return func(i *injector) error {
		logOffsets := map[string]int{}
		for _, name := range i.listProcessNames() {
			log, _ := os.ReadFile(i.cluster.GetLogPath(name))
			logOffsets[name] = len(log)
		}
		err := inject(i)
		if err == nil {
			err = i.waitForRecovery()
		}
		for name, offset := range logOffsets {
			log, readError := os.ReadFile(i.cluster.GetLogPath(name))
			if line := damageMessage.Find(log[min(offset, len(log)):]); line != nil {
				i.report.addFindings(newFinding(promiseDurability, "after a power loss, %s has logged: %s", name, line))
			}
			err = errors.Join(err, readError)
		}
		return err
	}
}
