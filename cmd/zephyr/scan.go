package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/spf13/cobra"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scan [BUCKET[/PREFIX]]",
		Short: "List the objects that match a filter, or add up their sizes",
		Long: `List the objects that match a filter: modification time, size, version, revision,
flags and name. The flags are L for the latest version and D for a delete marker.
With --aggregate, print the totals of each bucket by the first byte of the attributes.

The stores evaluate the scan with their spare capacity. The command follows page tokens
to the end, or to --max-entries. With --json it prints one object for all pages.`,
		Example: "  zephyr scan --aggregate --includes-history\n  zephyr scan clips/logs/ --modified-before 2026-01-01T00:00:00Z --metadata tier=hot",
		Args:    cobra.MaximumNArgs(1),
	}
	endpoint, pages := addEndpointFlags(command, requestTimeout, certs.RoleClient), addPageFlags(command)
	filter := &zephyrv1.ScanFilter{}
	request, flags := &zephyrv1.ScanRequest{Filter: filter}, command.Flags()
	flags.BoolVar(&request.IncludesHistory, "includes-history", false, "also scan noncurrent versions and delete markers")
	flags.BoolVar(&request.Aggregate, "aggregate", false, "print totals in place of objects")
	getModifiedBefore := addTimeFlag(command, "modified-before", "select what was written before this RFC 3339 `TIME`")
	getNoncurrentBefore := addTimeFlag(command, "noncurrent-before", "select the versions whose successor was written before this RFC 3339 `TIME`")
	flags.Uint64Var(&filter.MinSize, "min-size", 0, "select objects of at least this many bytes")
	maxSize := flags.Uint64("max-size", 0, "select objects of at most this many bytes")
	metadata := flags.StringArray("metadata", nil, "select objects with this user metadata, as `NAME=VALUE`; may be repeated")
	span := flags.String("span", "", spanHelp)
	flags.BoolVar(&request.SummaryOnly, "summary-only", false, "with --json, leave out each object's location and user metadata")
	addAccountFlag(command, &request.Account)
	command.MarkFlagsMutuallyExclusive("aggregate", "max-entries")

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Bucket, request.Prefix, err = parseOptionalPrefix(arguments); err != nil {
			return err
		}
		if request.Span, err = parseSpan(command, *span); err != nil {
			return err
		}
		if filter.MetadataEquals, err = parseMetadata("metadata", *metadata); err != nil {
			return err
		}
		filter.ModifiedBefore, filter.NoncurrentBefore, filter.MaxSize = getModifiedBefore(), getNoncurrentBefore(), getOptionalNumber(flags, "max-size", maxSize)
		if err := keys.ValidateScan(request); err != nil {
			return usageError{err}
		}
		request.SummaryOnly = request.SummaryOnly || !endpoint.isJSON
		scanPage := func(pageToken string, maxKeys int32) (*zephyrv1.ScanResponse, error) {
			request.PageToken, request.MaxKeys = pageToken, maxKeys
			return callEndpoint(command.Context(), endpoint, endpoint.metadata.Scan, request)
		}
		if !request.Aggregate {
			return printPages(command, endpoint, pages, scanPage, (*zephyrv1.ScanResponse).GetObjects, printScannedObjects)
		}
		total := &zephyrv1.ScanResponse{}
		for pageToken, isDone := pages.pageToken, false; !isDone; isDone = pageToken == "" {
			page, err := scanPage(pageToken, 0)
			if err != nil {
				return err
			}
			total.Usage, pageToken = addUsage(total.Usage, page.Usage), page.NextPageToken
		}
		return printUsage(command.OutOrStdout(), endpoint.isJSON, total)
	}
	return command
}

// addUsage adds entries to totals, which has each bucket and class once and in order.
func addUsage(totals, entries []*zephyrv1.Usage) []*zephyrv1.Usage {
	for _, entry := range entries {
		index, exists := slices.BinarySearchFunc(totals, entry, func(a, b *zephyrv1.Usage) int {
			return cmp.Or(cmp.Compare(a.Bucket, b.Bucket), bytes.Compare(a.AttributeClass, b.AttributeClass))
		})
		if !exists {
			totals = slices.Insert(totals, index, entry)
			continue
		}
		totals[index].ObjectCount += entry.ObjectCount
		totals[index].TotalBytes += min(entry.TotalBytes, math.MaxUint64-totals[index].TotalBytes)
	}
	return totals
}

func printUsage(writer io.Writer, isJSON bool, total *zephyrv1.ScanResponse) error {
	if isJSON {
		return printJSON(writer, total)
	}
	rows := newTable(writer)
	rows.addRow("BUCKET", "CLASS", "OBJECTS", "BYTES")
	for _, usage := range total.Usage {
		rows.addRow(usage.Bucket, cmp.Or(string(usage.AttributeClass), "(none)"), usage.ObjectCount, usage.TotalBytes)
	}
	return rows.Flush()
}

// printScannedObjects uses fixed widths, which keep the columns aligned across pages.
func printScannedObjects(writer io.Writer, objects []*zephyrv1.Object) error {
	lines := make([]string, len(objects))
	for index, object := range objects {
		letters := []byte("--")
		if object.NoncurrentAt == nil {
			letters[0] = 'L'
		}
		if object.IsDeleteMarker {
			letters[1] = 'D'
		}
		lines[index] = fmt.Sprintf("%-20s %14d %10d %10d  %s  %s",
			formatModificationTime(object), object.Size, object.Version, object.Revision, letters, quoteIfUnsafe(object.GetBucket()+"/"+object.Key))
	}
	return printLines(writer, lines)
}
