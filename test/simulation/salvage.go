package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"

	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store/salvage"
)

// Salvage adds to files what a power loss would now leave on the disk of a store.
func (n *Node) Salvage(files *backuptest.Repository) error {
	image := n.SaveDisk()
	identity, err := member.ReadIdentity(image, image.PathJoin(dataDirectory, member.IdentityFileName))
	if err != nil {
		return err
	}
	disk, err := salvage.Open(salvage.Config{
		FS: image, Directory: image.PathJoin(dataDirectory, fmt.Sprintf("%s%016x", member.DataDirectoryPrefix, identity.Incarnation)),
		ClusterID: identity.ClusterId, MemoryBytes: 4 << 20, OpenRepository: files.Open, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	_, err = backupclient.BackUp(context.Background(), disk, files, backupclient.Options{Mode: backup.Partial, Progress: io.Discard})
	return errors.Join(err, disk.Close())
}

// checkSalvage salvages all stores but one, in random order. They have a majority of every range, so the
// result must be a correct read of every key, if the history ends here. That does not hold after a disk
// has lost data.
func (w *workload) checkSalvage() error {
	c, stores := w.cluster, w.cluster.GetNodes(0, RoleStore)
	if c.losses.totalCount > 0 || slices.ContainsFunc(stores, func(store *Node) bool { return store.isDiskAltered }) {
		return nil
	}
	files := &backuptest.Repository{}
	for _, store := range sample(c.Rand(), stores, len(stores)-1) {
		if err := store.Salvage(files); err != nil && !errors.Is(err, salvage.ErrNoReplica) {
			return fmt.Errorf("salvage %s: %w", store.Name, err)
		}
	}
	original := *c.History
	defer func() { *c.History = original }()
	c.History.versions = maps.Clone(original.versions)
	if err := errors.Join(w.clients[0].recordBackup(files, w.keys, w.clients[0].newInstant()), c.History.Check()); err != nil {
		return fmt.Errorf("the salvaged disks: %w", err)
	}
	return nil
}
