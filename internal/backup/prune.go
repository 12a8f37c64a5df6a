package backup

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
)

const maxConcurrentDeletes = 16

// Prune deletes what failed attempts at the backup newest have left. Unless keepCount is 0, it also
// deletes all but that many backups, and the files that only they use.
//
// A backup takes files only from its predecessor. So a file is in use if the backup that wrote it lists
// it, or else, once that is deleted, the oldest one that is kept.
func Prune(ctx context.Context, files repository.Repository, newest *zephyrv1.BackupManifest, keepCount int) error {
	names, err := listManifests(ctx, files)
	if err != nil {
		return err
	}
	var oldest *zephyrv1.BackupManifest
	if expiredCount := len(names) - keepCount; keepCount > 0 && expiredCount >= 0 {
		if oldest, err = readManifest(ctx, files, names[expiredCount]); err != nil {
			return err
		}
		if err := deleteFiles(ctx, files, names[:expiredCount]); err != nil {
			return err
		}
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
		if number, _ := parseName(name); number == newest.Number || number != 0 && number <= oldest.GetNumber() {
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
