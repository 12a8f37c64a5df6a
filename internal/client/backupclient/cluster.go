package backupclient

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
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
}

// ListRanges implements Source. With SkipsOutages, it returns the ranges that any of several listings has shown as
// available. One listing proves no outage, because the reports of a split or an election arrive one by one.
func (c Cluster) ListRanges(ctx context.Context) (available []*zephyrv1.RangeStatus, _ error) {
	deadline := time.Now().Add(minOutageDuration)
	for {
		isLastListing := !time.Now().Before(deadline)
		ranges, err := c.requestRanges(ctx)
		if err != nil || !c.SkipsOutages {
			return ranges, err
		}
		available = append(slices.DeleteFunc(ranges, isUnreadable), available...)
		slices.SortStableFunc(available, compareRanges)
		available = slices.CompactFunc(available, func(a, b *zephyrv1.RangeStatus) bool { return compareRanges(a, b) == 0 })
		if isLastListing || coversUserKeys(available) {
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
	return r.IsLoadUnknown || r.State == "unavailable" && (countRunning(r.Witnesses) > 0 || countRunning(r.Voters) <= len(r.Voters)/2)
}

func compareRanges(a, b *zephyrv1.RangeStatus) int {
	return cmp.Or(bytes.Compare(a.StartKey, b.StartKey), cmp.Compare(a.Generation, b.Generation))
}

// coversUserKeys requires ranges to be sorted by their start keys.
func coversUserKeys(ranges []*zephyrv1.RangeStatus) bool {
	coveredEnd := userStart
	for _, r := range ranges {
		if bytes.Compare(r.StartKey, coveredEnd) <= 0 {
			coveredEnd = storage.GetMaxKey(coveredEnd, r.EndKey)
		}
	}
	return bytes.Compare(coveredEnd, userEnd) >= 0
}

func (c Cluster) requestRanges(ctx context.Context) ([]*zephyrv1.RangeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	response, err := c.Admin.ListRanges(ctx, connect.NewRequest(&zephyrv1.ListRangesRequest{AllowPartial: true}))
	if err != nil {
		return nil, fmt.Errorf("list the ranges: %w", err)
	}
	return response.Msg.Ranges, nil
}

// ExportPart implements Source.
func (c Cluster) ExportPart(ctx context.Context, request *zephyrv1.ExportPartRequest, listed *zephyrv1.RangeStatus) (*zephyrv1.ExportPartResponse, error) {
	if c.SkipsOutages && listed == nil {
		return nil, backup.UnavailableError{EndBound: request.EndBound}
	}
	request.Cell, request.ReleaseVersion = listed.GetCell(), uint32(clusterversion.Latest)
	var response *connect.Response[zephyrv1.ExportPartResponse]
	err := adminclient.CallWithRetries(ctx, c.Timeout, func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, c.Timeout/minAttemptCount)
		defer cancel()
		response, err = c.Admin.ExportPart(ctx, connect.NewRequest(request))
		return err
	})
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
