package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/control/bootstrap"
	"github.com/zephyrline/zephyr/internal/control/rebuild"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

// rebuiltControllerTimeout covers the new controller's wait for the leases of the old one.
const rebuiltControllerTimeout = time.Minute

func newRebuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebuild --join HOST:PORT,...",
		Short: "Replace a system range or root range whose majority is gone for good",
		Long: `Replace the system range of a cell, and the root range if it was in that cell, once
the majority of their stores is gone for good. The cell's other ranges then serve
again if they have a majority. Those without one need "zephyr recover".

--join lists native addresses: every store of the cell that has survived, stores on
empty directories if the cell has too few others, and a store of another cell if the
cluster has one. The command also asks the stores that those know.

It gives up the stores that do not answer, which must be stopped, and refuses if a
node is still in contact with one. It prints its plan, and then asks for the cell's
number as confirmation. You may repeat it.`,
		Args: cobra.NoArgs,
	}
	var options rebuild.Options
	flags := command.Flags()
	flags.StringSliceVar(&options.Addresses, "join", nil, "native `HOST:PORT,...` of stores (required)")
	flags.Uint32Var(&options.Cell, "cell", 1, "number of the cell")
	flags.BoolVar(&options.HasRoot, "root", false, "rebuild a lost root range in this cell, also if it was in another one or no store knows where it was")
	certificateDirectory := flags.String("certs-dir", "", "use TLS with the admin certificate in `DIR`")
	isConfirmed := flags.Bool("accept-data-loss", false, "do not ask for confirmation")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if len(options.Addresses) == 0 || options.Cell == 0 {
			return newUsageError("expected --join and a positive --cell")
		}
		credentials, err := adminclient.LoadCredentials(*certificateDirectory, certs.RoleAdmin)
		if err != nil {
			return err
		}
		session, err := bootstrap.NewSession(credentials, options.Addresses)
		if err != nil {
			return err
		}
		defer session.Close()
		return runRebuild(command, session, options, *isConfirmed)
	}
	return command
}

func runRebuild(command *cobra.Command, session *bootstrap.Session, options rebuild.Options, isConfirmed bool) error {
	ctx := command.Context()
	plan, err := makeRebuildPlan(ctx, session, options)
	if err != nil {
		return err
	}
	fmt.Fprintln(command.ErrOrStderr(), escapeMessage(plan.String()))
	if !isConfirmed {
		// The plan names the stores whose writes are lost, if there are any.
		if !readConfirmation(command, "This cannot be undone.", strconv.Itoa(int(options.Cell))) {
			return errors.New("not confirmed; nothing changed")
		}
		confirmed := plan.String()
		if plan, err = makeRebuildPlan(ctx, session, options); err != nil {
			return err
		}
		if plan.String() != confirmed {
			return connect.NewError(connect.CodeFailedPrecondition, errors.New("the cell has changed since the plan; nothing changed"))
		}
	}
	if err := session.Run(ctx, plan.Execute); err != nil {
		return fmt.Errorf("the rebuild is unfinished, so repeat the command: %w", err)
	}
	fmt.Fprintln(command.ErrOrStderr(), "waiting for the controller, which first lets the old leases run out")
	control := &wire.Control{Cell: options.Cell, Body: &wire.Control_ListCells{ListCells: &wire.ListCells{}}}
	if failure := session.CallController(ctx, control, rebuiltControllerTimeout).GetError(); failure != nil {
		return fmt.Errorf(`the range is rebuilt, but its controller does not serve; if the root range is lost too, run "zephyr rebuild --root" for its cell: %s`, failure.Message)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "cell %d has a controller; \"zephyr ranges\" shows which ranges need \"zephyr recover\"\n", options.Cell)
	return err
}

func makeRebuildPlan(ctx context.Context, session *bootstrap.Session, options rebuild.Options) (*rebuild.Plan, error) {
	plans := make(chan *rebuild.Plan, 1)
	err := session.Run(ctx, func(loop event.Loop, done func(error)) {
		rebuild.MakePlan(loop, options, func(plan *rebuild.Plan, err error) {
			plans <- plan
			if err != nil {
				err = connect.NewError(connect.CodeFailedPrecondition, err)
			}
			done(err)
		})
	})
	if err != nil {
		return nil, err
	}
	return <-plans, nil
}
