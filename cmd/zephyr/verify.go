package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

const (
	// verifyConcurrency is low because each verification scans a range on all its stores.
	verifyConcurrency = 4
	// A range that splits, merges or moves during its verification is tried again.
	verifyRoundCount    = 3
	verifyRetryInterval = time.Second
)

// rangeVerdict is the outcome of verifying one range.
type rangeVerdict struct {
	RangeID  uint64 `json:"range_id,string"`
	StartKey string `json:"start_key"`
	// Result is "consistent", "inconsistent" or "unverified".
	Result   string           `json:"result"`
	Error    string           `json:"error,omitempty"`
	Replicas []replicaVerdict `json:"replicas"`
	// endKey is where the range ended when it was verified.
	endKey []byte
}

type replicaVerdict struct {
	Address  string `json:"address"`
	Checksum string `json:"checksum"`
	KeyCount uint64 `json:"key_count"`
	Error    string `json:"error,omitempty"`
}

const (
	resultConsistent   = "consistent"
	resultInconsistent = "inconsistent"
	resultUnverified   = "unverified"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare the checksums of each range's replicas",
		Long: `Compare the checksums of each range's replicas, all at the same log position.

The exit code is 1 if replicas differ, if a replica gave no checksum, or if no
reachable store reports a range.`,
		Args: cobra.NoArgs,
	}
	endpoint := addEndpointFlags(command, 5*time.Minute, certs.RoleAdmin)

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		var verdicts []rangeVerdict
		for round := 1; ; round++ {
			if verdicts, err = verifyRanges(command.Context(), endpoint, verdicts); err != nil {
				return err
			}
			if round == verifyRoundCount ||
				!slices.ContainsFunc(verdicts, func(v rangeVerdict) bool { return v.Result == resultUnverified }) {
				break
			}
			time.Sleep(verifyRetryInterval)
		}
		failures := slices.DeleteFunc(slices.Clone(verdicts), func(v rangeVerdict) bool { return v.Result == resultConsistent })
		if endpoint.isJSON {
			err = printJSON(command.OutOrStdout(), map[string]any{"is_consistent": len(failures) == 0, "ranges": verdicts})
		} else {
			printFailures(command.OutOrStdout(), failures)
			fmt.Fprintf(command.OutOrStdout(), "%d of %d ranges are consistent\n", len(verdicts)-len(failures), len(verdicts))
		}
		if len(failures) > 0 {
			return fmt.Errorf("%d ranges failed verification", len(failures))
		}
		return err
	}
	return command
}

// verifyRanges verifies the current ranges, except those on all of whose keys earlier has a conclusive verdict.
func verifyRanges(ctx context.Context, endpoint *endpointFlags, earlier []rangeVerdict) ([]rangeVerdict, error) {
	listing, err := callEndpoint(ctx, endpoint, endpoint.admin.ListRanges, &zephyrv1.ListRangesRequest{IncludeSystem: true, AllowPartial: true})
	if err != nil {
		return nil, err
	}
	if len(listing.IncompleteCells) > 0 {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New(listing.IncompleteCells[0].Error))
	}
	earlierByID := map[uint64]rangeVerdict{}
	for _, verdict := range earlier {
		earlierByID[verdict.RangeID] = verdict
	}
	isConcluded := func(r *zephyrv1.RangeStatus) bool {
		verdict := earlierByID[r.Id]
		return verdict.Result == resultInconsistent || verdict.Result == resultConsistent && bytes.Compare(r.EndKey, verdict.endKey) <= 0
	}
	pending, isPending := slices.DeleteFunc(listing.Ranges, isConcluded), map[uint64]bool{}
	for _, r := range pending {
		isPending[r.Id] = true
	}
	verdicts := slices.DeleteFunc(earlier, func(v rangeVerdict) bool { return v.Result == resultUnverified || isPending[v.RangeID] })
	added := make([]rangeVerdict, len(pending))
	var group errgroup.Group
	group.SetLimit(verifyConcurrency)
	for index, status := range pending {
		group.Go(func() error {
			added[index] = verifyRange(ctx, endpoint, status)
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, verdict := range added {
		if verdict.Result == resultConsistent && bytes.Compare(verdict.endKey, pending[index].EndKey) < 0 {
			verdicts = append(verdicts, rangeVerdict{
				StartKey: keys.Format(verdict.endKey), Result: resultUnverified,
				Error: fmt.Sprintf("these keys were split off range %d during the command", verdict.RangeID),
			})
		}
	}
	for _, span := range listing.UnreportedSpans {
		verdicts = append(verdicts, rangeVerdict{
			StartKey: keys.Format(span.StartKey), Result: resultUnverified,
			Error: "no reachable store reports the keys up to " + keys.Format(span.EndKey),
		})
	}
	return append(verdicts, added...), nil
}

func verifyRange(ctx context.Context, endpoint *endpointFlags, status *zephyrv1.RangeStatus) rangeVerdict {
	verdict := rangeVerdict{RangeID: status.Id, StartKey: keys.Format(status.StartKey), Result: resultUnverified}
	response, err := callEndpoint(ctx, endpoint, endpoint.admin.Verify, &zephyrv1.VerifyRequest{Cell: status.Cell, RangeId: status.Id})
	if err != nil {
		verdict.Error = err.Error()
		return verdict
	}
	verdict.endKey = response.EndKey
	checksums := map[string]bool{}
	for _, replica := range response.Replicas {
		verdict.Replicas = append(verdict.Replicas, replicaVerdict{
			replica.Address, hex.EncodeToString(replica.Checksum), replica.KeyCount, replica.Error,
		})
		if replica.Error == "" {
			checksums[string(replica.Checksum)] = true
		}
	}
	if response.IsConsistent {
		verdict.Result = resultConsistent
	} else if len(checksums) > 1 {
		verdict.Result = resultInconsistent
	}
	return verdict
}

func printFailures(writer io.Writer, failures []rangeVerdict) {
	for _, verdict := range failures {
		fmt.Fprintf(writer, "range %d at %s is %s\n", verdict.RangeID, verdict.StartKey, verdict.Result)
		if verdict.Error != "" {
			fmt.Fprintf(writer, "  %s\n", quoteIfUnsafe(verdict.Error))
		}
		for _, replica := range verdict.Replicas {
			detail := fmt.Sprintf("%d keys, checksum %s", replica.KeyCount, replica.Checksum)
			if replica.Error != "" {
				detail = quoteIfUnsafe(replica.Error)
			}
			fmt.Fprintf(writer, "  %s: %s\n", replica.Address, detail)
		}
	}
}
