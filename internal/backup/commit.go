package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// ErrConflict means that a job has lost against a concurrent one.
var ErrConflict = errors.New("another backup to the same URL has finished meanwhile, or is finishing")

// Commit checks that the parts tile the key space and that their files exist, and writes the manifest.
//
// Any write may take effect long after its job has ended, and not every S3 server honours a condition.
// So a job writes a claim, and only then looks for other jobs:
//
//   - Of two jobs with one number, at least one sees the other's claim and writes no manifest.
//   - A job with a higher number revokes a claim whose manifest it does not see. That manifest never
//     counts, whenever it arrives, and its job sees the higher claim afterwards and reports no success.
//
// After a success, every later backup therefore builds on this one, and [Prune] is safe.
func (j *Job) Commit(ctx context.Context) (*zephyrv1.BackupManifest, error) {
	slices.SortFunc(j.manifest.Segments, func(a, b *zephyrv1.BackupSegment) int { return bytes.Compare(a.StartBound, b.StartBound) })
	err := j.completeParts(ctx)
	// The previous release reads no segment, and a single one saves nothing.
	if err == nil && (len(j.manifest.Segments) == 1 || j.manifest.FormatVersion == formatVersionWithoutRevisions) {
		err = inlineSegments(ctx, j.files, j.manifest)
	}
	if err != nil {
		return nil, j.ExplainFailure(ctx, err)
	}
	content, err := proto.Marshal(j.manifest)
	if err := errors.Join(err, checkManifest(j.manifest)); err != nil {
		return nil, err
	}
	if err := CheckPresence(ctx, j.files, j.manifest); err != nil {
		return nil, j.ExplainFailure(ctx, fmt.Errorf("%w; every store and this command must reach the same files at the URL", err))
	}
	name := formatName(manifestDirectory, j.manifest.Number, computeChecksum(content))
	if err := j.claimNumber(ctx, name); err != nil {
		return nil, err
	}
	if err := writeFile(ctx, j.files, name, content); err != nil {
		return nil, err
	}
	c, err := readCatalog(ctx, j.files)
	if err != nil {
		return nil, err
	}
	if c.lastNumber > j.manifest.Number {
		return nil, fmt.Errorf("%w: backup %d", ErrConflict, c.lastNumber)
	}
	return j.manifest, nil
}

// completeParts sorts the parts, and sets their counts and the format version.
func (j *Job) completeParts(ctx context.Context) error {
	if err := j.removeDamagedKeptParts(ctx); err != nil {
		return err
	}
	slices.SortFunc(j.manifest.Parts, compareParts)
	for _, part := range j.narrowedParts {
		if err := updateRecordCounts(ctx, j.files, part); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(j.manifest.Parts, (*zephyrv1.BackupPart).GetMayHaveRevisions) {
		j.manifest.FormatVersion = formatVersion
	}
	return nil
}

// claimNumber makes name the only manifest that can follow the previous backup, up to the job's number.
func (j *Job) claimNumber(ctx context.Context, name string) error {
	if err := writeFile(ctx, j.files, name+claimSuffix, nil); err != nil {
		return err
	}
	c, err := readCatalog(ctx, j.files)
	if err != nil {
		return err
	}
	if err := j.findConflict(c, name); err != nil {
		return errors.Join(err, j.files.Delete(ctx, name+claimSuffix))
	}
	for _, abandoned := range selectNames(c.claimed, j.previousNumber, j.manifest.Number) {
		if err := writeFile(ctx, j.files, abandoned+revocationSuffix, nil); err != nil {
			return err
		}
	}
	return nil
}

// findConflict returns ErrConflict if c has a backup after the previous one, or a claim other than
// ownName that the job may not revoke.
func (j *Job) findConflict(c catalog, ownName string) error {
	laterManifests := selectNames(c.manifests, j.previousNumber, math.MaxUint32)
	for _, name := range append(laterManifests, selectNames(c.claimed, j.manifest.Number-1, math.MaxUint32)...) {
		if name != ownName {
			return fmt.Errorf("%w: backup %d", ErrConflict, getBackupNumber(name))
		}
	}
	return nil
}

// ExplainFailure returns ErrConflict if another job has won, and may have deleted the files of this one.
// Otherwise it returns failure.
func (j *Job) ExplainFailure(ctx context.Context, failure error) error {
	c, _ := readCatalog(ctx, j.files) // It is empty after an error.
	return cmp.Or(j.findConflict(c, ""), failure)
}
