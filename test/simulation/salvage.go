package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/salvage"
)

// Salvage adds to files what a power loss would now leave on the disk of a store, quarantined data included.
func (n *Node) Salvage(files *backuptest.Repository) error {
	image := n.SaveDisk()
	names, _ := image.List(dataDirectory) // A wiped disk has none.
	identity, err := member.ReadIdentity(image, image.PathJoin(dataDirectory, member.IdentityFileName))
	if err != nil && len(names) > 0 && !n.isDiskAltered {
		return err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !member.IsDataDirectoryName(name) {
			continue
		}
		err := salvageDirectory(image, image.PathJoin(dataDirectory, name), identity.GetClusterId(), files)
		// The engine does not open without its manifest.
		isUnreadable := errors.Is(err, storage.ErrCorrupt) && (n.isDiskAltered || path.Ext(name) != "")
		if err != nil && !errors.Is(err, salvage.ErrNoReplica) && !isUnreadable {
			return err
		}
	}
	return nil
}

func salvageDirectory(image vfs.FS, directory string, clusterID uint64, files *backuptest.Repository) error {
	disk, err := salvage.Open(context.Background(), salvage.Config{
		FS: image, Directory: directory, ClusterID: clusterID, MemoryBytes: 4 << 20, OpenRepository: files.Open, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	_, err = backupclient.BackUp(context.Background(), disk, files, backupclient.Options{Mode: backup.Partial, Progress: io.Discard})
	return errors.Join(err, disk.Close())
}

// checkSalvage salvages all stores but one, or all if a disk has lost data, in random order. Their intact
// disks have a majority of every range, so the result must be a correct read of every key, if the history
// ends here. Only a disk that has lost data excuses a key, and only if the backup lists its span.
func (w *workload) checkSalvage() error {
	c, stores := w.cluster, w.cluster.GetNodes(0, RoleStore)
	hasLostData := c.losses.totalCount > 0 || slices.ContainsFunc(stores, func(store *Node) bool { return store.isDiskAltered })
	files, storeCount, checkedKeys := &backuptest.Repository{}, len(stores)-1, slices.Clone(w.keys)
	if hasLostData {
		storeCount++
	}
	for _, store := range sample(c.Rand(), stores, storeCount) {
		if err := store.Salvage(files); err != nil {
			return fmt.Errorf("salvage %s: %w", store.Name, err)
		}
	}
	manifest, err := backup.FindManifest(context.Background(), files, 0)
	if err != nil {
		return err
	}
	for _, span := range backup.ListIncompleteSpans(manifest.Parts) {
		checkedKeys = slices.DeleteFunc(checkedKeys, func(key string) bool {
			return hasLostData && span.Contains(backup.EncodeBound(keys.Encode(Bucket, key)))
		})
	}
	original := *c.History
	defer func() { *c.History = original }()
	c.History.versions = maps.Clone(original.versions)
	if err := errors.Join(w.clients[0].recordBackup(files, checkedKeys, w.clients[0].newInstant()), c.History.Check()); err != nil {
		return fmt.Errorf("the salvaged disks: %w", err)
	}
	return nil
}
