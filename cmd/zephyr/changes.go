package main

import (
	"encoding/hex"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

const spanHelp = `only the keys of this ` + "`SPAN`" + `, as "zephyr spans" prints it`

func newChangesCommand() *cobra.Command {
	command := newCommandGroup("changes", "List or acknowledge the changes of labelled writes", newListChangesCommand(), newAckChangesCommand())
	command.Long = `List or acknowledge the changes that writes with --change-label have made.

A consumer lists them, handles them, and then acknowledges them.`
	return command
}

func newListChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list [BUCKET]",
		Short: "List the change queue of one bucket, or of all",
		Long: `List the change queue: time of the write, kind, revision, name and label.

The command follows page tokens to the end, or to --max-entries. With --json it
prints one object for all pages, which also has the objects.`,
		Example: "  zephyr changes list clips",
		Args:    cobra.MaximumNArgs(1),
	}
	endpoint, pages := addEndpointFlags(command, requestTimeout, certs.RoleClient), addPageFlags(command)
	request := &zephyrv1.ListChangesRequest{}
	span := command.Flags().String("span", "", spanHelp)
	isAcknowledging := command.Flags().Bool("ack", false, "acknowledge each page after it is printed, which removes its changes for good; needs BUCKET or --span")
	addAccountFlag(command, &request.Account)
	command.MarkFlagsMutuallyExclusive("ack", "json")

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Bucket, err = parseOptionalBucket(arguments); err != nil {
			return err
		}
		if request.Span, err = parseSpan(command, *span); err != nil {
			return err
		}
		if *isAcknowledging && request.Bucket == "" && request.Span == nil { // An unset shell variable without quotes is no argument.
			return newUsageError(`--ack needs BUCKET or --span; "zephyr spans" prints the spans of all buckets`)
		}
		if err := keys.ValidateListChanges(request); err != nil {
			return usageError{err}
		}
		return printPages(command, endpoint, pages, func(pageToken string, maxEntries int32) (*zephyrv1.ListChangesResponse, error) {
			request.PageToken, request.MaxEntries = pageToken, maxEntries
			return callEndpoint(command.Context(), endpoint, endpoint.metadata.ListChanges, request)
		}, (*zephyrv1.ListChangesResponse).GetChanges, func(writer io.Writer, changes []*zephyrv1.Change) error {
			if err := printChanges(writer, changes); err != nil || !*isAcknowledging {
				return err
			}
			ack := &zephyrv1.AckChangesRequest{Account: request.Account}
			for _, change := range changes {
				ack.Entries = append(ack.Entries, &zephyrv1.ObjectRevision{Bucket: change.Bucket, Key: change.Key, Revision: change.Revision})
			}
			_, err := callEndpoint(command.Context(), endpoint, endpoint.metadata.AckChanges, ack)
			return err
		})
	}
	return command
}

// printChanges uses fixed widths, which keep the columns aligned across pages.
func printChanges(writer io.Writer, changes []*zephyrv1.Change) error {
	var text strings.Builder
	for _, change := range changes {
		fmt.Fprintf(&text, "%-20s %-14s %10d  %s  %s\n", change.CommittedAt.AsTime().Format(time.RFC3339), client.ChangeKind(change.Kind), change.Revision,
			quoteIfUnsafe(change.Bucket+"/"+change.Key), quoteIfUnsafe(change.ChangeLabel))
	}
	_, err := io.WriteString(writer, text.String())
	return err
}

func newAckChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "ack BUCKET/KEY REVISION...",
		Short:   "Remove changes of an object from the change queue",
		Example: "  zephyr changes ack clips/a.mp4 17 18",
		Args:    cobra.MinimumNArgs(2),
	}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleClient)
	request := &zephyrv1.AckChangesRequest{}
	addAccountFlag(command, &request.Account)

	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := parseAcknowledgements(arguments, "REVISION", func(bucket, key string, revision uint64) {
			request.Entries = append(request.Entries, &zephyrv1.ObjectRevision{Bucket: bucket, Key: key, Revision: revision})
		})
		if err != nil {
			return err
		}
		response, err := callEndpoint(command.Context(), endpoint, endpoint.metadata.AckChanges, request)
		if err != nil || !endpoint.isJSON {
			return err
		}
		return printJSON(command.OutOrStdout(), response)
	}
	return command
}

func newSpansCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "spans [BUCKET[/PREFIX]]",
		Short: "Divide keys into spans for parallel workers",
		Long: `Print disjoint spans that cover the keys of a bucket or prefix, or of all buckets.

Each line has a span in the form that --span takes, and its first key. A span
stays valid when ranges split, merge or move.`,
		Example: "  zephyr spans clips --has-changes",
		Args:    cobra.MaximumNArgs(1),
	}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleClient)
	request := &zephyrv1.ListSpansRequest{}
	flags := command.Flags()
	span := flags.String("span", "", spanHelp)
	flags.Uint64Var(&request.TargetBytes, "target-bytes", 0, "join adjacent ranges until a span has about this much data")
	flags.BoolVar(&request.HasChanges, "has-changes", false, "leave out the ranges whose change queue is reported as empty")
	addAccountFlag(command, &request.Account)

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Bucket, request.Prefix, err = parseOptionalPrefix(arguments); err != nil {
			return err
		}
		if request.Span, err = parseSpan(command, *span); err != nil {
			return err
		}
		if err := keys.ValidateListSpans(request); err != nil {
			return usageError{err}
		}
		return printPages(command, endpoint, &pageFlags{}, func(pageToken string, _ int32) (*zephyrv1.ListSpansResponse, error) {
			request.PageToken = pageToken
			return callEndpoint(command.Context(), endpoint, endpoint.metadata.ListSpans, request)
		}, (*zephyrv1.ListSpansResponse).GetSpans, printSpans)
	}
	return command
}

func printSpans(writer io.Writer, spans []*zephyrv1.KeySpan) error {
	var text strings.Builder
	for _, span := range spans {
		fmt.Fprintf(&text, "%x-%x  %s\n", span.Start, span.End, keys.Format(span.Start))
	}
	_, err := io.WriteString(writer, text.String())
	return err
}

// parseSpan is the inverse of printSpans for the value of --span. It returns nil if the flag is not set.
func parseSpan(command *cobra.Command, text string) (*zephyrv1.KeySpan, error) {
	if !command.Flags().Changed("span") {
		return nil, nil
	}
	startText, endText, hasSeparator := strings.Cut(text, "-")
	start, startErr := hex.DecodeString(startText)
	end, endErr := hex.DecodeString(endText)
	if !hasSeparator || startErr != nil || endErr != nil {
		return nil, newUsageError(`--span is %.64q, expected START-END in hexadecimal, as "zephyr spans" prints it`, text)
	}
	return &zephyrv1.KeySpan{Start: start, End: end}, nil
}

// printChangeQueue prints a line of a cell's status, unless queue is nil.
func printChangeQueue(writer io.Writer, queue *zephyrv1.ChangeQueueStatus) {
	if queue != nil {
		fmt.Fprintf(writer, "unacknowledged changes: about %s in %d ranges, the oldest for at least %v\n",
			formatByteCount(queue.SizeBytes), queue.RangeCount, time.Duration(queue.AgeSeconds)*time.Second)
	}
}
