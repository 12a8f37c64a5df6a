package table

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/page"
)

// VisitIntactPages calls visit for the records of each page of the file at path whose checksum matches. It
// needs no index. If metadata is nil, the copy at the end of the file is used. Damage is no error.
func VisitIntactPages(fs vfs.FS, path string, metadata *Metadata, visit func(key, value []byte, isDelete bool) error) error {
	if metadata == nil {
		stored, err := readMetadata(fs, path)
		if errors.Is(err, storage.ErrCorrupt) {
			return nil
		} else if err != nil {
			return err
		}
		metadata = &stored
	}
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var reader page.Reader
	var value []byte
	for block := uint32(0); block < metadata.indexStart; block++ {
		data, err := readUnverifiedFrame(file, block, metadata.indexStart)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if !data.isValid(metadata.ID, block) || reader.Reset(data.getPayload()) != nil {
			continue
		}
		for reader.Next() {
			value = reader.AppendValue(value[:0])
			if reader.Err() != nil {
				break
			}
			if err := visit(reader.Key(), value, reader.IsDelete()); err != nil {
				return err
			}
		}
		block += data.getBlockCount() - 1
	}
	return nil
}

// readUnverifiedFrame returns only the first block if the frame would pass endBlock or the end of file.
func readUnverifiedFrame(file vfs.File, block, endBlock uint32) (frame, error) {
	first, offset := make(frame, blockBytes), int64(block)*blockBytes
	if _, err := file.ReadAt(first, offset); err != nil || first.getBlockCount() == 1 || first.getBlockCount() > endBlock-block {
		return first, err
	}
	whole := make(frame, int(first.getBlockCount())*blockBytes)
	_, err := file.ReadAt(whole, offset)
	if errors.Is(err, io.EOF) {
		return first, nil
	}
	return whole, err
}
