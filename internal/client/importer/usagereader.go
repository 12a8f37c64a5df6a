package importer

import (
	"bytes"
	"context"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

// UsageReader finds out whether a key refers to the bytes of a record. It keeps the pages that it has read, so
// ascending keys cost the least, and only a new reader sees later writes.
type UsageReader struct {
	cursors []*recordCursor
	// usedIDs and hasChanges describe key.
	key        []byte
	usedIDs    map[keys.DataID]bool
	hasChanges bool
}

// UsageKeyspaces have the records whose bytes are in use.
var UsageKeyspaces = []*keys.Keyspace{keys.Attachments, keys.Objects, keys.History}

// NewUsageReader returns a reader of keyspaces for one goroutine. A key with a record in keys.Changes may need any bytes.
func NewUsageReader(loader *Loader, keyspaces ...*keys.Keyspace) *UsageReader {
	u := &UsageReader{}
	for _, keyspace := range keyspaces {
		u.cursors = append(u.cursors, &recordCursor{loader: loader, keyspace: keyspace})
	}
	return u
}

// IsUsed reports whether a record of the user key has the bytes of the stored value. It retains key.
func (u *UsageReader) IsUsed(ctx context.Context, key, value []byte) (bool, error) {
	if !bytes.Equal(key, u.key) {
		u.key, u.usedIDs, u.hasChanges = nil, map[keys.DataID]bool{}, false
		for _, cursor := range u.cursors {
			err := cursor.visitKey(ctx, key, func(recordKey, value []byte) {
				if u.hasChanges = u.hasChanges || cursor.keyspace == keys.Changes; keys.HasObjectFields(recordKey) {
					u.usedIDs[keys.GetDataID(keys.SplitValue(value))] = true
				}
			})
			if err != nil {
				return false, err
			}
		}
		u.key = key
	}
	return u.hasChanges || u.usedIDs[keys.GetDataID(keys.SplitValue(value))], nil
}
