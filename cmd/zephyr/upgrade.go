package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

const (
	// upgradeTimeout covers a connection to every node.
	upgradeTimeout      = time.Minute
	upgradePollInterval = 500 * time.Millisecond
)

func newUpgradeCommand() *cobra.Command {
	return newCommandGroup("upgrade", "Show or finalize a rolling upgrade", newUpgradeStatusCommand(), newUpgradeFinalizeCommand())
}

func newUpgradeStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the cluster version and each node's release", Args: cobra.NoArgs}
	endpoint := addEndpointFlags(command, upgradeTimeout, certs.RoleAdmin)
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := getUpgradeStatus(command.Context(), endpoint)
		switch {
		case err != nil:
			return err
		case endpoint.isJSON:
			return printJSON(command.OutOrStdout(), status)
		}
		return printUpgradeStatus(command.OutOrStdout(), status)
	}
	return command
}

func newUpgradeFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Enable the new release's formats and calls, which rules out a rollback",
		Long: `Enable the new release's formats and calls, and wait until all running nodes and
all ranges have them. Every node of every cell must be running the new release.

This cannot be undone. The earlier release then refuses the data directories, and
its nodes cannot connect. Its Go clients keep working.`,
		Args: cobra.NoArgs,
	}
	endpoint := addEndpointFlags(command, upgradeTimeout, certs.RoleAdmin)
	skipsWait := command.Flags().Bool("no-wait", false, "return once the cluster version is committed")
	command.RunE = func(command *cobra.Command, _ []string) error {
		response, err := callEndpoint(command.Context(), endpoint, endpoint.admin.FinalizeUpgrade, &zephyrv1.FinalizeUpgradeRequest{})
		if err == nil && !*skipsWait {
			err = waitUntilUpgraded(command, endpoint, response.ClusterVersion)
		}
		switch {
		case err != nil:
			return err
		case endpoint.isJSON:
			return printJSON(command.OutOrStdout(), response)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "the cluster is finalized at version %d\n", response.ClusterVersion)
		return err
	}
	return command
}

func getUpgradeStatus(ctx context.Context, endpoint *endpointFlags) (*zephyrv1.GetUpgradeStatusResponse, error) {
	return callEndpoint(ctx, endpoint, endpoint.admin.GetUpgradeStatus, &zephyrv1.GetUpgradeStatusRequest{})
}

func waitUntilUpgraded(command *cobra.Command, endpoint *endpointFlags, version uint32) error {
	for printed := ""; ; {
		select {
		case <-command.Context().Done():
			return errors.New("interrupted; the cluster version is committed, and the nodes adopt it by themselves")
		case <-time.After(upgradePollInterval):
		}
		switch status, err := getUpgradeStatus(command.Context(), endpoint); {
		case err != nil && !adminclient.IsRetryable(err):
			return fmt.Errorf("the cluster version is committed, but its progress is unknown: %w", err)
		case status.GetClusterVersion() < version:
		case len(status.Obstacles) == 0:
			return nil
		case status.Obstacles[0] != printed:
			printed = status.Obstacles[0]
			fmt.Fprintf(command.ErrOrStderr(), "waiting: %s\n", escapeMessage(printed))
		}
	}
}

func printUpgradeStatus(writer io.Writer, status *zephyrv1.GetUpgradeStatusResponse) error {
	state := "finalized"
	switch isFinalized, hasObstacles := status.ClusterVersion >= status.TargetVersion, len(status.Obstacles) > 0; {
	case !isFinalized && hasObstacles:
		state = fmt.Sprintf("not ready for version %d; nodes can roll back", status.TargetVersion)
	case !isFinalized:
		state = fmt.Sprintf(`ready for version %d; nodes can roll back until "zephyr upgrade finalize"`, status.TargetVersion)
	case hasObstacles:
		state = "being finalized"
	}
	fmt.Fprintf(writer, "cluster version %d, %s\n", status.ClusterVersion, state)
	rows := newTable(writer)
	rows.addRow("CELL", "NAME", "ROLE", "MACHINE", "RELEASE", "CLUSTER VERSION", "BUILD", "ERROR")
	for _, node := range status.Nodes {
		release := node.Release
		rows.addRow(node.Cell, node.Name, node.Role, cmp.Or(node.Machine, "-"), formatVersion(release.GetSupportedVersion()),
			formatVersion(release.GetClusterVersion()), cmp.Or(release.GetBuild(), "-"), cmp.Or(node.Error, "-"))
	}
	err := rows.Flush()
	for _, obstacle := range status.Obstacles {
		fmt.Fprintf(writer, "WAITING: %s\n", escapeMessage(obstacle))
	}
	return err
}

func formatVersion(version uint32) any { return maskIf(version == 0, version) }
