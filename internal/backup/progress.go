package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
)

// TakeProgress returns the parts that have been added since its last call. It returns nil if there are none,
// or if the job cannot be resumed. It must precede Commit.
func (j *Job) TakeProgress() *zephyrv1.BackupProgress {
	parts := j.manifest.Parts[j.savedCount:]
	if len(parts) == 0 || !j.isOnline || j.mode == Partial {
		return nil
	}
	j.savedCount = len(j.manifest.Parts)
	return &zephyrv1.BackupProgress{PreviousNumber: j.previousNumber, Manifest: &zephyrv1.BackupManifest{
		FormatVersion: formatVersion, Number: j.manifest.Number, ClusterId: j.manifest.ClusterId, StartedAt: j.manifest.StartedAt,
		IsPartial: true, Parts: slices.SortedFunc(slices.Values(parts), compareParts),
	}}
}

// WriteProgress stores a result of [Job.TakeProgress] for [Job.Resume].
func WriteProgress(ctx context.Context, files repository.Repository, progress *zephyrv1.BackupProgress) error {
	content, err := proto.Marshal(progress)
	if err != nil {
		return err
	}
	return writeFile(ctx, files, formatName(progressDirectory, progress.Manifest.Number, computeChecksum(content)), content)
}

// Resume makes the job build on the parts that earlier attempts with its number have saved. They are brought up to date like
// those of a previous backup, so the result has every write that was acknowledged before this job began. It must precede PlanOnline.
func (j *Job) Resume(ctx context.Context) error {
	if j.mode == Partial {
		return nil
	}
	attempts, err := j.readProgress(ctx)
	if err != nil || len(attempts) == 0 {
		return err
	}
	sizes, err := j.files.List(ctx, dataDirectory)
	if err != nil {
		return err
	}
	isOlder := func(file *zephyrv1.BackupFile) bool { return file.BackupNumber < j.manifest.Number }
	slices.SortStableFunc(attempts, func(a, b *zephyrv1.BackupManifest) int { return a.StartedAt.AsTime().Compare(b.StartedAt.AsTime()) })
	for _, attempt := range attempts {
		// The positions of another cluster say nothing about this one.
		if err := j.SetClusterID(attempt.ClusterId); err != nil {
			continue
		}
		j.replacePrevious(slices.DeleteFunc(attempt.Parts, func(part *zephyrv1.BackupPart) bool {
			return checkFiles(part, sizes) != nil || j.mode == Full && slices.ContainsFunc(ListFiles(part), isOlder)
		}))
	}
	return nil
}

// readProgress omits the damaged files, and those that build on another backup than the job, whose files [Prune] would not keep.
func (j *Job) readProgress(ctx context.Context) (attempts []*zephyrv1.BackupManifest, _ error) {
	number := j.manifest.Number
	names, err := listProgress(ctx, j.files, number-1, number+1)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		content, err := readFile(ctx, j.files, name, nil)
		if errors.Is(err, errChecksumMismatch) || errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		progress := &zephyrv1.BackupProgress{}
		if proto.Unmarshal(content, progress) == nil && progress.Manifest != nil && checkManifest(progress.Manifest) == nil && progress.PreviousNumber == j.previousNumber {
			attempts = append(attempts, progress.Manifest)
		}
	}
	return attempts, nil
}

// replacePrevious substitutes parts, which are disjoint, for the previous parts that they overlap.
func (j *Job) replacePrevious(parts []*zephyrv1.BackupPart) {
	isReplaced := map[*zephyrv1.BackupPart]bool{}
	for _, part := range parts {
		for _, previous := range j.selectPrevious(GetBounds(part)) {
			isReplaced[previous] = true
		}
	}
	j.previous = append(slices.DeleteFunc(j.previous, func(part *zephyrv1.BackupPart) bool { return isReplaced[part] }), parts...)
	slices.SortFunc(j.previous, compareParts)
}

// listProgress returns the names of the progress files whose backup number is above lowerNumber and below upperNumber.
func listProgress(ctx context.Context, files repository.Repository, lowerNumber, upperNumber uint32) ([]string, error) {
	sizes, err := files.List(ctx, progressDirectory)
	if err != nil {
		return nil, fmt.Errorf("list the progress files: %w", err)
	}
	return selectNames(slices.Sorted(maps.Keys(sizes)), lowerNumber, upperNumber), nil
}

func compareParts(a, b *zephyrv1.BackupPart) int { return bytes.Compare(a.StartBound, b.StartBound) }
