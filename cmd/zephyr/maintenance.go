package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/control/bootstrap"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/server/admin"
)

const (
	maintenancePollInterval = 250 * time.Millisecond
	// machineVariable is read by the hooks of Kubernetes, whose arguments cannot refer to a variable.
	machineVariable = "ZEPHYR_MACHINE"
)

// maintenanceFlags are the flags of both subcommands.
type maintenanceFlags struct {
	endpoint      *endpointFlags
	request       *zephyrv1.MaintenanceRequest
	joinAddresses []string
	cell          uint32
	// session is nil without --join.
	session *bootstrap.Session
}

func newMaintenanceCommand() *cobra.Command {
	return newCommandGroup("maintenance", "Prepare or end the planned stop of a machine or zone", newStartMaintenanceCommand(), newEndMaintenanceCommand())
}

func newStartMaintenanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start (--machine NAME | --zone NAME)",
		Short: "Hand off the work of a machine or zone, if every range stays available without it",
		Long: `Hand off the work of a machine or zone, and hold back its repair for --duration.
The command succeeds only if every range stays available without those nodes,
the nodes that are down, and those of other maintenances. They may then be stopped.
Otherwise it exits with 4 after --wait, and leaves no new maintenance behind.`,
		Args: cobra.NoArgs,
	}
	f := addMaintenanceFlags(command)
	duration := command.Flags().Duration("duration", 30*time.Minute, "how long the nodes may be down without a repair")
	wait := command.Flags().Duration("wait", 30*time.Second, "how long to wait until the nodes may be stopped")
	command.Flags().BoolVar(&f.request.EndsAfterRestart, "until-restart", false, "end the maintenance once a node has restarted and all of them work")
	command.RunE = f.wrapRun(func(command *cobra.Command) error {
		if *duration < time.Second || *duration > controller.MaxMaintenanceDuration {
			return newUsageError("--duration is %v, expected 1s to %v", *duration, controller.MaxMaintenanceDuration)
		}
		f.request.DurationSeconds = uint32(duration.Seconds())
		response, err := f.waitUntilStoppable(command, *wait)
		if err != nil {
			return err
		}
		return f.printResult(command, response, fmt.Sprintf("is in maintenance for %v; you may stop %s", *duration, escapeMessage(strings.Join(response.Nodes, ", "))))
	})
	return command
}

func newEndMaintenanceCommand() *cobra.Command {
	command := &cobra.Command{Use: "end (--machine NAME | --zone NAME)", Short: "Return a machine or zone to service", Args: cobra.NoArgs}
	f := addMaintenanceFlags(command)
	command.RunE = f.wrapRun(func(command *cobra.Command) error {
		response, err := f.sendRequest(command.Context(), f.request)
		switch {
		case err != nil:
			return err
		case response.IsChanged:
			return f.printResult(command, response, "is back in service")
		}
		return f.printResult(command, response, "is not in maintenance")
	})
	return command
}

func addMaintenanceFlags(command *cobra.Command) *maintenanceFlags {
	f := &maintenanceFlags{endpoint: addEndpointFlags(command, requestTimeout, certs.RoleAdmin), request: &zephyrv1.MaintenanceRequest{}}
	flags := command.Flags()
	flags.StringVar(&f.request.Machine, "machine", "", "the nodes with this --machine (default: $"+machineVariable+")")
	flags.StringVar(&f.request.Zone, "zone", "", "the nodes with this --zone")
	flags.StringSliceVar(&f.joinAddresses, "join", nil, "ask only --cell, through the stores at `HOST:PORT,...` and with the node certificate")
	flags.Uint32Var(&f.cell, "cell", 1, "with --join: the number of the cell")
	command.MarkFlagsMutuallyExclusive("machine", "zone")
	command.MarkFlagsMutuallyExclusive("join", "endpoint")
	command.MarkFlagsMutuallyExclusive("join", "cluster-id")
	connectToEndpoint := command.PreRunE
	command.PreRunE = func(command *cobra.Command, arguments []string) error {
		if f.request.Zone == "" && !flags.Changed("machine") && !flags.Changed("zone") {
			f.request.Machine = os.Getenv(machineVariable)
		}
		switch {
		case f.request.Machine+f.request.Zone == "":
			return newUsageError("expected a name in --machine or --zone")
		case len(f.joinAddresses) > 0:
			return nil
		case flags.Changed("cell"):
			return newUsageError("--cell requires --join")
		}
		return connectToEndpoint(command, arguments)
	}
	return f
}

// wrapRun opens the session that run needs with --join.
func (f *maintenanceFlags) wrapRun(run func(command *cobra.Command) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		if len(f.joinAddresses) > 0 {
			credentials, err := adminclient.LoadCredentials(f.endpoint.certificateDirectory, certs.RoleNode)
			if err != nil {
				return err
			}
			if f.session, err = bootstrap.NewSession(credentials, f.joinAddresses); err != nil {
				return err
			}
			defer f.session.Close()
		}
		return run(command)
	}
}

func (f *maintenanceFlags) sendRequest(ctx context.Context, request *zephyrv1.MaintenanceRequest) (response *zephyrv1.MaintenanceResponse, err error) {
	if f.session == nil {
		response, err = callEndpoint(ctx, f.endpoint, f.endpoint.admin.Maintenance, request)
	} else {
		reply := f.session.CallController(ctx, &wire.Control{Cell: f.cell, Body: &wire.Control_Maintenance{Maintenance: request}}, f.endpoint.timeout)
		if response = reply.GetControlResponse().GetMaintenance(); response == nil {
			err = admin.ConvertError(reply.GetError())
		}
	}
	if err == nil && len(response.Nodes) == 0 && !response.IsChanged {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("no node is known to be in %s", f.formatScope()))
	}
	return response, err
}

// waitUntilStoppable repeats the request until it has no obstacle. If it fails, it ends a maintenance that it has started.
func (f *maintenanceFlags) waitUntilStoppable(command *cobra.Command, wait time.Duration) (*zephyrv1.MaintenanceResponse, error) {
	ctx, deadline := command.Context(), time.Now().Add(wait)
	hasStarted, printed := false, ""
	for {
		response, err := f.sendRequest(ctx, f.request)
		if err == nil && response.Obstacle == "" {
			return response, nil
		}
		if response.GetIsActive() && response.IsChanged && !hasStarted {
			hasStarted, deadline = true, time.Now().Add(max(time.Until(deadline), f.endpoint.timeout)) // for the hand-off
		}
		if err != nil && !adminclient.IsRetryable(err) || ctx.Err() != nil || time.Now().After(deadline) {
			err = cmp.Or[error](err, connect.NewError(connect.CodeFailedPrecondition, errors.New(response.GetObstacle())))
			if hasStarted {
				_, endErr := f.sendRequest(context.WithoutCancel(ctx), &zephyrv1.MaintenanceRequest{Machine: f.request.Machine, Zone: f.request.Zone})
				err = errors.Join(err, endErr)
			}
			return nil, err
		}
		if obstacle := response.GetObstacle(); obstacle != printed && obstacle != "" && !response.IsActive {
			printed = obstacle
			fmt.Fprintln(command.ErrOrStderr(), "waiting:", escapeMessage(obstacle))
		}
		time.Sleep(maintenancePollInterval)
	}
}

func (f *maintenanceFlags) printResult(command *cobra.Command, response *zephyrv1.MaintenanceResponse, result string) error {
	if f.endpoint.isJSON {
		return printJSON(command.OutOrStdout(), response)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), f.formatScope(), result)
	return err
}

func (f *maintenanceFlags) formatScope() string {
	return formatMachineOrZone(f.request.Machine, f.request.Zone)
}

func formatMachineOrZone(machine, zone string) string {
	if zone != "" {
		return "zone " + quoteIfUnsafe(zone)
	}
	return "machine " + quoteIfUnsafe(machine)
}
