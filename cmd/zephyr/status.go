package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/server/statuspage"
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
		return errors.Join(err,
			printHottest(command.OutOrStdout(), "HOTTEST ACCOUNTS", statuspage.SumNamedLoads(response, (*zephyrv1.NodeStatus).GetAccounts)),
			printHottest(command.OutOrStdout(), "HOTTEST KEYS", statuspage.SumNamedLoads(response, (*zephyrv1.NodeStatus).GetKeys)))
	}
	return command
}

// printHottest prints the first of loads, if there are any. They are the sums over all cells.
func printHottest(writer io.Writer, title string, loads []statuspage.NamedLoad) error {
	const maxRowCount = 5
	if len(loads) == 0 {
		return nil
	}
	fmt.Fprintln(writer)
	rows := newTable(writer)
	rows.addRow("READS/S", "WRITES/S", title)
	for _, load := range loads[:min(len(loads), maxRowCount)] {
		rows.addRow(roundRate(load.ReadsPerSecond), roundRate(load.WritesPerSecond), load.Name)
	}
	return rows.Flush()
}

// unknown stands for a figure that only a controller has.
const unknown = "?"

// printCell returns an error if the cell's controller did not answer.
func printCell(writer io.Writer, cell *zephyrv1.CellStatus) (err error) {
	if cell.Error != "" {
		err = errors.New(cell.Error)
		fmt.Fprintf(writer, "cell %d, NO CONTROLLER; this is what its reachable stores know (%s is unknown)\n", cell.Cell, unknown)
	} else {
		fmt.Fprintf(writer, "cell %d, controller on %s\n", cell.Cell, quoteIfUnsafe(cell.Controller))
	}
	if cell.IsDraining {
		fmt.Fprintln(writer, "DRAINING: the cell leaves the cluster once it is empty")
	}
	printRangeCounts(writer, cell)
	printChangeQueue(writer, cell.ChangeQueue)
	var downNames, catchingUpNames []string
	for _, node := range slices.Concat(cell.Nodes, cell.DepartedNodes) {
		if node.IsCatchingUp {
			catchingUpNames = append(catchingUpNames, quoteIfUnsafe(node.Name))
		} else if !node.IsUp && node.State != "drained" && node.State != "removed" {
			downNames = append(downNames, quoteIfUnsafe(node.Name))
		}
	}
	if len(downNames) > 0 {
		fmt.Fprintf(writer, "DOWN: %s\n", strings.Join(downNames, ", "))
	}
	if len(catchingUpNames) > 0 {
		fmt.Fprintf(writer, "CATCHING UP: %s\n", strings.Join(catchingUpNames, ", "))
	}
	for _, maintenance := range cell.Maintenances {
		fmt.Fprintf(writer, "MAINTENANCE: %s, for at most %v\n",
			formatMachineOrZone(maintenance.Machine, maintenance.Zone), time.Duration(maintenance.RemainingSeconds)*time.Second)
	}
	for _, awaited := range cell.AwaitedStores {
		fmt.Fprintf(writer, "WAITING: %s\n", escapeMessage(awaited.Advice))
	}
	for _, description := range cell.BlockedRevocations {
		fmt.Fprintf(writer, "WAITING: %s\n", escapeMessage(description))
	}
	for _, description := range cell.StoreFaults {
		fmt.Fprintf(writer, "FAULT: %s\n", escapeMessage(description))
	}
	return errors.Join(err, printNodes(writer, cell))
}

func printRangeCounts(writer io.Writer, cell *zephyrv1.CellStatus) {
	if cell.MayLackRanges && cell.RangeCount+cell.SystemRangeCount == 0 {
		fmt.Fprintf(writer, "ranges: %s\n", unknown)
		return
	}
	fmt.Fprintf(writer, "ranges: %d and %d system (%d unavailable, %d under-replicated, %d under-witnessed, %d leaderless, %v moving)\n",
		cell.RangeCount, cell.SystemRangeCount, cell.UnavailableRangeCount, cell.UnderReplicatedRangeCount,
		cell.UnderWitnessedRangeCount, cell.LeaderlessRangeCount, maskIf(cell.Error != "", cell.MovesInProgress))
	if cell.MayLackRanges {
		fmt.Fprintln(writer, "ranges whose stores are all down are not counted")
	}
	if cell.AtRiskRangeCount > 0 {
		var losses []string
		for _, domain := range cell.CriticalDomains {
			kind := "machine"
			if domain.IsZone {
				kind = "zone"
			}
			losses = append(losses, fmt.Sprintf("%s %s (%d)", kind, quoteIfUnsafe(cmp.Or(domain.Name, "-")), domain.RangeCount))
		}
		fmt.Fprintf(writer, "AT RISK: %d ranges would stop after the loss of one of: %s\n", cell.AtRiskRangeCount, strings.Join(losses, ", "))
	}
	if len(cell.InconsistentRangeIds) > 0 {
		fmt.Fprintf(writer, "INCONSISTENT ranges: %v\n", cell.InconsistentRangeIds)
	}
}

func printNodes(writer io.Writer, cell *zephyrv1.CellStatus) error {
	rows := newTable(writer)
	rows.addRow("NAME", "ROLE", "STATE", "ADDRESS", "ZONE", "RANGES", "LEADERS", "STORED", "READS/S", "WRITES/S", "SHED/S", "HIT RATE", "RELEASE", "HOLDERS")
	lacksLoad, lacksRanges := cell.Error != "", cell.MayLackRanges && cell.RangeCount+cell.SystemRangeCount == 0
	for _, node := range cell.Nodes {
		var hitRate, holders any = "-", "-"
		if len(node.PositionHolders) > 0 {
			holders = fmt.Sprintf("%d/%d", node.WorkingHolderCount, len(node.PositionHolders))
		} else if node.Role == "store" {
			holders = maskIf(lacksLoad, "-")
		}
		if node.Role == "cache" {
			hitRate = maskIf(lacksLoad, fmt.Sprintf("%.0f%%", 100*node.CacheHitRate))
		}
		rows.addRow(node.Name, node.Role, node.State, node.Address, cmp.Or(node.Zone, "-"),
			maskIf(lacksRanges, node.RangeCount), maskIf(lacksRanges, node.LeaderCount), maskIf(lacksLoad, formatByteCount(node.StoredBytes)),
			maskIf(lacksLoad, roundRate(node.ReadsPerSecond)), maskIf(lacksLoad, roundRate(node.WritesPerSecond)),
			maskIf(lacksLoad, roundRate(node.ShedPerSecond)), hitRate, formatVersion(node.Release.GetSupportedVersion()), holders)
	}
	return rows.Flush()
}

func maskIf(isUnknown bool, value any) any {
	if isUnknown {
		return unknown
	}
	return value
}

func printEvents(writer io.Writer, events []*zephyrv1.CellEvent) error {
	rows := newTable(writer)
	for _, event := range events {
		rows.addRow(time.UnixMilli(event.UnixMilliseconds).UTC().Format(time.RFC3339), event.Kind, event.RangeId, event.Description)
	}
	return rows.Flush()
}

func roundRate(perSecond float64) int64 { return int64(math.Round(perSecond)) }
