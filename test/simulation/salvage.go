package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/backup/unproven"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store/salvage"
)

// Salvaged is the result of a salvage.
type Salvaged struct {
	Files    *backuptest.Repository
	Manifest *zephyrv1.BackupManifest
	Spans    []salvage.ExportedSpan
	Unproven []*unproven.Line
}

// SalvageStores adds to files what a power loss would now leave on the disks of stores, quarantined data included.
func (c *Cluster) SalvageStores(files *backuptest.Repository, stores ...*Node) (*Salvaged, error) {
	var images []*vfs.MemFS
	for _, store := range stores {
		images = append(images, store.SaveDisk())
	}
	return SalvageImages(files, images)
}

// SalvageImages runs one salvage of the images of stores' disks. The operator states the cluster's ID.
func SalvageImages(files *backuptest.Repository, images []*vfs.MemFS) (*Salvaged, error) {
	fs, ctx := vfs.NewMem(), context.Background()
	config := salvage.Config{
		FS: fs, ClusterID: clusterID, TemporaryDirectory: "/temporary", LinkFile: fs.Link, EngineMemoryBytes: 1 << 20,
		OpenRepository: files.Open, Logger: slog.New(slog.DiscardHandler),
	}
	for index, image := range images {
		if names, _ := image.List(dataDirectory); !slices.ContainsFunc(names, member.IsDataDirectoryName) {
			continue // The disk is wiped.
		}
		config.Paths = append(config.Paths, fmt.Sprint("/disk-", index))
		if _, err := vfs.Clone(image, fs, dataDirectory, config.Paths[len(config.Paths)-1]); err != nil {
			return nil, err
		}
	}
	source, err := salvage.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	if _, err := backupclient.BackUp(ctx, source, files, backupclient.Options{Mode: backup.Partial, Progress: io.Discard}); err != nil {
		return nil, err
	}
	result, output := &Salvaged{Files: files}, &bytes.Buffer{}
	if result.Manifest, err = backup.FindManifest(ctx, files, 0); err != nil {
		return nil, err
	}
	if result.Spans, err = source.ListExportedSpans(ctx, files, result.Manifest); err != nil {
		return nil, err
	}
	if _, err := source.WriteUnproven(ctx, files, result.Manifest, output); err != nil {
		return nil, err
	}
	return result, unproven.VisitLines(output, func(line *unproven.Line) error {
		result.Unproven = append(result.Unproven, line)
		return nil
	})
}

// IsCurrent reports whether the salvage has proven that it has every acknowledged write of key.
func (s *Salvaged) IsCurrent(key string) bool { return s.isKeyCurrent(keys.Encode(Bucket, key)) }

func (s *Salvaged) isKeyCurrent(storageKey []byte) bool {
	return slices.ContainsFunc(s.Manifest.Parts, func(part *zephyrv1.BackupPart) bool {
		return part.IncompleteUntil == nil && backup.GetBounds(part).Contains(backup.EncodeBound(storageKey))
	})
}

// checkSalvage salvages all stores. The result must be a correct read of every key, if the history ends here.
// Only a disk that has lost data excuses a key, and only if the backup lists its span.
func (w *workload) checkSalvage() error {
	c, stores := w.cluster, w.cluster.GetNodes(0, RoleStore)
	salvaged, err := c.SalvageStores(&backuptest.Repository{}, stores...)
	if err != nil {
		return fmt.Errorf("salvage the stores: %w", err)
	}
	hasLostData := c.losses.totalCount > 0 || slices.ContainsFunc(stores, func(store *Node) bool { return store.isDiskAltered })
	checkedKeys := slices.DeleteFunc(slices.Clone(w.keys), func(key string) bool { return hasLostData && !salvaged.IsCurrent(key) })
	versionsErr := w.versions.checkSalvage(salvaged, hasLostData)
	original := *c.History
	defer func() { *c.History = original }()
	c.History.versions = maps.Clone(original.versions)
	if err := errors.Join(w.clients[0].recordBackup(salvaged.Files, checkedKeys, w.clients[0].newInstant()), c.History.Check(), versionsErr); err != nil {
		return fmt.Errorf("the salvaged disks, with the spans %v: %w", salvaged.Spans, err)
	}
	return nil
}
