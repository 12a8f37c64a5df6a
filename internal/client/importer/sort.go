package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

const (
	defaultMergeWidth = 256
	// sampleIntervalBytes is the mean distance between the samples of a run.
	sampleIntervalBytes = 256 << 10
	// runBufferBytes is above the size of any record.
	runBufferBytes = 64 << 10
)

// run is a temporary file of ascending records. It has no name, so a crash leaves nothing behind.
type run struct {
	file *os.File
	size int64
	// span is the smallest one with all keys.
	span    storage.Span
	samples []sample
}

// findOffset returns the offset of a record below start, or 0.
func (r *run) findOffset(start []byte) int64 {
	if index, _ := slices.BinarySearchFunc(r.samples, start, func(s sample, key []byte) int { return bytes.Compare(s.key, key) }); index > 0 {
		return r.samples[index-1].offset
	}
	return 0
}

// sample locates a record in its run. Only its key and size decide whether a record is sampled, so the
// samples of all runs do not depend on the order of the input.
type sample struct {
	key    []byte
	offset int64
}

// sortedRuns is an external merge sort whose last merge is done by each reader, for its own span. So all
// steps run in parallel, and most inputs are written once. addRun is safe for concurrent use, and then
// the other methods are.
type sortedRuns struct {
	directory string
	// mergeWidth runs of one level are merged into one of the next, which bounds a reader's memory.
	mergeWidth int
	// sampleBytes, unless it is 0, replaces sampleIntervalBytes. divide then does not apply.
	sampleBytes uint64

	mutex  sync.Mutex
	levels [][]*run
	// digest is that of all records, without their origins.
	digest inputDigest
}

func (s *sortedRuns) addDigest(digest inputDigest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.digest.add(digest)
}

// addRun sorts and stores encoded records, of which there is at least one.
func (s *sortedRuns) addRun(records []byte) error {
	// The prefix of a key saves most comparisons a CPU cache miss.
	type entry struct {
		prefix [28]byte
		offset uint32
	}
	var entries []entry
	for offset := 0; offset < len(records); offset += getEncodedSize(records[offset:]) {
		entries = append(entries, entry{offset: uint32(offset)})
		copy(entries[len(entries)-1].prefix[:], getEncodedKey(records[offset:]))
	}
	slices.SortFunc(entries, func(a, b entry) int {
		if order := bytes.Compare(a.prefix[:], b.prefix[:]); order != 0 {
			return order
		}
		return bytes.Compare(getEncodedKey(records[a.offset:]), getEncodedKey(records[b.offset:]))
	})
	return s.writeRun(0, func(write func(encoded []byte) error) error {
		for _, e := range entries {
			if err := write(records[e.offset:][:getEncodedSize(records[e.offset:])]); err != nil {
				return err
			}
		}
		return nil
	})
}

// writeRun adds the records that produce writes as a run of level.
func (s *sortedRuns) writeRun(level int, produce func(write func(encoded []byte) error) error) error {
	file, err := os.CreateTemp(s.directory, "zephyr-import-")
	if err != nil {
		return fmt.Errorf("sort the input: %w", err)
	}
	added := &run{file: file}
	if err := errors.Join(os.Remove(file.Name()), added.fill(cmp.Or(s.sampleBytes, sampleIntervalBytes), produce)); err != nil {
		return errors.Join(fmt.Errorf("sort the input: %w", err), file.Close())
	}
	merged := s.addToLevel(level, added)
	if merged == nil {
		return nil
	}
	defer closeRuns(merged)
	return s.writeRun(level+1, func(write func([]byte) error) error { return mergeRuns(merged, storage.AllKeys, write) })
}

// addToLevel removes and returns the runs of level, if added completes it.
func (s *sortedRuns) addToLevel(level int, added *run) (complete []*run) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if level == len(s.levels) {
		s.levels = append(s.levels, nil)
	}
	if s.levels[level] = append(s.levels[level], added); len(s.levels[level]) == s.mergeWidth {
		complete, s.levels[level] = s.levels[level], nil
	}
	return complete
}

func (r *run) fill(sampleBytes uint64, produce func(write func(encoded []byte) error) error) error {
	output := bufio.NewWriterSize(r.file, runBufferBytes)
	err := produce(func(encoded []byte) error {
		var next record
		if next.decode(encoded); r.size == 0 {
			r.span.Start = bytes.Clone(next.key)
		}
		if keys.Hash(next.key)%sampleBytes < uint64(len(next.key)+len(next.body)) {
			r.samples = append(r.samples, sample{bytes.Clone(next.key), r.size})
		}
		r.size, r.span.End = r.size+int64(len(encoded)), append(append(r.span.End[:0], next.key...), 0)
		_, err := output.Write(encoded)
		return err
	})
	if err != nil {
		return err
	}
	return output.Flush()
}

// divide returns up to maxCount adjacent spans with all keys, of about equal size and of about minBytes
// or more. Each starts at a key of the input, and the same input always has the same spans.
func (s *sortedRuns) divide(maxCount, minBytes int) (spans []storage.Span) {
	runs := slices.Concat(s.levels...)
	rest := runs[0].span
	var sampledKeys [][]byte
	for _, r := range runs {
		rest = rest.Extend(r.span)
		for _, sampled := range r.samples {
			sampledKeys = append(sampledKeys, sampled.key)
		}
	}
	slices.SortFunc(sampledKeys, bytes.Compare)
	count := min(maxCount, len(sampledKeys)*sampleIntervalBytes/minBytes)
	for index := 1; index < count; index++ {
		boundary := sampledKeys[index*len(sampledKeys)/count]
		spans, rest.Start = append(spans, storage.Span{Start: rest.Start, End: boundary}), boundary
	}
	return append(spans, rest)
}

// visitSpan calls visit for the records of span in key order. A record is valid during the call.
func (s *sortedRuns) visitSpan(span storage.Span, visit func(*record) error) error {
	var current record
	return mergeRuns(slices.Concat(s.levels...), span, func(encoded []byte) error {
		current.decode(encoded)
		return visit(&current)
	})
}

var errStopVisit = errors.New("the visitor needs no more records")

// seekKeys calls visit with the first key, and then with the first key at or after each result. It returns
// the key for which visit has returned nil, or nil at the end of the records.
func (s *sortedRuns) seekKeys(visit func(key []byte) (next []byte, err error)) (key []byte, err error) {
	for rest := storage.AllKeys; rest.Start != nil && err == nil; rest.Start, err = visit(key) {
		err = s.visitSpan(rest, func(first *record) error {
			key = bytes.Clone(first.key)
			return errStopVisit
		})
		if !errors.Is(err, errStopVisit) {
			return nil, err
		}
	}
	return key, err
}

func (s *sortedRuns) close() { closeRuns(slices.Concat(s.levels...)) }

func closeRuns(runs []*run) {
	for _, r := range runs {
		_ = r.file.Close() // Nothing reads the file afterwards.
	}
}

// runReader is at one record of a run. Its key is nil at the end.
type runReader struct {
	key, encoded []byte
	input        *bufio.Reader
}

// seek returns a reader at the first record of r from start on.
func (r *run) seek(start []byte) (*runReader, error) {
	reader := &runReader{input: bufio.NewReaderSize(nil, runBufferBytes)}
	return reader, reader.seek(r, start)
}

func (r *runReader) seek(source *run, start []byte) error {
	offset := source.findOffset(start)
	r.input.Reset(io.NewSectionReader(source.file, offset, source.size-offset))
	r.encoded = nil
	if err := r.readNext(); err != nil {
		return err
	}
	return r.skipBelow(start)
}

func (r *runReader) skipBelow(start []byte) (err error) {
	for err == nil && r.key != nil && bytes.Compare(r.key, start) < 0 {
		err = r.readNext()
	}
	return err
}

// runCursor looks keys up in a run. Ascending keys that are close to each other cost no seek.
type runCursor struct {
	run *run
	// reader, unless it is nil, is at the first record from start on.
	reader *runReader
	start  []byte
}

// findNextKey returns the first key from start on, or nil. It retains start, and its result is valid until the next call.
func (c *runCursor) findNextKey(start []byte) (key []byte, err error) {
	switch {
	case c.reader == nil:
		c.reader, err = c.run.seek(start)
	case bytes.Compare(start, c.start) < 0 || c.run.findOffset(start) > c.run.findOffset(c.start):
		err = c.reader.seek(c.run, start)
	default:
		err = c.reader.skipBelow(start)
	}
	c.start = start
	return c.reader.key, err
}

func (r *runReader) readNext() error {
	_, _ = r.input.Discard(len(r.encoded)) // These bytes are buffered.
	length, err := r.input.Peek(lengthBytes)
	if r.key = nil; len(length) == 0 && errors.Is(err, io.EOF) {
		return nil
	}
	if err == nil {
		r.encoded, err = r.input.Peek(getEncodedSize(length))
	}
	if err != nil {
		return fmt.Errorf("read the sorted input: %w", err)
	}
	r.key = getEncodedKey(r.encoded)
	return nil
}

// readerHeap implements heap.Interface, with the lowest key first.
type readerHeap []*runReader

func (h *readerHeap) Len() int           { return len(*h) }
func (h *readerHeap) Less(i, j int) bool { return bytes.Compare((*h)[i].key, (*h)[j].key) < 0 }
func (h *readerHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *readerHeap) Push(reader any)    { *h = append(*h, reader.(*runReader)) }

func (h *readerHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

func mergeRuns(runs []*run, span storage.Span, visit func(encoded []byte) error) error {
	var readers readerHeap
	for _, r := range runs {
		if !r.span.Overlaps(span) {
			continue
		}
		reader, err := r.seek(span.Start)
		if err != nil {
			return err
		}
		heap.Push(&readers, reader)
	}
	for len(readers) > 0 {
		reader := readers[0]
		if reader.key == nil || bytes.Compare(reader.key, span.End) >= 0 {
			heap.Pop(&readers)
			continue
		}
		if err := visit(reader.encoded); err != nil {
			return err
		}
		if err := reader.readNext(); err != nil {
			return err
		}
		heap.Fix(&readers, 0)
	}
	return nil
}
