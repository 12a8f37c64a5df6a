package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/zephyrline/zephyr/internal/client/backupclient"
)

// restoreMode has the flags of the restores that load less than the whole backup, apart from one bucket.
type restoreMode struct {
	lostCell             int
	isEmpty, isAbandoned bool
	isStopConfirmed      bool
	hasNoNewCopies       bool
}

func addRestoreModeFlags(command *cobra.Command) *restoreMode {
	mode, flags := &restoreMode{}, command.Flags()
	flags.Var((*positiveCount)(&mode.lostCell), "cell", "restore only the keys of the lost cell with this number, into the other cells")
	flags.BoolVar(&mode.isEmpty, "empty", false, "with --cell and without --from, give up its objects and make its keys writable")
	flags.BoolVar(&mode.isStopConfirmed, "confirm-stopped", false,
		"with --cell, confirm without a prompt that all machines of that cell are off and stay off, and that no garbage collector has freed or will free bytes of the backup's objects")
	flags.BoolVar(&mode.hasNoNewCopies, "confirm-no-new-copies", false,
		`with --cell, confirm that no unavailable range has a bucket that "restore --bucket" has loaded since the last backup of that cell`)
	flags.BoolVar(&mode.isAbandoned, "abandon", false, "without --from, end an interrupted restore of a whole cluster, and keep what it has loaded")
	command.MarkFlagsMutuallyExclusive("bucket", "cell", "verify-only", "abandon")
	for _, name := range []string{"from", "number", "allow-partial"} {
		command.MarkFlagsMutuallyExclusive(name, "empty")
		command.MarkFlagsMutuallyExclusive(name, "abandon")
	}
	return mode
}

// checkFlags refuses the flags that are only valid with --cell.
func (m *restoreMode) checkFlags() error {
	switch {
	case m.lostCell == 0 && m.isEmpty:
		return newUsageError("--empty needs --cell")
	case m.lostCell == 0 && m.isStopConfirmed:
		return newUsageError("--confirm-stopped needs --cell")
	case m.lostCell == 0 && m.hasNoNewCopies:
		return newUsageError("--confirm-no-new-copies needs --cell")
	}
	return nil
}

// confirmStoppedCell asks the operator what no node can observe: that the lost cell is off, and not cut off or suspended.
// Only that cell has known which of its garbage entries the collectors have listed.
func (m *restoreMode) confirmStoppedCell(command *cobra.Command) error {
	if m.isStopConfirmed {
		return nil
	}
	fmt.Fprintf(command.ErrOrStderr(), "All machines of cell %d must be off, and stay off until their disks are erased. A cell that boots or resumes\n"+
		"without reaching another one, or with a release of version 4, serves outdated objects,\n"+
		"and acknowledges writes that are lost.\n", m.lostCell)
	if !m.isEmpty {
		fmt.Fprintln(command.ErrOrStderr(), "No garbage collector may have freed, or go on to free, an entry that is newer than the backup. The restored object would lack its bytes.")
	}
	if !readConfirmation(command, dataLossWarning, strconv.Itoa(m.lostCell)) {
		return errors.New("not confirmed; nothing changed. A script confirms with --confirm-stopped")
	}
	return nil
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
	for _, span := range result.UnavailableSpans {
		fmt.Fprintln(writer, "unavailable until another lost cell is restored:", span)
	}
	if len(result.UnavailableSpans) == 0 {
		fmt.Fprintln(writer, "all keys of the cell take reads and writes")
	}
	return nil
}
