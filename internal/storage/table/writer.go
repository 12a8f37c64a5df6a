package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/zephyrline/zephyr/internal/storage/blockio"
	"github.com/zephyrline/zephyr/internal/storage/page"
)

// MaxKeyBytes keeps the length of a separator within the 12 bits that an index has for it.
const MaxKeyBytes = 4000

// WriterOptions configures a Writer.
type WriterOptions struct {
	// HasFilter lets lookups of absent keys skip the file, for 1.5 bytes of memory per key.
	HasFilter bool
	// IsHot makes the pages displace others from the cache. Otherwise they enter it only if there is space.
	IsHot bool
	// HasPlainValues leaves the values uncompressed.
	HasPlainValues bool
	// PageBytes is the target size of a page. The default is MaxPageBytes. A lower one wastes space,
	// and gives tests many pages.
	PageBytes int
}

// Writer writes one file from ascending keys. After an error, only Abort may follow.
type Writer struct {
	options WriterOptions
	// file has the metadata of what has been added. Its rootStart is the number of written blocks.
	file   *File
	output *blockio.Writer

	*writerMemory
	// lastPageKey is the last key of the written pages. firstKey is scratch memory.
	lastPageKey, firstKey []byte
	frame                 frame

	indexBlock, root indexBuilder
	// indexPayloads has the finished index blocks, which follow the last page.
	indexPayloads [][]byte
}

// writerMemory is the large buffers of a Writer, which it has until Finish.
type writerMemory struct {
	packer    page.Packer
	reader    page.Reader
	keyHashes []uint64
	filter    []byte
}

// spareWriterCount covers a flush and a merge. A sync.Pool would keep one per processor, and lose them to the garbage collector.
const spareWriterCount = 2

func (s *Store) takeWriterMemory() *writerMemory {
	select {
	case memory := <-s.spareWriters:
		return memory
	default:
		return new(writerMemory)
	}
}

func (s *Store) releaseWriterMemory(memory *writerMemory) {
	select {
	case s.spareWriters <- memory:
	default:
	}
}

// NewWriter creates the file of id.
func (s *Store) NewWriter(id ID, options WriterOptions) (*Writer, error) {
	file := s.OpenFile(Metadata{ID: id})
	output, err := blockio.CreateFile(s.options.FS, file.source.Path)
	if err != nil {
		return nil, err
	}
	options.PageBytes = cmp.Or(options.PageBytes, MaxPageBytes)
	w := &Writer{options: options, file: file, output: output, frame: make(frame, headerBytes, blockBytes)}
	w.writerMemory = s.takeWriterMemory()
	w.keyHashes = w.keyHashes[:0]
	w.packer.Reset(options.PageBytes, w.writeBuiltPage)
	w.packer.SetPlainValues(options.HasPlainValues)
	return w, nil
}

// IsEmpty reports whether no record has been added.
func (w *Writer) IsEmpty() bool { return w.file.RecordCount == 0 }

// GetSize returns the bytes of the complete pages.
func (w *Writer) GetSize() int64 { return int64(w.file.rootStart) * blockBytes }

// Add appends a record, whose key is above all earlier ones. It retains no argument.
func (w *Writer) Add(key, value []byte, isDelete bool) error {
	if err := w.recordKey(key, isDelete); err != nil {
		return err
	}
	return w.packer.Add(key, value, isDelete)
}

// AddPage appends an encoded page without encoding its records again. It ends the current page,
// however little that holds. It checks the keys, but not the values.
func (w *Writer) AddPage(encoded []byte) error {
	if err := w.packer.Flush(); err != nil {
		return err
	}
	if w.reader.Reset(encoded) != nil || w.reader.Len() == 0 {
		return page.ErrCorrupt
	}
	deletionCount := w.file.DeletionCount
	for w.reader.Next() {
		if w.reader.Index() == 0 {
			w.firstKey = append(w.firstKey[:0], w.reader.Key()...)
		}
		if err := w.recordKey(w.reader.Key(), w.reader.IsDelete()); err != nil {
			return err
		}
	}
	if err := w.reader.Err(); err != nil {
		return err
	}
	return w.writePage(append(w.frame[:headerBytes], encoded...), w.firstKey, w.file.LastKey, w.file.DeletionCount > deletionCount)
}

// recordKey checks key, and adds it to the metadata and the filter.
func (w *Writer) recordKey(key []byte, isDelete bool) error {
	if len(key) > MaxKeyBytes {
		return fmt.Errorf("a key has %d bytes, and the limit is %d", len(key), MaxKeyBytes)
	}
	if bytes.Compare(key, w.file.LastKey) <= 0 {
		return fmt.Errorf("the key %q is not above the previous key %q", key, w.file.LastKey)
	}
	file := w.file
	if w.IsEmpty() {
		file.FirstKey = bytes.Clone(key)
	}
	file.LastKey = append(file.LastKey[:0], key...)
	file.RecordCount++
	if isDelete {
		file.DeletionCount++
	}
	if w.options.HasFilter {
		w.keyHashes = append(w.keyHashes, hashKey(key))
	}
	return nil
}

func (w *Writer) writeBuiltPage(b *page.Builder) error {
	return w.writePage(b.Finish(w.frame[:headerBytes]), b.GetKey(0), b.GetKey(b.Len()-1), b.HasDeletions())
}

func (w *Writer) writePage(data frame, firstKey, lastKey []byte, hasDeletions bool) error {
	var separator []byte // The first one is empty, so every search has a result.
	if len(w.lastPageKey) > 0 {
		separator = firstKey[:countCommonBytes(w.lastPageKey, firstKey)+1]
	}
	w.lastPageKey = append(w.lastPageKey[:0], lastKey...)
	blockCount := countBlocks(len(data) - headerBytes)
	if !w.indexBlock.isEmpty() && w.indexBlock.getSizeWith(separator, blockCount) > min(w.options.PageBytes, MaxPageBytes) {
		w.finishIndexBlock()
	}
	w.indexBlock.addEntry(separator, blockCount)
	var flags uint32
	if hasDeletions {
		flags = deletionFlag
	}
	if w.options.IsHot {
		return w.writeFrame(data, flags, blockio.Hot)
	}
	return w.writeFrame(data, flags, blockio.IfSpaceIsFree)
}

func (w *Writer) finishIndexBlock() {
	w.root.addEntry(w.indexBlock.firstSeparator, w.indexBlock.blockCount)
	w.indexPayloads = append(w.indexPayloads, w.indexBlock.finish(nil))
}

// writeFrame seals, caches and writes a frame other than the root.
func (w *Writer) writeFrame(data frame, flags uint32, priority blockio.Priority) error {
	file := w.file
	w.frame = data.seal(file.ID, file.rootStart, flags)
	file.store.cache.Insert(file.getCacheKey(file.rootStart), w.frame, priority)
	file.digest = crc32.Update(file.digest, castagnoli, w.frame[:headerBytes])
	file.rootStart += w.frame.getBlockCount()
	return w.output.WriteBlocks(w.frame)
}

// Finish makes the content of the file durable. The caller syncs the directory. It fails for an empty file.
func (w *Writer) Finish() (*File, error) {
	if w.IsEmpty() {
		return nil, errors.New("a table needs at least one record")
	}
	for _, step := range []func() error{w.packer.Flush, w.writeIndexBlocks, w.writeFilter, w.writeRoot, w.output.Finish} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	w.file.store.releaseWriterMemory(w.writerMemory)
	w.output, w.writerMemory = nil, nil
	return w.file, nil
}

func (w *Writer) writeIndexBlocks() error {
	w.finishIndexBlock()
	w.file.indexStart = w.file.rootStart
	for _, payload := range w.indexPayloads {
		if err := w.writeFrame(append(w.frame[:headerBytes], payload...), 0, blockio.Essential); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) writeFilter() error {
	w.file.filterStart = w.file.rootStart
	blockCount := countFilterBlocks(len(w.keyHashes))
	w.filter = append(w.filter[:0], make([]byte, int(blockCount)*blockBytes)...)
	for _, hash := range w.keyHashes {
		block, offset := locateFilterLine(hash, blockCount)
		(*filterLine)(w.filter[int(block)*blockBytes+int(offset):]).addHash(hash)
	}
	for block := range slices.Chunk(w.filter, blockBytes) {
		if err := w.writeFrame(block, 0, blockio.Filter); err != nil {
			return err
		}
	}
	return nil
}

// writeRoot writes the size of the root, the root, zeros, and the trailer, which ends the file.
func (w *Writer) writeRoot() error {
	file := w.file
	root := w.root.finish(nil)
	file.setRoot(root)
	data := append(binary.LittleEndian.AppendUint32(w.frame[:headerBytes], uint32(len(root))), root...)
	usedBytes := len(data) + len(file.appendTrailer(nil))
	blockCount := countBlocks(usedBytes - headerBytes)
	file.blockCount = file.rootStart + blockCount
	data = file.appendTrailer(append(data, make([]byte, int(blockCount)*blockBytes-usedBytes)...))
	return w.output.WriteBlocks(frame(data).seal(file.ID, file.rootStart, 0))
}

// Abort deletes the file. It has no effect after a successful Finish, or a second time.
func (w *Writer) Abort() {
	if w.output != nil {
		// The owner of the directory deletes a file that remains, as it does after a crash.
		_, _ = w.output.Close(), w.file.Remove()
		w.output = nil
	}
}
