package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func newRangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ranges",
		Short: "List the ranges in key order",
		Long: `List the ranges in key order. If a cell has no controller, the command lists what
the cell's reachable stores know, and exits with 1.`,
		Args: cobra.NoArgs,
	}
	endpoint := addEndpointFlags(command, time.Minute, certs.RoleAdmin)
	request := &zephyrv1.ListRangesRequest{AllowPartial: true}
	command.Flags().BoolVar(&request.IncludeSystem, "system", false, "include the system ranges")
	objectName := command.Flags().String("key", "", "show only the range that holds `BUCKET/KEY`")
	command.MarkFlagsMutuallyExclusive("system", "key")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		isLookup := command.Flags().Changed("key")
		if isLookup {
			if request.Bucket, request.Key, err = parseObjectName(*objectName); err != nil {
				return err
			}
		}
		response, err := callEndpoint(command.Context(), endpoint, endpoint.admin.ListRanges, request)
		switch {
		case err != nil:
			return err
		case endpoint.isJSON:
			err = printJSON(command.OutOrStdout(), response)
		default:
			err = printRanges(command.OutOrStdout(), slices.Concat(response.Ranges, response.UnreportedSpans))
		}
		for _, cell := range response.IncompleteCells {
			err = errors.Join(err, fmt.Errorf("ranges of cell %d may be missing: %s", cell.Cell, cell.Error))
		}
		if err == nil && isLookup && len(response.Ranges) == 0 {
			return fmt.Errorf("no reachable store has reported the range of %s", quoteIfUnsafe(*objectName))
		}
		return err
	}
	return command
}

func printRanges(writer io.Writer, ranges []*zephyrv1.RangeStatus) error {
	slices.SortFunc(ranges, func(a, b *zephyrv1.RangeStatus) int { return bytes.Compare(a.StartKey, b.StartKey) })
	rows := newTable(writer)
	rows.addRow("ID", "CELL", "START", "SIZE", "READS/S", "WRITES/S", "LEADER", "VOTERS", "LEARNERS", "WITNESSES", "STATE", "DOWN")
	for _, r := range ranges {
		if r.Id == 0 {
			rows.addRow(unknown, unknown, keys.FormatBoundary(r.StartKey), unknown, unknown, unknown, unknown, unknown, unknown, unknown, r.State, unknown)
			continue
		}
		rows.addRow(r.Id, r.Cell, keys.FormatBoundary(r.StartKey), maskIf(r.IsLoadUnknown, formatByteCount(r.SizeBytes)),
			maskIf(r.IsLoadUnknown, roundRate(r.ReadsPerSecond)), maskIf(r.IsLoadUnknown, roundRate(r.WritesPerSecond)),
			cmp.Or(r.Leader, "-"), joinNames(r.Voters), joinNames(r.Learners), joinNames(r.Witnesses), r.State, joinNames(r.DownNodes))
	}
	return rows.Flush()
}

func joinNames(names []string) string { return cmp.Or(strings.Join(names, ","), "-") }
