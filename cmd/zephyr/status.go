package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the cells and their nodes", Args: cobra.NoArgs}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleAdmin)
	showsEvents := command.Flags().Bool("events", false, "also show recent splits, merges, moves and membership changes")

	command.RunE = func(command *cobra.Command, _ []string) error {
		response, err := callEndpoint(command.Context(), endpoint, endpoint.admin.GetStatus, &zephyrv1.GetStatusRequest{})
		if err != nil {
			return err
		}
		if endpoint.isJSON {
			return printJSON(command.OutOrStdout(), response)
		}
		for index, cell := range response.Cells {
			if index > 0 {
				fmt.Fprintln(command.OutOrStdout())
			}
			err = errors.Join(err, printCell(command.OutOrStdout(), cell))
			if *showsEvents {
				err = errors.Join(err, printEvents(command.OutOrStdout(), cell.Events))
			}
		}
		return err
	}
	return command
}

func printCell(writer io.Writer, cell *zephyrv1.CellStatus) error {
	if cell.Error != "" {
		return fmt.Errorf("cell %d: %s", cell.Cell, cell.Error)
	}
	fmt.Fprintf(writer, "cell %d, controller on %s\n", cell.Cell, quoteIfUnsafe(cell.Controller))
	fmt.Fprintf(writer, "ranges: %d (%d under-replicated, %d under-witnessed, %d leaderless, %d moving)\n",
		cell.RangeCount, cell.UnderReplicatedRangeCount, cell.UnderWitnessedRangeCount, cell.LeaderlessRangeCount, cell.MovesInProgress)
	if len(cell.InconsistentRangeIds) > 0 {
		fmt.Fprintf(writer, "INCONSISTENT ranges: %v\n", cell.InconsistentRangeIds)
	}
	rows := newTable(writer)
	rows.addRow("NAME", "ROLE", "STATE", "ADDRESS", "ZONE", "RANGES", "LEADERS", "STORED", "READS/S", "WRITES/S", "SHED/S", "HIT RATE")
	for _, node := range cell.Nodes {
		hitRate := "-"
		if node.Role == "cache" {
			hitRate = fmt.Sprintf("%.0f%%", 100*node.CacheHitRate)
		}
		rows.addRow(node.Name, node.Role, node.State, node.Address, cmp.Or(node.Zone, "-"), node.RangeCount, node.LeaderCount,
			formatByteCount(node.StoredBytes), roundRate(node.ReadsPerSecond), roundRate(node.WritesPerSecond), roundRate(node.ShedPerSecond), hitRate)
	}
	return rows.Flush()
}

func printEvents(writer io.Writer, events []*zephyrv1.CellEvent) error {
	rows := newTable(writer)
	for _, event := range events {
		rows.addRow(time.UnixMilli(event.UnixMilliseconds).UTC().Format(time.RFC3339), event.Kind, event.RangeId, event.Description)
	}
	return rows.Flush()
}

func newRangesCommand() *cobra.Command {
	command := &cobra.Command{Use: "ranges", Short: "List the ranges in key order", Args: cobra.NoArgs}
	endpoint := addEndpointFlags(command, time.Minute, certs.RoleAdmin)
	request := &zephyrv1.ListRangesRequest{}
	command.Flags().BoolVar(&request.IncludeSystem, "system", false, "include the system ranges")

	command.RunE = func(command *cobra.Command, _ []string) error {
		response, err := callEndpoint(command.Context(), endpoint, endpoint.admin.ListRanges, request)
		if err != nil {
			return err
		}
		if endpoint.isJSON {
			return printJSON(command.OutOrStdout(), response)
		}
		rows := newTable(command.OutOrStdout())
		rows.addRow("ID", "CELL", "START", "SIZE", "READS/S", "WRITES/S", "LEADER", "VOTERS", "LEARNERS", "WITNESSES")
		for _, r := range response.Ranges {
			rows.addRow(r.Id, r.Cell, keys.Format(r.StartKey), formatByteCount(r.SizeBytes),
				roundRate(r.ReadsPerSecond), roundRate(r.WritesPerSecond),
				cmp.Or(r.Leader, "-"), joinNames(r.Voters), joinNames(r.Learners), joinNames(r.Witnesses))
		}
		return rows.Flush()
	}
	return command
}

func roundRate(perSecond float64) int64 { return int64(math.Round(perSecond)) }

func joinNames(names []string) string { return cmp.Or(strings.Join(names, ","), "-") }
