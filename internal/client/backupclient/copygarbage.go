package backupclient

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/bulkjob"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// The restore of a bucket removes the garbage entries of its locations from the other copies. The restore of a cell or of
// the cluster can combine states of those buckets from before and after that, so it removes such entries again.

// maxConcurrentAcks bounds the writes that acknowledge garbage.
const maxConcurrentAcks = 256

// copyLinks has, by the name of a bucket, the keys of the buckets that are its copy or its original.
type copyLinks map[string]importhistory.SpanSet

// addCopies adds the records of copies that a range or a part with the user keys of span has.
func (l copyLinks) addCopies(copies []*zephyrv1.BucketCopy, span storage.Span) {
	for _, record := range copies {
		if keysOfCopy := span.Intersect(getBucketSpan(record.Bucket, keys.Objects)); !keysOfCopy.IsEmpty() {
			l[record.OtherBucket] = importhistory.NewSpanSet(append(l[record.OtherBucket], keysOfCopy))
			l[record.Bucket] = importhistory.NewSpanSet(append(l[record.Bucket], renameBucket(keysOfCopy, record.OtherBucket)))
		}
	}
}

// addBackupCopies adds the records that manifest has for the user keys of span.
func (l copyLinks) addBackupCopies(ctx context.Context, loader *streamLoader, span storage.Span) error {
	return backup.VisitManifest(ctx, loader.files, loader.manifest, encodeBounds(span), func(part *zephyrv1.BackupPart) error {
		l.addCopies(part.Copies, span.Intersect(backup.GetEngineSpan(part, keys.Objects)))
		return nil
	})
}

// spanPair has the keys with the same names in two linked buckets.
type spanPair struct{ own, other storage.Span }

func (p spanPair) reverse() spanPair { return spanPair{p.other, p.own} }

// listPairs returns the linked keys in span whose counterparts are in otherSpans.
func (l copyLinks) listPairs(span storage.Span, otherSpans importhistory.SpanSet) (pairs []spanPair) {
	for _, bucket := range slices.Sorted(maps.Keys(l)) {
		for _, linked := range l[bucket] {
			own := span.Intersect(renameBucket(linked, bucket))
			if own.IsEmpty() {
				continue
			}
			otherBucket, _ := keys.Decode(linked.Start)
			for rest := renameBucket(own, string(otherBucket)); otherSpans.Overlaps(rest); {
				other := rest.Intersect(otherSpans.FindNext(rest.Start))
				pairs, rest.Start = append(pairs, spanPair{renameBucket(other, bucket), other}), other.End
			}
		}
	}
	return pairs
}

// visitSharedRecords calls visit with the key of each record of p.own in keyspace whose location p.other has in otherKeyspaces.
func (p spanPair) visitSharedRecords(ctx context.Context, loader *importer.Loader, keyspace *keys.Keyspace, otherKeyspaces []*keys.Keyspace, visit func(recordKey []byte) error) error {
	otherBucket, _ := keys.Decode(p.other.Start)
	reader := importer.NewUsageReader(loader, otherKeyspaces...)
	err := loader.VisitRecords(ctx, storage.Span{Start: keyspace.GetBound(p.own.Start), End: keyspace.GetBound(p.own.End)}, func(recordKey, value []byte) error {
		if len(keys.GetRecordLocation(recordKey, value)) == 0 {
			return nil
		}
		_, key := keys.Decode(keys.GetOwnerKey(recordKey))
		if isUsed, err := reader.IsUsed(ctx, keys.Encode(string(otherBucket), string(key)), value); !isUsed || err != nil {
			return err
		}
		return visit(recordKey)
	})
	if err != nil {
		return fmt.Errorf("compare the %s from %s with bucket %s: %w", keyspace.Name, keys.Format(p.own.Start), otherBucket, err)
	}
	return nil
}

// removeSharedGarbage calls remove with batches of the garbage records of p.own whose location p.other has in otherKeyspaces.
func (p spanPair) removeSharedGarbage(ctx context.Context, loader *importer.Loader, otherKeyspaces []*keys.Keyspace, remove func(recordKeys [][]byte) error) error {
	var recordKeys [][]byte
	err := p.visitSharedRecords(ctx, loader, keys.Garbage, otherKeyspaces, func(recordKey []byte) (err error) {
		if recordKeys = append(recordKeys, bytes.Clone(recordKey)); len(recordKeys) == maxPendingEntries {
			recordKeys, err = nil, remove(recordKeys)
		}
		return err
	})
	if err != nil || len(recordKeys) == 0 {
		return err
	}
	return remove(recordKeys)
}

// acknowledgeUsedGarbage removes the garbage of p.own, whose ranges are open, that p.other has in use.
func (p spanPair) acknowledgeUsedGarbage(ctx context.Context, loader *importer.Loader) error {
	writer := importer.NewWriter(loader)
	return p.removeSharedGarbage(ctx, loader, importer.UsageKeyspaces, func(recordKeys [][]byte) error {
		return bulkjob.ForEach(ctx, recordKeys, maxConcurrentAcks, func(ctx context.Context, recordKey []byte) error {
			owner, suffix := keys.Garbage.DecodeKey(recordKey)
			ack := &wire.Write{Key: owner, Arguments: &wire.WriteArguments{Import: &wire.ImportedWrite{}}}
			writeop.EncodeGarbageAck(ack, &zephyrv1.ObjectVersion{Version: binary.BigEndian.Uint64(suffix)})
			_, err := writer.Write(ctx, ack)
			return err
		})
	})
}

// renameBucket returns the keys of bucket that have the names of those in span, which is within one bucket.
func renameBucket(span storage.Span, bucket string) storage.Span {
	_, startKey := keys.Decode(span.Start)
	renamed := storage.Span{Start: keys.Encode(bucket, string(startKey)), End: getBucketSpan(bucket, keys.Objects).End}
	if !bytes.Equal(span.End, importhistory.GetBucketSpan(span.Start).End) {
		_, endKey := keys.Decode(span.End)
		renamed.End = keys.Encode(bucket, string(endKey))
	}
	return renamed
}

// removeGarbageOfCopies follows the load of all ranges. Only a backup that has run beside a bucket's restore, or a partial one, has such entries.
func (r *restorer) removeGarbageOfCopies(ctx context.Context) error {
	links := copyLinks{}
	if err := links.addBackupCopies(ctx, r.streamLoader, userSpan); err != nil {
		return err
	}
	return bulkjob.ForEach(ctx, links.listPairs(userSpan, importhistory.SpanSet{userSpan}), r.getConcurrency(), func(ctx context.Context, pair spanPair) error {
		return pair.acknowledgeUsedGarbage(ctx, r.Loader)
	})
}
