package main

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

const backupURLHelp = `

URL is file:///DIRECTORY or s3://BUCKET/PREFIX. For S3, set AWS_ACCESS_KEY_ID and
AWS_SECRET_ACCESS_KEY, and if needed AWS_SESSION_TOKEN, AWS_REGION and
AWS_ENDPOINT_URL, for this command only.`

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup --to URL",
		Short: "Back up a running cluster",
		Long: `Back up all objects and both queues while the cluster serves. The backup has
every write that was acknowledged before the command started. Another backup to the
same URL writes only the changes. Repeat the command to resume an interrupted run.
Each store writes its own files, so all stores and this command must reach the URL.` + backupURLHelp,
		Args: cobra.NoArgs,
	}
	endpoint := addEndpointFlags(command, 2*time.Minute, certs.RoleAdmin)
	flags := command.Flags()
	flags.Lookup("timeout").Usage = "time limit of each file, retries included"
	command.Flags().String("to", "", "`URL` of the backups")
	var options backupclient.Options
	flags.Var((*positiveCount)(&options.KeepCount), "keep", "afterwards, delete all but this many backups (default: keep all)")
	isFull := flags.Bool("full", false, "write all files anew")
	isPartial := flags.Bool("allow-partial", false, "skip unavailable ranges, and keep what the previous backup has of them")
	command.MarkFlagsMutuallyExclusive("full", "allow-partial")

	command.RunE = func(command *cobra.Command, _ []string) error {
		files, location, err := openBackups(command, "to", endpoint.timeout)
		if err != nil {
			return err
		}
		if options.Location, options.Progress = location, command.ErrOrStderr(); *isFull {
			options.Mode = backup.Full
		} else if *isPartial {
			options.Mode, options.Timeout = backup.Partial, endpoint.timeout
			if options.VerifyingCluster, err = backupclient.ConnectVerifyingCluster(endpoint.admin, endpoint.certificateDirectory); err != nil {
				return err
			}
			defer options.VerifyingCluster.Loader.Close()
		}
		source := backupclient.Cluster{Admin: endpoint.admin, Timeout: endpoint.timeout, SkipsOutages: *isPartial}
		summary, err := backupclient.BackUp(command.Context(), source, files, options)
		if err != nil {
			return err
		}
		return printBackupSummary(command, "wrote", summary, endpoint.isJSON)
	}
	return command
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --from URL",
		Short: "Load a backup into a new cluster, or a bucket or a lost cell into a live one",
		Long: `Load the newest backup into a cluster of any shape that has never had an object. All files
are verified before anything is loaded. Objects keep their versions, and new ones get versions that
neither the old cluster nor an earlier restore from the URL has issued, for which the command adds
an empty file there. Repeat the command to complete an interrupted run, even if
there is a newer backup by then, and keep clients away until it has succeeded.

With --bucket, load only that bucket into a cluster that may be serving. The target bucket
must be empty, the objects get new versions, and no write of a client is overwritten.
Entries of the garbage queue that name the bytes of those objects are removed. Repeat an
interrupted run with --resume and the --number that it has printed.

With --cell, give the keys of a cell that "zephyr remove --cell" has declared lost to the
other cells, for good. They serve nothing until their objects are loaded. Repeat the command
to complete an interrupted run. With --empty in place of --from, they start without objects.
The command first asks you to confirm that all machines of that cell are off, and that
the garbage collectors have kept the bytes of the backup's objects.` + backupURLHelp,
		Args: cobra.NoArgs,
	}
	endpoint := addEndpointFlags(command, 2*time.Minute, certs.RoleAdmin)
	flags := command.Flags()
	flags.Lookup("timeout").Usage = "time limit of each request, retries included"
	flags.String("from", "", "`URL` of the backups")
	var options backupclient.RestoreOptions
	flags.Uint32Var(&options.Number, "number", 0, "restore this backup instead of the newest")
	flags.BoolVar(&options.AllowsGaps, "allow-partial", false, "accept a backup that lacks some spans of keys, or has them only from an earlier backup")
	flags.BoolVar(&options.IsRepositoryReadOnly, "read-only", false, "record no restore at the URL, and confirm that no later restore from it will serve this cluster's clients")
	flags.BoolVar(&options.IsVerificationOnly, "verify-only", false, "check all files of the backup, without a cluster")
	bucketOptions, mode := addBucketFlags(command), addRestoreModeFlags(command)

	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := checkBucketFlags(command); err != nil {
			return err
		}
		if err := mode.checkFlags(); err != nil {
			return err
		}
		var files repository.Repository
		var err error
		if !mode.isEmpty && !mode.isAbandoned {
			if files, options.Location, err = openBackups(command, "from", endpoint.timeout); err != nil {
				return err
			}
		}
		options.Admin, options.Progress = endpoint.admin, command.ErrOrStderr()
		if options.Loader, err = importer.Connect(endpoint.admin, endpoint.certificateDirectory, endpoint.timeout); err != nil {
			return err
		}
		defer options.Loader.Close()
		switch {
		case mode.isAbandoned:
			rangeCount, err := backupclient.AbandonRestore(command.Context(), options.Loader)
			if err != nil {
				return err
			} else if endpoint.isJSON {
				return printJSON(command.OutOrStdout(), map[string]int{"range_count": rangeCount})
			}
			fmt.Fprintf(command.OutOrStdout(), "ended the restore in %d ranges\n", rangeCount)
			return nil
		case mode.lostCell != 0:
			if err := mode.confirmStoppedCell(command); err != nil {
				return err
			}
			options.HasNoNewCopies, options.AllowsSharedCopies = mode.hasNoNewCopies, bucketOptions.AllowsSharedBytes
			result, err := backupclient.RestoreCell(command.Context(), files, uint32(min(mode.lostCell, math.MaxUint32)), options)
			if err != nil {
				return err
			}
			return printCellResult(command, result, endpoint.isJSON)
		case flags.Changed("bucket"):
			bucketOptions.RestoreOptions, bucketOptions.Metadata = options, endpoint.metadata
			result, err := backupclient.RestoreBucket(command.Context(), files, *bucketOptions)
			if err != nil {
				return err
			}
			return errors.Join(printBucketResult(command, result, endpoint.isJSON), checkSkippedKeys(result.Versions))
		}
		summary, err := backupclient.Restore(command.Context(), files, options)
		if err != nil {
			return err
		}
		if options.IsVerificationOnly {
			return printBackupSummary(command, "verified", summary, endpoint.isJSON)
		}
		return printBackupSummary(command, "restored", summary, endpoint.isJSON)
	}
	return command
}

// openBackups returns the repository at the URL in the given flag.
func openBackups(command *cobra.Command, flagName string, timeout time.Duration) (repository.Repository, *zephyrv1.BackupLocation, error) {
	location, err := repository.NewLocation(command.Flag(flagName).Value.String())
	if err != nil {
		return nil, nil, newUsageError("--%s: %w", flagName, err)
	}
	files, err := repository.OpenWithTimeout(location, timeout)
	return files, location, err
}

func printBackupSummary(command *cobra.Command, verb string, summary *backupclient.Summary, isJSON bool) error {
	writer, kind := command.OutOrStdout(), "backup"
	if isJSON {
		return printJSON(writer, summary)
	}
	if summary.IsPartial {
		kind = "partial backup"
	}
	fmt.Fprintf(writer, "%s %s %d of cluster %s, started at %s\n", verb, kind, summary.Number, summary.ClusterID, summary.StartedAt.Format(time.RFC3339))
	fmt.Fprintf(writer, "%d objects, %d garbage records and %d changes in %s, of which this backup added %s\n",
		summary.ObjectCount, summary.GarbageCount, summary.ChangeCount, formatByteCount(summary.TotalBytes), formatByteCount(summary.WrittenBytes))
	if summary.PatchRecordCount > 0 {
		fmt.Fprintf(writer, "those counts may exclude %d later writes and deletions, which the backup has too\n", summary.PatchRecordCount)
	}
	for _, span := range summary.OlderSpans {
		fmt.Fprintln(writer, "from an earlier backup:", span)
	}
	for _, span := range summary.MissingSpans {
		fmt.Fprintln(writer, "missing:", span)
	}
	for _, span := range summary.IncompleteSpans {
		fmt.Fprintln(writer, "missing: possibly some writes from", span)
	}
	return nil
}
