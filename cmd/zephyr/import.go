package main

import (
	"errors"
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
		inputs, closeInputs, err := openInputs(command, paths)
		if err != nil {
			return err
		}
		defer closeInputs()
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

// openInputs takes the path "-" for the standard input.
func openInputs(command *cobra.Command, paths []string) (inputs []importer.Input, closeInputs func(), _ error) {
	var files []*os.File
	closeInputs = func() {
		for _, file := range files {
			file.Close()
		}
	}
	for _, path := range paths {
		if path == "-" {
			inputs = append(inputs, importer.Input{Name: "standard input", Reader: command.InOrStdin()})
			continue
		}
		file, err := os.Open(path)
		if err != nil {
			closeInputs()
			return nil, nil, err
		}
		files, inputs = append(files, file), append(inputs, importer.Input{Name: path, Reader: file})
	}
	return inputs, closeInputs, nil
}

func newImportVersionsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE...",
		Short: "Load version histories from JSON lines",
		Long: `Load one version per line, in the order of S3's ListObjectVersions: by key, and newest
first within a key. A line is as for "zephyr import", with "modified_at", and optionally
"source_version" and "is_delete_marker". One without "source_version" is the null version.

All input is checked before anything is written. Repeating the command with the same input
completes an interrupted run. It skips a key whose latest version is not in the input, or whose
latest version a client has removed since the first run began, and then exits with 1.
It refuses a new input whose keys have versions, may have been imported before, or are in a
restored range or bucket, unless --recreate-deleted is set. In a cluster that was upgraded from
version 5, any other new input needs --confirm-first-import.

The writes go directly to the stores, so their native ports must be reachable.`,
		Args: cobra.MinimumNArgs(1),
	}
	endpoint, flags := addEndpointFlags(command, 2*time.Minute, certs.RoleAdmin), command.Flags()
	flags.Lookup("timeout").Usage = "time limit of each request, retries included"
	var config importer.VersionsConfig
	flags.StringVar(&config.TemporaryDirectory, "temp-dir", os.TempDir(), "`DIR` for the checked input, which needs about its size")
	flags.Var((*positiveCount)(&config.MaxRate), "max-rate", "write at most this many versions per second, to protect other traffic (default: no limit)")
	flags.BoolVar(&config.RecreatesDeleted, "recreate-deleted", false, "continue each key after its latest version, even if a client has removed later ones before")
	flags.BoolVar(&config.IsFirstImport, "confirm-first-import", false, "confirm that no earlier release has imported a version of the input")
	flags.BoolVar(&config.AllowsUnorderedTimes, "allow-unordered-times", false, "trust the order of a key's lines even where their modified_at rises")

	command.RunE = func(command *cobra.Command, paths []string) error {
		inputs, closeInputs, err := openInputs(command, paths)
		if err != nil {
			return err
		}
		defer closeInputs()
		if config.Loader, err = importer.Connect(endpoint.admin, endpoint.certificateDirectory, endpoint.timeout); err != nil {
			return err
		}
		defer config.Loader.Close()
		config.Admin, config.Metadata, config.Progress = endpoint.admin, endpoint.metadata, command.ErrOrStderr()
		result, err := importer.RunVersions(command.Context(), config, inputs)
		if err != nil {
			return err
		}
		if endpoint.isJSON {
			err = printJSON(command.OutOrStdout(), result)
		} else {
			fmt.Fprintf(command.OutOrStdout(), "wrote %d of %d versions\n", result.WrittenCount, result.VersionCount)
		}
		return errors.Join(err, checkSkippedKeys(&result))
	}
	return command
}

// checkSkippedKeys accepts a nil result.
func checkSkippedKeys(result *importer.VersionsResult) error {
	if result != nil && result.SkippedKeyCount > 0 {
		return fmt.Errorf("%d keys were skipped, because they have versions that are not in the input, or clients have deleted versions of theirs; "+
			"--recreate-deleted writes deleted versions again", result.SkippedKeyCount)
	}
	return nil
}
