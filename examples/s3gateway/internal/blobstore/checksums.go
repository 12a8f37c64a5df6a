package blobstore

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Each file has a checksum for each of its blocks, so that a read of any range can be verified. They are in an
// extended attribute, which hard links share and earlier releases ignore. A block is a run of chunks, and its
// checksum is 4 little-endian bytes: the sum of the CRC-32C of each chunk, times 1, 3, 5 and so on. The file's MD5 precedes
// the checksums and ties them to the caller's record. The CRC-32C of both follows, and shows damage to the attribute.
const (
	checksumAttribute = "user.s3gateway.checksums"
	checksumBytes     = 4
	chunkBytes        = 64 << 10
	// maxBlockCount keeps the attribute within the 4 KiB that ext4 has for those of a file.
	maxBlockCount = 512
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func divideRoundingUp(dividend, divisor uint64) uint64 { return (dividend + divisor - 1) / divisor }

// getBlockBytes returns the size of each block of a file but the last.
func getBlockBytes(fileSize uint64) uint64 {
	return max(1, divideRoundingUp(fileSize, maxBlockCount*chunkBytes)) * chunkBytes
}

// chunkDigest has the CRC-32C of each chunk of its input. So it needs the size of a block only at the end.
type chunkDigest struct {
	crcs []uint32
	size uint64
}

func (d *chunkDigest) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if d.size%chunkBytes == 0 {
			d.crcs = append(d.crcs, 0)
		}
		length, crc := min(uint64(len(rest)), chunkBytes-d.size%chunkBytes), &d.crcs[len(d.crcs)-1]
		*crc, d.size, rest = crc32.Update(*crc, castagnoliTable, rest[:length]), d.size+length, rest[length:]
	}
	return len(data), nil
}

// encodeChecksums returns the checksums of the input's blocks. The input starts at a block of a file with fileSize bytes.
func (d *chunkDigest) encodeChecksums(fileSize uint64) (encoded []byte) {
	for crcs := range slices.Chunk(d.crcs, int(getBlockBytes(fileSize)/chunkBytes)) {
		var sum uint32
		for index, crc := range crcs {
			sum += crc * uint32(2*index+1)
		}
		encoded = binary.LittleEndian.AppendUint32(encoded, sum)
	}
	return encoded
}

// fileChecksums is the content of a file's attribute.
type fileChecksums struct{ fileMD5, blocks []byte }

func (c *fileChecksums) encode() []byte {
	encoded := slices.Concat(c.fileMD5, c.blocks)
	return binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
}

// readChecksums returns nil unless file has an intact attribute that fits its size.
func readChecksums(file *os.File, size uint64) *fileChecksums {
	encoded := make([]byte, md5.Size+checksumBytes*divideRoundingUp(size, getBlockBytes(size))+crc32.Size)
	length, err := unix.Fgetxattr(int(file.Fd()), checksumAttribute, encoded)
	checksums := &fileChecksums{encoded[:md5.Size], encoded[md5.Size : len(encoded)-crc32.Size]}
	if err != nil || !bytes.Equal(encoded[:length], checksums.encode()) {
		return nil
	}
	return checksums
}

// writeChecksums does nothing if checksums is nil, or on a file system without extended attributes.
func writeChecksums(file *os.File, checksums *fileChecksums) error {
	if checksums == nil {
		return nil
	}
	if err := unix.Fsetxattr(int(file.Fd()), checksumAttribute, checksums.encode(), 0); !errors.Is(err, unix.ENOTSUP) {
		return os.NewSyscallError("fsetxattr "+file.Name(), err)
	}
	return nil
}

// hashRange fails unless file has all bytes from start to end.
func hashRange(digest io.Writer, file *os.File, start, end uint64) error {
	count, err := copyBytes(digest, io.NewSectionReader(file, int64(start), int64(end-start)))
	if err != nil {
		return err
	}
	return checkSize(file, start+uint64(count), end)
}

// verifyBlocks verifies the blocks that have the bytes from start to end, and returns where the last one ends.
func verifyBlocks(file *os.File, size uint64, checksums []byte, start, end uint64) (verifiedEnd uint64, err error) {
	blockBytes := getBlockBytes(size)
	firstBlock, endBlock := start/blockBytes, divideRoundingUp(end, blockBytes)
	start, end = firstBlock*blockBytes, min(endBlock*blockBytes, size)
	var digest chunkDigest
	if err := hashRange(&digest, file, start, end); err != nil {
		return 0, err
	}
	if !bytes.Equal(digest.encodeChecksums(size), checksums[firstBlock*checksumBytes:endBlock*checksumBytes]) {
		return 0, fmt.Errorf("blob %s is %w: the bytes from %d to %d do not match their checksums", file.Name(), ErrDamaged, start, end)
	}
	return end, nil
}

// loadChecksums returns those of the blocks of file, which is the blob's only file or its part with partIndex. It
// computes them if the attribute is damaged, belongs to other bytes or is missing, as in a file of an earlier release.
func (b *Blob) loadChecksums(file *os.File, partIndex int, size uint64) ([]byte, error) {
	if b.computedChecksums == nil {
		if checksums := readChecksums(file, size); checksums != nil && b.isExpectedFile(partIndex, checksums.fileMD5) {
			return checksums.blocks, nil
		}
		computed, err, _ := b.store.checksumComputations.Do(b.file.Name(), func() (any, error) { return b.computeChecksums() })
		if err != nil {
			return nil, err
		}
		b.computedChecksums = computed.([]*fileChecksums)
	}
	return b.computedChecksums[partIndex].blocks, nil
}

// isExpectedFile reports whether ExpectedMD5 proves that the file with partIndex must have fileMD5.
func (b *Blob) isExpectedFile(partIndex int, fileMD5 []byte) bool {
	if b.ExpectedMD5 == nil || b.Parts == nil {
		return b.ExpectedMD5 == nil || bytes.Equal(fileMD5, b.ExpectedMD5)
	}
	sums := b.store.partSums.get(b.ExpectedMD5)
	if len(sums) != md5.Size*len(b.Parts) {
		sums = make([]byte, md5.Size*len(b.Parts))
		if err := b.visitFiles(func(index int, file *os.File, size uint64) error {
			if checksums := readChecksums(file, size); checksums != nil {
				copy(sums[md5.Size*index:], checksums.fileMD5)
			}
			return nil
		}); err != nil || !bytes.Equal(b.combineSums(sums), b.ExpectedMD5) {
			return false
		}
		b.store.partSums.add(b.ExpectedMD5, sums)
	}
	return bytes.Equal(fileMD5, sums[md5.Size*partIndex:][:md5.Size])
}

// combineSums takes the MD5s of all files of the blob, and returns what ExpectedMD5 must equal.
func (b *Blob) combineSums(sums []byte) []byte {
	if b.Parts == nil {
		return sums
	}
	return new(md5.Sum(sums))[:]
}

// computeChecksums reads the whole blob, verifies it with ExpectedMD5, and stores and returns the checksums of each file.
func (b *Blob) computeChecksums() ([]*fileChecksums, error) {
	checksums := make([]*fileChecksums, max(1, len(b.Parts)))
	sums := make([]byte, md5.Size*len(checksums))
	if err := b.visitFiles(func(index int, file *os.File, size uint64) error {
		fileDigest, blockDigest := md5.New(), &chunkDigest{}
		err := hashRange(io.MultiWriter(fileDigest, blockDigest), file, 0, size)
		checksums[index] = &fileChecksums{fileDigest.Sum(nil), blockDigest.encodeChecksums(size)}
		copy(sums[md5.Size*index:], checksums[index].fileMD5)
		return err
	}); err != nil {
		return nil, err
	}
	if actualMD5 := b.combineSums(sums); b.ExpectedMD5 != nil && !bytes.Equal(actualMD5, b.ExpectedMD5) {
		return nil, fmt.Errorf("blob %s is %w: its MD5 is %x, expected %x", b.file.Name(), ErrDamaged, actualMD5, b.ExpectedMD5)
	}
	if err := b.visitFiles(func(index int, file *os.File, _ uint64) error { return writeChecksums(file, checksums[index]) }); err != nil {
		slog.Warn("could not store the checksums of a blob; the next read computes them again", "error", err)
	}
	return checksums, nil
}

// visitFiles visits the blob's only file, or several of its parts at once.
func (b *Blob) visitFiles(visit func(index int, file *os.File, size uint64) error) error {
	if b.Parts == nil {
		return visit(0, b.file, b.size)
	}
	var visits errgroup.Group
	visits.SetLimit(runtime.GOMAXPROCS(0))
	for index, part := range b.Parts {
		visits.Go(func() error {
			file, err := openFile(getPartPath(b.file.Name(), index), part.Size)
			if err != nil {
				return err
			}
			return errors.Join(visit(index, file, part.Size), file.Close())
		})
	}
	return visits.Wait()
}
