package backupclient

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
)

// minAttemptCount attempts fit in the timeout, so that a part outlasts a leader that has gone silent.
const minAttemptCount = 4

// minOutageDuration exceeds the time that a cell takes to replace its controller and collect the reports.
const minOutageDuration, listingInterval = 10 * time.Second, 500 * time.Millisecond

// Cluster is the Source of an online backup.
type Cluster struct {
	Admin zephyrv1connect.AdminServiceClient
	// Timeout is how long one part may take, retries included.
	Timeout time.Duration
	// SkipsOutages gives up on the keys that have no quorum or no controller for minOutageDuration at the start.
	SkipsOutages bool

	// span is empty, or has the user keys of a segment.
	span storage.Span
	// firstListing has the ranges of a cluster with a single segment.
	firstListing []*zephyrv1.RangeStatus
}

// rangesPerSegment keeps both a segment and the list of segments small: about 3,000 parts, and 23,000 segments for 370,000 ranges.
const rangesPerSegment = 16

// divideKeys returns the user keys of each segment, and the number of cells that have any.
func (c *Cluster) divideKeys(ctx context.Context) (spans []storage.Span, cellCount int, err error) {
	start, rangeCount, cells := userStart, 0, map[uint32]bool{}
	_, err = visitRanges(ctx, c.Admin, c.Timeout, userSpan, func(listed *zephyrv1.RangeStatus) {
		if cells[listed.Cell] = true; rangeCount >= rangesPerSegment && bytes.Compare(listed.StartKey, start) > 0 {
			spans, start, rangeCount = append(spans, storage.Span{Start: start, End: listed.StartKey}), listed.StartKey, 0
		}
		if rangeCount, c.firstListing = rangeCount+1, append(c.firstListing, listed); len(spans) > 0 {
			c.firstListing = nil
		}
	})
	return append(spans, storage.Span{Start: start, End: userEnd}), len(cells), err
}

// visitRanges calls visit for the listed ranges that overlap span, by their start keys. It returns the cells whose controller has not answered.
func visitRanges(
	ctx context.Context, admin zephyrv1connect.AdminServiceClient, timeout time.Duration, span storage.Span, visit func(*zephyrv1.RangeStatus),
) (incompleteCells map[uint32]bool, _ error) {
	incompleteCells = map[uint32]bool{}
	for start := span.Start; len(start) > 0 && bytes.Compare(start, span.End) < 0; {
		pageContext, cancel := context.WithTimeout(ctx, timeout)
		response, err := admin.ListRanges(pageContext, connect.NewRequest(&zephyrv1.ListRangesRequest{AllowPartial: true, StartKey: start}))
		if cancel(); err != nil {
			return nil, fmt.Errorf("list the ranges: %w", err)
		}
		for _, listed := range response.Msg.Ranges {
			if (storage.Span{Start: start, End: span.End}).Overlaps(storage.Span{Start: listed.StartKey, End: listed.EndKey}) {
				visit(listed)
			}
		}
		for _, incomplete := range response.Msg.IncompleteCells {
			incompleteCells[incomplete.Cell] = true
		}
		start = response.Msg.NextKey
	}
	return incompleteCells, nil
}

// ListRanges implements Source. With SkipsOutages, it returns the ranges that any of several listings has shown as
// available. One listing proves no outage, because the reports of a split or an election arrive one by one.
func (c Cluster) ListRanges(ctx context.Context) (available []*zephyrv1.RangeStatus, _ error) {
	if c.span.IsEmpty() {
		c.span = userSpan
	}
	deadline := time.Now().Add(minOutageDuration)
	for ranges := c.firstListing; ; ranges = nil {
		isLastListing := !time.Now().Before(deadline)
		var err error
		if ranges == nil {
			err = adminclient.CallWithRetries(ctx, c.Timeout, func(ctx context.Context) (err error) {
				ranges = nil
				_, err = visitRanges(ctx, c.Admin, c.Timeout, c.span, func(listed *zephyrv1.RangeStatus) { ranges = append(ranges, listed) })
				return err
			})
		}
		if err != nil || !c.SkipsOutages {
			return ranges, err
		}
		available = append(slices.DeleteFunc(ranges, isUnreadable), available...)
		slices.SortStableFunc(available, compareRanges)
		available = slices.CompactFunc(available, func(a, b *zephyrv1.RangeStatus) bool { return compareRanges(a, b) == 0 })
		if isLastListing || coversSpan(available, c.span) {
			return available, nil
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(listingInterval):
		}
	}
}

// isUnreadable is false for a range with a majority of its voters and no witness, which may still serve reads.
func isUnreadable(r *zephyrv1.RangeStatus) bool {
	countRunning := func(names []string) int {
		return len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(r.DownNodes, name) }))
	}
	return r.IsLoadUnknown || r.RestoringCell != 0 || r.State == "unavailable" && !r.MayBeReadable && (countRunning(r.Witnesses) > 0 || countRunning(r.Voters) <= len(r.Voters)/2)
}

func compareRanges(a, b *zephyrv1.RangeStatus) int {
	return cmp.Or(bytes.Compare(a.StartKey, b.StartKey), cmp.Compare(a.Generation, b.Generation))
}

// coversSpan requires ranges to be sorted by their start keys.
func coversSpan(ranges []*zephyrv1.RangeStatus, span storage.Span) bool {
	coveredEnd := span.Start
	for _, r := range ranges {
		if bytes.Compare(r.StartKey, coveredEnd) <= 0 {
			coveredEnd = storage.GetMaxKey(coveredEnd, r.EndKey)
		}
	}
	return bytes.Compare(coveredEnd, span.End) >= 0
}

// verifiesReusedFiles reports whether every store is known to do that. Those of version 5 and earlier do not.
func (c Cluster) verifiesReusedFiles(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	status, err := c.Admin.GetUpgradeStatus(ctx, connect.NewRequest(&zephyrv1.GetUpgradeStatusRequest{}))
	return err == nil && status.Msg.ClusterVersion >= uint32(clusterversion.V6)
}

// ExportPart implements Source.
func (c Cluster) ExportPart(ctx context.Context, request *zephyrv1.ExportPartRequest, listed *zephyrv1.RangeStatus) (*zephyrv1.ExportPartResponse, error) {
	if c.SkipsOutages && listed == nil {
		return nil, backup.UnavailableError{EndBound: request.EndBound}
	}
	request.Cell, request.ReleaseVersion = listed.GetCell(), uint32(clusterversion.Latest)
	request = proto.CloneOf(request)
	request.Previous = importer.OmitCopies(request.Previous)
	var response *connect.Response[zephyrv1.ExportPartResponse]
	err := adminclient.CallWithRetries(ctx, c.Timeout, func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, c.Timeout/minAttemptCount)
		defer cancel()
		response, err = c.Admin.ExportPart(ctx, connect.NewRequest(request))
		return err
	})
	if connect.CodeOf(err) == connect.CodeDeadlineExceeded && listed.GetRestoringCell() != 0 { // The last attempt has ended before the store said why.
		err = fmt.Errorf("%w: %w", routing.ErrRestoring, err)
	}
	// The error alone shows no outage of the range. A stopped endpoint, a busy store and a slow repository cause it too.
	mayLackLeader := listed.GetState() == "leaderless" || listed.GetState() == "unavailable"
	isOutage := mayLackLeader && connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeUnavailable
	if isOutage || adminclient.IsRetryable(err) && !c.SkipsOutages {
		err = fmt.Errorf("%w: %w", backup.UnavailableError{EndBound: request.EndBound}, err)
	}
	if err != nil {
		return nil, fmt.Errorf("back up %s: %w", backup.FormatBounds(storage.Span{Start: request.StartBound, End: request.EndBound}), err)
	}
	return response.Msg, nil
}
