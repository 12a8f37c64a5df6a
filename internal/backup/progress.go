package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/storage"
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

// TakeAllProgress is TakeProgress for all parts. Its result makes the job's earlier ones obsolete.
func (j *Job) TakeAllProgress() *zephyrv1.BackupProgress {
	j.savedCount = 0
	return j.TakeProgress()
}

// WriteProgress stores a result of [Job.TakeProgress] for [Job.Resume], and returns the name of the file.
func WriteProgress(ctx context.Context, files repository.Repository, progress *zephyrv1.BackupProgress) (name string, _ error) {
	content, err := proto.Marshal(progress)
	if err != nil {
		return "", err
	}
	name = formatName(progressDirectory, progress.Manifest.Number, computeChecksum(content))
	return name, writeFile(ctx, files, name, content)
}

// progressFile has parts within bounds.
type progressFile struct {
	name      string
	bounds    storage.Span
	startedAt time.Time
	clusterID uint64
}

// Resume makes the job build on the parts that earlier attempts with its number have saved. They are brought up to date like
// those of a previous backup, so the result has every write that was acknowledged before this job began. It must precede PlanOnline
// or StartSegment.
func (j *Job) Resume(ctx context.Context, hasSegments bool) error {
	if j.mode == Partial {
		return nil
	}
	number := j.manifest.Number
	names, err := listProgress(ctx, j.files, number-1, number+1)
	for index := 0; index < len(names) && err == nil; index++ {
		var attempt *zephyrv1.BackupManifest
		if attempt, err = j.readProgress(ctx, names[index]); len(attempt.GetParts()) > 0 {
			bounds := storage.Span{Start: attempt.Parts[0].StartBound, End: attempt.Parts[len(attempt.Parts)-1].EndBound}
			j.progress = append(j.progress, progressFile{names[index], bounds, attempt.StartedAt.AsTime(), attempt.ClusterId})
		}
	}
	slices.SortStableFunc(j.progress, func(a, b progressFile) int { return a.startedAt.Compare(b.startedAt) })
	// The positions of another cluster say nothing about this one.
	j.progress = slices.DeleteFunc(j.progress, func(file progressFile) bool { return j.SetClusterID(file.clusterID) != nil })
	if err == nil && len(j.progress) > 0 {
		j.dataFiles.close()
		j.dataFiles, err = listDataFiles(ctx, j.files)
	}
	if err != nil || hasSegments {
		return err
	}
	return j.loadProgress(ctx)
}

func (j *Job) loadProgress(ctx context.Context) error {
	isOlder := func(file *zephyrv1.BackupFile) bool { return file.BackupNumber < j.manifest.Number }
	for _, file := range j.progress {
		if !file.bounds.Overlaps(j.bounds) {
			continue
		}
		attempt, err := j.readProgress(ctx, file.name)
		if err != nil {
			return err
		}
		j.replacePrevious(slices.DeleteFunc(selectParts(attempt.GetParts(), j.bounds), func(part *zephyrv1.BackupPart) bool {
			return j.dataFiles.lacksFiles(part) || j.mode == Full && slices.ContainsFunc(ListFiles(part), isOlder)
		}))
	}
	return nil
}

// readProgress returns nil for a damaged file, and for one that builds on another backup than the job, whose files [Prune] would not keep.
func (j *Job) readProgress(ctx context.Context, name string) (*zephyrv1.BackupManifest, error) {
	content, err := readFile(ctx, j.files, name, nil)
	if err != nil && !errors.Is(err, errChecksumMismatch) && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	progress := &zephyrv1.BackupProgress{}
	if proto.Unmarshal(content, progress) != nil || progress.Manifest == nil || checkManifest(progress.Manifest) != nil || progress.PreviousNumber != j.previousNumber {
		progress.Manifest = nil
	}
	return progress.Manifest, nil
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
