package table

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/storage/page"
)

// Dump verifies every frame of the file at path, and describes the file and its pages on output. It
// calls visit, unless that is nil, for each record after the line of its page.
func Dump(output io.Writer, fs vfs.FS, path string, visit func(key, value []byte, isDelete bool) error) error {
	metadata, err := readMetadata(fs, path)
	if err != nil {
		return fmt.Errorf("read the metadata of %s: %w", path, err)
	}
	store, err := NewStore(Options{FS: fs})
	if err != nil {
		return err
	}
	defer store.Close()
	f := store.openPath(path, metadata)
	if err := f.loadRoot(); err != nil {
		return err
	}
	fmt.Fprintf(output, "table %d, salt %016x: %d records, %d deletions, keys %q to %q\n", f.Number, f.Salt, f.RecordCount, f.DeletionCount, f.FirstKey, f.LastKey)
	fmt.Fprintf(output, "blocks: %d data, %d index, %d filter, %d root\n", f.indexStart, f.filterStart-f.indexStart, f.rootStart-f.filterStart, f.blockCount-f.rootStart)
	if err := f.dumpPages(output, visit); err != nil {
		return err
	}
	for block := f.indexStart; block < f.rootStart; block++ {
		if err := f.readFrame(extent{block, 1}, func(frame) {}); err != nil {
			return err
		}
	}
	return nil
}

func (f *File) dumpPages(output io.Writer, visit func(key, value []byte, isDelete bool) error) error {
	var pages PageIterator
	var reader page.Reader
	var value []byte
	pages.Open(f, nil, ScanOptions{})
	defer pages.Close()
	for {
		encoded, err := pages.Next()
		if encoded == nil {
			return err
		}
		if err := reader.Reset(encoded); err != nil {
			return f.wrapError(pages.currentStart, err)
		}
		fmt.Fprintf(output, "page at block %d: %d bytes, %d records\n", pages.currentStart, len(encoded), reader.Len())
		for reader.Next() {
			if value = reader.AppendValue(value[:0]); visit != nil && reader.Err() == nil {
				if err := visit(reader.Key(), value, reader.IsDelete()); err != nil {
					return err
				}
			}
		}
		if err := reader.Err(); err != nil {
			return f.wrapError(pages.currentStart, err)
		}
	}
}

// readMetadata returns the copy of the metadata at the end of a file, which is not verified.
func readMetadata(fs vfs.FS, path string) (Metadata, error) {
	file, err := fs.Open(path)
	if err != nil {
		return Metadata{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return Metadata{}, err
	}
	tail := make([]byte, min(info.Size(), 2*MaxKeyBytes+blockBytes))
	if len(tail) < blockBytes {
		return Metadata{}, errMalformedMetadata
	}
	if _, err := file.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return Metadata{}, err
	}
	end := len(tail) - 4
	metadata, _, err := DecodeMetadata(tail[max(end-int(binary.LittleEndian.Uint32(tail[end:])), 0):end])
	if err == nil && metadata.GetSize() != info.Size() {
		return Metadata{}, errMalformedMetadata
	}
	return metadata, err
}
