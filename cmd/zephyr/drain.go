package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

const drainPollInterval = 500 * time.Millisecond

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain (NODE | --cell N)",
		Short: "Move all ranges off a node or a cell",
		Long: `Move all ranges off a store or witness, and wait until it is empty. NODE is a
name or a native address. The cell needs enough other nodes to take the ranges.
Whatever runs at the node's address stays out of service until --cancel.

With --cell, move all ranges to the other cells, and take the cell out of the
cluster for good.

Interrupting the command does not stop the drain; --cancel does.`,
		Args: cobra.MaximumNArgs(1),
	}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleAdmin)
	request := &zephyrv1.DrainRequest{}
	command.Flags().Uint32Var(&request.Cell, "cell", 0, "empty this cell and take it out of the cluster")
	command.Flags().BoolVar(&request.Cancel, "cancel", false, "return the node or cell to service")
	skipsWait := command.Flags().Bool("no-wait", false, "start the drain and return")

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Node, err = parseNodeOrCell(arguments, request.Cell); err != nil {
			return err
		}
		response, err := sendDrainOrder(command, endpoint, request)
		if err == nil && !request.Cancel && !*skipsWait {
			response, err = waitUntilDrained(command, endpoint, request, response)
		}
		writer, name := command.OutOrStdout(), formatNodeOrCell(request.Node, request.Cell)
		switch {
		case err != nil:
			return err
		case endpoint.isJSON:
			return printJSON(writer, response)
		case !response.IsDraining:
			fmt.Fprintf(writer, "%s is back in service\n", name)
		case !response.IsFinished:
			fmt.Fprintf(writer, "%s is draining: %s\n", name, formatDrainProgress(response))
		case request.Cell != 0:
			fmt.Fprintf(writer, "%s is empty and has left the cluster; its nodes may be stopped\n", name)
		default:
			fmt.Fprintf(writer, "%s is drained\n", name)
		}
		return nil
	}
	return command
}

// sendDrainOrder reads the order count itself. Otherwise a cache that was paused could read it
// after this command has timed out, and undo a later order.
func sendDrainOrder(command *cobra.Command, endpoint *endpointFlags, request *zephyrv1.DrainRequest) (*zephyrv1.DrainResponse, error) {
	observed, err := observeDrain(command, endpoint, request)
	if err != nil {
		return nil, err
	}
	request.IfOrderCount = &observed.OrderCount
	return callEndpoint(command.Context(), endpoint, endpoint.admin.Drain, request)
}

func observeDrain(command *cobra.Command, endpoint *endpointFlags, request *zephyrv1.DrainRequest) (*zephyrv1.DrainResponse, error) {
	query := &zephyrv1.DrainRequest{Node: request.Node, Cell: request.Cell, ObserveOnly: true}
	return callEndpoint(command.Context(), endpoint, endpoint.admin.Drain, query)
}

func waitUntilDrained(
	command *cobra.Command, endpoint *endpointFlags, request *zephyrv1.DrainRequest, latest *zephyrv1.DrainResponse,
) (*zephyrv1.DrainResponse, error) {
	for printed := ""; !latest.IsFinished; {
		if !latest.IsDraining {
			return nil, fmt.Errorf("the drain was cancelled, and %s is back in service", formatNodeOrCell(request.Node, request.Cell))
		}
		if progress := formatDrainProgress(latest); progress != printed {
			printed = progress
			fmt.Fprintln(command.ErrOrStderr(), progress)
		}
		select {
		case <-command.Context().Done():
			return nil, errors.New("interrupted; the drain continues")
		case <-time.After(drainPollInterval):
		}
		// The controller itself moves if it runs on the drained store.
		switch response, err := observeDrain(command, endpoint, request); {
		case err == nil:
			latest = response
		case !adminclient.IsRetryable(err):
			return nil, err
		}
	}
	return latest, nil
}

// parseNodeOrCell returns the node among arguments, or "" if --cell is set in its place.
func parseNodeOrCell(arguments []string, cell uint32) (node string, err error) {
	if (len(arguments) == 0) == (cell == 0) {
		return "", newUsageError("expected either NODE or --cell with a positive number")
	}
	if len(arguments) == 1 {
		node = arguments[0]
	}
	return node, nil
}

func formatNodeOrCell(node string, cell uint32) string {
	if cell != 0 {
		return fmt.Sprintf("cell %d", cell)
	}
	return quoteIfUnsafe(node)
}

func formatDrainProgress(response *zephyrv1.DrainResponse) string {
	progress := fmt.Sprintf("%d ranges remain", response.RemainingRangeCount)
	if response.Obstacle != "" {
		progress += "; " + escapeMessage(response.Obstacle)
	}
	return progress
}
