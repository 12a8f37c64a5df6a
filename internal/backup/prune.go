package backup

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
)

const maxConcurrentDeletes, maxPendingDeletes = 16, 4096

// Prune deletes what failed attempts have left since the backup before newest, which Commit has returned.
// Unless keepCount is 0, it also deletes all but that many of the backups up to newest, and the files
// that only they use. It deletes nothing that a later backup needs, however late it runs.
//
// A backup takes files only from its predecessor. So a file is in use if the backup that wrote it lists
// it, or else, once that is deleted, the oldest one that is kept.
func Prune(ctx context.Context, files repository.Repository, newest *zephyrv1.BackupManifest, keepCount int) error {
	c, err := readCatalog(ctx, files)
	if err != nil {
		return err
	}
	numbers := append([]uint32{0}, c.listNumbers()...)
	backupCount := slices.Index(numbers, newest.Number)
	if backupCount < 0 {
		return nil // A later backup has deleted this one.
	}
	previousNumber := numbers[backupCount-1]
	var oldest *zephyrv1.BackupManifest
	if keepCount > 0 && backupCount >= keepCount {
		if oldest, err = c.findManifest(ctx, files, numbers[backupCount-keepCount+1]); err != nil {
			return err
		}
	}
	// A revocation stays, because its manifest may yet arrive.
	obsoleteNames := append(selectNames(c.manifests, 0, oldest.GetNumber()), selectNames(c.revoked, previousNumber, newest.Number)...)
	for _, name := range selectNames(c.claimed, 0, newest.Number) {
		obsoleteNames = append(obsoleteNames, name+claimSuffix)
	}
	progressNames, err := listProgress(ctx, files, 0, newest.Number+1)
	if err != nil {
		return err
	}
	if err := deleteFiles(ctx, files, append(obsoleteNames, progressNames...)); err != nil {
		return err
	}
	dataFiles, err := listDataFiles(ctx, files)
	if err != nil {
		return err
	}
	defer dataFiles.close()
	for _, manifest := range []*zephyrv1.BackupManifest{oldest, newest} {
		if err := markFiles(ctx, files, manifest, dataFiles); err != nil {
			return err
		}
	}
	var unusedNames []string
	err = dataFiles.visitUnmarked(func(name string) (err error) {
		if number := getBackupNumber(name); number > previousNumber && number <= newest.Number || number != 0 && number <= oldest.GetNumber() {
			unusedNames = append(unusedNames, name)
		}
		if len(unusedNames) == maxPendingDeletes {
			unusedNames, err = nil, deleteFiles(ctx, files, unusedNames)
		}
		return err
	})
	if err != nil {
		return err
	}
	return deleteFiles(ctx, files, unusedNames)
}

// markFiles marks the files of manifest, which may be nil.
func markFiles(ctx context.Context, files repository.Repository, manifest *zephyrv1.BackupManifest, dataFiles *fileTable) error {
	for _, segment := range manifest.GetSegments() {
		if _, err := dataFiles.findFile(segment.File, true); err != nil {
			return err
		}
	}
	return VisitManifest(ctx, files, manifest, allBounds, func(part *zephyrv1.BackupPart) error {
		for _, file := range ListFiles(part) {
			if _, err := dataFiles.findFile(file, true); err != nil {
				return err
			}
		}
		return nil
	})
}

func deleteFiles(ctx context.Context, files repository.Repository, names []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDeletes)
	for _, name := range names {
		group.Go(func() error { return files.Delete(ctx, name) })
	}
	return group.Wait()
}
