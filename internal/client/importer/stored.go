package importer

import (
	"context"
	"crypto/sha256"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

// RunStored is [Run] for objects in their stored encoding, of which it discards the versions and revisions. It reads source once.
func RunStored(ctx context.Context, config Config, name string, source Source) (Result, error) {
	return importRecords(ctx, config, []Input{{Name: name}}, func(sorted *sortedRuns, count *atomic.Int64) error {
		var encoded []byte
		return sorted.writeRun(0, func(write func(encoded []byte) error) error {
			return source(nil, func(key, value []byte) error {
				r := record{key: key}
				r.modifiedAt, r.body = keys.SplitValue(value)
				encoded = r.appendEncoding(encoded[:0])
				sorted.addDigest(sha256.Sum256(encoded))
				count.Add(1)
				return write(encoded)
			})
		})
	})
}
