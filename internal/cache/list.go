package cache

import (
	"bytes"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/cache/pagetoken"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// A page of a LIST that has sufficientItemCount at the end of a range ends there.
const sufficientItemCount = 128

// objectListing implements listing for a LIST. Its items are in the encoding of package listing.
type objectListing struct{ request *zephyrv1.ListRequest }

func (w *worker) startList(r request, body *zephyrv1.ListRequest) {
	startKey, err := pagetoken.GetStartKey(w.getClusterID(), body)
	if err != nil {
		w.rejectInvalid(r, err)
		return
	}
	prefix := keys.Encode(body.Bucket, body.Prefix)
	w.startPage(r, method.List.GetRequestTarget(body), keys.EstimatePageBytes(body), pagePlan{
		listing:  objectListing{copyRequest(body)},
		scan:     &wire.Scan{Prefix: prefix, Delimiter: []byte(body.Delimiter), SummaryOnly: body.SummaryOnly},
		startKey: startKey, endKey: keys.GetPrefixEnd(prefix), maxItems: body.MaxKeys, routingHash: keys.Hash(prefix),
	})
}

func (l objectListing) continueScan(r *pagedRead, page *wire.ScanPage) *wire.Scan {
	if !r.continuesInNextRange(page) {
		return nil
	}
	return r.scan.CloneVT()
}

// continuesInNextRange reports whether page has ended at the end of its range, and p still has few items. A resume key inside
// the range means that the store has reached its limit on work per page.
func (p *pagedRead) continuesInNextRange(page *wire.ScanPage) bool {
	return bytes.Compare(keys.GetOwnerKey(page.ResumeKey), p.target.route.Range.EndKey) >= 0 && p.itemCount < sufficientItemCount
}

func (l objectListing) encodeToken(clusterID uint64, resumeKey []byte) string {
	return pagetoken.Encode(clusterID, l.request, resumeKey)
}

func (l objectListing) buildRequest(pageToken string, maxItems int32) *wire.Message {
	remainder := l.request.CloneVT()
	remainder.PageToken, remainder.MaxKeys = pageToken, maxItems
	return method.List.Wrap(remainder)
}
