package backupclient

import (
	"bytes"
	"context"
	"errors"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// This file orders concurrent restores of the same locations. Each claims its target and then reads the others, so at least one
// of two sees the other. A claim is an open span without a key. Unlike the span of the import, a refused restore can close it.

// claimInputPrefix and the name of the target are the input ID of a claim. Each run has a round of its own.
const claimInputPrefix = "claim of "

// claimTarget refuses the restore if a concurrent one may load the same locations. Otherwise the claim lasts until releaseClaim.
func (r *bucketRestorer) claimTarget(ctx context.Context) error {
	if !r.hasLocations {
		return nil
	}
	history, err := r.readClaimHistory(ctx)
	if err != nil {
		return err
	}
	r.claim = importhistory.NewRun([]byte(claimInputPrefix+r.TargetBucket), []*wire.ImportHistory{history})
	r.claim.Round++
	if err := r.markClaim(ctx, importhistory.Open); err != nil {
		return err
	}
	if err = r.recordCopies(ctx, importhistory.GetCopySpan(r.TargetBucket)); err == nil {
		err = r.checkBytesAreNotShared(ctx, "nothing was changed")
	}
	if err != nil {
		return errors.Join(err, r.releaseClaim(ctx))
	}
	return nil
}

// verifyClaim follows the opening of the import's span, which other restores see from then on. If another run has ended the
// claim before that, it repeats the check.
func (r *bucketRestorer) verifyClaim(ctx context.Context) error {
	if r.claim == nil {
		return nil
	}
	history, err := r.readClaimHistory(ctx)
	if err != nil || slices.ContainsFunc(history.GetSpans(), r.isOwnClaim) {
		return err
	}
	return r.checkBytesAreNotShared(ctx, "nothing was loaded, but later restores count bucket "+r.TargetBucket+" as an unfinished copy")
}

// releaseClaim also ends the claims of earlier runs for the target, which may have been killed.
func (r *bucketRestorer) releaseClaim(ctx context.Context) error {
	if r.claim == nil {
		return nil
	}
	return r.markClaim(ctx, importhistory.Loaded)
}

// releaseEarlierClaims follows a refusal before claimTarget. Two killed runs for different targets would otherwise refuse each other for good.
func (r *bucketRestorer) releaseEarlierClaims(ctx context.Context) error {
	history, err := r.readClaimHistory(ctx)
	r.claim = importhistory.NewRun([]byte(claimInputPrefix+r.TargetBucket), []*wire.ImportHistory{history})
	if err != nil || !slices.ContainsFunc(history.GetSpans(), r.isOwnClaim) {
		return err
	}
	return r.releaseClaim(ctx)
}

func (r *bucketRestorer) isOwnClaim(record *wire.LoadedSpan) bool {
	return record.Kind == importhistory.Open && bytes.Equal(record.Run.InputId, r.claim.InputId) && record.Run.Round == r.claim.Round
}

func (r *bucketRestorer) readClaimHistory(ctx context.Context) (history *wire.ImportHistory, _ error) {
	span := importhistory.GetCopySpan(r.TargetBucket)
	err := r.Loader.VisitRanges(ctx, span.Start, span.End, func(target *wire.ImportTarget) error {
		history = importhistory.Merge(history, target.ImportHistory)
		return nil
	})
	return history, err
}

func (r *bucketRestorer) markClaim(ctx context.Context, kind wire.SpanKind) error {
	span := importhistory.GetCopySpan(r.TargetBucket)
	return r.Loader.UpdateRanges(ctx, span.Start, span.End, &wire.Import{Run: r.claim, MarkedSpan: importhistory.NewSpan(nil, kind, span), IgnoresTruncation: true})
}
