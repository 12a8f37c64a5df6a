package blobstore

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
)

// verifyAheadBytes is how far VerifyAhead looks for damage. The second reading of those bytes comes from the page cache.
const verifyAheadBytes = 8 << 20

// ErrDamaged means that the size or the bytes of a blob differ from those that were written, or that its manifest is invalid.
var ErrDamaged = errors.New("damaged")

// Blob is an open blob. It stays readable until Close, even if Remove is called meanwhile.
type Blob struct {
	// Parts is nil unless Concatenate has created the blob.
	Parts []Part
	// ExpectedMD5, unless it is nil, ties the checksums to the caller's record. It is the MD5 of the bytes, or of the MD5s of all Parts.
	ExpectedMD5 []byte

	store *Store
	// computedChecksums is the result of computeChecksums, or nil.
	computedChecksums []*fileChecksums
	// file is the blob's file, or its directory with a shared lock.
	file *os.File
	size uint64
}

// OpenBlob opens a blob, and fails unless it has expectedSize bytes.
func (s *Store) OpenBlob(id ID, expectedSize uint64) (*Blob, error) {
	file, err := os.Open(s.getPath(id))
	if err != nil {
		return nil, err
	}
	blob := &Blob{store: s, file: file}
	if err = blob.readLayout(); err == nil {
		err = checkSize(file, blob.size, expectedSize)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return blob, nil
}

func (b *Blob) readLayout() error {
	info, err := b.file.Stat()
	if err != nil {
		return err
	}
	if !info.IsDir() {
		b.size = uint64(info.Size())
		return nil
	}
	// A blob can have more parts than a process has file descriptors, so a lock keeps them instead.
	if err := lockFile(b.file, syscall.LOCK_SH); err != nil {
		return err
	}
	manifest, err := os.ReadFile(filepath.Join(b.file.Name(), manifestName))
	if err != nil {
		return err
	}
	if b.Parts, err = decodeManifest(manifest); err != nil {
		return fmt.Errorf("blob %s: %w", b.file.Name(), err)
	}
	for _, part := range b.Parts {
		b.size += part.Size
	}
	return nil
}

func checkSize(file *os.File, actualSize, expectedSize uint64) error {
	if actualSize != expectedSize {
		return fmt.Errorf("blob %s is %w: it has %d bytes, expected %d", file.Name(), ErrDamaged, actualSize, expectedSize)
	}
	return nil
}

// openFile opens a file, and fails unless it has expectedSize bytes.
func openFile(path string, expectedSize uint64) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil {
		err = checkSize(file, uint64(info.Size()), expectedSize)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Close releases the blob.
func (b *Blob) Close() error { return b.file.Close() }

// VerifyParts checks the size of each part, which OpenBlob leaves to the reader of that part.
func (b *Blob) VerifyParts() error {
	for index, part := range b.Parts {
		file, err := openFile(getPartPath(b.file.Name(), index), part.Size)
		if err != nil {
			return err
		}
		_ = file.Close() // The file was not read.
	}
	return nil
}

// Reader reads a byte range of a blob. It returns ErrDamaged instead of any byte that does not match its checksum.
type Reader struct {
	blob *Blob
	// file has the next byte, at fileOffset. It is the part with partIndex if the blob has parts.
	file                 *os.File
	partIndex            int
	fileOffset, fileSize uint64
	remainingBytes       uint64
	// The bytes of file from fileOffset to verifiedEnd match their checksums.
	verifiedEnd uint64
}

// NewReader returns a reader of a range within the blob. Closing the reader closes the blob.
func (b *Blob) NewReader(offset, length uint64) (*Reader, error) {
	if offset > b.size || length > b.size-offset {
		return nil, fmt.Errorf("the range of %d bytes at offset %d exceeds the %d bytes of blob %s", length, offset, b.size, b.file.Name())
	}
	reader := &Reader{blob: b, file: b.file, fileOffset: offset, fileSize: b.size, remainingBytes: length}
	if b.Parts == nil {
		return reader, nil
	}
	for reader.partIndex < len(b.Parts)-1 && reader.fileOffset >= b.Parts[reader.partIndex].Size {
		reader.fileOffset -= b.Parts[reader.partIndex].Size
		reader.partIndex++
	}
	return reader, reader.openPart()
}

func (r *Reader) openPart() error {
	size := r.blob.Parts[r.partIndex].Size
	file, err := openFile(getPartPath(r.blob.file.Name(), r.partIndex), size)
	if err == nil {
		r.closePart()
		r.file, r.fileSize, r.verifiedEnd = file, size, 0
	}
	return err
}

func (r *Reader) closePart() {
	if r.file != r.blob.file {
		_ = r.file.Close() // The file was only read.
	}
}

// VerifyAhead finds damage near the start of the range, while a response can still have an error status.
func (r *Reader) VerifyAhead() error { return r.verifyNextBytes(verifyAheadBytes) }

// verifyNextBytes verifies the blocks with the next length bytes of one file, unless the next byte is verified.
func (r *Reader) verifyNextBytes(length uint64) error {
	if r.remainingBytes == 0 || r.fileOffset < r.verifiedEnd {
		return nil
	}
	for r.fileOffset == r.fileSize {
		r.partIndex, r.fileOffset = r.partIndex+1, 0
		if err := r.openPart(); err != nil {
			return err
		}
	}
	checksums, err := r.blob.loadChecksums(r.file, r.partIndex, r.fileSize)
	if err == nil {
		end := min(r.fileOffset+min(r.remainingBytes, length), r.fileSize)
		r.verifiedEnd, err = verifyBlocks(r.file, r.fileSize, checksums, r.fileOffset, end)
	}
	return err
}

func (r *Reader) Read(buffer []byte) (int, error) {
	if r.remainingBytes == 0 {
		return 0, io.EOF
	}
	if err := r.verifyNextBytes(max(1, uint64(len(buffer)))); err != nil {
		slog.Error("could not read a blob", "error", err) // A response that has begun can only be cut off.
		return 0, err
	}
	count, err := r.file.ReadAt(buffer[:min(uint64(len(buffer)), r.remainingBytes, r.verifiedEnd-r.fileOffset)], int64(r.fileOffset))
	r.fileOffset += uint64(count)
	r.remainingBytes -= uint64(count)
	if errors.Is(err, io.EOF) {
		err = checkSize(r.file, r.fileOffset, r.fileSize)
	}
	return count, err
}

// WriteTo makes larger writes than io.Copy and the HTTP server do.
func (r *Reader) WriteTo(destination io.Writer) (int64, error) { return copyBytes(destination, r) }

// Close closes the reader and its blob.
func (r *Reader) Close() error {
	r.closePart()
	return r.blob.Close()
}
