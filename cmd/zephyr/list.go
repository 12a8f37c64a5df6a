package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list BUCKET[/PREFIX]",
		Short: "List objects in key order",
		Long: `List objects in key order: modification time, size, version and key.

The command follows page tokens to the end, or to --max-keys. With --json it
prints one object for all pages, so bound a large listing with --max-keys and
continue with --page-token.`,
		Example: "  zephyr list clips/2027/ --delimiter /",
		Args:    cobra.ExactArgs(1),
	}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleClient)
	request := &zephyrv1.ListRequest{}
	flags := command.Flags()
	flags.StringVar(&request.Delimiter, "delimiter", "", "group keys that contain this text after the prefix")
	flags.StringVar(&request.StartAfter, "start-after", "", "list only keys above this `KEY`")
	flags.StringVar(&request.PageToken, "page-token", "", "continue at this next_page_token")
	addAdmissionFlags(command, &request.Account, &request.IsBackground)
	flags.BoolVar(&request.SummaryOnly, "summary-only", false, "with --json, leave out each object's location and user metadata")
	var maxItemCount int
	flags.Var((*positiveCount)(&maxItemCount), "max-keys", "stop after this many objects and common prefixes (default: no limit)")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		request.Bucket, request.Prefix, _ = strings.Cut(arguments[0], "/")
		if err := keys.ValidateList(request); err != nil {
			return usageError{err}
		}
		request.SummaryOnly = request.SummaryOnly || !endpoint.isJSON // The table shows neither field.
		combined := &zephyrv1.ListResponse{}
		for itemCount := 0; maxItemCount == 0 || itemCount < maxItemCount; {
			if maxItemCount > 0 {
				request.MaxKeys = int32(min(maxItemCount-itemCount, keys.MaxListKeys))
			}
			page, err := callEndpoint(command.Context(), endpoint, endpoint.metadata.List, request)
			if err != nil {
				return err
			}
			itemCount += len(page.Objects) + len(page.CommonPrefixes)
			if endpoint.isJSON {
				combined.Objects = append(combined.Objects, page.Objects...)
				combined.CommonPrefixes = append(combined.CommonPrefixes, page.CommonPrefixes...)
			} else if err := printPage(command.OutOrStdout(), page); err != nil {
				return err
			}
			if request.PageToken = page.NextPageToken; request.PageToken == "" {
				break
			}
		}
		if endpoint.isJSON {
			combined.NextPageToken = request.PageToken
			return printJSON(command.OutOrStdout(), combined)
		}
		return nil
	}
	return command
}

// printPage merges objects and common prefixes. Fixed widths keep the columns aligned across pages.
func printPage(writer io.Writer, page *zephyrv1.ListResponse) error {
	const rowFormat = "%-20s %14v %10v  %s\n"
	var text strings.Builder
	for objects, prefixes := page.Objects, page.CommonPrefixes; len(objects)+len(prefixes) > 0; {
		if len(objects) == 0 || len(prefixes) > 0 && prefixes[0] < objects[0].Key {
			fmt.Fprintf(&text, rowFormat, "PREFIX", "-", "-", quoteIfUnsafe(prefixes[0]))
			prefixes = prefixes[1:]
		} else {
			object := objects[0]
			fmt.Fprintf(&text, rowFormat, formatModificationTime(object), object.Size, object.Version, quoteIfUnsafe(object.Key))
			objects = objects[1:]
		}
	}
	_, err := io.WriteString(writer, text.String())
	return err
}
