package promises

import (
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/test/versioncheck"
)

// This file has the further calls of a versionSession whose round has attachments.

// runAttachmentCallOrScan returns the error of a read. getInterval returns the time since before the call.
func (s versionSession) runAttachmentCallOrScan(key string, getInterval func() versioncheck.Interval) (err error) {
	var attachments []*zephyrv1.Attachment
	var scanned *zephyrv1.ScanResponse
	switch choice := s.random.IntN(10); {
	case choice < 4:
		s.writeAttachments(key)
	case choice < 7:
		if attachments, err = listAttachments(s.pickService, &zephyrv1.ListAttachmentsRequest{Bucket: s.round.Bucket, Key: key}); err == nil {
			s.round.RecordAttachments(key, attachments, getInterval())
		}
	case choice < 8:
		namePrefix := pickElement(s.random, []string{"", "intent", "part/"})
		request := &zephyrv1.ListAttachmentsRequest{Bucket: s.round.Bucket, Prefix: s.prefix, NamePrefix: namePrefix, MaxEntries: 1 + s.random.Int32N(8)}
		if attachments, err = listAttachments(s.pickService, request); err == nil {
			s.round.RecordAttachmentListing(namePrefix, attachments, getInterval())
		}
	case choice < 9:
		if scanned, err = s.scanVersions(&zephyrv1.ScanRequest{Prefix: key, Aggregate: true}); err == nil {
			s.round.RecordAggregate(key, scanned.Usage, getInterval())
		}
	default:
		if scanned, err = s.scanVersions(&zephyrv1.ScanRequest{Prefix: s.prefix, MaxKeys: 1 + s.random.Int32N(8)}); err == nil {
			s.round.RecordListing(versioncheck.ConvertScannedObjects(scanned.Objects), getInterval())
		}
	}
	return err
}

// writeAttachments repeats a write while its outcome is unknown.
func (s versionSession) writeAttachments(key string) {
	write := s.round.StartAttachmentWrite(s.random, key, int64(readClock()), time.Now())
	for deadline := readClock() + versionRetryPeriod; readClock() < deadline; time.Sleep(pollInterval) {
		response, err := callMetadata(s.pickService().WriteAttachments, write.AttachmentRequest)
		if err == nil {
			s.round.FinishAttachmentWrite(write, response.Revision, int64(readClock()))
			s.report.addCount(groupOperations, "write of attachments", 1)
			return
		}
		if failure := convertToBatchError(err); s.isDefinite(failure) {
			s.round.FinishWrite(write, &zephyrv1.BatchResult{Response: &zephyrv1.BatchResult_Error{Error: failure}}, int64(readClock()))
			return
		}
	}
}

func listAttachments(pickService func() zephyrv1connect.MetadataServiceClient, request *zephyrv1.ListAttachmentsRequest) (attachments []*zephyrv1.Attachment, _ error) {
	for {
		page, err := callMetadata(pickService().ListAttachments, request)
		if err != nil {
			return nil, err
		}
		if attachments, request.PageToken = append(attachments, page.Attachments...), page.NextPageToken; request.PageToken == "" {
			return attachments, nil
		}
	}
}

// scanVersions returns all pages of request as one, for the round's bucket and with its history.
func (s versionSession) scanVersions(request *zephyrv1.ScanRequest) (*zephyrv1.ScanResponse, error) {
	request.Bucket, request.IncludesHistory = s.round.Bucket, true
	for all := (&zephyrv1.ScanResponse{}); ; {
		page, err := callMetadata(s.pickService().Scan, request)
		if err != nil {
			return nil, err
		}
		all.Objects, all.Usage = append(all.Objects, page.Objects...), append(all.Usage, page.Usage...)
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			s.report.addCount(groupOperations, "scan", 1)
			return all, nil
		}
	}
}
