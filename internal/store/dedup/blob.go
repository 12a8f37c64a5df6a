package dedup

import (
	"bytes"
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/fields"
)

// A blob is the persistent form of records: a concatenation of sections. A section holds the
// records that one batch applied to one range. Records contain no key, so the section's header
// bounds their keys, which lets a snapshot select the sections of its span.

// ErrMalformedBlob is returned for bytes that SectionBuilder cannot have produced.
var ErrMalformedBlob = errors.New("malformed blob of deduplication records")

const (
	// A key bound takes at most this many bytes per record, and as many again per section. Short
	// bounds keep small sections small, and only make a snapshot select more of them.
	boundBytesPerRecord = 8
	// sha256Flag is set in the code of each record that is not a legacy one.
	sha256Flag = 1 << 6
	// reasonShift is the lowest bit of the reason in the code of a record.
	reasonShift = 7
	// maxSectionSpread bounds, in milliseconds, how much the first-sent times in a section differ. The
	// highest one is the section's time.
	maxSectionSpread = 2 * windowMilliseconds
	// A lookup decodes a whole blob, so blobs are small. Several fit a page of the storage engine.
	targetSectionBytes = 1 << 10
	targetBlobBytes    = 1300
)

type requestHash struct {
	high, low uint64
	// isLegacy marks the XXH3 hash of disk formats 1 and 2, in their blobs and log entries. No retry has such a
	// hash, so Table.Insert turns the record into a refusal.
	isLegacy bool
}

type payloadHash struct{ high, low uint64 }

func getRequestHash(write *wire.Write) requestHash {
	return requestHash{high: write.RequestHashHigh, low: write.RequestHashLow, isLegacy: write.PayloadHashHigh == 0}
}

func getPayloadHash(write *wire.Write) payloadHash {
	return payloadHash{high: write.PayloadHashHigh, low: write.PayloadHash}
}

// record is the first result of one request, without its previous value.
type record struct {
	hash                    requestHash
	payloadHash             payloadHash
	version                 uint64
	modifiedUnixNanoseconds int64
	code                    wire.Code
	reason                  wire.Reason
}

// SectionBuilder collects the records of one range. The zero value is empty.
type SectionBuilder struct {
	// finished holds the sections that their size or a jump of the first-sent time has ended.
	finished                   []byte
	minKey, maxKey             []byte
	minFirstSent, maxFirstSent int64
	records                    []byte
	recordCount                int
	// lastModified is the base of the delta encoding of timestamps.
	lastModified int64
}

// Add records result as the outcome of write, unless write has no request hash.
func (b *SectionBuilder) Add(write *wire.Write, result *wire.WriteResult) {
	if !hasRequestHash(write) {
		return
	}
	firstSent := write.FirstSentUnixMilliseconds
	if len(b.records) >= targetSectionBytes || max(b.maxFirstSent, firstSent)-min(b.minFirstSent, firstSent) > maxSectionSpread {
		b.finished = b.finishSection(b.finished)
	}
	if b.recordCount == 0 {
		b.minFirstSent, b.maxFirstSent = firstSent, firstSent
	}
	if b.recordCount == 0 || bytes.Compare(write.Key, b.minKey) < 0 {
		b.minKey = append(b.minKey[:0], write.Key...)
	}
	if bytes.Compare(write.Key, b.maxKey) > 0 {
		b.maxKey = append(b.maxKey[:0], write.Key...)
	}
	b.minFirstSent, b.maxFirstSent = min(b.minFirstSent, firstSent), max(b.maxFirstSent, firstSent)
	b.addRecord(record{
		hash: getRequestHash(write), payloadHash: getPayloadHash(write),
		code: result.Code, reason: result.Reason, version: result.Version, modifiedUnixNanoseconds: result.ModifiedUnixNanoseconds,
	}, result.Previous)
}

func (b *SectionBuilder) addRecord(r record, previous []byte) {
	b.recordCount++
	b.records = binary.LittleEndian.AppendUint64(b.records, r.hash.high)
	b.records = binary.LittleEndian.AppendUint64(b.records, r.hash.low)
	b.records = binary.LittleEndian.AppendUint64(b.records, r.payloadHash.low)
	if r.hash.isLegacy {
		b.records = protowire.AppendVarint(b.records, uint64(r.code))
	} else {
		b.records = protowire.AppendVarint(b.records, uint64(r.code)|sha256Flag|uint64(r.reason)<<reasonShift)
		b.records = binary.LittleEndian.AppendUint64(b.records, r.payloadHash.high)
	}
	b.records = protowire.AppendVarint(b.records, r.version)
	if r.version != 0 {
		b.records = protowire.AppendVarint(b.records, protowire.EncodeZigZag(r.modifiedUnixNanoseconds-b.lastModified))
		b.lastModified = r.modifiedUnixNanoseconds
	}
	b.records = protowire.AppendBytes(b.records, previous)
}

// Finish appends the collected sections to blob, and resets the builder.
func (b *SectionBuilder) Finish(blob []byte) []byte {
	blob, b.finished = append(blob, b.finished...), b.finished[:0]
	return b.finishSection(blob)
}

func (b *SectionBuilder) finishSection(blob []byte) []byte {
	if b.recordCount == 0 {
		return blob
	}
	maxBoundBytes := boundBytesPerRecord * (b.recordCount + 1)
	blob = protowire.AppendBytes(blob, truncateKey(b.minKey, maxBoundBytes))
	blob = protowire.AppendBytes(blob, truncateKey(b.maxKey, maxBoundBytes))
	blob = protowire.AppendVarint(blob, uint64(b.maxFirstSent))
	blob = protowire.AppendBytes(blob, b.records)
	*b = SectionBuilder{finished: b.finished, minKey: b.minKey[:0], maxKey: b.maxKey[:0], records: b.records[:0]}
	return blob
}

func truncateKey(key []byte, maxBytes int) []byte { return key[:min(len(key), maxBytes)] }

func hasRequestHash(write *wire.Write) bool { return write.RequestHashHigh|write.RequestHashLow != 0 }

// AppendOverlapping appends to output the sections of blob that may have a record for a key in
// [start, end).
func AppendOverlapping(output, blob, start, end []byte) ([]byte, error) {
	err := visitSections(blob, func(s section) error {
		if s.mayOverlap(start, end) {
			output = append(output, s.encoded...)
		}
		return nil
	})
	return output, err
}

// splitSections divides sections into blobs of at most targetBlobBytes, or of one section.
func splitSections(sections []byte, visit func(blob []byte)) error {
	length := 0
	err := visitSections(sections, func(s section) error {
		if length > 0 && length+len(s.encoded) > targetBlobBytes {
			visit(sections[:length])
			sections, length = sections[length:], 0
		}
		length += len(s.encoded)
		return nil
	})
	if length > 0 {
		visit(sections[:length])
	}
	return err
}

// searchBlob returns the last record of hash, or nil. previous aliases blob.
func searchBlob(blob []byte, hash requestHash) (found *record, previous []byte, err error) {
	err = visitSections(blob, func(s section) error {
		return s.visitRecords(func(r record, value []byte) {
			if r.hash == hash {
				found, previous = new(r), value
			}
		})
	})
	return found, previous, err
}

// section is a decoded header. Its slices alias the blob.
type section struct {
	keyBounds
	maxFirstSent int64
	records      []byte
	// encoded is the whole section.
	encoded []byte
}

func visitSections(blob []byte, visit func(section) error) error {
	for d := (fields.Reader{Remaining: blob}); len(d.Remaining) > 0; {
		encoded := d.Remaining
		s := section{
			keyBounds:    keyBounds{d.ReadBytes(), d.ReadBytes()},
			maxFirstSent: int64(d.ReadVarint()), records: d.ReadBytes(),
		}
		if d.Err != nil {
			return ErrMalformedBlob
		}
		s.encoded = encoded[:len(encoded)-len(d.Remaining)]
		if err := visit(s); err != nil {
			return err
		}
	}
	return nil
}

func (s section) visitRecords(visit func(r record, previous []byte)) error {
	var lastModified int64
	for d := (fields.Reader{Remaining: s.records}); len(d.Remaining) > 0; {
		r := record{
			hash:        requestHash{high: d.ReadFixed64(), low: d.ReadFixed64()},
			payloadHash: payloadHash{low: d.ReadFixed64()},
			code:        wire.Code(d.ReadVarint()),
		}
		if r.hash.isLegacy = r.code&sha256Flag == 0; !r.hash.isLegacy {
			r.code, r.reason, r.payloadHash.high = r.code&(sha256Flag-1), wire.Reason(r.code>>reasonShift), d.ReadFixed64()
		}
		if r.version = d.ReadVarint(); r.version != 0 {
			lastModified += protowire.DecodeZigZag(d.ReadVarint())
			r.modifiedUnixNanoseconds = lastModified
		}
		previous := d.ReadBytes()
		if d.Err != nil {
			return ErrMalformedBlob
		}
		visit(r, previous)
	}
	return nil
}
