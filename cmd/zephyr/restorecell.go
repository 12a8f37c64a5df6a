package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zephyrline/zephyr/internal/client/backupclient"
)

// restoreMode has the flags of the restores that load less than the whole backup, apart from one bucket.
type restoreMode struct {
	lostCell             int
	isEmpty, isAbandoned bool
}

func addRestoreModeFlags(command *cobra.Command) *restoreMode {
	mode, flags := &restoreMode{}, command.Flags()
	flags.Var((*positiveCount)(&mode.lostCell), "cell", "restore only the keys of the lost cell with this number, into the other cells")
	flags.BoolVar(&mode.isEmpty, "empty", false, "with --cell and without --from, give up its objects and make its keys writable")
	flags.BoolVar(&mode.isAbandoned, "abandon", false, "without --from, end an interrupted restore of a whole cluster, and keep what it has loaded")
	command.MarkFlagsMutuallyExclusive("bucket", "cell", "verify-only", "abandon")
	for _, name := range []string{"from", "number", "allow-partial"} {
		command.MarkFlagsMutuallyExclusive(name, "empty")
		command.MarkFlagsMutuallyExclusive(name, "abandon")
	}
	return mode
}

func printCellResult(command *cobra.Command, result backupclient.CellResult, isJSON bool) error {
	writer := command.OutOrStdout()
	if isJSON {
		return printJSON(writer, result)
	}
	for _, span := range result.Spans {
		fmt.Fprintln(writer, "serving again:", span)
	}
	if result.Number != 0 && len(result.Spans) > 0 {
		fmt.Fprintf(writer, "restored from backup %d\n", result.Number)
	}
	fmt.Fprintln(writer, "all keys of the cell take reads and writes")
	return nil
}
