package catalog

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/zephyrline/zephyr/client"
)

// Query selects one page of a listing.
type Query struct {
	Prefix, Delimiter string
	// After excludes the keys and common prefixes up to and including itself.
	After string
	// AfterID, unless it is empty, includes the versions or uploads of the key After that follow it.
	AfterID string
	// Limit is the number of entries in a full page.
	Limit int
}

// Page is part of a listing. Only the last page is short.
type Page[Item any] struct {
	Entries []Entry[Item]
	// NextAfter and NextAfterID continue the Query. NextAfter is empty on the last page.
	NextAfter, NextAfterID string
}

// Entry is an item with its key, or a common prefix.
type Entry[Item any] struct {
	Name string
	// Item is nil for a common prefix.
	Item *Item
	id   string
}

// fillPage reads one entry beyond the page to learn whether another page follows. readPage returns up to maxCount
// items and common prefixes.
func fillPage[Item any](
	query Query, readPage func(token string, maxCount int) (items []Entry[Item], commonPrefixes []string, nextToken string, err error),
) (page Page[Item], err error) {
	for entries, err := range readPages(func(token string) ([]Entry[Item], string, error) {
		entries, commonPrefixes, nextToken, err := readPage(token, query.Limit+1-len(page.Entries))
		for _, prefix := range commonPrefixes {
			if prefix > query.After {
				entries = append(entries, Entry[Item]{Name: prefix})
			}
		}
		if len(commonPrefixes) > 0 {
			slices.SortStableFunc(entries, func(left, right Entry[Item]) int { return cmp.Compare(left.Name, right.Name) })
		}
		return entries, nextToken, err
	}) {
		if err != nil {
			return Page[Item]{}, err
		}
		if page.Entries = append(page.Entries, entries...); len(page.Entries) > query.Limit {
			if page.Entries = page.Entries[:query.Limit]; query.Limit > 0 {
				page.NextAfter, page.NextAfterID = page.Entries[query.Limit-1].Name, page.Entries[query.Limit-1].id
			}
			break
		}
	}
	return page, nil
}

// ListObjects returns current objects, without their locations and user metadata.
func (b *Bucket) ListObjects(ctx context.Context, query Query) (Page[client.Object], error) {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	return fillPage(query, func(token string, maxCount int) ([]Entry[client.Object], []string, string, error) {
		page, err := b.catalog.metadata.List(ctx, client.ListRequest{
			Bucket: b.namespace, Account: getAccount(ctx, b.Name), Prefix: query.Prefix, Delimiter: query.Delimiter, StartAfter: query.After,
			SummaryOnly: true, MaxKeys: maxCount, PageToken: token,
		})
		if err != nil {
			return nil, nil, "", err
		}
		entries := make([]Entry[client.Object], len(page.Objects))
		for index := range entries {
			entries[index] = Entry[client.Object]{Name: page.Objects[index].Key, Item: &page.Objects[index]}
		}
		return entries, page.CommonPrefixes, page.NextPageToken, nil
	})
}

// ListVersions is ListObjects for all versions and delete markers, newest first within a key. NextAfterID is a
// number even for a null version, so it stays valid after that version is deleted.
func (b *Bucket) ListVersions(ctx context.Context, query Query) (Page[client.VersionEntry], error) {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	afterVersion, err := b.resolveVersionMarker(ctx, query)
	if err != nil {
		return Page[client.VersionEntry]{}, err
	}
	return fillPage(query, func(token string, maxCount int) ([]Entry[client.VersionEntry], []string, string, error) {
		page, err := b.catalog.metadata.ListVersions(ctx, client.ListVersionsRequest{
			Bucket: b.namespace, Account: getAccount(ctx, b.Name), Prefix: query.Prefix, Delimiter: query.Delimiter,
			StartAfter: query.After, StartAfterVersion: afterVersion, SummaryOnly: true, MaxKeys: maxCount, PageToken: token,
		})
		if err != nil {
			return nil, nil, "", err
		}
		entries := make([]Entry[client.VersionEntry], len(page.Versions))
		for index := range entries {
			version := &page.Versions[index]
			entries[index] = Entry[client.VersionEntry]{Name: version.Object.Key, Item: version, id: formatVersion(version.Object.Version)}
		}
		return entries, page.CommonPrefixes, page.NextPageToken, nil
	})
}

func (b *Bucket) resolveVersionMarker(ctx context.Context, query Query) (*uint64, error) {
	switch query.AfterID {
	case "":
		return nil, nil
	case NullVersionID:
		object, err := b.readVersion(ctx, query.After, NullVersionID)
		if errors.Is(err, ErrNoSuchVersion) {
			return new(uint64(math.MaxUint64)), nil // Its position is unknown, and a repeated version is better than a missed one.
		}
		if err != nil {
			return nil, err
		}
		return &object.Record.Version, nil
	}
	version, err := parseVersion(query.AfterID)
	return &version, err
}

// listAllVersions has no time limit but that of each page.
func (b *Bucket) listAllVersions(ctx context.Context) iter.Seq2[[]client.VersionEntry, error] {
	return readPages(func(token string) ([]client.VersionEntry, string, error) {
		page, err := b.catalog.metadata.ListVersions(ctx, client.ListVersionsRequest{Bucket: b.namespace, Account: collectorAccount, PageToken: token})
		if err != nil {
			return nil, "", err
		}
		return page.Versions, page.NextPageToken, nil
	})
}

// ListUploads returns unfinished uploads, ordered by key and ID.
func (b *Bucket) ListUploads(ctx context.Context, query Query) (Page[Upload], error) {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	request := client.ListAttachmentsRequest{
		Bucket: b.namespace, Account: getAccount(ctx, b.Name), Prefix: query.Prefix, Delimiter: query.Delimiter, NamePrefix: uploadPrefix, StartAfter: query.After,
	}
	if query.AfterID != "" {
		request.StartAfterName = uploadPrefix + query.AfterID
	}
	return fillPage(query, func(token string, maxCount int) ([]Entry[Upload], []string, string, error) {
		request.PageToken, request.MaxEntries = token, maxCount
		page, err := b.catalog.metadata.ListAttachments(ctx, request)
		if err != nil {
			return nil, nil, "", err
		}
		entries := make([]Entry[Upload], len(page.Attachments))
		for index, record := range page.Attachments {
			upload, err := b.decodeUpload(record)
			if err != nil {
				return nil, nil, "", err
			}
			entries[index] = Entry[Upload]{Name: upload.Key, Item: upload, id: upload.ID}
		}
		return entries, page.CommonPrefixes, page.NextPageToken, nil
	})
}
