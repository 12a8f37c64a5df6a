package pagetoken

import (
	"bytes"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

// Records is a listing of the dependent records of one bucket, or of all if Bucket is empty. Its tokens hold a whole key.
type Records struct {
	Keyspace *keys.Keyspace
	Bucket   string
}

// Encode returns the token that continues the listing at resumeKey.
func (r Records) Encode(clusterID uint64, resumeKey []byte) string {
	return scope{r.Bucket}.encodeToken(clusterID, resumeKey)
}

// GetSpan returns the bounds of the records that remain after token, which may be empty. start is below end.
func (r Records) GetSpan(clusterID uint64, token string) (start, end []byte, err error) {
	start, end = []byte(keys.UserStart), []byte(keys.UserEnd)
	if r.Bucket != "" {
		start = keys.Encode(r.Bucket, "")
		end = keys.GetPrefixEnd(start)
	}
	start, end = r.Keyspace.GetBound(start), r.Keyspace.GetBound(end)
	if token == "" {
		return start, end, nil
	}
	resumeKey, err := scope{r.Bucket}.decodeToken(clusterID, token)
	if err == nil && (bytes.Compare(resumeKey, start) < 0 || bytes.Compare(resumeKey, end) >= 0) {
		err = errMismatch
	}
	return resumeKey, end, err
}
