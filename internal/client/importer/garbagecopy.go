package importer

import (
	"context"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// GarbageEntry is a stored value of the garbage queue, and the user key to which it is to belong.
type GarbageEntry struct{ Key, Value []byte }

// CopyGarbage adds entries, which ascend by key and revision, to the garbage queue, except those whose key already refers to their
// bytes. run and startKey are those of a [Stream]: with a run, no delayed call adds an entry again that a load has reclaimed.
func (l *Loader) CopyGarbage(ctx context.Context, entries []GarbageEntry, run *wire.ImportRun, startKey []byte) error {
	cursors := []*recordCursor{{loader: l, keyspace: keys.Objects}, {loader: l, keyspace: keys.History}, {loader: l, keyspace: keys.Attachments}}
	var copied []GarbageEntry
	var usedIDs map[keys.DataID]bool
	for index, entry := range entries {
		if index == 0 || !slices.Equal(entry.Key, entries[index-1].Key) {
			usedIDs = map[keys.DataID]bool{}
			for _, cursor := range cursors {
				err := cursor.visitKey(ctx, entry.Key, func(recordKey, value []byte) {
					if keys.HasObjectFields(recordKey) {
						usedIDs[keys.GetDataID(keys.SplitValue(value))] = true
					}
				})
				if err != nil {
					return err
				}
			}
		}
		if value, _ := keys.DecodeGarbageValue(entry.Value); !usedIDs[keys.GetDataID(keys.SplitValue(value))] {
			copied = append(copied, GarbageEntry{keys.AppendGarbageKey(nil, entry.Key, keys.GetRevision(value)), entry.Value})
		}
	}
	return l.Load(ctx, Stream{Run: run, StartKey: startKey, KeepsVersions: true, Source: func(_ []byte, visit func(key, value []byte) error) (err error) {
		for index := 0; index < len(copied) && err == nil; index++ {
			err = visit(copied[index].Key, copied[index].Value)
		}
		return err
	}})
}
