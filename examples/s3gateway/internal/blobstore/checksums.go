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
// checksum is 4 little-endian bytes: the sum of the CRC-32C of each chunk, times 1, 3, 5 and so on.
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

// readChecksums returns nil unless file has an attribute that fits its size.
func readChecksums(file *os.File, size uint64) []byte {
	checksums := make([]byte, checksumBytes*divideRoundingUp(size, getBlockBytes(size)))
	if length, err := unix.Fgetxattr(int(file.Fd()), checksumAttribute, checksums); err != nil || length != len(checksums) {
		return nil
	}
	return checksums
}

// writeChecksums does nothing on a file system without extended attributes.
func writeChecksums(file *os.File, checksums []byte) error {
	if len(checksums) == 0 {
		return nil
	}
	if err := unix.Fsetxattr(int(file.Fd()), checksumAttribute, checksums, 0); !errors.Is(err, unix.ENOTSUP) {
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

// loadChecksums returns those of file, which is the blob's only file or its part with partIndex. A file of an earlier
// release has none, and neither has one that was copied without its attributes.
func (b *Blob) loadChecksums(file *os.File, partIndex int, size uint64) ([]byte, error) {
	if checksums := readChecksums(file, size); checksums != nil {
		return checksums, nil
	}
	if b.computedChecksums == nil {
		computed, err, _ := b.store.checksumComputations.Do(b.file.Name(), func() (any, error) { return b.computeChecksums() })
		if err != nil {
			return nil, err
		}
		b.computedChecksums = computed.([][]byte)
	}
	return b.computedChecksums[partIndex], nil
}

// computeChecksums reads the whole blob, verifies it with ExpectedMD5, and stores and returns the checksums of each file.
func (b *Blob) computeChecksums() ([][]byte, error) {
	checksums, sums := make([][]byte, max(1, len(b.Parts))), make([][]byte, max(1, len(b.Parts)))
	if err := b.visitFiles(func(index int, file *os.File, size uint64) error {
		fileDigest, blockDigest := md5.New(), &chunkDigest{}
		err := hashRange(io.MultiWriter(fileDigest, blockDigest), file, 0, size)
		sums[index], checksums[index] = fileDigest.Sum(nil), blockDigest.encodeChecksums(size)
		return err
	}); err != nil {
		return nil, err
	}
	actualMD5 := sums[0]
	if b.Parts != nil {
		actualMD5 = new(md5.Sum(slices.Concat(sums...)))[:]
	}
	if b.ExpectedMD5 != nil && !bytes.Equal(actualMD5, b.ExpectedMD5) {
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
