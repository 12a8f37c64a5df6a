package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/storage"
)

const formatVersion = 1

// listManifests returns the names of the manifests, oldest first.
func listManifests(ctx context.Context, files repository.Repository) ([]string, error) {
	sizes, err := files.List(ctx, manifestDirectory)
	if err != nil {
		return nil, fmt.Errorf("list the backups: %w", err)
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(name string) bool {
		number, isTemporary := parseName(name)
		return number == 0 || isTemporary
	}), nil
}

// FindManifest returns the manifest with the given number, or the newest one if that is 0.
func FindManifest(ctx context.Context, files repository.Repository, number uint32) (*zephyrv1.BackupManifest, error) {
	names, err := listManifests(ctx, files)
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return nil, errors.New("there is no complete backup: " + manifestDirectory + "/ has no file")
	}
	for _, name := range slices.Backward(names) {
		if candidate, _ := parseName(name); number == 0 || candidate == number {
			return readManifest(ctx, files, name)
		}
	}
	oldest, _ := parseName(names[0])
	newest, _ := parseName(names[len(names)-1])
	return nil, fmt.Errorf("there is no backup %d: the oldest is %d and the newest %d", number, oldest, newest)
}

func readManifest(ctx context.Context, files repository.Repository, name string) (*zephyrv1.BackupManifest, error) {
	content, err := readFile(ctx, files, name)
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
	if manifest.FormatVersion != formatVersion {
		return fmt.Errorf("the format version is %d, expected %d", manifest.FormatVersion, formatVersion)
	}
	coveredEnd := allBounds.Start
	for _, part := range manifest.Parts {
		if bytes.Compare(part.StartBound, coveredEnd) < 0 || GetBounds(part).IsEmpty() {
			return fmt.Errorf("the part from %s is empty or overlaps another", FormatBounds(GetBounds(part)))
		}
		coveredEnd = part.EndBound
	}
	if gaps := ListGaps(manifest.Parts); len(gaps) > 0 && !manifest.IsPartial {
		return fmt.Errorf("no part has the keys from %s", FormatBounds(gaps[0]))
	}
	return nil
}

// ListGaps returns the bounds of what parts, which are in key order, do not cover.
func ListGaps(parts []*zephyrv1.BackupPart) (gaps []storage.Span) {
	coveredEnd := allBounds.Start
	for _, part := range slices.Concat(parts, []*zephyrv1.BackupPart{{StartBound: allBounds.End}}) {
		if gap := (storage.Span{Start: coveredEnd, End: part.StartBound}); !gap.IsEmpty() {
			gaps = append(gaps, gap)
		}
		coveredEnd = part.EndBound
	}
	return gaps
}

// CheckPresence returns an error that names the first file of manifest that is missing or has another size.
func CheckPresence(ctx context.Context, files repository.Repository, manifest *zephyrv1.BackupManifest) error {
	sizes, err := files.List(ctx, dataDirectory)
	for index := 0; err == nil && index < len(manifest.Parts); index++ {
		err = checkFiles(manifest.Parts[index], sizes)
	}
	return err
}
