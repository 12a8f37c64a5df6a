package upgrade

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/storage"
)

const (
	// spareBytes leaves space for the Raft log and the first flush after the conversion.
	spareBytes = 64 << 20
	// marginDivisor covers the file system's metadata, and other file sizes in a store with less memory.
	marginDivisor = 32
)

// CheckSpace returns an error if a store's data directory needs a conversion for which its disk lacks
// the space. It changes nothing, and must precede member.OpenIdentity, after which the earlier release
// refuses the directory.
//
// The converted state may be much smaller or larger than the original, because the two formats compress
// and pad differently. So the check converts all records, and discards the result.
func CheckSpace(fs vfs.FS, dataDirectory string) error {
	names, err := fs.List(dataDirectory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	for _, name := range names {
		if isQuarantined := strings.Contains(name, "."); member.IsDataDirectoryName(name) && !isQuarantined {
			if err := checkStateSpace(fs, fs.PathJoin(dataDirectory, name, StateDirectoryName)); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkStateSpace(fs vfs.FS, directory string) error {
	if isOld, err := isPebbleDirectory(fs, directory); err != nil || !isOld {
		return err
	}
	usage, err := fs.GetDiskUsage(directory)
	if err != nil {
		return nil //nolint:nilerr // Some file systems do not report their space. The conversion then waits for it.
	}
	convertedBytes, convertedErr := measureConversion(fs, directory)
	if errors.Is(convertedErr, storage.ErrCorrupt) {
		convertedErr = nil // The conversion ends at the same record, and the store then rebuilds its replicas.
	}
	interruptedBytes, interruptedErr := measureFiles(fs, directory+convertedSuffix)
	if err := errors.Join(convertedErr, interruptedErr); err != nil {
		return err
	}
	neededBytes, availableBytes := convertedBytes+convertedBytes/marginDivisor+spareBytes, usage.AvailBytes+interruptedBytes
	if availableBytes >= neededBytes {
		return nil
	}
	roundUp := func(byteCount uint64) uint64 { return (byteCount + 1<<20 - 1) >> 20 }
	return fmt.Errorf("converting %s from disk format 1 needs %d MiB of free disk space, and there are %d MiB: free %d MiB and start again; nothing was changed",
		directory, roundUp(neededBytes), availableBytes>>20, roundUp(neededBytes-availableBytes))
}

// measureFiles returns the size of the files at or below path, which may be missing.
func measureFiles(fs vfs.FS, path string) (byteCount uint64, err error) {
	info, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	if !info.IsDir() {
		return uint64(info.Size()), nil
	}
	names, err := fs.List(path)
	for _, name := range names {
		childBytes, childErr := measureFiles(fs, fs.PathJoin(path, name))
		byteCount, err = byteCount+childBytes, errors.Join(err, childErr)
	}
	return byteCount, err
}
