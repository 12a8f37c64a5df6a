package simulation

import (
	"errors"
	"strings"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/test/versioncheck"
)

// This file has the further calls of a versionWorkload with Options.HasAttachments.

func (v *versionWorkload) startAttachmentCallOrScan(client *Client, key string, done func(*wire.Error)) {
	listed, scanned := &zephyrv1.ListAttachmentsResponse{}, &zephyrv1.ScanResponse{}
	listing, scan := &zephyrv1.ListAttachmentsRequest{Bucket: v.Bucket}, &zephyrv1.ScanRequest{Bucket: v.Bucket, IncludesHistory: true}
	listPages := func(record func(versioncheck.Interval)) {
		v.followPages(client, method.ListAttachments.Wrap(listing), &listing.PageToken, listed, v.readClock(), record, done)
	}
	scanPages := func(record func(versioncheck.Interval)) {
		v.followPages(client, method.Scan.Wrap(scan), &scan.PageToken, scanned, v.readClock(), record, done)
	}
	switch choice := v.random.IntN(10); {
	case choice < 3:
		v.sendNewWrite(client, v.StartAttachmentWrite(v.random, key, v.readClock(), client.Process.WallTime()), done)
	case choice < 6:
		listing.Key = key
		listPages(func(call versioncheck.Interval) { v.RecordAttachments(key, listed.Attachments, call) })
	case choice < 7:
		listing.NamePrefix, listing.MaxEntries = pick(v.random, "", "intent", "part/"), pick[int32](v.random, 1, 3, 20)
		listPages(func(call versioncheck.Interval) {
			v.RecordAttachmentListing(listing.NamePrefix, listed.Attachments, call)
		})
	case choice < 8:
		scan.Prefix = key
		scanPages(func(call versioncheck.Interval) {
			v.RecordHistory(key, versioncheck.ConvertScannedObjects(scanned.Objects), call)
		})
	case choice < 9:
		scan.Prefix, scan.Aggregate = key, true
		scanPages(func(call versioncheck.Interval) { v.RecordAggregate(key, scanned.Usage, call) })
	default:
		scan.MaxKeys = pick[int32](v.random, 1, 3, 20)
		scanPages(func(call versioncheck.Interval) {
			v.RecordListing(versioncheck.ConvertScannedObjects(scanned.Objects), call)
		})
	}
}

// followPages merges the remaining pages of request, which has pageToken, into response. Unless one fails, it then calls record.
func (v *versionWorkload) followPages(
	client *Client, request *wire.Message, pageToken *string, response interface{ UnmarshalVT([]byte) error },
	start int64, record func(versioncheck.Interval), done func(*wire.Error),
) {
	v.sendCall(client, request.CloneVT(), func(reply *wire.Message, _ versioncheck.Interval) {
		if err := response.UnmarshalVT(reply.GetListReply().GetItems()); err != nil {
			v.cluster.Failf("decode the page for %v: %w", request, err)
		}
		*pageToken = strings.Clone(reply.GetListReply().GetNextPageToken())
	}, func(failure *wire.Error) {
		if failure == nil && *pageToken != "" {
			v.followPages(client, request, pageToken, response, start, record, done)
			return
		}
		if failure == nil {
			record(versioncheck.Interval{Start: start, End: v.readClock()})
		}
		done(failure)
	})
}

// readAndCheckAttachments follows checkQueues, after which no garbage is withheld. It repeats the listings until no delayed
// write has been applied among them.
func (v *versionWorkload) readAndCheckAttachments() error {
	for previousCount := -1; v.HasAttachments; {
		var listed zephyrv1.ListAttachmentsResponse
		var garbage zephyrv1.ListGarbageResponse
		start := v.readClock()
		if err := errors.Join(v.readPages(&listed, func(pageToken string) *wire.Message {
			return method.ListAttachments.Wrap(&zephyrv1.ListAttachmentsRequest{Bucket: v.Bucket, PageToken: pageToken})
		}), v.readPages(&garbage, func(pageToken string) *wire.Message {
			return method.ListGarbage.Wrap(&zephyrv1.ListGarbageRequest{Bucket: v.Bucket, PageToken: pageToken})
		})); err != nil {
			return err
		}
		if v.RecordAttachmentListing("", listed.Attachments, versioncheck.Interval{Start: start, End: v.readClock()}); v.queues == nil {
			return nil
		}
		if len(garbage.Entries) == previousCount {
			return v.queues.CheckAttachments(listed.Attachments, garbage.Entries)
		}
		previousCount = len(garbage.Entries)
	}
	return nil
}
