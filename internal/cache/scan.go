package cache

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/cache/pagetoken"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// filteredListing implements listing for the call Scan.
type filteredListing struct {
	request *zephyrv1.ScanRequest
	records pagetoken.Records
}

func (w *worker) startScan(r request, body *zephyrv1.ScanRequest) {
	body = copyRequest(body)
	l := &filteredListing{request: body, records: pagetoken.Records{Keyspace: keys.Objects, Bucket: body.Bucket, Prefix: body.Prefix, Span: body.Span}}
	if body.IncludesHistory {
		l.records.Keyspace = keys.History
	}
	start, end, err := l.records.GetSpan(w.getClusterID(), body.PageToken)
	if err != nil {
		w.rejectInvalid(r, err)
		return
	}
	if body.Aggregate {
		body.MaxKeys = 0
	}
	scan := &wire.Scan{SummaryOnly: body.SummaryOnly, Filtered: &wire.FilteredScan{StartKey: start, EndKey: end, Filter: body.Filter, Aggregate: body.Aggregate}}
	w.startPagedRead(r, method.Scan.Wrap(body), pagePlan{
		listing: l, scan: scan, startKey: start, endKey: end, maxItems: body.MaxKeys, isFiltered: true, routingHash: keys.Hash(start), staysInCell: true,
	})
}

func (l *filteredListing) continueScan(r *pagedRead, page *wire.ScanPage) *wire.Scan {
	if r.storeCost >= maxFilteredPageCost || !r.continuesInNextRange(page) {
		return nil
	}
	next := r.scan.CloneVT()
	next.Filtered.StartKey = page.ResumeKey
	return next
}

func (l *filteredListing) encodeToken(clusterID uint64, resumeKey []byte) string {
	return l.records.Encode(clusterID, resumeKey)
}

func (l *filteredListing) buildRequest(pageToken string, maxItems int32) *wire.Message {
	remainder := l.request.CloneVT()
	remainder.PageToken, remainder.MaxKeys = pageToken, maxItems
	return method.Scan.Wrap(remainder)
}
