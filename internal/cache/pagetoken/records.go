package pagetoken

import (
	"bytes"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// Records is a listing of the keys or dependent records that keys.SelectKeys selects. Its tokens hold a whole key.
type Records struct {
	Keyspace       *keys.Keyspace
	Bucket, Prefix string
	Span           *zephyrv1.KeySpan
}

// Encode returns the token that continues the listing at resumeKey.
func (r Records) Encode(clusterID uint64, resumeKey []byte) string {
	return scope{r.Bucket}.encodeToken(clusterID, resumeKey)
}

// GetSpan returns the bounds of the records that remain after token, which may be empty. start is below end, or nil if there are none.
func (r Records) GetSpan(clusterID uint64, token string) (start, end []byte, err error) {
	start, end = keys.SelectKeys(r.Bucket, r.Prefix, r.Span)
	// GetBound maps 0xfe and 0xff to the same byte, so the bound of an end that starts with 0xfe can be above that of the last range.
	start, end = r.Keyspace.GetBound(start), storage.GetMinKey(r.Keyspace.GetBound(end), r.Keyspace.GetBound([]byte(keys.UserEnd)))
	return scope{r.Bucket}.resumeSpan(clusterID, token, start, end)
}

// resumeSpan returns the part of [start, end) that remains after token, which holds a whole key or is empty.
func (s scope) resumeSpan(clusterID uint64, token string, start, end []byte) (_, _ []byte, _ error) {
	if bytes.Compare(start, end) >= 0 {
		return nil, nil, nil
	}
	if token == "" {
		return start, end, nil
	}
	resumeKey, err := s.decodeToken(clusterID, token)
	if err == nil && (bytes.Compare(resumeKey, start) < 0 || bytes.Compare(resumeKey, end) >= 0) {
		err = errMismatch
	}
	return resumeKey, end, err
}
