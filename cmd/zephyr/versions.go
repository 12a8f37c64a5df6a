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
)

func newVersionsCommand() *cobra.Command {
	return newCommandGroup("versions", "Read, remove and import the versions that writes with --versioning keep",
		newGetVersionCommand(), newDeleteVersionCommand(), newListVersionsCommand(), newImportVersionsCommand())
}

func newGetVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "get BUCKET/KEY", Short: "Print a version or delete marker, by default the latest", Args: cobra.ExactArgs(1)}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleClient)
	request := &zephyrv1.GetVersionRequest{}
	getSelector := addSelectorFlags(command, "print")
	addAdmissionFlags(command, &request.Account, &request.IsBackground)

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Bucket, request.Key, err = parseObjectName(arguments[0]); err != nil {
			return err
		}
		request.Version, request.NullVersion, request.SourceVersion = getSelector()
		if err := keys.ValidateGetVersion(request); err != nil {
			return usageError{err}
		}
		response, err := callEndpoint(command.Context(), endpoint, endpoint.metadata.GetVersion, request)
		if err != nil {
			return err
		}
		if endpoint.isJSON {
			return printJSON(command.OutOrStdout(), response)
		}
		rows := newTable(command.OutOrStdout())
		addObjectRows(rows, "", response.Object)
		rows.addRow("is_latest", response.IsLatest)
		return rows.Flush()
	}
	return command
}

func newDeleteVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "delete BUCKET/KEY",
		Short:   "Remove a version or delete marker for good",
		Long:    "Remove a version or delete marker for good. If it is the latest, the next one becomes the latest.",
		Example: "  zephyr versions delete clips/a.mp4 --version 7 --enqueue-previous",
		Args:    cobra.ExactArgs(1),
	}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleClient)
	request := &zephyrv1.DeleteVersionRequest{}
	getSelector, conditions := addSelectorFlags(command, "remove"), addConditionFlags(command, &request.IfExists)
	command.Flags().BoolVar(&request.EnqueuePrevious, "enqueue-previous", false, "add the removed version to the garbage queue")
	command.Flags().StringVar(&request.ChangeLabel, "change-label", "", changeLabelHelp)
	identity := addIdentityFlags(command)
	addAdmissionFlags(command, &request.Account, &request.IsBackground)

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Bucket, request.Key, err = parseObjectName(arguments[0]); err != nil {
			return err
		}
		request.Version, request.NullVersion, request.SourceVersion = getSelector()
		request.IfVersion, request.IfRevision, request.IfChecksum, request.IfLocation = conditions.getExpectedFields()
		if request.RequestId, request.FirstSentAt, err = identity.getIdentity(time.Now()); err != nil {
			return err
		}
		if err := keys.ValidateDeleteVersion(request); err != nil {
			return usageError{err}
		}
		response, err := callEndpoint(command.Context(), endpoint, endpoint.metadataWriter.DeleteVersion, request)
		if err != nil {
			return err
		}
		return printObjects(command.OutOrStdout(), endpoint.isJSON, response, nil, response.Previous)
	}
	return command
}

func newListVersionsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list BUCKET[/PREFIX]",
		Short: "List versions in key order, and newest first within a key",
		Long: `List versions in key order, and newest first within a key: modification time, size,
version, flags and key. The flags are L for the latest version, D for a delete marker
and N for the null version. Paging is as for "zephyr list".`,
		Args: cobra.ExactArgs(1),
	}
	endpoint := addEndpointFlags(command, requestTimeout, certs.RoleClient)
	request := &zephyrv1.ListVersionsRequest{}
	flags := command.Flags()
	flags.StringVar(&request.Delimiter, "delimiter", "", "group keys that contain this text after the prefix")
	flags.StringVar(&request.StartAfter, "start-after", "", "list only keys above this `KEY`")
	startAfterVersion := flags.Uint64("start-after-version", 0, "also list the versions of that key below this `VERSION`")
	flags.StringVar(&request.PageToken, "page-token", "", "continue at this next_page_token")
	addAdmissionFlags(command, &request.Account, &request.IsBackground)
	flags.BoolVar(&request.SummaryOnly, "summary-only", false, "with --json, leave out each version's location and user metadata")
	var maxItemCount int
	flags.Var((*positiveCount)(&maxItemCount), "max-keys", "stop after this many versions and common prefixes (default: no limit)")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		request.Bucket, request.Prefix, _ = strings.Cut(arguments[0], "/")
		request.StartAfterVersion = getOptionalNumber(flags, "start-after-version", startAfterVersion)
		if err := keys.ValidateListVersions(request); err != nil {
			return usageError{err}
		}
		request.SummaryOnly = request.SummaryOnly || !endpoint.isJSON
		combined := &zephyrv1.ListVersionsResponse{}
		for itemCount := 0; maxItemCount == 0 || itemCount < maxItemCount; {
			request.MaxKeys = int32(max(0, min(maxItemCount-itemCount, keys.MaxListKeys)))
			page, err := callEndpoint(command.Context(), endpoint, endpoint.metadata.ListVersions, request)
			if err != nil {
				return err
			}
			itemCount += len(page.Versions) + len(page.CommonPrefixes)
			if endpoint.isJSON {
				combined.Versions, combined.CommonPrefixes = append(combined.Versions, page.Versions...), append(combined.CommonPrefixes, page.CommonPrefixes...)
			} else if err := printVersionPage(command.OutOrStdout(), page); err != nil {
				return err
			}
			if request.PageToken = page.NextPageToken; request.PageToken == "" {
				break
			}
		}
		if combined.NextPageToken = request.PageToken; endpoint.isJSON {
			return printJSON(command.OutOrStdout(), combined)
		}
		return nil
	}
	return command
}

// printVersionPage is like printPage.
func printVersionPage(writer io.Writer, page *zephyrv1.ListVersionsResponse) error {
	const rowFormat = "%-20s %14v %10v  %3s  %s\n"
	var text strings.Builder
	for versions, prefixes := page.Versions, page.CommonPrefixes; len(versions)+len(prefixes) > 0; {
		if len(versions) == 0 || len(prefixes) > 0 && prefixes[0] < versions[0].Object.Key {
			fmt.Fprintf(&text, rowFormat, "PREFIX", "-", "-", "-", quoteIfUnsafe(prefixes[0]))
			prefixes = prefixes[1:]
			continue
		}
		object, letters := versions[0].Object, []byte("LDN")
		for index, isSet := range []bool{versions[0].IsLatest, object.IsDeleteMarker, !object.IsVersioned} {
			if !isSet {
				letters[index] = '-'
			}
		}
		fmt.Fprintf(&text, rowFormat, formatModificationTime(object), object.Size, object.Version, letters, quoteIfUnsafe(object.Key))
		versions = versions[1:]
	}
	_, err := io.WriteString(writer, text.String())
	return err
}
