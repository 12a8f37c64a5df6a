package cache

import (
	"cmp"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/cache/pagetoken"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

func (w *worker) startDeleteVersion(r request, body *zephyrv1.DeleteVersionRequest) {
	if deletion := w.admitWrite(r, body.Account, body.Bucket, body.Key, len(body.IfLocation)+len(body.ChangeLabel), true); deletion != nil {
		deletion.identify(body.RequestId, body.FirstSentAt)
		writeop.EncodeDeleteVersion(&deletion.encoded, body)
		deletion.startEncoded()
	}
}

// versionLookup implements listing for GetVersion, whose page has one scan and no token.
type versionLookup struct{ request *zephyrv1.GetVersionRequest }

func (w *worker) startGetVersion(r request, body *zephyrv1.GetVersionRequest) {
	key := keys.Encode(body.Bucket, body.Key)
	start := keys.History.GetBound(key)
	selection := &wire.VersionScan{StartKey: start, Selector: cmp.Or(writeop.EncodeSelector(body), &wire.VersionSelector{})}
	w.startPagedRead(r, method.GetVersion.Wrap(body), pagePlan{
		listing: versionLookup{copyRequest(body)}, scan: &wire.Scan{Prefix: key, Versions: selection}, startKey: start, maxItems: 1, routingHash: keys.Hash(key),
	})
}

func (versionLookup) continueScan(*pagedRead, *wire.ScanPage) *wire.Scan { return nil }

func (versionLookup) encodeToken(uint64, []byte) string { return "" }

func (l versionLookup) buildRequest(string, int32) *wire.Message {
	return method.GetVersion.Wrap(l.request)
}

// versionListing implements listing for ListVersions.
type versionListing struct{ request *zephyrv1.ListVersionsRequest }

func (w *worker) startListVersions(r request, body *zephyrv1.ListVersionsRequest) {
	start, err := pagetoken.GetVersionsStart(w.getClusterID(), body)
	if err != nil {
		w.rejectInvalid(r, err)
		return
	}
	prefix := keys.Encode(body.Bucket, body.Prefix)
	w.startPagedRead(r, method.ListVersions.Wrap(body), pagePlan{
		listing:  versionListing{copyRequest(body)},
		scan:     &wire.Scan{Prefix: prefix, Delimiter: []byte(body.Delimiter), SummaryOnly: body.SummaryOnly, Versions: &wire.VersionScan{StartKey: start}},
		startKey: start, endKey: keys.History.GetBound(keys.GetPrefixEnd(prefix)), maxItems: body.MaxKeys, routingHash: keys.Hash(prefix),
	})
}

// continueScan ends a page where that of a List would end.
func (l versionListing) continueScan(r *pagedRead, page *wire.ScanPage) *wire.Scan {
	if !r.continuesInNextRange(page) {
		return nil
	}
	next := r.scan.CloneVT()
	next.Versions.StartKey = page.ResumeKey
	return next
}

func (l versionListing) encodeToken(clusterID uint64, resumeKey []byte) string {
	return pagetoken.EncodeVersions(clusterID, l.request, resumeKey)
}

func (l versionListing) buildRequest(pageToken string, maxItems int32) *wire.Message {
	remainder := l.request.CloneVT()
	remainder.PageToken, remainder.MaxKeys = pageToken, maxItems
	return method.ListVersions.Wrap(remainder)
}
