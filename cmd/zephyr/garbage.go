package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func newGarbageCommand() *cobra.Command {
	command := newCommandGroup("garbage", "List or acknowledge replaced objects", newListGarbageCommand(), newAckGarbageCommand())
	command.Long = `List or acknowledge the objects that writes with --enqueue-previous have replaced.

A collector lists them, deletes their data, and then acknowledges them.`
	return command
}

func newListGarbageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list [BUCKET]",
		Short: "List the garbage queue of one bucket, or of all",
		Long: `List the garbage queue: time of replacement, size, version, name and location.

The command follows page tokens to the end, or to --max-entries. With --json it
prints one object for all pages.`,
		Example: "  zephyr garbage list clips --min-age 24h",
		Args:    cobra.MaximumNArgs(1),
	}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleClient)
	request := &zephyrv1.ListGarbageRequest{}
	flags := command.Flags()
	minAge := flags.Duration("min-age", 0, "leave out the objects that were replaced more recently")
	pages := addPageFlags(command)
	addAccountFlag(command, &request.Account)

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Bucket, err = parseOptionalBucket(arguments); err != nil {
			return err
		}
		request.MinAge = durationpb.New(*minAge)
		if err := keys.ValidateListGarbage(request); err != nil {
			return usageError{err}
		}
		return printPages(command, endpoint, pages, func(pageToken string, maxEntries int32) (*zephyrv1.ListGarbageResponse, error) {
			request.PageToken, request.MaxEntries = pageToken, maxEntries
			return callEndpoint(command.Context(), endpoint, endpoint.metadata.ListGarbage, request)
		}, (*zephyrv1.ListGarbageResponse).GetEntries, printGarbage)
	}
	return command
}

// printGarbage uses fixed widths, which keep the columns aligned across pages.
func printGarbage(writer io.Writer, entries []*zephyrv1.GarbageEntry) error {
	var text strings.Builder
	for _, entry := range entries {
		object := entry.Object
		fmt.Fprintf(&text, "%-20s %14d %10d  %s  %s\n", entry.ReplacedAt.AsTime().Format(time.RFC3339), object.Size, object.Version,
			quoteIfUnsafe(entry.Bucket+"/"+object.Key), quoteIfUnsafe(string(object.Location)))
	}
	_, err := io.WriteString(writer, text.String())
	return err
}

func newAckGarbageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "ack BUCKET/KEY VERSION...",
		Short:   "Remove versions of an object from the garbage queue",
		Example: "  zephyr garbage ack clips/a.mp4 17",
		Args:    cobra.MinimumNArgs(2),
	}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleClient)
	request := &zephyrv1.AckGarbageRequest{}
	addAccountFlag(command, &request.Account)

	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := parseAcknowledgements(arguments, "VERSION", func(bucket, key string, version uint64) {
			request.Entries = append(request.Entries, &zephyrv1.ObjectVersion{Bucket: bucket, Key: key, Version: version})
		})
		if err != nil {
			return err
		}
		response, err := callEndpoint(command.Context(), endpoint, endpoint.metadata.AckGarbage, request)
		if err != nil || !endpoint.isJSON {
			return err
		}
		return printJSON(command.OutOrStdout(), response)
	}
	return command
}
