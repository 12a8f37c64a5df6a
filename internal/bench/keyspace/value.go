package keyspace

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	// MetadataName is the name of an object's one user metadata entry.
	MetadataName = "tag"

	checksumBytes  = 16
	locationPrefix = "blob://volume-7/"
	locationBytes  = len(locationPrefix) + 16
	maxObjectBytes = 64 << 20
	maxFieldBytes  = checksumBytes + locationBytes + keys.MaxUserMetadataBytes
)

// scratchPool spares IdentifyWrite an allocation, or the clearing of a large array on the stack.
var scratchPool = sync.Pool{New: func() any { return new([maxFieldBytes]byte) }}

// Write identifies one put. Every field of the object that it stores is a function of it, and
// it can be recovered from that object.
type Write struct {
	Key Key
	// RunID identifies the generator process. It is 0 for the preload.
	RunID uint32
	// Ordinal counts the run's puts to the key, from 1. It is 0 for the preload.
	Ordinal           uint32
	UserMetadataBytes int
}

// GetPreloadWrite returns the write with which the preload stores the key.
func (k Key) GetPreloadWrite() Write {
	return Write{Key: k, UserMetadataBytes: k.Space.UserMetadataBytes}
}

// Fields are the parts of an object that a put chooses.
type Fields struct {
	Size               uint64
	Checksum, Location []byte
	// UserMetadata is the value of the entry MetadataName.
	UserMetadata []byte
}

// appendFields builds the write's fields in buffer. The checksum is a hash of the write's
// identity, and the random half of the location is that identity masked with the checksum, so
// neither compresses.
func (w Write) appendFields(buffer []byte) Fields {
	low := uint64(w.Key.Number)<<32 | uint64(w.Ordinal)
	high := uint64(w.RunID)<<32 | uint64(w.UserMetadataBytes)
	digest := hash(hash(w.Key.getSeed(), low), high)

	buffer = binary.LittleEndian.AppendUint64(buffer, digest)
	buffer = binary.LittleEndian.AppendUint64(buffer, hash(digest, 0))
	buffer = append(buffer, locationPrefix...)
	buffer = binary.LittleEndian.AppendUint64(buffer, low^hash(digest, 1))
	buffer = binary.LittleEndian.AppendUint64(buffer, high^hash(digest, 2))
	for word := range uint64(w.UserMetadataBytes+7) / 8 {
		// Each byte is one of the 64 printable characters from '0'.
		buffer = binary.LittleEndian.AppendUint64(buffer, hash(digest, 4+word)&0x3f3f3f3f3f3f3f3f+0x3030303030303030)
	}
	return Fields{
		Size:         1 + hash(digest, 3)%maxObjectBytes,
		Checksum:     buffer[:checksumBytes],
		Location:     buffer[checksumBytes:][:locationBytes],
		UserMetadata: buffer[checksumBytes+locationBytes:][:w.UserMetadataBytes],
	}
}

// NewRequest returns an unconditional request for the write.
func (w Write) NewRequest() *zephyrv1.PutRequest { return new(RequestBuilder).Build(w) }

// RequestBuilder builds the requests of writes, and reuses their strings, slices and maps.
type RequestBuilder struct {
	request  zephyrv1.PutRequest
	key      TextBuffer
	fields   []byte
	metadata map[string]string
}

// Build returns an unconditional request for w. It is valid until the next call.
func (b *RequestBuilder) Build(w Write) *zephyrv1.PutRequest {
	b.fields = slices.Grow(b.fields, checksumBytes+locationBytes+(w.UserMetadataBytes+7)&^7)
	fields := w.appendFields(b.fields)
	b.request = zephyrv1.PutRequest{
		Bucket: w.Key.GetBucket(), Key: b.key.FormatKey(w.Key),
		Size: fields.Size, Checksum: fields.Checksum, Location: fields.Location,
	}
	if w.UserMetadataBytes > 0 {
		if b.metadata == nil {
			b.metadata = map[string]string{}
		}
		b.metadata[MetadataName], b.request.UserMetadata = aliasString(fields.UserMetadata), b.metadata
	}
	return &b.request
}

// BodyEncoder encodes writes in their stored form, without allocating.
type BodyEncoder struct {
	request      zephyrv1.PutRequest
	fields, body []byte
}

// Encode returns what keys.AppendBody appends for the write's request. It is valid until the next call.
func (e *BodyEncoder) Encode(w Write) []byte {
	if e.fields == nil {
		e.fields, e.request.UserMetadata = make([]byte, 0, maxFieldBytes), map[string]string{}
	}
	fields, request := w.appendFields(e.fields), &e.request
	request.Size, request.Checksum, request.Location = fields.Size, fields.Checksum, fields.Location
	if w.UserMetadataBytes > 0 {
		request.UserMetadata[MetadataName] = aliasString(fields.UserMetadata)
	} else {
		clear(request.UserMetadata)
	}
	e.body = keys.AppendBody(e.body[:0], request)
	return e.body
}

// IdentifyWrite returns the write to this account that produces exactly these fields, if any.
func (a Account) IdentifyWrite(fields *Fields) (Write, bool) {
	if len(fields.Checksum) != checksumBytes || len(fields.Location) != locationBytes {
		return Write{}, false
	}
	digest := binary.LittleEndian.Uint64(fields.Checksum)
	low := binary.LittleEndian.Uint64(fields.Location[len(locationPrefix):]) ^ hash(digest, 1)
	high := binary.LittleEndian.Uint64(fields.Location[len(locationPrefix)+8:]) ^ hash(digest, 2)
	write := Write{
		Key: a.GetKey(uint32(low >> 32)), Ordinal: uint32(low),
		RunID: uint32(high >> 32), UserMetadataBytes: len(fields.UserMetadata),
	}
	scratch := scratchPool.Get().(*[maxFieldBytes]byte)
	defer scratchPool.Put(scratch)
	expected := write.appendFields(scratch[:0])
	return write, fields.Size == expected.Size && bytes.Equal(fields.Checksum, expected.Checksum) &&
		bytes.Equal(fields.Location, expected.Location) && bytes.Equal(fields.UserMetadata, expected.UserMetadata)
}
