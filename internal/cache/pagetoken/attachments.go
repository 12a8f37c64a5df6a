package pagetoken

import (
	"bytes"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// EncodeAttachments returns the token that continues request at resumeKey, a key of keys.Attachments.
func EncodeAttachments(clusterID uint64, request *zephyrv1.ListAttachmentsRequest, resumeKey []byte) string {
	return getAttachmentScope(request).encodeToken(clusterID, resumeKey)
}

// GetAttachmentSpan is like Records.GetSpan. A page token overrides start_after and start_after_name.
func GetAttachmentSpan(clusterID uint64, request *zephyrv1.ListAttachmentsRequest) (start, end []byte, err error) {
	start, end, _ = Records{Keyspace: keys.Attachments, Bucket: request.Bucket, Prefix: request.Prefix, Span: request.Span}.GetSpan(clusterID, "")
	if request.Key != "" {
		namePrefix := keys.AppendAttachmentKey(nil, keys.Encode(request.Bucket, request.Key), []byte(request.NamePrefix))
		start, end = storage.GetMaxKey(start, namePrefix), storage.GetMinKey(end, keys.GetPrefixEnd(namePrefix))
	}
	if request.PageToken == "" && request.StartAfter+request.StartAfterName != "" {
		first := findFirstAttachmentKey(request)
		if first == nil {
			return nil, nil, nil
		}
		start = storage.GetMaxKey(start, first)
	}
	return getAttachmentScope(request).resumeSpan(clusterID, request.PageToken, start, end)
}

// findFirstAttachmentKey returns the lowest key above start_after and start_after_name, or nil if no key with the prefix is.
func findFirstAttachmentKey(request *zephyrv1.ListAttachmentsRequest) []byte {
	listing := &zephyrv1.ListRequest{Bucket: request.Bucket, Prefix: request.Prefix, Delimiter: request.Delimiter, StartAfter: request.Key + request.StartAfter}
	switch startKey := getFirstStartKey(listing); {
	case startKey == nil:
		return nil
	case request.StartAfterName != "" && startsDirectlyAfter(listing, startKey):
		return append(keys.AppendAttachmentKey(nil, keys.Encode(listing.Bucket, listing.StartAfter), []byte(request.StartAfterName)), 0)
	default:
		return keys.Attachments.GetBound(startKey)
	}
}

// startsDirectlyAfter reports whether start_after has the prefix and is in no common prefix. startKey is the result of getFirstStartKey.
func startsDirectlyAfter(request *zephyrv1.ListRequest, startKey []byte) bool {
	return request.StartAfter >= request.Prefix && bytes.Equal(startKey, append(keys.Encode(request.Bucket, request.StartAfter), 0))
}

func getAttachmentScope(request *zephyrv1.ListAttachmentsRequest) scope {
	return scope{request.Bucket, request.Prefix, request.Delimiter, keys.Attachments.Name}
}
