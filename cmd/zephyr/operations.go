package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func newSplitCommand() *cobra.Command {
	command := &cobra.Command{Use: "split BUCKET/KEY", Short: "Start a new range at a key", Args: cobra.ExactArgs(1)}
	endpoint := addEndpointFlags(command, 30*time.Second, certs.RoleAdmin)
	request := &zephyrv1.SplitRequest{}
	command.Flags().Uint32Var(&request.Cell, "cell", 0, "also move the range that starts at the key to this cell")

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.StartKey, err = parseBoundary(arguments[0]); err != nil {
			return usageError{err}
		}
		response, err := callEndpoint(command.Context(), endpoint, endpoint.admin.Split, request)
		if err != nil {
			return err
		}
		if endpoint.isJSON {
			return printJSON(command.OutOrStdout(), response)
		}
		fmt.Fprintf(command.OutOrStdout(), "range %d starts at %s\n", response.RangeId, quoteIfUnsafe(keys.FormatBoundary(request.StartKey)))
		return nil
	}
	return command
}

func newRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove (NODE | --cell N)",
		Short: "Declare a node or a cell lost for good",
		Long: `Declare a store, witness or cache lost for good. NODE is a name or a native address.

Restarted replicas stop waiting for the store, so writes that only it had are lost.
Erase its disk before it starts again.
The node's ranges are repaired at once. The command needs no controller for a store,
and refuses a node that is alive: use "zephyr drain" for that.

With --cell, declare that no store of that cell ever runs again. "zephyr recover"
then accepts the ranges that were migrating to it. The cell's own keys stay
unavailable. On a terminal, the command asks for the cell's number as confirmation.
It fails unless every other cell that is not lost has recorded the loss.`,
		Args: cobra.MaximumNArgs(1),
	}
	endpoint := addEndpointFlags(command, 30*time.Second, certs.RoleAdmin)
	request := &zephyrv1.RemoveRequest{}
	command.Flags().Uint32Var(&request.Cell, "cell", 0, "declare this cell lost")
	isConfirmed := command.Flags().Bool("accept-data-loss", false, "with --cell, do not ask for confirmation")

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Node, err = parseNodeOrCell(arguments, request.Cell); err != nil {
			return err
		}
		if request.Cell != 0 && !*isConfirmed && isTerminal(command.InOrStdin()) &&
			!readConfirmation(command, lostCellWarning, strconv.Itoa(int(request.Cell))) {
			return errors.New("not confirmed; nothing changed")
		}
		response, err := callEndpoint(command.Context(), endpoint, endpoint.admin.Remove, request)
		if err != nil {
			return err
		}
		if request.Cell != 0 && response.RetirementError != "" {
			return connect.NewError(connect.CodeUnavailable, fmt.Errorf("not all cells have recorded the loss of cell %d; start the silent cell "+
				"or remove it too, and repeat the command: %s", request.Cell, response.RetirementError))
		}
		writer, name := command.OutOrStdout(), formatNodeOrCell(request.Node, request.Cell)
		if endpoint.isJSON {
			return printJSON(writer, response)
		}
		if response.RetirementError == "" {
			fmt.Fprintf(writer, "%s is removed\n", name)
		} else {
			fmt.Fprintf(writer, "%s is declared lost, but not retired yet: %s\nrepeat the command once its cell has a controller\n", name, escapeMessage(response.RetirementError))
		}
		if len(response.UninformedStores) > 0 {
			fmt.Fprintf(writer, "%s did not answer; repeat the command if \"zephyr status\" shows that they wait for %s\n",
				escapeMessage(strings.Join(response.UninformedStores, ", ")), name)
		}
		return nil
	}
	return command
}

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover RANGE_ID",
		Short: "Rebuild a range whose majority is gone for good (can lose data)",
		Long: `Rebuild a range from its most recent surviving replica, as a last resort.

Acknowledged writes that had not reached that replica are lost, and objects that
were deleted may return. If the missing stores can come back with their disks,
restart them instead.

The lost stores must be stopped. The command refuses while a dead store may be
running behind a partition: switch its machine off, and run "zephyr remove".

After "zephyr rebuild" has replaced the root range, the command needs --cluster-cells.
The surviving stores may have missed a new cell that now has the range.

The command prints its plan, and then asks for the range ID as confirmation.
Once confirmed, the recovery finishes even if the command is interrupted.`,
		Args: cobra.ExactArgs(1),
	}
	endpoint := addEndpointFlags(command, time.Minute, certs.RoleAdmin)
	request := &zephyrv1.RecoverRequest{}
	command.Flags().Uint32Var(&request.Cell, "cell", 0, "the range's cell (default: as in \"zephyr ranges\")")
	clusterCells := command.Flags().UintSlice("cluster-cells", nil, "the numbers `N,...` of all cells of the cluster that are not lost")
	isConfirmed := command.Flags().Bool("accept-data-loss", false, "do not ask for confirmation")

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		for _, cell := range *clusterCells {
			if cell == 0 || cell > routing.MaxCell {
				return newUsageError("--cluster-cells has %d, expected numbers from 1 to %d", cell, routing.MaxCell)
			}
			request.ClusterCells = append(request.ClusterCells, uint32(cell))
		}
		if request.RangeId, err = strconv.ParseUint(arguments[0], 10, 64); err != nil {
			return newUsageError("RANGE_ID is %q, expected an ID from \"zephyr ranges\"", arguments[0])
		}
		if request.Cell == 0 {
			if request.Cell, err = findCell(command.Context(), endpoint, request.RangeId); err != nil {
				return err
			}
		}
		plan, err := callEndpoint(command.Context(), endpoint, endpoint.admin.Recover, request)
		if err != nil {
			return err
		}
		fmt.Fprintln(command.ErrOrStderr(), escapeMessage(plan.Description))
		if !*isConfirmed && !readConfirmation(command, dataLossWarning, arguments[0]) {
			return errors.New("not confirmed; nothing changed")
		}
		request.Confirm, request.PlanId = true, plan.PlanId
		response, err := callEndpoint(command.Context(), endpoint, endpoint.admin.Recover, request)
		if err != nil {
			return err
		}
		if endpoint.isJSON {
			return printJSON(command.OutOrStdout(), response)
		}
		fmt.Fprintf(command.OutOrStdout(), "recovered range %d as range %d\n", request.RangeId, response.NewRangeId)
		return nil
	}
	return command
}

func findCell(ctx context.Context, endpoint *endpointFlags, rangeID uint64) (uint32, error) {
	response, err := callEndpoint(ctx, endpoint, endpoint.admin.ListRanges, &zephyrv1.ListRangesRequest{IncludeSystem: true, AllowPartial: true})
	if err != nil {
		return 0, err
	}
	index := slices.IndexFunc(response.Ranges, func(r *zephyrv1.RangeStatus) bool { return r.Id == rangeID })
	if index < 0 && len(response.IncompleteCells) > 0 {
		cell := response.IncompleteCells[0]
		return 0, connect.NewError(connect.CodeUnavailable, fmt.Errorf("range %d may be in cell %d: %s", rangeID, cell.Cell, cell.Error))
	}
	if index < 0 {
		return 0, connect.NewError(connect.CodeNotFound, fmt.Errorf("no range has ID %d", rangeID))
	}
	return response.Ranges[index].Cell, nil
}

const (
	dataLossWarning = "This can lose acknowledged writes and cannot be undone."
	lostCellWarning = "Switch off all machines of the cell first. If it still runs behind a partition, it can serve old objects and accept writes that are lost."
)

func isTerminal(input io.Reader) bool {
	file, isFile := input.(*os.File)
	if !isFile {
		return false
	}
	_, err := unix.IoctlGetTermios(int(file.Fd()), unix.TCGETS)
	return err == nil
}

// readConfirmation prints warning, and reports whether the next line of the input is expectedAnswer.
func readConfirmation(command *cobra.Command, warning, expectedAnswer string) bool {
	fmt.Fprintf(command.ErrOrStderr(), "%s Type %s to continue: ", warning, expectedAnswer)
	lines := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // An error leaves the line incomplete.
		lines <- line
	}()
	select {
	case line := <-lines:
		return strings.TrimSpace(line) == expectedAnswer
	case <-command.Context().Done():
		return false
	}
}
