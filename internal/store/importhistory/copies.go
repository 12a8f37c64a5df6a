package importhistory

import (
	"strings"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
)

// CopyInputPrefix and the name of one bucket are the input ID of a loaded span, which has at least GetCopySpan of
// another bucket and nothing outside of that bucket. That records a restored copy.
const CopyInputPrefix = "copy as "

// GetCopySpan returns the span at the start of bucket that records its copies. It has no key.
func GetCopySpan(bucket string) storage.Span {
	return storage.Span{Start: keys.Encode(bucket, ""), End: keys.Encode(bucket, "\x00")}
}

// ListCopies returns the records of history that overlap span.
func ListCopies(history *wire.ImportHistory, span storage.Span) (copies []*zephyrv1.BucketCopy) {
	for _, record := range history.GetSpans() {
		if name, isCopy := strings.CutPrefix(string(record.Run.InputId), CopyInputPrefix); isCopy && span.Overlaps(getSpan(record)) {
			bucket, _ := keys.Decode(record.StartKey)
			copies = append(copies, &zephyrv1.BucketCopy{Bucket: string(bucket), OtherBucket: name})
		}
	}
	return copies
}

// MayLackCopies reports whether the range with history and descriptor d may have lost the record of a copy, or never had it.
func MayLackCopies(history *wire.ImportHistory, d *wire.Descriptor) bool {
	return clusterversion.GetRangeVersion(d) < clusterversion.V6 || history.GetMayLackCopies() ||
		routing.CountRecoveries(d.Generation) > 0 || IsRestored(history) || history.GetIsTruncated()
}
