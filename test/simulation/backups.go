package simulation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// backupSeedInterval selects the seeds that take backups and salvage disks.
	backupSeedInterval = 7
	backupDelay        = 20 * time.Millisecond
)

// backupClient takes one incremental backup after another, until the workload stops. Each counts as a
// read of every key, between its start and its commit.
type backupClient struct {
	*Client
	workload *workload
	job      *backup.Job
	start    instant
	// pendingCount is the number of planned requests whose keys are not all in a part yet.
	pendingCount int
}

func startBackups(w *workload) {
	(&backupClient{Client: w.cluster.newClient(), workload: w}).startBackup()
}

func (b *backupClient) startBackup() {
	var err error
	if b.job, err = backup.NewJob(context.Background(), b.cluster.Backups, nil, backup.Incremental, b.Process.WallTime()); err != nil {
		b.cluster.Failf("start a backup: %w", err)
		return
	}
	var boundaries [][]byte
	for _, route := range b.cluster.ListRoutes() {
		if !routing.IsSystem(route.Range) && isChosen(b.cluster.Rand(), 70) {
			boundaries = append(boundaries, route.Range.StartKey)
		}
	}
	requests := b.job.PlanOnline(boundaries)
	b.start, b.pendingCount = b.newInstant(), len(requests)
	for _, request := range requests {
		b.sendRequest(request)
	}
}

// sendRequest asks any replica, so that a deposed leader is asked too.
func (b *backupClient) sendRequest(request *zephyrv1.ExportPartRequest) {
	if b.workload.isStopped {
		return
	}
	key, _ := backup.DecodeBound(request.StartBound)
	route := b.cluster.Ranges.Find(key)
	retry := func() { b.Process.After(backupDelay, func() { b.sendRequest(request) }) }
	if route == nil {
		retry()
		return
	}
	export := &wire.StoreRequest{RangeId: route.Range.RangeId, Operation: &wire.StoreRequest_ExportPart{ExportPart: request}}
	b.cluster.Operator.CallStore(pick(b.cluster.Rand(), route.Range.Replicas...).Store.Address, export, func(reply *wire.Message) {
		if response := reply.GetExportPartResponse(); response != nil {
			b.addPart(request, proto.CloneOf(response))
		} else {
			retry()
		}
	})
}

func (b *backupClient) addPart(request *zephyrv1.ExportPartRequest, response *zephyrv1.ExportPartResponse) {
	remaining, err := b.job.AddPart(request, response)
	if remaining != nil {
		b.sendRequest(remaining)
	} else if b.pendingCount--; err == nil && b.pendingCount == 0 {
		if _, err = b.job.Commit(context.Background()); err == nil {
			err = errors.Join(b.recordBackup(b.cluster.Backups, b.workload.keys, b.start),
				b.workload.versions.recordBackup(b.cluster.Backups, b.start, func([]byte) bool { return true }))
		}
		b.Process.After(backupDelay, b.startBackup)
	}
	if err != nil {
		b.cluster.Failf("finish a backup: %w", err)
	}
}

// recordBackup enters the newest backup of files into the history, as a read of allKeys.
func (c *Client) recordBackup(files *backuptest.Repository, allKeys []string, start instant) error {
	objects, err := ReadBackup(files)
	if err != nil {
		return err
	}
	for _, key := range allKeys {
		value := Absent
		if objects[key] != nil {
			value = c.recordObject(objects[key])
		}
		c.recordRead("backup", key, value, start)
	}
	return c.cluster.History.changes.recordBackup(files, objects, allKeys, start.sequence, c.newInstant().sequence)
}

// ReadBackup returns the objects of the newest backup of files, by their keys.
func ReadBackup(files *backuptest.Repository) (map[string]*zephyrv1.Object, error) {
	objects := map[string]*zephyrv1.Object{}
	return objects, files.VisitBackup(0, func(storageKey, value []byte) error {
		if keys.FindKeyspace(storageKey) != keys.Objects {
			return nil
		}
		bucket, key := keys.Decode(storageKey)
		if string(bucket) == versionedBucket {
			return nil
		}
		if objects[string(key)] != nil {
			return fmt.Errorf("the backup has key %q twice", key)
		}
		objects[string(key)] = &zephyrv1.Object{}
		return objects[string(key)].UnmarshalVT(value)
	})
}
