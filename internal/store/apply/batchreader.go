package apply

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/zephyrline/zephyr/internal/storage"
)

// batchReader implements writeop.RecordReader. It sees the earlier writes of its batch, so its results do
// not depend on how a replica divides the log into batches.
type batchReader Batch

func (r *batchReader) GetRecord(key []byte) []byte {
	lookups := []storage.Lookup{{Key: key}}
	var err error
	if buffered := r.writes.findWrite(key); buffered != nil {
		lookups[0].Value = buffered.Value
	} else {
		_, err = completeLookups(r.machine.engine, lookups, nil, r.isNonBlocking)
	}
	return r.finishRead(lookups[0].Value, err)
}

func (r *batchReader) FindFirstRecord(start, end []byte) (value []byte) {
	if r.isNonBlocking {
		return r.finishRead(nil, storage.ErrWouldBlock)
	}
	span := storage.Span{Start: start, End: end}
	for index := range r.writes.writes {
		if buffered := &r.writes.writes[index]; !buffered.IsDelete && span.Contains(buffered.Key) {
			span.End, value = buffered.Key, buffered.Value
		}
	}
	if span.IsEmpty() {
		return r.finishRead(value, nil)
	}
	view, err := r.machine.engine.NewView(span)
	if err != nil {
		return r.finishRead(nil, err)
	}
	defer view.Close()
	records := view.NewIterator(span, storage.IteratorOptions{ExpectedKeyCount: 1})
	for key, stored := records.Seek(start); key != nil; key, stored = records.Next() {
		if r.writes.findWrite(key) == nil { // Each buffered write that span still has is a deletion.
			value = bytes.Clone(stored)
			break
		}
	}
	return r.finishRead(value, records.Close())
}

func (r *batchReader) finishRead(value []byte, err error) []byte {
	r.readBytes, r.entry.readError = r.readBytes+len(value), cmp.Or(r.entry.readError, err)
	return value
}

// viewReader implements writeop.RecordReader for a request that changes nothing.
type viewReader struct {
	*Reader
	err error
}

func (r *viewReader) GetRecord(key []byte) []byte {
	return r.FindFirstRecord(key, append(key[:len(key):len(key)], 0))
}

func (r *viewReader) FindFirstRecord(start, end []byte) []byte {
	records := r.view.NewIterator(storage.Span{Start: start, End: end}, storage.IteratorOptions{ExpectedKeyCount: 1})
	_, value := records.Seek(start)
	value = bytes.Clone(value)
	r.err = errors.Join(r.err, records.Close())
	return value
}
