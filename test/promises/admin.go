package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
)

const (
	adminTimeout      = 5 * time.Second
	meanSplitInterval = 300 * time.Millisecond
)

// callAdmin sends one request with adminTimeout.
func callAdmin[Request, Response any](
	method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(context.Background(), adminTimeout)
	defer cancel()
	response, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// listRanges includes the system ranges, and retries for progressTimeout.
func (e *environment) listRanges() (ranges []*zephyrv1.RangeStatus, err error) {
	err = waitUntil(progressTimeout, func() error {
		response, err := callAdmin(e.pickAdmin().ListRanges, &zephyrv1.ListRangesRequest{IncludeSystem: true})
		ranges = response.GetRanges()
		return err
	})
	return ranges, err
}

// checkReplication returns an error unless every node is live, and every range, the system ranges
// included, has 3 witnesses if it needs any and all its voters on current stores.
func (e *environment) checkReplication() error {
	status, err := callAdmin(e.pickAdmin().GetStatus, &zephyrv1.GetStatusRequest{})
	if err != nil {
		return err
	}
	var liveNames []string
	for _, cell := range status.Cells {
		if cell.Error != "" || cell.UnderReplicatedRangeCount+cell.UnderWitnessedRangeCount+cell.LeaderlessRangeCount > 0 {
			return fmt.Errorf("cell %d has %d under-replicated, %d under-witnessed and %d leaderless ranges; error %q",
				cell.Cell, cell.UnderReplicatedRangeCount, cell.UnderWitnessedRangeCount, cell.LeaderlessRangeCount, cell.Error)
		}
		for _, node := range cell.Nodes {
			if node.State == "live" {
				liveNames = append(liveNames, node.Name)
			}
		}
	}
	for _, node := range e.cluster.Nodes() {
		if !slices.Contains(liveNames, node.Name) {
			return fmt.Errorf("%s is not live", node.Name)
		}
	}
	response, err := callAdmin(e.pickAdmin().ListRanges, &zephyrv1.ListRangesRequest{IncludeSystem: true})
	for _, r := range response.GetRanges() {
		if len(r.Voters) < voterCount ||
			slices.ContainsFunc(r.Voters, func(name string) bool { return !slices.Contains(liveNames, name) }) {
			return fmt.Errorf("range %d has the voters %v", r.Id, r.Voters)
		}
	}
	return err
}

// splitRandomly splits at keys that lanes are using, until ctx ends. The controllers merge the
// ranges again, which takes moves. A split may fail during a fault.
func (e *environment) splitRandomly(ctx context.Context, random *rand.Rand, lanes []*lane) {
	for ; ctx.Err() == nil; sleepFor(ctx, pickDuration(random, 2*meanSplitInterval)) {
		target := pickElement(random, lanes)
		_, _ = callAdmin(e.pickAdmin().Split, &zephyrv1.SplitRequest{
			Bucket: target.bucket, Key: target.getPrefix() + pickElement(random, keySuffixes),
		})
	}
}

// countEvents counts the controllers' events by kind, until ctx ends. It misses those of a
// controller that fails between two polls.
func (e *environment) countEvents(ctx context.Context) {
	type eventKey struct {
		unixMilliseconds  int64
		rangeID           uint64
		kind, description string
	}
	isCounted := map[eventKey]bool{}
	for ; ctx.Err() == nil; sleepFor(ctx, 5*pollInterval) {
		status, _ := callAdmin(e.pickAdmin().GetStatus, &zephyrv1.GetStatusRequest{})
		for _, cell := range status.GetCells() {
			for _, event := range cell.Events {
				if key := (eventKey{event.UnixMilliseconds, event.RangeId, event.Kind, event.Description}); !isCounted[key] {
					isCounted[key] = true
					e.report.addCount(groupEvents, event.Kind, 1)
				}
			}
		}
	}
}

// verifyReplicas compares the checksums of every range's replicas. Merges and moves go on
// meanwhile, so a range that gives no verdict is tried again if it still exists.
func (e *environment) verifyReplicas() error {
	isVerified := map[uint64]bool{}
	return waitUntil(progressTimeout, func() error {
		ranges, lastError := e.listRanges()
		for _, r := range ranges {
			if isVerified[r.Id] {
				continue
			}
			response, err := callAdmin(e.pickAdmin().Verify, &zephyrv1.VerifyRequest{Cell: r.Cell, RangeId: r.Id})
			if err != nil || slices.ContainsFunc(response.Replicas, func(replica *zephyrv1.ReplicaChecksum) bool { return replica.Error != "" }) {
				lastError = fmt.Errorf("verify range %d: %v", r.Id, []any{err, response})
				continue
			}
			if isVerified[r.Id] = true; !response.IsConsistent {
				e.report.addFindings(newFinding(promiseEqualReplicas, "range %d: %v", r.Id, response))
			}
			e.report.addCount(groupProbes, "replica checksums", 1)
		}
		return lastError
	})
}

var removalAdvice = regexp.MustCompile(`"zephyr remove (\S+)"`)

// removeBlockingWitnesses follows the advice that the status gives for each blocked revocation.
func removeBlockingWitnesses(admin zephyrv1connect.AdminServiceClient) error {
	status, err := callAdmin(admin.GetStatus, &zephyrv1.GetStatusRequest{})
	for _, cell := range status.GetCells() {
		for _, description := range cell.BlockedRevocations {
			_, removalError := callAdmin(admin.Remove, &zephyrv1.RemoveRequest{Node: removalAdvice.FindStringSubmatch(description)[1]})
			err = errors.Join(err, removalError)
		}
	}
	return err
}
