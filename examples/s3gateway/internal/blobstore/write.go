package blobstore

import (
	"bytes"
	"crypto/md5"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// copyBufferBytes makes the cost of a system call small beside that of its bytes.
const copyBufferBytes = 128 << 10

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}

// copyBytes is io.Copy with a buffer from copyBuffers.
func copyBytes(destination io.Writer, source io.Reader) (int64, error) {
	buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
	defer copyBuffers.Put(buffer)
	// The wrappers hide ReadFrom and WriteTo, which would use buffers of their own.
	return io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, buffer[:])
}

// Write stores content up to its EOF, and returns its size and MD5. Like Concatenate and Clone, it returns once the
// blob is durable, and may leave a part of the blob after an error.
func (s *Store) Write(id ID, content io.Reader) (size uint64, sum []byte, err error) {
	path := s.getPath(id)
	fileDigest, blockDigest := &concurrentDigest{digest: md5.New()}, &chunkDigest{}
	defer fileDigest.stop() // An error or a panic must not leak the goroutine.
	if size, err = writeFile(path, io.TeeReader(content, io.MultiWriter(fileDigest, blockDigest)), func() *fileChecksums {
		sum = fileDigest.finishSum()
		return &fileChecksums{sum, blockDigest.encodeChecksums(blockDigest.size)}
	}); err != nil {
		return 0, nil, err
	}
	return size, sum, syncDirectory(filepath.Dir(path))
}

// Concatenate creates a blob from the blobs sourceIDs, which Write has created, without copying their bytes.
// parts describes each of them.
func (s *Store) Concatenate(id ID, sourceIDs []ID, parts []Part) error {
	return s.linkParts(id, parts, func(index int) string { return s.getPath(sourceIDs[index]) })
}

// Clone creates a blob with the bytes and the parts of source, without copying them.
func (s *Store) Clone(id ID, source *Blob) error {
	if source.Parts != nil {
		return s.linkParts(id, source.Parts, func(index int) string { return getPartPath(source.file.Name(), index) })
	}
	path := s.getPath(id)
	if err := linkFile(path, source.file, source.size); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func (s *Store) linkParts(id ID, parts []Part, getSourcePath func(index int) string) error {
	path := s.getPath(id)
	if err := os.Mkdir(path, 0o750); err != nil {
		return err
	}
	for index, part := range parts {
		source, err := openFile(getSourcePath(index), part.Size)
		if err != nil {
			return err
		}
		if err := errors.Join(linkFile(getPartPath(path, index), source, part.Size), source.Close()); err != nil {
			return err
		}
	}
	if _, err := writeFile(filepath.Join(path, manifestName), bytes.NewReader(encodeManifest(parts)), nil); err != nil {
		return err
	}
	return errors.Join(syncDirectory(path), syncDirectory(filepath.Dir(path)))
}

// linkFile copies source only if it cannot link it: it has been removed, it has too many links, or the file
// system has none.
func linkFile(path string, source *os.File, size uint64) error {
	if os.Link(source.Name(), path) == nil {
		return nil
	}
	// New checksums would certify damaged bytes.
	copiedSize, err := writeFile(path, io.NewSectionReader(source, 0, int64(size)), func() *fileChecksums { return readChecksums(source, size) })
	if err != nil {
		return err
	}
	return checkSize(source, copiedSize, size)
}

// writeFile calls getChecksums, unless it is nil, after the end of content.
func writeFile(path string, content io.Reader, getChecksums func() *fileChecksums) (uint64, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
	if err != nil {
		return 0, err
	}
	size, err := copyBytes(file, content)
	if err == nil && getChecksums != nil {
		err = writeChecksums(file, getChecksums())
	}
	if err == nil {
		err = file.Sync()
	}
	return uint64(size), errors.Join(err, file.Close())
}

// Remove durably deletes blobs. A missing blob is a success. It keeps those with parts that are open, and
// returns their IDs.
func (s *Store) Remove(ids ...ID) (openIDs []ID, err error) {
	directories := map[string]bool{}
	for _, id := range ids {
		path := s.getPath(id)
		if err = syscall.Unlink(path); errors.Is(err, syscall.EISDIR) {
			err = removeParts(path)
		}
		switch {
		case errors.Is(err, syscall.EWOULDBLOCK):
			openIDs = append(openIDs, id)
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return nil, &fs.PathError{Op: "remove", Path: path, Err: err}
		}
		directories[filepath.Dir(path)] = true
	}
	for directory := range directories {
		if err := syncDirectory(directory); err != nil {
			return nil, err
		}
	}
	return openIDs, nil
}

func removeParts(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := lockFile(directory, syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return err
	}
	if err := os.Remove(filepath.Join(path, manifestName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.RemoveAll(path)
}
