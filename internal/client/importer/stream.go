package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

const (
	// maxEntryBytes of records, and one more of any size, fit in a frame.
	maxEntryBytes       = rpc.MaxAdminFrameBytes - 64<<10
	progressRecordCount = 1024
	// maxSendDelay ends a part of which a slow source has let nothing be sent for that long. It is far
	// below the time after which a store deletes an idle upload.
	maxSendDelay = 5 * time.Second
	// minSendDelay is the limit of that delay after failures.
	minSendDelay = 50 * time.Millisecond
)

// ErrTooManyDeletes means that a range cannot tell whether a client has deleted a key of the stream.
var ErrTooManyDeletes = errors.New("since loading began, clients have deleted too many keys")

// Source calls visit with ascending storage keys and their stored values, from start or earlier, and
// returns the first error of visit. start is nil in the first call, and the next calls follow failures.
// visit retains neither argument.
type Source func(start []byte, visit func(key, value []byte) error) error

// Stream is the argument of [Loader.Load].
type Stream struct {
	Source Source
	// Run, unless it is nil, keeps the stream from creating a key that the same import has loaded before.
	Run *wire.ImportRun
	// StartKey, unless it is empty, is a user key from which Run has loaded all of its input that precedes Source in each keyspace.
	// The history of a range then joins the spans of consecutive streams.
	StartKey []byte
	// Without KeepsVersions, a value's version says how far it lies at least above all earlier versions
	// of its range. It is never 0.
	KeepsVersions bool
	// LoadedCount, unless it is nil, counts the records that have been sent. A failure takes some back.
	LoadedCount *atomic.Int64
}

// Load creates those records of stream whose keys do not exist. After a success, none of its attempts
// can take effect any more. Concurrent streams should have different ranges, or they repeat work.
func (l *Loader) Load(ctx context.Context, stream Stream) error {
	_, err := l.LoadFrom(ctx, stream, nil)
	return err
}

// LoadFrom is Load for the keys from start on. All keys of stream below resumeKey are loaded, even after an error.
func (l *Loader) LoadFrom(ctx context.Context, stream Stream, start []byte) (resumeKey []byte, _ error) {
	s := &streamLoader{Loader: l, Stream: stream, resumeKey: start, uploadBytes: l.getMaxUploadBytes(), sendDelay: maxSendDelay}
	s.records = make([]byte, 0, l.getMinUploadBytes()+keys.MaxObjectBytes)
	err := l.retry(ctx, &s.resumeKey, func() error {
		err := stream.Source(s.resumeKey, func(key, value []byte) error { return s.addRecord(ctx, key, value) })
		if err == nil {
			err = s.finishPart()
		}
		s.discardPart(err)
		return err
	})
	return s.resumeKey, err
}

// streamLoader divides a stream into parts, each within one range. A part starts in memory. If it
// reaches the minimum size of an upload before the range's next existing key, it continues as files up
// to that key. Otherwise its records go through the Raft log, which lets them lie between existing keys.
type streamLoader struct {
	*Loader
	Stream
	// resumeKey is above the keys that are durable, and previousKey is the last one of this attempt.
	resumeKey, previousKey []byte
	// loadedEnd is the end of the last span that the stream has loaded. Unlike resumeKey, it passes no skipped
	// key, so the history of a range joins all spans of the stream.
	loadedEnd []byte
	// target is that of the current part, or else of the previous one. It is nil at the start of an attempt.
	target *wire.ImportTarget
	// The current part is either records, as in wire.Import, or upload.
	records []byte
	upload  *upload
	// sendDeadline is sendDelay after the start of the part, or after its last chunk.
	sendDeadline time.Time
	// sendDelay halves with each discarded part, so that one fits between frequent changes of the range's generation.
	sendDelay time.Duration
	// sentCount is what Stream.LoadedCount has of the records that are not durable yet.
	sentCount int
	// uploadBytes halves with each failed upload, so that one succeeds between frequent failures.
	uploadBytes int
	// fencedRangeID is a range in whose generation no earlier attempt or run has an unanswered call.
	fencedRangeID uint64
}

func (s *streamLoader) addRecord(ctx context.Context, key, value []byte) error {
	if bytes.Compare(key, s.previousKey) <= 0 {
		return fmt.Errorf("the key %s does not sort after %s", keys.Format(key), keys.Format(s.previousKey))
	}
	if s.previousKey = append(s.previousKey[:0], key...); bytes.Compare(key, s.resumeKey) < 0 {
		return nil
	}
	if !s.isInPart(key) {
		if err := s.finishPart(); err != nil {
			return err
		}
		if err := s.startPart(ctx, key); err != nil || s.target == nil {
			return err
		}
	}
	if version := clusterversion.GetRangeVersion(s.target.Range); version < clusterversion.V5 && (string(key) >= keys.History.Start || keys.HasVersion5Fields(value)) {
		return errors.New(clusterversion.Require(version, clusterversion.V5, "the revision, attributes, history, changes or attachments of "+keys.Format(key)).Message)
	}
	if s.upload != nil {
		if s.upload.recordCount%progressRecordCount == 0 {
			s.reportSent(s.upload.recordCount)
		}
		return s.uploadRecord(key, value)
	}
	s.records = protowire.AppendBytes(protowire.AppendBytes(s.records, key), value)
	if len(s.records) >= s.getMinUploadBytes() && bytes.Compare(key, s.target.GapEnd) < 0 {
		return s.startUpload()
	}
	return nil
}

// startPart sets the target for key. If key has been loaded before, it skips that span and sets none.
func (s *streamLoader) startPart(ctx context.Context, key []byte) (err error) {
	if s.target, err = s.prepareImport(ctx, &wire.PrepareImport{Key: key}, s.target); err != nil {
		return err
	}
	if err := checkTarget(s.target, s.Run); err != nil {
		return err
	}
	if len(s.target.UnusedEnd) > 0 && !s.KeepsVersions {
		s.target.GapEnd = s.target.UnusedEnd
	}
	s.sendDeadline = s.Now().Add(s.sendDelay)
	loaded := importhistory.ListLoaded(s.Run, s.target.ImportHistory).FindNext(key)
	blocked := importhistory.ListBlocked(s.Run, s.target.ImportHistory).FindNext(key)
	switch {
	case loaded.Contains(key):
		s.resumeKey, s.target = loaded.End, nil
		return nil
	case blocked.Contains(key):
		return fmt.Errorf("%w from %s to %s to record each", ErrTooManyDeletes, keys.Format(blocked.Start), keys.Format(blocked.End))
	case !blocked.IsEmpty():
		s.target.SpanEnd, s.target.GapEnd = blocked.Start, storage.GetMinKey(s.target.GapEnd, blocked.Start)
	}
	if !loaded.IsEmpty() {
		s.target.GapEnd = storage.GetMinKey(s.target.GapEnd, loaded.Start)
	}
	return nil
}

func (s *streamLoader) uploadRecord(key, value []byte) error {
	chunkCount := s.upload.chunkCount
	err := s.upload.addRecord(key, value)
	if s.upload.chunkCount > chunkCount {
		s.sendDeadline = s.Now().Add(s.sendDelay)
	}
	return err
}

func (s *streamLoader) isInPart(key []byte) bool {
	if s.Now().After(s.sendDeadline) {
		return false
	}
	if s.upload != nil {
		return s.upload.byteCount < s.uploadBytes && bytes.Compare(key, s.target.GapEnd) < 0
	}
	return len(s.records) < s.getMinUploadBytes() && bytes.Compare(key, s.target.GetSpanEnd()) < 0
}

func (s *streamLoader) startUpload() error {
	for _, member := range s.target.Range.Replicas {
		isReached := slices.ContainsFunc(s.target.Stores, func(store *wire.Member) bool { return store.Id == member.Store.Id })
		if !isReached && !s.tryOmitFollower(member.Store.Id, s.Now()) {
			_, err := convertReply(member.Store, rpc.NewError(wire.Code_CODE_UNAVAILABLE, "its leader does not reach it"))
			return err
		}
	}
	s.upload = newUpload(s.Loader, s.target, s.KeepsVersions)
	for key, value := range listRecords(s.records) {
		if err := s.uploadRecord(key, value); err != nil {
			return err
		}
	}
	s.records = s.records[:0]
	return nil
}

func (s *streamLoader) finishPart() error {
	if s.upload == nil {
		return s.sendRecords()
	}
	load, err := s.upload.finish()
	if err != nil {
		return err
	}
	load.Run, load.StartKey = s.Run, s.getStartKey(s.upload.lastKey)
	if _, err := s.sendImport(s.target, load); err != nil {
		return err
	}
	s.recordProgress(s.upload.lastKey, s.upload.recordCount)
	s.upload, s.uploadBytes = nil, min(2*s.uploadBytes, s.getMaxUploadBytes())
	return nil
}

// sendRecords loads the current part through the log, one entry at a time.
func (s *streamLoader) sendRecords() (err error) {
	if len(s.records) > 0 && s.fencedRangeID != s.target.Range.RangeId {
		if s.target.Range, err = s.sendImport(s.target, &wire.Import{}); err != nil {
			return err
		}
		s.fencedRangeID = s.target.Range.RangeId
	}
	start, end, recordCount := 0, 0, 0
	for key, value := range listRecords(s.records) {
		end += getRecordBytes(key, value)
		if recordCount++; end-start < maxEntryBytes && end < len(s.records) {
			continue
		}
		load := &wire.Import{Records: s.records[start:end], KeepsVersions: s.KeepsVersions, Run: s.Run, StartKey: s.getStartKey(key)}
		if _, err := s.sendImport(s.target, load); err != nil {
			return err
		}
		s.recordProgress(key, recordCount)
		start, recordCount = end, 0
	}
	s.records = s.records[:0]
	return nil
}

// getStartKey returns the StartKey of an import that ends at lastKey. That of the stream's first records in a
// keyspace is not loadedEnd, because those of other streams lie in between.
func (s *streamLoader) getStartKey(lastKey []byte) []byte {
	switch keyspace := keys.FindKeyspace(lastKey); {
	case len(s.StartKey) > 0:
		return keyspace.GetBound(s.StartKey)
	case keyspace != keys.FindKeyspace(s.loadedEnd):
		return nil
	}
	return s.loadedEnd
}

func (s *streamLoader) recordProgress(lastKey []byte, recordCount int) {
	s.reportSent(recordCount)
	s.resumeKey, s.sentCount = slices.Concat(lastKey, []byte{0}), 0
	s.loadedEnd, s.sendDelay = s.resumeKey, min(s.sendDelay+s.sendDelay/8, maxSendDelay)
}

func (s *streamLoader) reportSent(sentCount int) {
	if s.LoadedCount != nil {
		s.LoadedCount.Add(int64(sentCount - s.sentCount))
	}
	s.sentCount = sentCount
}

// discardPart prepares the next attempt, after one has ended with cause.
func (s *streamLoader) discardPart(cause error) {
	if isUnanswered(cause) {
		s.fencedRangeID = 0
	}
	if s.upload != nil || len(s.records) > 0 {
		s.sendDelay = max(s.sendDelay/2, minSendDelay)
	}
	if s.upload != nil {
		s.upload.abort()
		s.uploadBytes = max(s.uploadBytes/2, s.getMinUploadBytes())
	}
	s.reportSent(0)
	s.previousKey, s.target, s.records, s.upload = nil, nil, s.records[:0], nil
}

// getRecordBytes returns the size of one record of wire.Import.Records.
func getRecordBytes(key, value []byte) int {
	return protowire.SizeBytes(len(key)) + protowire.SizeBytes(len(value))
}

// listRecords yields the keys and values of valid wire.Import.Records.
func listRecords(records []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for rest := records; len(rest) > 0; {
			key, keyBytes := protowire.ConsumeBytes(rest)
			value, valueBytes := protowire.ConsumeBytes(rest[keyBytes:])
			if rest = rest[keyBytes+valueBytes:]; !yield(key, value) {
				return
			}
		}
	}
}
