// Command zephyr runs the nodes of a Zephyr cluster, and is its command-line client.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
)

const (
	exitFailure            = 1
	exitUsage              = 2
	exitNotFound           = 3
	exitFailedPrecondition = 4
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	exitCode := runCommand(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(exitCode)
}

// runCommand runs one command line and returns its exit code.
func runCommand(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	// Cobra's own errors have no type. They are those that come before a command runs.
	hasStarted := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		hasStarted = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintf(stderr, "zephyr: %s\n", escapeMessage(err.Error()))
	_, isUsageError := errors.AsType[usageError](err)
	switch {
	case isUsageError || !hasStarted:
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	case connect.CodeOf(err) == connect.CodeInvalidArgument:
		return exitUsage
	case connect.CodeOf(err) == connect.CodeNotFound:
		return exitNotFound
	case connect.CodeOf(err) == connect.CodeFailedPrecondition:
		return exitFailedPrecondition
	}
	return exitFailure
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "zephyr",
		Short: "Zephyr is a strongly consistent metadata service for object stores",
		Long: `Zephyr is a strongly consistent metadata service for object stores.

Exit codes: 0 success, 1 failure, 2 bad usage or invalid argument, 3 not found,
4 failed precondition.`,
		Example: `  zephyr dev &
  zephyr put clips/a.mp4 --size 1024
  zephyr get clips/a.mp4`,
		Version:       getVersion().Version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	addGroup("Run a cluster:", newDevCommand(), newStoreCommand(), newWitnessCommand(), newCacheCommand(),
		newProxyCommand(), newInitCommand(), newCertsCommand())
	addGroup("Read and write:", newPutCommand(), newGetCommand(), newUpdateCommand(), newDeleteCommand(), newBatchCommand(), newListCommand(), newVersionsCommand(),
		newAttachmentsCommand(), newScanCommand(), newGarbageCommand(), newChangesCommand(), newSpansCommand())
	addGroup("Operate:", newStatusCommand(), newRangesCommand(), newSplitCommand(), newScatterCommand(), newImportCommand(), newDrainCommand(),
		newMaintenanceCommand(), newRemoveCommand(), newVerifyCommand(), newRecoverCommand(), newRebuildCommand(),
		newUpgradeCommand(), newSettingsCommand(), newLimitCommand(), newDumpCommand(), newBenchCommand())
	addGroup("Back up and restore:", newBackupCommand(), newRestoreCommand(), newSalvageCommand(), newImportUnprovenCommand())
	root.AddCommand(newVersionCommand())
	disableOctal(root)
	return root
}

// usageError is a mistake on the command line.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}
