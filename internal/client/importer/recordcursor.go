package importer

import (
	"bytes"
	"context"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// recordCursor reads the cluster's records of single keys in one keyspace. It reads a page from the key that it is asked
// for, so ascending keys cost one call per page, and no more pages than there are keys.
type recordCursor struct {
	loader   *Loader
	keyspace *keys.Keyspace
	// page has the records above those of key, and below page.ReadEnd. It is nil before the first read.
	key  []byte
	page *wire.ImportTarget
}

// visitKey calls visit for the records that key owns. It retains key.
func (c *recordCursor) visitKey(ctx context.Context, key []byte, visit func(recordKey, value []byte)) error {
	start, end := key, append(bytes.Clone(key), 0)
	if c.keyspace != keys.Objects {
		start, end = c.keyspace.AppendKeyPrefix(nil, key), c.keyspace.GetBound(end)
	}
	if bytes.Compare(key, c.key) <= 0 {
		c.page = nil
	}
	for c.key = key; bytes.Compare(start, end) < 0; start = c.page.ReadEnd {
		if bytes.Compare(start, c.page.GetReadEnd()) >= 0 {
			var err error
			if c.page, err = c.loader.readPage(ctx, storage.Span{Start: start, End: []byte(c.keyspace.End)}, c.page); err != nil {
				return err
			}
		}
		for recordKey, value := range listRecords(c.page.ReadRecords) {
			if bytes.Compare(recordKey, end) >= 0 {
				break
			}
			if c.page.ReadRecords = c.page.ReadRecords[getRecordBytes(recordKey, value):]; bytes.Compare(recordKey, start) >= 0 {
				visit(recordKey, value)
			}
		}
	}
	return nil
}
