package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/test/versioncheck"
)

const (
	backupDelayStep = 5 * time.Second
	// overwriteCount is the number of keys that get a new version after a restore.
	overwriteCount = 100
)

// backUpRepeatedly writes backups to one URL, so all but the first are incremental, and restores each. On
// lossy disks it restores what a power loss would leave of the repository.
func (e *environment) backUpRepeatedly(ctx context.Context, random *rand.Rand, lanes []*lane) {
	url := "file://" + filepath.Join(e.report.directory, repositoryDisk)
	restoredURL := url
	if e.disks != nil {
		url, restoredURL = "file://"+e.disks.GetPath(repositoryDisk), "file://"+e.disks.GetPath(repositoryCopyDisk)
	}
	e.repeatTask(ctx, backupDelayStep, func(int) error {
		start := readClock()
		if err := e.runCommand(e.cluster, random, "backup", "--to="+url, "--keep=2"); err != nil {
			return err
		}
		check := restoreCheck{environment: e, random: random, lanes: lanes, backup: interval{start, readClock()}, versionRounds: e.versions.listRecentRounds()}
		if e.disks != nil {
			if err := e.copyAfterPowerLoss(repositoryCopyDisk, repositoryDisk, random); err != nil {
				return err
			}
		}
		ctx := context.WithoutCancel(ctx)
		return e.runWithTemporaryCluster(ctx, "restored", func(cluster *localcluster.Cluster) error { return check.restoreBackup(ctx, cluster, restoredURL) })
	})
}

// restoreCheck compares one backup with the records of the run.
type restoreCheck struct {
	*environment
	random        *rand.Rand
	lanes         []*lane
	backup        interval
	versionRounds []*versioncheck.Recorder
}

// runWithTemporaryCluster calls run with a new cluster without faults. It keeps the directory with name after an error.
func (e *environment) runWithTemporaryCluster(ctx context.Context, name string, run func(*localcluster.Cluster) error) (err error) {
	directory := filepath.Join(e.report.directory, name)
	memory := []string{"--memory=256MiB"}
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Binary: e.binaryPath, Directory: directory, Caches: 1, OnExit: e.report.addCrash,
		ExtraArguments: map[string][]string{localcluster.RoleStore: memory, localcluster.RoleWitness: memory, localcluster.RoleCache: memory},
	})
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, cluster.Stop()); err == nil {
			err = os.RemoveAll(directory)
		}
	}()
	return run(cluster)
}

// restoreBackup loads the newest backup at url into the new cluster, and checks that.
func (c restoreCheck) restoreBackup(ctx context.Context, cluster *localcluster.Cluster, url string) error {
	if err := c.runCommand(cluster, c.random, "restore", "--from="+url); err != nil {
		return err
	}
	native, err := dialCluster(ctx, cluster, "")
	if err != nil {
		return err
	}
	for !c.timeline.isCompleteUntil(c.backup.end) {
		time.Sleep(pollInterval)
	}
	for _, round := range c.versionRounds {
		c.versions.checkRound(round, func() zephyrv1connect.MetadataServiceClient { return newPlainService(cluster.Endpoints()[0]) }, &c.backup)
	}
	if c.changes != nil {
		err = c.checkChanges(native)
	}
	return errors.Join(err, c.checkCluster(nativeEndpoint{native}), native.Close())
}

func (c restoreCheck) checkCluster(target endpoint) error {
	maxVersions := c.timeline.getMaxVersions()
	restored, isListed := map[objectName]object{}, map[string]bool{}
	for name := range maxVersions {
		if isListed[name.bucket] {
			continue
		}
		isListed[name.bucket] = true
		listed, err := listBucket(target, name.bucket)
		if err != nil {
			return err
		}
		for index, o := range listed {
			if restored[objectName{name.bucket, o.key}] = o.object; index > 0 && listed[index-1].key >= o.key {
				c.report.addFindings(newFinding(promiseBackup, "%s/%s is repeated or out of order after a restore", name.bucket, o.key))
			}
		}
	}
	c.report.addFindings(c.timeline.checkBackup(c.backup, restored)...)
	c.report.addCount(groupProbes, "restored objects", len(restored))
	return errors.Join(c.checkGarbage(target, restored), c.checkNewVersions(target, restored, maxVersions))
}

func (c restoreCheck) checkGarbage(target endpoint, restored map[objectName]object) error {
	for _, l := range c.lanes {
		var queue garbageListing
		if err := waitUntil(progressTimeout, func() error {
			var last call
			if queue, last = listGarbage(l.bucket, 0, func() endpoint { return target }); last.code != codeOK {
				return fmt.Errorf("list the restored garbage of %s: %v", l.bucket, last)
			}
			return nil
		}); err != nil {
			return err
		}
		c.report.addFindings(checkRestoredGarbage(l.garbage, garbageListing{c.backup, queue.entries}, restored)...)
		c.report.addCount(groupProbes, "restored garbage entries", len(queue.entries))
	}
	return nil
}

// checkRestoredGarbage treats queue as a listing during the backup, which must also agree with the
// restored objects.
func checkRestoredGarbage(model *garbageModel, queue garbageListing, restored map[objectName]object) (findings []finding) {
	for _, f := range model.checkListing(queue) {
		findings = append(findings, newFinding(promiseBackup, "after a restore, %s", f.summary))
	}
	for _, entry := range queue.entries {
		if current := restored[objectName{model.bucket, entry.key}]; current.exists() && current.version <= entry.version {
			findings = append(findings, newFinding(promiseBackup, "%s is restored with the object %+v and the garbage %+v", model.bucket, current, entry))
		}
	}
	return findings
}

// checkNewVersions overwrites keys whose highest version the backup lacks, because they were deleted
// before it or written after it.
func (c restoreCheck) checkNewVersions(target endpoint, restored map[objectName]object, maxVersions map[objectName]uint64) error {
	maps.DeleteFunc(maxVersions, func(name objectName, version uint64) bool { return restored[name].version == version })
	for _, name := range slices.Collect(maps.Keys(maxVersions))[:min(overwriteCount, len(maxVersions))] {
		var put call
		if err := waitUntil(progressTimeout, func() error {
			if put = callWrite(target, writeTimeout, &writeRequest{bucket: name.bucket, key: name.key}); put.code != codeOK {
				return fmt.Errorf("put %v after a restore: %v", name, put)
			}
			return nil
		}); err != nil {
			return err
		}
		if put.object.version <= maxVersions[name] {
			c.report.addFindings(newFinding(promiseVersions, "%v had version %d, and after a restore: %v", name, maxVersions[name], put))
		}
		c.report.addCount(groupOperations, "put after a restore", 1)
	}
	return nil
}
