package main

import (
	"io"
	"strconv"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

// This file has what the commands of the garbage queue and the change queue share.

// pageFlags says where a listing starts and ends.
type pageFlags struct {
	pageToken string
	// maxEntryCount is 0 for no limit.
	maxEntryCount int
}

func addPageFlags(command *cobra.Command) *pageFlags {
	pages := &pageFlags{}
	command.Flags().StringVar(&pages.pageToken, "page-token", "", "continue at this next_page_token")
	command.Flags().Var((*positiveCount)(&pages.maxEntryCount), "max-entries", "stop after this many entries (default: no limit)")
	return pages
}

type pageResponse interface {
	proto.Message
	GetNextPageToken() string
}

// printPages follows the page tokens of a listing. With --json it prints one object for all pages.
func printPages[Page pageResponse, Entry any](
	command *cobra.Command, endpoint *endpointFlags, pages *pageFlags,
	listPage func(pageToken string, maxEntries int32) (Page, error), getEntries func(Page) []Entry, printEntries func(io.Writer, []Entry) error,
) error {
	var combined proto.Message
	for entryCount, pageToken := 0, pages.pageToken; combined == nil || pageToken != "" && (pages.maxEntryCount == 0 || entryCount < pages.maxEntryCount); {
		page, err := listPage(pageToken, int32(min(max(0, pages.maxEntryCount-entryCount), keys.MaxListKeys)))
		if err != nil {
			return err
		}
		entryCount, pageToken = entryCount+len(getEntries(page)), page.GetNextPageToken()
		if endpoint.isJSON && combined != nil {
			combined.ProtoReflect().Clear(combined.ProtoReflect().Descriptor().Fields().ByName("next_page_token"))
			proto.Merge(combined, page)
		} else {
			combined = page
		}
		if !endpoint.isJSON {
			if err := printEntries(command.OutOrStdout(), getEntries(page)); err != nil {
				return err
			}
		}
	}
	if endpoint.isJSON {
		return printJSON(command.OutOrStdout(), combined)
	}
	return nil
}

// parseAcknowledgements calls addEntry for each number in the arguments BUCKET/KEY NUMBER..., where numberName stands for NUMBER.
func parseAcknowledgements(arguments []string, numberName string, addEntry func(bucket, key string, number uint64)) error {
	bucket, key, err := parseObjectName(arguments[0])
	if err != nil {
		return err
	}
	for _, text := range arguments[1:] {
		number, err := strconv.ParseUint(text, 10, 64)
		if err != nil || number == 0 {
			return newUsageError("%s is %q, expected a positive integer", numberName, text)
		}
		addEntry(bucket, key, number)
	}
	return nil
}
