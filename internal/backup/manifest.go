package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/storage"
)

const minFormatVersion, formatVersion = 1, 4

// formatVersionWithoutRevisions is the highest that the previous release reads. A backup has it until the upgrade is finalized.
const formatVersionWithoutRevisions = 3

// FindManifest is FindRootManifest with all parts in place of the segments. Its memory grows with the backup, so it is for tests.
func FindManifest(ctx context.Context, files repository.Repository, number uint32) (*zephyrv1.BackupManifest, error) {
	manifest, err := FindRootManifest(ctx, files, number)
	if err != nil {
		return nil, err
	}
	return manifest, inlineSegments(ctx, files, manifest)
}

// FindRootManifest returns the manifest with the given number, or the newest one if that is 0. [VisitManifest] reads its parts.
func FindRootManifest(ctx context.Context, files repository.Repository, number uint32) (*zephyrv1.BackupManifest, error) {
	c, err := readCatalog(ctx, files)
	if err != nil {
		return nil, err
	}
	return c.findManifest(ctx, files, number)
}

func (c catalog) findManifest(ctx context.Context, files repository.Repository, number uint32) (*zephyrv1.BackupManifest, error) {
	numbers := c.listNumbers()
	if len(numbers) == 0 {
		return nil, errors.New("there is no complete backup: " + manifestDirectory + "/ has no manifest")
	}
	number = cmp.Or(number, slices.Max(numbers))
	switch names := selectNames(c.manifests, number-1, number+1); len(names) {
	case 0:
		return nil, fmt.Errorf("there is no backup %d: the oldest is %d and the newest %d", number, numbers[0], slices.Max(numbers))
	case 1:
		return readManifest(ctx, files, names[0])
	default:
		return chooseManifest(ctx, files, names)
	}
}

// chooseManifest returns the latest of the named manifests whose files exist. In format version 1, a
// failed job can leave its manifest beside that of the successful one with the same number.
func chooseManifest(ctx context.Context, files repository.Repository, names []string) (*zephyrv1.BackupManifest, error) {
	dataFiles, err := listDataFiles(ctx, files)
	defer dataFiles.close()
	manifests := make([]*zephyrv1.BackupManifest, len(names))
	for index := 0; index < len(names) && err == nil; index++ {
		manifests[index], err = readManifest(ctx, files, names[index])
	}
	if err != nil {
		return nil, err
	}
	slices.SortFunc(manifests, func(a, b *zephyrv1.BackupManifest) int { return b.StartedAt.AsTime().Compare(a.StartedAt.AsTime()) })
	index := slices.IndexFunc(manifests, func(manifest *zephyrv1.BackupManifest) bool {
		return !slices.ContainsFunc(manifest.Parts, dataFiles.lacksFiles)
	})
	return manifests[max(index, 0)], nil
}

func readManifest(ctx context.Context, files repository.Repository, name string) (*zephyrv1.BackupManifest, error) {
	content, err := readFile(ctx, files, name, nil)
	if err != nil {
		return nil, err
	}
	manifest := &zephyrv1.BackupManifest{}
	if err = proto.Unmarshal(content, manifest); err == nil {
		err = checkManifest(manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("backup file %s: %w", name, err)
	}
	return manifest, nil
}

func checkManifest(manifest *zephyrv1.BackupManifest) error {
	if manifest.FormatVersion < minFormatVersion || manifest.FormatVersion > formatVersion {
		return fmt.Errorf("the format version is %d, expected %d to %d", manifest.FormatVersion, minFormatVersion, formatVersion)
	}
	if len(manifest.Segments) == 0 {
		return checkParts(manifest.Parts, allBounds, manifest.IsPartial)
	}
	if len(manifest.Parts) > 0 || slices.ContainsFunc(manifest.Segments, func(segment *zephyrv1.BackupSegment) bool { return segment.File == nil }) {
		return errors.New("the manifest has both parts and segments, or a segment without a file")
	}
	outlines := make([]*zephyrv1.BackupPart, len(manifest.Segments))
	for index, segment := range manifest.Segments {
		outlines[index] = &zephyrv1.BackupPart{StartBound: segment.StartBound, EndBound: segment.EndBound}
	}
	return checkParts(outlines, allBounds, false)
}

// checkParts returns an error unless parts tile bounds, or with isPartial some of them.
func checkParts(parts []*zephyrv1.BackupPart, bounds storage.Span, isPartial bool) error {
	coveredEnd := bounds.Start
	for _, part := range parts {
		if bytes.Compare(part.StartBound, coveredEnd) < 0 || GetBounds(part).IsEmpty() || bytes.Compare(part.EndBound, bounds.End) > 0 {
			return fmt.Errorf("the part from %s is empty or overlaps another", FormatBounds(GetBounds(part)))
		}
		coveredEnd = part.EndBound
	}
	if gaps := listGapsWithin(parts, bounds); len(gaps) > 0 && !isPartial {
		return fmt.Errorf("no part has the keys from %s", FormatBounds(gaps[0]))
	}
	return nil
}

// ListGaps returns the bounds of what parts, which are in key order, do not cover.
func ListGaps(parts []*zephyrv1.BackupPart) []storage.Span { return listGapsWithin(parts, allBounds) }

func listGapsWithin(parts []*zephyrv1.BackupPart, bounds storage.Span) (gaps []storage.Span) {
	coveredEnd := bounds.Start
	for _, part := range slices.Concat(parts, []*zephyrv1.BackupPart{{StartBound: bounds.End}}) {
		if gap := (storage.Span{Start: coveredEnd, End: part.StartBound}); !gap.IsEmpty() {
			gaps = append(gaps, gap)
		}
		coveredEnd = part.EndBound
	}
	return gaps
}

// ListIncompleteSpans returns the bounds of each run of adjacent incomplete parts.
func ListIncompleteSpans(parts []*zephyrv1.BackupPart) (spans []storage.Span) {
	for _, part := range parts {
		switch last := len(spans) - 1; {
		case part.IncompleteUntil == nil:
		case last >= 0 && bytes.Equal(spans[last].End, part.StartBound):
			spans[last].End = part.EndBound
		default:
			spans = append(spans, GetBounds(part))
		}
	}
	return spans
}

// CheckPresence returns an error that names the first file of manifest that is missing or has another size.
func CheckPresence(ctx context.Context, files repository.Repository, manifest *zephyrv1.BackupManifest) error {
	dataFiles, err := listDataFiles(ctx, files)
	if err != nil {
		return err
	}
	defer dataFiles.close()
	return VisitManifest(ctx, files, manifest, allBounds, func(part *zephyrv1.BackupPart) error { return dataFiles.checkFiles(ListFiles(part)...) })
}
