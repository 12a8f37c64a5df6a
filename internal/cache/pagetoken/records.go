package pagetoken

import (
	"bytes"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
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
	start, end = r.Keyspace.GetBound(start), r.Keyspace.GetBound(end)
	if bytes.Compare(start, end) >= 0 {
		return nil, nil, nil
	}
	if token == "" {
		return start, end, nil
	}
	resumeKey, err := scope{r.Bucket}.decodeToken(clusterID, token)
	if err == nil && (bytes.Compare(resumeKey, start) < 0 || bytes.Compare(resumeKey, end) >= 0) {
		err = errMismatch
	}
	return resumeKey, end, err
}
