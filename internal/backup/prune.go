package backup

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
)

const maxConcurrentDeletes = 16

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
	sizes, err := files.List(ctx, dataDirectory)
	if err != nil {
		return err
	}
	for _, part := range slices.Concat(oldest.GetParts(), newest.Parts) {
		for _, file := range ListFiles(part) {
			delete(sizes, getFileName(file))
		}
	}
	var unusedNames []string
	for name := range sizes {
		if number := getBackupNumber(name); number > previousNumber && number <= newest.Number || number != 0 && number <= oldest.GetNumber() {
			unusedNames = append(unusedNames, name)
		}
	}
	return deleteFiles(ctx, files, unusedNames)
}

func deleteFiles(ctx context.Context, files repository.Repository, names []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDeletes)
	for _, name := range names {
		group.Go(func() error { return files.Delete(ctx, name) })
	}
	return group.Wait()
}
