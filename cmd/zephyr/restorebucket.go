package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
)

func addBucketFlags(command *cobra.Command) *backupclient.BucketOptions {
	options, flags := &backupclient.BucketOptions{}, command.Flags()
	flags.StringVar(&options.Bucket, "bucket", "", "restore only the bucket with this `NAME`, into a live cluster")
	flags.StringVar(&options.TargetBucket, "as", "", "with --bucket, load the objects into the bucket with this `NAME`")
	flags.BoolVar(&options.Resumes, "resume", false, "with --bucket, continue an interrupted run, although the bucket is not empty")
	flags.StringVar(&options.Import.TemporaryDirectory, "temp-dir", os.TempDir(), "with --bucket, `DIR` for a copy of its objects")
	flags.Var((*positiveCount)(&options.Import.MaxRate), "max-rate", "with --bucket, load at most this many objects per second (default: no limit)")
	flags.BoolVar(&options.Import.RecreatesDeleted, "recreate-deleted", false, "with --bucket, also load objects that were deleted after an earlier restore or import")
	flags.BoolVar(&options.AreBytesKept, "confirm-bytes-kept", false, "with --bucket, confirm that no garbage collector has freed or will free bytes that the backup refers to")
	flags.BoolVar(&options.AllowsSharedBytes, "allow-shared-bytes", false, "with --bucket or --cell, confirm that no write with enqueue_previous will free bytes that the original and a copy share")
	command.MarkFlagsMutuallyExclusive("bucket", "verify-only")
	return options
}

func checkBucketFlags(command *cobra.Command) error {
	flags := command.Flags()
	for _, name := range []string{"as", "resume", "temp-dir", "max-rate", "recreate-deleted", "confirm-bytes-kept"} {
		if flags.Changed(name) && !flags.Changed("bucket") {
			return newUsageError("--%s needs --bucket", name)
		}
	}
	if flags.Changed("allow-shared-bytes") && !flags.Changed("bucket") && !flags.Changed("cell") {
		return newUsageError("--allow-shared-bytes needs --bucket or --cell")
	}
	for _, name := range []string{"bucket", "as"} {
		if err := keys.ValidateBucket(command.Flag(name).Value.String()); err != nil && flags.Changed(name) {
			return newUsageError("--%s: %w", name, err)
		}
	}
	return nil
}

func printBucketResult(command *cobra.Command, result *backupclient.BucketResult, isJSON bool) error {
	writer := command.OutOrStdout()
	switch objects, versions := result.Objects, result.Versions; {
	case isJSON:
		return printJSON(writer, result)
	case versions != nil:
		fmt.Fprintf(writer, "wrote %d of the %d versions of backup %d\n", versions.WrittenCount, versions.VersionCount, result.Number)
	default:
		fmt.Fprintf(writer, "restored %d objects of backup %d, of which %d existed and %d have been deleted or replaced since an earlier run\n",
			objects.ObjectCount, result.Number, objects.ExistingCount, objects.ChangedCount)
	}
	if result.AttachmentCount > 0 {
		fmt.Fprintf(writer, "restored %d attachments\n", result.AttachmentCount)
	}
	if result.OmittedAttachmentCount > 0 {
		fmt.Fprintf(writer, "left out %d attachments, because clients have written their keys, or because they have a location and --as is set\n", result.OmittedAttachmentCount)
	}
	if result.RemovedGarbageCount > 0 {
		fmt.Fprintf(writer, "removed %d entries of the garbage queue that name their bytes\n", result.RemovedGarbageCount)
	}
	return nil
}
