package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// A partial backup keeps previous parts without an export, so the job has them verified. It leaves a gap for a damaged one.

// KeepsPreviousParts reports whether the job is partial and has a previous backup.
func (j *Job) KeepsPreviousParts() bool { return j.mode == Partial && j.previousManifest != nil }

// TrustExports states that each export verifies the files that it reuses. The job then reads only the parts that Skip
// keeps, instead of all previous ones. It must precede the first segment.
func (j *Job) TrustExports() { j.trustsExports = true }

// SetVerifier makes the job call verify in place of [VerifyPart], for up to concurrency parts of a segment at a time. It must precede the first segment.
func (j *Job) SetVerifier(verify func(context.Context, *zephyrv1.BackupPart) error, concurrency int) {
	j.verify, j.verifyConcurrency = verify, concurrency
}

func (j *Job) verifyPart(ctx context.Context, part *zephyrv1.BackupPart) error {
	if j.verify != nil {
		return j.verify(ctx, part)
	}
	return VerifyPart(ctx, j.files, part)
}

func (j *Job) removeDamagedPreviousParts(ctx context.Context) error {
	if j.trustsExports {
		return nil
	}
	damaged, err := j.findDamagedParts(ctx, j.previous)
	j.previous = slices.DeleteFunc(j.previous, func(part *zephyrv1.BackupPart) bool { return slices.Contains(damaged, part) })
	return err
}

func (j *Job) recordKeptPart(previous, kept *zephyrv1.BackupPart) {
	if !j.trustsExports {
		return
	}
	if j.keptParts == nil {
		j.keptParts = map[*zephyrv1.BackupPart][]*zephyrv1.BackupPart{}
	}
	j.keptParts[previous] = append(j.keptParts[previous], kept)
}

func (j *Job) removeDamagedKeptParts(ctx context.Context) error {
	damaged, err := j.findDamagedParts(ctx, slices.Collect(maps.Keys(j.keptParts)))
	for _, previous := range damaged {
		isKept := func(part *zephyrv1.BackupPart) bool { return slices.Contains(j.keptParts[previous], part) }
		j.manifest.Parts, j.narrowedParts = slices.DeleteFunc(j.manifest.Parts, isKept), slices.DeleteFunc(j.narrowedParts, isKept)
	}
	return err
}

func (j *Job) findDamagedParts(ctx context.Context, parts []*zephyrv1.BackupPart) ([]*zephyrv1.BackupPart, error) {
	damaged := make([]*zephyrv1.BackupPart, len(parts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(j.verifyConcurrency, MaxConcurrentReads))
	for index, part := range parts {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			err := j.verifyPart(ctx, part)
			if errors.Is(err, errChecksumMismatch) {
				damaged[index], err = part, nil
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(damaged, func(part *zephyrv1.BackupPart) bool { return part == nil }), err
}
