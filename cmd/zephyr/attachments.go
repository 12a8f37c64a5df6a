package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/server/httpapi"
)

func newAttachmentsCommand() *cobra.Command {
	return newCommandGroup("attachments", "Write and list the named records under a key",
		newWriteAttachmentsCommand("put", "Create or replace attachments", zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT),
		newWriteAttachmentsCommand("delete", "Remove attachments", zephyrv1.AttachmentAction_ATTACHMENT_ACTION_DELETE),
		newWriteAttachmentsCommand("check", "Test a condition of attachments", zephyrv1.AttachmentAction_ATTACHMENT_ACTION_CHECK),
		newListAttachmentsCommand())
}

// addAttachmentFlag adds the flag that appends to attachments.
func addAttachmentFlag(command *cobra.Command, attachments *[]*zephyrv1.AttachmentWrite) {
	const help = "also apply this zephyr.v1.AttachmentWrite in `JSON`, all or nothing; may be repeated"
	command.Flags().Func("attachment", help, func(text string) error {
		attachment := &zephyrv1.AttachmentWrite{}
		*attachments = append(*attachments, attachment)
		return httpapi.DecodeJSON([]byte(text), attachment)
	})
}

func newWriteAttachmentsCommand(name, description string, action zephyrv1.AttachmentAction) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " BUCKET/KEY NAME...",
		Short: description,
		Long:  description + ", all or nothing. The flags apply to each NAME.",
		Args:  cobra.MinimumNArgs(2),
	}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleClient)
	request, shared := &zephyrv1.WriteAttachmentsRequest{}, &zephyrv1.AttachmentWrite{Action: action}
	flags := command.Flags()
	var value, location string
	if action == zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT {
		flags.StringVar(&value, "value", "", "up to 16 KiB")
		flags.StringVar(&location, "location", "", "where the attachment's data is")
	}
	if action != zephyrv1.AttachmentAction_ATTACHMENT_ACTION_CHECK {
		flags.BoolVar(&shared.EnqueuePrevious, "enqueue-previous", false, "add the location of the removed attachment to the garbage queue")
	}
	flags.BoolVar(&shared.IfAbsent, "if-absent", false, "require that the attachment does not exist")
	flags.BoolVar(&shared.IfExists, "if-exists", false, "require that the attachment exists")
	revision := flags.Uint64("if-revision", 0, "require that the attachment has this `REVISION`")
	rejectRepetition(command, "if-absent", "if-exists", "if-revision")
	addAttachmentFlag(command, &request.Attachments)
	identity := addIdentityFlags(command)
	addAdmissionFlags(command, &request.Account, &request.IsBackground)

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Bucket, request.Key, err = parseObjectName(arguments[0]); err != nil {
			return err
		}
		shared.Value, shared.Location, shared.IfRevision = []byte(value), []byte(location), getOptionalNumber(flags, "if-revision", revision)
		var named []*zephyrv1.AttachmentWrite
		for _, shared.Name = range arguments[1:] {
			named = append(named, shared.CloneVT())
		}
		request.Attachments = append(named, request.Attachments...)
		if request.RequestId, request.FirstSentAt, err = identity.getIdentity(time.Now()); err != nil {
			return err
		}
		if err := keys.ValidateWriteAttachments(request); err != nil {
			return usageError{err}
		}
		response, err := callEndpoint(command.Context(), endpoint, endpoint.metadataWriter.WriteAttachments, request)
		switch {
		case err != nil:
		case endpoint.isJSON:
			err = printJSON(command.OutOrStdout(), response)
		case response.Revision != 0:
			_, err = fmt.Fprintln(command.OutOrStdout(), "revision", response.Revision)
		}
		return err
	}
	return command
}

func newListAttachmentsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list [BUCKET[/PREFIX]]",
		Short: "List attachments in the order of their keys and names",
		Long: `List attachments: modification time, revision, size of the value, key and name.

The command follows page tokens to the end, or to --max-entries. With --json it
prints one object for all pages, which also has the values and locations.`,
		Example: "  zephyr attachments list clips --name-prefix upload/\n  zephyr attachments list clips --key a.mp4",
		Args:    cobra.MaximumNArgs(1),
	}
	endpoint, pages := addEndpointFlags(command, requestTimeout, certs.RoleClient), addPageFlags(command)
	request := &zephyrv1.ListAttachmentsRequest{}
	flags := command.Flags()
	flags.StringVar(&request.Key, "key", "", "list only the attachments of this `KEY`")
	flags.StringVar(&request.NamePrefix, "name-prefix", "", "list only the names that start with this text")
	flags.StringVar(&request.Delimiter, "delimiter", "", "group keys that contain this text after the prefix")
	flags.StringVar(&request.StartAfter, "start-after", "", "list only keys above this `KEY`")
	flags.StringVar(&request.StartAfterName, "start-after-name", "", "start above this `NAME` of --key or --start-after")
	getModifiedBefore := addTimeFlag(command, "modified-before", "list only what was written before this RFC 3339 `TIME`")
	span := flags.String("span", "", spanHelp)
	addAdmissionFlags(command, &request.Account, &request.IsBackground)

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Bucket, request.Prefix, err = parseOptionalPrefix(arguments); err != nil {
			return err
		}
		if request.Span, err = parseSpan(command, *span); err != nil {
			return err
		}
		if flags.Changed("key") && request.Key == "" {
			return newUsageError("--key is empty; name a key, or omit the flag")
		}
		request.ModifiedBefore = getModifiedBefore()
		if err := keys.ValidateListAttachments(request); err != nil {
			return usageError{err}
		}
		return printPages(command, endpoint, pages, func(pageToken string, maxEntries int32) (*zephyrv1.ListAttachmentsResponse, error) {
			request.PageToken, request.MaxEntries = pageToken, maxEntries
			return callEndpoint(command.Context(), endpoint, endpoint.metadata.ListAttachments, request)
		}, func(page *zephyrv1.ListAttachmentsResponse) []string {
			return formatAttachmentRows(page, request.Bucket)
		}, printLines)
	}
	return command
}

// formatAttachmentRows returns a line for each attachment and common prefix of page, in key order.
func formatAttachmentRows(page *zephyrv1.ListAttachmentsResponse, bucket string) (rows []string) {
	const rowFormat = "%-20s %10v %6v  %s"
	for attachments, prefixes := page.Attachments, page.CommonPrefixes; len(attachments)+len(prefixes) > 0; {
		if len(attachments) == 0 || len(prefixes) > 0 && prefixes[0] < attachments[0].Key {
			rows, prefixes = append(rows, fmt.Sprintf(rowFormat, "PREFIX", "-", "-", quoteIfUnsafe(bucket+"/"+prefixes[0]))), prefixes[1:]
			continue
		}
		a := attachments[0]
		names := quoteIfUnsafe(a.Bucket+"/"+a.Key) + "  " + quoteIfUnsafe(a.Name)
		rows, attachments = append(rows, fmt.Sprintf(rowFormat, a.ModifiedAt.AsTime().Format(time.RFC3339), a.Revision, len(a.Value), names)), attachments[1:]
	}
	return rows
}

func printLines(writer io.Writer, lines []string) error {
	_, err := io.WriteString(writer, strings.Join(append(lines, ""), "\n"))
	return err
}
