package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE...",
		Short: "Load objects in bulk from JSON lines",
		Long: `Load one object per line, in any order. The FILE - is standard input. A line has
"bucket" and "key", and optionally "size", "checksum", "location", "attributes", "user_metadata"
and "modified_at", as in the API's JSON.

All input is checked before anything is loaded. The buckets must be empty. Repeating
the command with the same input completes an interrupted run. The import keeps what
clients have written or deleted since its first run began to load, and fails where the
cluster cannot tell what they have deleted.

--recreate-deleted starts anew: it loads every absent object, and keeps only the deletes
that follow its own start. Use it to load the same input again, or into buckets that hold
some of its objects. Repeat an interrupted run without it.

The data goes directly to the stores, so their native ports must be reachable.`,
		Args: cobra.MinimumNArgs(1),
	}
	endpoint := addEndpointFlags(command, 2*time.Minute, certs.RoleAdmin)
	command.Flags().Lookup("timeout").Usage = "time limit of each request, retries included"
	directory := command.Flags().String("temp-dir", os.TempDir(), "`DIR` for the sort, which needs about the size of the input")
	var maxRate positiveCount
	command.Flags().Var(&maxRate, "max-rate", "load at most this many objects per second, to protect other traffic (default: no limit)")
	recreatesDeleted := command.Flags().Bool("recreate-deleted", false, "load every absent object, even if a client has deleted it before")

	command.RunE = func(command *cobra.Command, paths []string) error {
		var inputs []importer.Input
		for _, path := range paths {
			if path == "-" {
				inputs = append(inputs, importer.Input{Name: "standard input", Reader: command.InOrStdin()})
				continue
			}
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			defer file.Close()
			inputs = append(inputs, importer.Input{Name: path, Reader: file})
		}
		loader, err := importer.Connect(endpoint.admin, endpoint.certificateDirectory, endpoint.timeout)
		if err != nil {
			return err
		}
		defer loader.Close()
		result, err := importer.Run(command.Context(), importer.Config{
			Admin: endpoint.admin, Loader: loader, TemporaryDirectory: *directory, MaxRate: int(maxRate), RecreatesDeleted: *recreatesDeleted,
			Progress: command.ErrOrStderr(),
		}, inputs)
		if err != nil {
			return err
		}
		if endpoint.isJSON {
			return printJSON(command.OutOrStdout(), result)
		}
		fmt.Fprintf(command.OutOrStdout(), "imported %d objects, of which an earlier run had loaded %d\n", result.ObjectCount, result.ExistingCount+result.ChangedCount)
		if result.ChangedCount > 0 {
			fmt.Fprintf(command.OutOrStdout(), "%d of those have been deleted or replaced since, and were not loaded again\n", result.ChangedCount)
		}
		return nil
	}
	return command
}
