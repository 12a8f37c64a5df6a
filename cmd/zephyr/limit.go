package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/control/settings"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func newLimitCommand() *cobra.Command {
	command := newCommandGroup("limit", "Cap or block the requests of an account", newSetLimitCommand(), newListLimitsCommand(), newRemoveLimitCommand())
	command.Long = command.Short + `.

A limit holds for the whole cluster, within 5 s. Requests above it get
resource_exhausted. A request without an account counts for its bucket. The calls of the
garbage and change queues have no limit. While the root range is down, each cell can
serve the whole rate.`
	return command
}

func newSetLimitCommand() *cobra.Command {
	command := &cobra.Command{Use: "set ACCOUNT", Short: "Set an account's reads per second, its writes per second, or both", Args: cobra.ExactArgs(1)}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleAdmin)
	flags := command.Flags()
	reads := flags.Uint32("reads", 0, "most gets and pages per second; 0 blocks them (default: unchanged)")
	writes := flags.Uint32("writes", 0, "most writes per second; 0 blocks them (default: unchanged)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !flags.Changed("reads") && !flags.Changed("writes") {
			return usageError{errors.New("expected --reads, --writes or both")}
		}
		return changeLimit(command, endpoint, arguments[0], func(limit *zephyrv1.AccountLimit) {
			if flags.Changed("reads") {
				limit.ReadsPerSecond = reads
			}
			if flags.Changed("writes") {
				limit.WritesPerSecond = writes
			}
		})
	}
	return command
}

func newRemoveLimitCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove ACCOUNT", Short: "Remove an account's limit", Args: cobra.ExactArgs(1)}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleAdmin)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return changeLimit(command, endpoint, arguments[0], func(limit *zephyrv1.AccountLimit) { limit.ReadsPerSecond, limit.WritesPerSecond = nil, nil })
	}
	return command
}

// changeLimit lets modify change the current limit of account, and prints the result.
func changeLimit(command *cobra.Command, endpoint *endpointFlags, account string, modify func(*zephyrv1.AccountLimit)) error {
	limit := &zephyrv1.AccountLimit{Account: account}
	if err := settings.ValidateLimit(limit); err != nil {
		return usageError{err}
	}
	current, err := callEndpoint(command.Context(), endpoint, endpoint.admin.ListLimits, &zephyrv1.ListLimitsRequest{})
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(current.Limits, func(other *zephyrv1.AccountLimit) bool { return other.Account == account }); index >= 0 {
		limit = current.Limits[index]
	}
	modify(limit)
	_, err = callEndpoint(command.Context(), endpoint, endpoint.admin.ChangeLimit, &zephyrv1.ChangeLimitRequest{Limit: limit, IfRevision: &current.Revision})
	switch {
	case err != nil:
		return err
	case endpoint.isJSON:
		return printJSON(command.OutOrStdout(), limit)
	}
	return printLimits(command, limit)
}

func newListLimitsCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Show every limit", Args: cobra.NoArgs}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleAdmin)
	command.RunE = func(command *cobra.Command, _ []string) error {
		response, err := callEndpoint(command.Context(), endpoint, endpoint.admin.ListLimits, &zephyrv1.ListLimitsRequest{})
		switch {
		case err != nil:
			return err
		case endpoint.isJSON:
			return printJSON(command.OutOrStdout(), response)
		}
		return printLimits(command, response.Limits...)
	}
	return command
}

func printLimits(command *cobra.Command, limits ...*zephyrv1.AccountLimit) error {
	rows := newTable(command.OutOrStdout())
	rows.addRow("ACCOUNT", "READS/S", "WRITES/S")
	for _, limit := range limits {
		rows.addRow(limit.Account, formatLimit(limit.ReadsPerSecond), formatLimit(limit.WritesPerSecond))
	}
	return rows.Flush()
}

func formatLimit(rate *uint32) string {
	switch {
	case rate == nil:
		return "unlimited"
	case *rate == 0:
		return "blocked"
	}
	return fmt.Sprint(*rate)
}
