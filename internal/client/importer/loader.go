package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

const (
	retryDelay = 50 * time.Millisecond
	// maxMoveDuration is above the controller's timeout for the move of a full range.
	maxMoveDuration = time.Hour
)

var (
	errFenced      = errors.New("a later restore or later imports have superseded this run; repeat the command unless another run has completed it")
	errRangeMoving = errors.New("the range takes no import meanwhile")
)

// Network is how a [Loader] reaches a cluster and its clock. It is safe for concurrent use.
type Network interface {
	// FindLeader returns the range of a user key. An error that a retry may remove is a [CallError].
	FindLeader(ctx context.Context, key []byte) (rangeID uint64, leader *wire.Member, err error)
	// StartCall sends request after the earlier ones to store. The caller must not modify request.
	StartCall(store *wire.Member, request *wire.StoreRequest) (awaitReply func() *wire.Message)
	NewUploadID() uint64
	Now() time.Time
	Sleep(duration time.Duration)
	Close()
}

// CallError is the failure of a call to the node at Address.
type CallError struct {
	Address string
	Failure *wire.Error
}

func (e *CallError) Error() string { return e.Address + ": " + e.Failure.Message }

func convertReply(store *wire.Member, reply *wire.Message) (*wire.Message, error) {
	if failure := reply.GetError(); failure != nil {
		return nil, &CallError{"store " + store.Address, failure}
	}
	return reply, nil
}

// getCode returns the code of a [CallError], and CODE_UNSPECIFIED for any other error.
func getCode(err error) wire.Code {
	if failed, ok := errors.AsType[*CallError](err); ok {
		return failed.Failure.Code
	}
	return wire.Code_CODE_UNSPECIFIED
}

func isRetryable(err error) bool {
	code := getCode(err)
	return code != wire.Code_CODE_UNSPECIFIED && code != wire.Code_CODE_INVALID_ARGUMENT && code != wire.Code_CODE_PERMISSION_DENIED
}

// isUnanswered reports whether a call that returned err may still take effect.
func isUnanswered(err error) bool {
	return getCode(err) == wire.Code_CODE_UNAVAILABLE || getCode(err) == wire.Code_CODE_DEADLINE_EXCEEDED
}

// Loader loads sorted records directly into the stores. It is safe for concurrent use.
type Loader struct {
	Network
	// Timeout is how long the cluster may fail every attempt. The move of a range does not count.
	Timeout time.Duration
	// MinUploadBytes of records, before their encoding, are worth a file and a flush of the memtables.
	// MaxUploadBytes of pages is the most that a failure repeats. 0 selects the default.
	MinUploadBytes, MaxUploadBytes int

	// sharedOutages, unless it is nil, replaces outages.
	outages        outageTracker
	sharedOutages  *outageTracker
	recoveryCounts RecoveryCounts
}

func (l *Loader) getOutages() *outageTracker { return cmp.Or(l.sharedOutages, &l.outages) }

func (l *Loader) getMinUploadBytes() int { return cmp.Or(l.MinUploadBytes, 8<<20) }
func (l *Loader) getMaxUploadBytes() int { return cmp.Or(l.MaxUploadBytes, 128<<20) }

// UpdateRanges applies update, which has neither records nor files, to the ranges of the user keys in [start, end).
func (l *Loader) UpdateRanges(ctx context.Context, start, end []byte, update *wire.Import) error {
	return l.VisitRanges(ctx, start, end, func(target *wire.ImportTarget) error {
		if err := checkTarget(target, update.Run); err != nil {
			return err
		}
		if importhistory.RefusesOpenSpan(target.ImportHistory, update) {
			return errFenced
		}
		if importhistory.RefusesMarker(target.ImportHistory, target.LastVersion, update) {
			return fmt.Errorf("a client has written to range %d since the restore began; restore into a new cluster, and keep clients away until that succeeds", target.Range.RangeId)
		}
		_, err := l.sendImport(target, update.CloneVT())
		return err
	})
}

// OpenRanges lets the ranges in [start, end) serve that replace keys of restoringCell. It fails if a later run than run,
// which may be nil, has begun in one.
func (l *Loader) OpenRanges(ctx context.Context, start, end []byte, restoringCell uint32, run *wire.ImportRun) error {
	return l.VisitRanges(ctx, start, end, func(target *wire.ImportTarget) error {
		if target.Range.RestoringCell != restoringCell {
			return nil
		}
		if importhistory.IsFenced(target.ImportHistory, run) {
			return errFenced
		}
		_, err := l.sendImport(target, &wire.Import{OpensRange: true})
		return err
	})
}

// checkTarget returns an error unless run, which may be nil, can change the range of target now.
func checkTarget(target *wire.ImportTarget, run *wire.ImportRun) error {
	if importhistory.IsFenced(target.ImportHistory, run) {
		return errFenced
	}
	// The entry is conditional on the generation, which the opening of a range ends.
	if restoringCell := target.Range.RestoringCell; restoringCell != run.GetRestoringCell() && restoringCell == 0 {
		return errFenced
	} else if restoringCell != run.GetRestoringCell() {
		return fmt.Errorf("range %d: %w", target.Range.RangeId, routing.ErrRestoring)
	}
	// A snapshot in transit would lack the files, and the move would end the generation anyway.
	if slices.ContainsFunc(target.Range.Replicas, func(member *wire.Replica) bool { return member.Role != wire.ReplicaRole_REPLICA_ROLE_VOTER }) {
		_, err := convertReply(target.Stores[0], rpc.NewError(wire.Code_CODE_UNAVAILABLE, "range %d is being moved", target.Range.RangeId))
		return fmt.Errorf("%w: %w", err, errRangeMoving)
	}
	return nil
}

// VisitRanges calls visit with what each range has of the stored keys in [start, end), until that fails.
func (l *Loader) VisitRanges(ctx context.Context, start, end []byte, visit func(target *wire.ImportTarget) error) error {
	return l.retry(ctx, &start, func() error {
		for bytes.Compare(start, end) < 0 {
			target, err := l.prepareImport(ctx, &wire.PrepareImport{Key: start}, nil)
			if err != nil {
				return err
			}
			if err := visit(target); err != nil {
				return err
			}
			start = target.SpanEnd
		}
		return nil
	})
}

// VisitRecords calls visit with the cluster's stored records in span, which is in one keyspace, until that fails.
func (l *Loader) VisitRecords(ctx context.Context, span storage.Span, visit func(key, value []byte) error) error {
	var target *wire.ImportTarget
	for !span.IsEmpty() {
		var err error
		if target, err = l.readPage(ctx, span, target); err != nil {
			return err
		}
		for key, value := range listRecords(target.ReadRecords) {
			if err := visit(key, value); err != nil {
				return err
			}
		}
		span.Start = target.ReadEnd
	}
	return nil
}

// readPage returns the first records of span, which is in one keyspace. previous may be nil, or a page of lower keys.
func (l *Loader) readPage(ctx context.Context, span storage.Span, previous *wire.ImportTarget) (*wire.ImportTarget, error) {
	page := previous
	err := l.retry(ctx, &span.Start, func() (err error) {
		page, err = l.prepareImport(ctx, &wire.PrepareImport{Key: span.Start, ReadBounds: [][]byte{span.Start, span.End}}, page)
		if getCode(err) == wire.Code_CODE_RANGE_MISMATCH && string(span.Start) >= keys.History.Start {
			if page = l.findVersion4Page(ctx, span.Start); page != nil {
				return nil
			}
		}
		return err
	})
	return page, err
}

// findVersion4Page returns an empty page from start on if its range has version 4, whose stores may not know that keyspace, and otherwise nil.
func (l *Loader) findVersion4Page(ctx context.Context, start []byte) *wire.ImportTarget {
	target, err := l.prepareImport(ctx, &wire.PrepareImport{Key: keys.GetOwnerKey(start)}, nil)
	if err != nil || clusterversion.GetRangeVersion(target.Range) >= clusterversion.V5 {
		return nil
	}
	end := keys.FindKeyspace(start).GetBound(target.SpanEnd)
	return &wire.ImportTarget{Range: target.Range, Stores: target.Stores, SpanEnd: end, ReadEnd: end}
}

// retry repeats attempt until it has failed for l.Timeout without advancing *resumeKey.
func (l *Loader) retry(ctx context.Context, resumeKey *[]byte, attempt func() error) error {
	var deadline, moveDeadline time.Time
	for failedKey := *resumeKey; ; l.Sleep(retryDelay) {
		err := attempt()
		if !isRetryable(err) {
			return err
		}
		if deadline.IsZero() || !bytes.Equal(failedKey, *resumeKey) {
			deadline, moveDeadline, failedKey = l.Now().Add(l.Timeout), l.Now().Add(maxMoveDuration), *resumeKey
		} else if errors.Is(err, errRangeMoving) && l.Now().Before(moveDeadline) {
			deadline = l.Now().Add(l.Timeout)
		}
		if l.Now().After(deadline) {
			return fmt.Errorf("every attempt has failed for %v: %w", l.Timeout, err)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
}

// prepareImport calls the leader for prepare.Key. It skips the lookup if previous, which may be nil, has that key.
func (l *Loader) prepareImport(ctx context.Context, prepare *wire.PrepareImport, previous *wire.ImportTarget) (_ *wire.ImportTarget, err error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	key, request := prepare.Key, &wire.StoreRequest{Operation: &wire.StoreRequest_PrepareImport{PrepareImport: prepare}}
	var leader *wire.Member
	if bytes.Compare(key, previous.GetSpanEnd()) < 0 {
		request.RangeId, leader = previous.Range.RangeId, previous.Stores[0]
	} else {
		request.RangeId, leader, err = l.FindLeader(ctx, keys.GetOwnerKey(key))
	}
	if err != nil {
		return nil, err
	}
	reply, err := convertReply(leader, l.StartCall(leader, request)())
	if err != nil {
		return nil, err
	}
	return reply.GetImportTarget(), l.recoveryCounts.checkRange(key, reply.GetImportTarget().GetRange())
}

// sendImport returns the range's descriptor after load.
func (l *Loader) sendImport(target *wire.ImportTarget, load *wire.Import) (*wire.Descriptor, error) {
	load.Generation = target.Range.Generation
	leader, request := target.Stores[0], &wire.StoreRequest{RangeId: target.Range.RangeId, Operation: &wire.StoreRequest_Import{Import: load}}
	reply, err := convertReply(leader, l.StartCall(leader, request)())
	return reply.GetRoute().GetRange(), err
}
