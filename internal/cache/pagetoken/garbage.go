package pagetoken

import (
	"bytes"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// EncodeGarbage returns the token that continues request at resumeKey, a key among the garbage records.
func EncodeGarbage(clusterID uint64, request *zephyrv1.ListGarbageRequest, resumeKey []byte) string {
	return scope{request.Bucket}.encodeToken(clusterID, resumeKey)
}

// GetGarbageSpan returns the bounds of the garbage records that request has yet to list. start is below end.
func GetGarbageSpan(clusterID uint64, request *zephyrv1.ListGarbageRequest) (start, end []byte, err error) {
	start, end = []byte(keys.UserStart), []byte(keys.UserEnd)
	if request.Bucket != "" {
		start = keys.Encode(request.Bucket, "")
		end = keys.GetPrefixEnd(start)
	}
	start, end = keys.Garbage.GetBound(start), keys.Garbage.GetBound(end)
	if request.PageToken == "" {
		return start, end, nil
	}
	resumeKey, err := scope{request.Bucket}.decodeToken(clusterID, request.PageToken)
	if err == nil && (bytes.Compare(resumeKey, start) < 0 || bytes.Compare(resumeKey, end) >= 0) {
		err = errMismatch
	}
	return resumeKey, end, err
}
