package cache

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/cache/pagetoken"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

func (w *worker) startWriteAttachments(r request, body *zephyrv1.WriteAttachmentsRequest) {
	if admitted := w.admitWrite(r, body.Account, body.Bucket, body.Key, writeop.EstimateAttachmentBytes(len(body.Key), body.Attachments), false); admitted != nil {
		admitted.identify(body.RequestId, body.FirstSentAt)
		writeop.EncodeWriteAttachments(&admitted.encoded, body)
		admitted.startEncoded()
	}
}

// attachmentListing implements listing for ListAttachments.
type attachmentListing struct {
	request *zephyrv1.ListAttachmentsRequest
}

func (w *worker) startListAttachments(r request, body *zephyrv1.ListAttachmentsRequest) {
	body = copyRequest(body)
	start, end, err := pagetoken.GetAttachmentSpan(w.getClusterID(), body)
	if err != nil {
		w.rejectInvalid(r, err)
		return
	}
	selection := &wire.AttachmentScan{
		StartKey: start, EndKey: end, NamePrefix: []byte(body.NamePrefix), ModifiedBeforeUnixNanoseconds: keys.EncodeOptionalTime(body.ModifiedBefore),
	}
	w.startPagedRead(r, method.ListAttachments.Wrap(body), pagePlan{
		listing: attachmentListing{body}, scan: &wire.Scan{Prefix: keys.Encode(body.Bucket, body.Prefix), Delimiter: []byte(body.Delimiter), Attachments: selection},
		startKey: start, endKey: end, maxItems: body.MaxEntries, routingHash: keys.Hash(start),
	})
}

// continueScan continues within a range only while the page is empty, so that all attachments of a key in one page are
// from one moment.
func (l attachmentListing) continueScan(r *pagedRead, page *wire.ScanPage) *wire.Scan {
	if r.storeCost >= maxFilteredPageCost || r.itemCount > 0 && !r.continuesInNextRange(page) {
		return nil
	}
	next := r.scan.CloneVT()
	next.Attachments.StartKey = page.ResumeKey
	return next
}

func (l attachmentListing) encodeToken(clusterID uint64, resumeKey []byte) string {
	return pagetoken.EncodeAttachments(clusterID, l.request, resumeKey)
}

func (l attachmentListing) buildRequest(pageToken string, maxItems int32) *wire.Message {
	remainder := l.request.CloneVT()
	remainder.PageToken, remainder.MaxEntries = pageToken, maxItems
	return method.ListAttachments.Wrap(remainder)
}
