package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/storage"
)

// A segment is a span of a few ranges, with a job and a manifest of its own. The manifest of a large backup
// lists only segments, so no process holds all parts.

// AllBounds returns the span that a backup covers.
func AllBounds() storage.Span { return allBounds }

func getSegmentBounds(segment *zephyrv1.BackupSegment) storage.Span {
	return storage.Span{Start: segment.StartBound, End: segment.EndBound}
}

// selectSegments returns those of segments, which are in key order, that overlap bounds.
func selectSegments(segments []*zephyrv1.BackupSegment, bounds storage.Span) []*zephyrv1.BackupSegment {
	first := sort.Search(len(segments), func(index int) bool { return bytes.Compare(segments[index].EndBound, bounds.Start) > 0 })
	end := sort.Search(len(segments), func(index int) bool { return bytes.Compare(segments[index].StartBound, bounds.End) >= 0 })
	return segments[first:max(first, end)]
}

func selectParts(parts []*zephyrv1.BackupPart, bounds storage.Span) []*zephyrv1.BackupPart {
	first := sort.Search(len(parts), func(index int) bool { return bytes.Compare(parts[index].EndBound, bounds.Start) > 0 })
	end := sort.Search(len(parts), func(index int) bool { return bytes.Compare(parts[index].StartBound, bounds.End) >= 0 })
	return parts[first:max(first, end)]
}

func readSegment(ctx context.Context, files repository.Repository, manifest *zephyrv1.BackupManifest, segment *zephyrv1.BackupSegment) ([]*zephyrv1.BackupPart, error) {
	content, err := readFile(ctx, files, getFileName(segment.File), nil)
	if err != nil {
		return nil, err
	}
	decoded := &zephyrv1.BackupManifest{}
	if err = proto.Unmarshal(content, decoded); err == nil {
		err = checkParts(decoded.Parts, getSegmentBounds(segment), manifest.IsPartial)
	}
	if err != nil {
		return nil, fmt.Errorf("backup file %s: %w", getFileName(segment.File), err)
	}
	return decoded.Parts, nil
}

// VisitManifest calls visit for the parts of manifest that overlap bounds, in key order, until that fails. It holds one segment at a time.
func VisitManifest(ctx context.Context, files repository.Repository, manifest *zephyrv1.BackupManifest, bounds storage.Span, visit func(part *zephyrv1.BackupPart) error) error {
	parts, segments := manifest.GetParts(), selectSegments(manifest.GetSegments(), bounds)
	for {
		for _, part := range selectParts(parts, bounds) {
			if err := visit(part); err != nil {
				return err
			}
		}
		if len(segments) == 0 {
			return nil
		}
		var err error
		if parts, err = readSegment(ctx, files, manifest, segments[0]); err != nil {
			return err
		}
		segments = segments[1:]
	}
}

// maxCachedSegments covers the segments between which the keys of one range's log or of one table file alternate.
const maxCachedSegments = 8

// SegmentCache reads the segments of Manifest on demand, and keeps the last few.
type SegmentCache struct {
	Files    repository.Repository
	Manifest *zephyrv1.BackupManifest

	partsBySegment map[*zephyrv1.BackupSegment][]*zephyrv1.BackupPart
}

// ReadParts returns parts in key order, among which are all that have records of storageKey.
func (c *SegmentCache) ReadParts(ctx context.Context, storageKey []byte) (parts []*zephyrv1.BackupPart, err error) {
	segments := selectSegments(c.Manifest.Segments, storage.Span{Start: EncodeBound(storageKey), End: allBounds.End})
	if len(segments) == 0 {
		return c.Manifest.Parts, nil
	}
	parts, isCached := c.partsBySegment[segments[0]]
	if isCached {
		return parts, nil
	}
	if parts, err = readSegment(ctx, c.Files, c.Manifest, segments[0]); err != nil {
		return nil, err
	}
	if c.partsBySegment == nil || len(c.partsBySegment) == maxCachedSegments {
		c.partsBySegment = map[*zephyrv1.BackupSegment][]*zephyrv1.BackupPart{}
	}
	c.partsBySegment[segments[0]] = parts
	return parts, nil
}

// ListPreviousSegments returns the storage keys of each segment of the backup that j builds on, or nil if that has none.
func (j *Job) ListPreviousSegments() (spans []storage.Span) {
	for _, segment := range j.previousManifest.GetSegments() {
		start, _ := DecodeBound(segment.StartBound)
		end, _ := DecodeBound(segment.EndBound)
		spans = append(spans, storage.Span{Start: start, End: end})
	}
	return spans
}

// inlineSegments replaces the segments of manifest with their parts.
func inlineSegments(ctx context.Context, files repository.Repository, manifest *zephyrv1.BackupManifest) error {
	var parts []*zephyrv1.BackupPart
	err := VisitManifest(ctx, files, manifest, allBounds, func(part *zephyrv1.BackupPart) error {
		parts = append(parts, part)
		return nil
	})
	manifest.Parts, manifest.Segments = parts, nil
	return err
}

// StartSegment returns the job for the keys within bounds, which have no position. It is safe for concurrent use, also with
// FinishSegment. The segments of j must tile the key space, and j must export nothing itself.
func (j *Job) StartSegment(ctx context.Context, bounds storage.Span) (*Job, error) {
	j.mutex.Lock()
	manifest := &zephyrv1.BackupManifest{Number: j.manifest.Number, ClusterId: j.manifest.ClusterId, StartedAt: j.manifest.StartedAt, IsPartial: j.manifest.IsPartial}
	j.mutex.Unlock()
	segment := &Job{jobPlan: j.jobPlan, bounds: bounds, manifest: manifest, dividedKeys: map[string]*dividedKey{}}
	return segment, segment.loadPrevious(ctx)
}

// FinishSegment writes the manifest of segment, whose requests have all been answered.
func (j *Job) FinishSegment(ctx context.Context, segment *Job) error {
	if err := segment.completeParts(ctx); err != nil {
		return err
	}
	parts := segment.manifest.Parts
	content, err := proto.Marshal(&zephyrv1.BackupManifest{Parts: parts})
	if err := errors.Join(err, checkParts(parts, segment.bounds, segment.manifest.IsPartial)); err != nil {
		return err
	}
	file := &zephyrv1.BackupFile{BackupNumber: segment.manifest.Number, Checksum: computeChecksum(content), Size: uint64(len(content))}
	if err := writeFile(ctx, j.files, getFileName(file), content); err != nil {
		return err
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.manifest.FormatVersion, j.manifest.IsOnline = max(j.manifest.FormatVersion, segment.manifest.FormatVersion), segment.manifest.IsOnline
	j.manifest.Segments = append(j.manifest.Segments, &zephyrv1.BackupSegment{StartBound: segment.bounds.Start, EndBound: segment.bounds.End, File: file})
	return j.SetClusterID(segment.manifest.ClusterId)
}

// loadPrevious sets the previous parts within the job's bounds. It leaves out those with a missing file or a damaged segment.
func (j *Job) loadPrevious(ctx context.Context) error {
	j.previous = slices.Clone(selectParts(j.previousManifest.GetParts(), j.bounds))
	for _, segment := range selectSegments(j.previousManifest.GetSegments(), j.bounds) {
		if j.dataFiles.checkFiles(segment.File) != nil {
			continue
		}
		parts, err := readSegment(ctx, j.files, j.previousManifest, segment)
		if err != nil && !errors.Is(err, errChecksumMismatch) {
			return err
		}
		j.previous = append(j.previous, selectParts(parts, j.bounds)...)
	}
	j.previous = slices.DeleteFunc(j.previous, j.dataFiles.lacksFiles)
	if j.mode == Partial {
		return j.removeDamagedPreviousParts(ctx)
	}
	return j.loadProgress(ctx)
}
