package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/store/salvage"
)

const salvageEngineMemoryBytes = 64 << 20

// salvageSummary is the output of "zephyr salvage".
type salvageSummary struct {
	*backupclient.Summary
	ExportedSpans    []salvage.ExportedSpan `json:"exported_spans"`
	UnprovenKeyCount int                    `json:"unproven_key_count"`
	UnprovenFile     string                 `json:"unproven_file,omitempty"`
}

func newSalvageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "salvage DATA_DIR... --to URL",
		Short: "Turn the disks of stopped stores into a backup",
		Long: `Write what the given disks prove as a backup for "zephyr restore". Name every
surviving disk in one command. No node is needed, and each DATA_DIR is only read.

Each span of the backup is the state of its range at a committed position. If the URL
has a backup of the same cluster with a newer state of a span, that is kept. Unless the
disks of all its voters are given, a span may lack later writes, and restore needs
--allow-partial. Every other readable write goes to a separate file, which only
"zephyr import-unproven" loads.

The command verifies every file of that earlier backup. With --endpoint, the stores of
a running cluster read them, such as those of the surviving cells.` + backupURLHelp,
		Args: cobra.MinimumNArgs(1),
	}
	config := salvage.Config{FS: vfs.Default, LinkFile: os.Symlink, EngineMemoryBytes: salvageEngineMemoryBytes, OpenRepository: openSalvageRepository}
	flags := command.Flags()
	flags.String("to", "", "`URL` of the backups")
	unprovenPath := flags.String("unproven-file", "", "new `FILE` for the unproven writes (default: unproven-*.jsonl in the current directory)")
	flags.Func("cluster-id", "`ID` of the cluster, for data that does not name its own", func(text string) (err error) {
		config.ClusterID, err = event.ParseClusterID(text)
		return err
	})
	directory := flags.String("temp-dir", os.TempDir(), "`DIR` for about three times the size of the logs, the unproven writes, and the state of a disk in format 1")
	isJSON := flags.Bool("json", false, "print JSON")
	endpoint := &endpointFlags{timeout: salvageTimeout}
	flags.StringVar(&endpoint.endpoint, "endpoint", "", "`HOST:PORT` of a cache whose cluster verifies the earlier backup (default: this command does)")
	flags.StringVar(&endpoint.certificateDirectory, "certs-dir", "", "with --endpoint, use TLS with the admin certificate in `DIR`")

	command.RunE = func(command *cobra.Command, paths []string) (err error) {
		options := backupclient.Options{Mode: backup.Partial, Progress: command.ErrOrStderr(), Timeout: salvageTimeout}
		if flags.Changed("endpoint") {
			if err = endpoint.createClients(certs.RoleAdmin); err == nil {
				options.VerifyingCluster, err = backupclient.ConnectVerifyingCluster(endpoint.admin, endpoint.certificateDirectory)
			}
			if err != nil {
				return err
			}
			defer options.VerifyingCluster.Loader.Close()
			// A wrong endpoint is reported before the disks are read.
			if _, err := options.VerifyingCluster.Loader.ListCells(command.Context(), endpoint.admin); err != nil {
				return fmt.Errorf("--endpoint: %w", err)
			}
		} else if flags.Changed("certs-dir") {
			return newUsageError("--certs-dir needs --endpoint")
		}
		if config.TemporaryDirectory, err = os.MkdirTemp(*directory, "zephyr-salvage-"); err != nil {
			return fmt.Errorf("--temp-dir: %w", err)
		}
		defer os.RemoveAll(config.TemporaryDirectory)
		output, err := createUnprovenFile(*unprovenPath)
		if err != nil {
			return fmt.Errorf("--unproven-file: %w", err)
		}
		defer output.Close()
		config.Paths, config.Logger = paths, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		summary, err := runSalvage(command, config, options, output)
		if err != nil || summary.UnprovenKeyCount == 0 {
			err = errors.Join(err, os.Remove(output.Name()))
		} else {
			summary.UnprovenFile = output.Name()
		}
		if err != nil {
			return err
		}
		return printSalvageSummary(command, summary, *isJSON)
	}
	return command
}

func createUnprovenFile(path string) (*os.File, error) {
	if path == "" {
		return os.CreateTemp(".", "unproven-*.jsonl")
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

func runSalvage(command *cobra.Command, config salvage.Config, options backupclient.Options, output *os.File) (*salvageSummary, error) {
	files, location, err := openBackups(command, "to", salvageTimeout)
	if err != nil {
		return nil, err
	}
	ctx, summary := command.Context(), &salvageSummary{}
	source, err := salvage.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	options.Location = location
	if summary.Summary, err = backupclient.BackUp(ctx, source, files, options); err != nil {
		return nil, err
	}
	manifest, err := backup.FindRootManifest(ctx, files, summary.Number)
	if err != nil {
		return nil, err
	}
	if summary.ExportedSpans, err = source.ListExportedSpans(ctx, files, manifest); err != nil {
		return nil, err
	}
	summary.UnprovenKeyCount, err = source.WriteUnproven(ctx, files, manifest, output)
	if err := errors.Join(err, output.Sync()); err != nil {
		return nil, fmt.Errorf("backup %d is valid, but the unproven writes are not saved, so repeat the command: %w", manifest.Number, err)
	}
	return summary, nil
}

func printSalvageSummary(command *cobra.Command, summary *salvageSummary, isJSON bool) error {
	writer := command.OutOrStdout()
	if isJSON {
		return printJSON(writer, summary)
	}
	for _, span := range summary.ExportedSpans {
		currency := "current"
		if span.NotCurrentCause != "" {
			currency = "not proven current: " + span.NotCurrentCause
		}
		fmt.Fprintf(writer, "%s: range %d at position %s, %s\n", span.Span, span.RangeID, span.Position, currency)
	}
	err := printBackupSummary(command, "wrote", summary.Summary, false)
	if summary.UnprovenFile != "" {
		fmt.Fprintf(writer, "%s has the unproven writes of %d keys; review it, and run \"zephyr import-unproven\" after the restore\n", summary.UnprovenFile, summary.UnprovenKeyCount)
	}
	return err
}

func newImportUnprovenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import-unproven FILE",
		Short: "Apply the writes that a salvage could not prove",
		Long: `Apply the file of unproven writes from "zephyr salvage" to the cluster into which its
backup has been restored. It may have acknowledged writes, and also writes that never
took effect or whose clients were refused, so review it first.

The whole file is checked before anything is written. Each key gets the last of its
writes whose condition holds, unless the key has changed since the restore. So the
command can be repeated. It names the keys whose conditions it cannot decide, and leaves
them as they are. It also leaves the keys that the restore has not loaded, such as those
of a surviving cell.

It exits with 1 if a range cannot tell whether a client has deleted a key that it would
create. The writes go directly to the stores, so their native ports must be reachable.`,
		Args: cobra.ExactArgs(1),
	}
	endpoint := addEndpointFlags(command, 2*time.Minute, certs.RoleAdmin)
	command.Flags().Lookup("timeout").Usage = "time limit of each request, retries included"
	var options backupclient.UnprovenOptions
	command.Flags().BoolVar(&options.RecreatesDeleted, "recreate-deleted", false, "also create the keys that a client may have deleted since the restore")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		file, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		if options.Loader, err = importer.Connect(endpoint.admin, endpoint.certificateDirectory, endpoint.timeout); err != nil {
			return err
		}
		defer options.Loader.Close()
		options.Admin, options.Progress = endpoint.admin, command.ErrOrStderr()
		result, err := backupclient.ImportUnproven(command.Context(), file, options)
		if err != nil {
			return fmt.Errorf("import %s: %w", arguments[0], err)
		}
		if endpoint.isJSON {
			err = printJSON(command.OutOrStdout(), result)
		} else {
			fmt.Fprintf(command.OutOrStdout(), "wrote %d keys; left %d without an effective write, %d that have changed since the restore, %d that it has not loaded, and %d undecided\n",
				result.WrittenCount, result.UnaffectedCount, result.ChangedCount, result.UnrestoredCount, result.UndecidedCount)
		}
		if err == nil && result.UnknownCount > 0 {
			err = fmt.Errorf("%d keys were not created, because clients may have deleted them since the restore; --recreate-deleted creates those that are absent", result.UnknownCount)
		}
		return err
	}
	return command
}

// salvageTimeout is how long a call outlasts the transient failures of an S3 server.
const salvageTimeout = 2 * time.Minute

func openSalvageRepository(location *zephyrv1.BackupLocation) (repository.Repository, error) {
	return repository.OpenWithTimeout(location, salvageTimeout)
}
