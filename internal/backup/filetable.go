package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"os"
	"path"
	"slices"
	"sort"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
)

// A fileEntry has the backup number and the checksum of a file, which are its key, then its size and a mark.
type fileEntry [fileKeyBytes + 9]byte

const fileKeyBytes, markOffset = 20, 28

// maxRunLength entries take 7 MiB.
const maxRunLength = 1 << 18

// fileTable is a listing of the data directory, which has a hundred million files in a large fleet. All but the last
// entries are in sorted runs in a temporary file. Lookups are safe for concurrent use.
type fileTable struct {
	entries []fileEntry
	// spilled is nil, or has a run of runLength entries for each element of runBounds, which has the run's first and last one.
	spilled   *os.File
	runBounds [][2]fileEntry
	runLength int
	// temporaryNames are those of interrupted writes.
	temporaryNames []string
}

func compareEntries(a, b fileEntry) int { return bytes.Compare(a[:fileKeyBytes], b[:fileKeyBytes]) }

func (e *fileEntry) getName() string {
	return formatName(dataDirectory, binary.BigEndian.Uint32(e[:]), e[4:fileKeyBytes])
}

// listDataFiles returns a table that the caller must close.
func listDataFiles(ctx context.Context, files repository.Repository) (*fileTable, error) {
	t := &fileTable{runLength: maxRunLength}
	if err := repository.VisitFiles(ctx, files, dataDirectory, t.addFile); err != nil {
		t.close()
		return nil, err
	}
	slices.SortFunc(t.entries, compareEntries)
	return t, nil
}

func (t *fileTable) close() {
	if t != nil && t.spilled != nil {
		t.spilled.Close()
	}
}

func (t *fileTable) addFile(name string, size int64) (err error) {
	number, suffix := parseName(name)
	if number == 0 {
		return nil
	} else if suffix != "" {
		t.temporaryNames = append(t.temporaryNames, name)
		return nil
	}
	var entry fileEntry
	binary.BigEndian.PutUint32(entry[:], number)
	_, _ = hex.Decode(entry[4:fileKeyBytes], []byte(path.Base(name))) // parseName has checked it.
	binary.BigEndian.PutUint64(entry[fileKeyBytes:], uint64(size))
	if t.entries = append(t.entries, entry); len(t.entries) < t.runLength {
		return nil
	}
	if t.spilled == nil {
		if t.spilled, err = os.CreateTemp("", "zephyr-listing-"); err != nil {
			return err
		}
		_ = os.Remove(t.spilled.Name()) // At worst, the file stays.
	}
	slices.SortFunc(t.entries, compareEntries)
	run := make([]byte, 0, len(t.entries)*len(entry))
	for index := range t.entries {
		run = append(run, t.entries[index][:]...)
	}
	t.runBounds, t.entries = append(t.runBounds, [2]fileEntry{t.entries[0], t.entries[t.runLength-1]}), t.entries[:0]
	_, err = t.spilled.Write(run)
	return err
}

// findFile returns the size of file, or -1 if it is missing. With marks, it also marks the file.
func (t *fileTable) findFile(file *zephyrv1.BackupFile, marks bool) (size int64, err error) {
	var key, entry fileEntry
	binary.BigEndian.PutUint32(key[:], file.BackupNumber)
	copy(key[4:fileKeyBytes], file.Checksum)
	if index, exists := slices.BinarySearchFunc(t.entries, key, compareEntries); exists {
		if marks {
			t.entries[index][markOffset] = 1
		}
		return int64(binary.BigEndian.Uint64(t.entries[index][fileKeyBytes:])), nil
	}
	for runIndex, bounds := range t.runBounds {
		if compareEntries(key, bounds[0]) < 0 || compareEntries(key, bounds[1]) > 0 {
			continue
		}
		var offset int64
		readEntry := func(index int) int {
			if offset = int64(runIndex*t.runLength+index) * int64(len(entry)); err == nil {
				_, err = t.spilled.ReadAt(entry[:], offset)
			}
			return compareEntries(entry, key)
		}
		index := sort.Search(t.runLength-1, func(index int) bool { return readEntry(index) >= 0 })
		if isFound := readEntry(index) == 0; err != nil {
			return 0, err
		} else if isFound {
			if marks {
				_, err = t.spilled.WriteAt([]byte{1}, offset+markOffset)
			}
			return int64(binary.BigEndian.Uint64(entry[fileKeyBytes:])), err
		}
	}
	return -1, nil
}

// checkFiles returns an error unless each of files is listed with its size.
func (t *fileTable) checkFiles(files ...*zephyrv1.BackupFile) error {
	for _, file := range files {
		switch size, err := t.findFile(file, false); {
		case err != nil:
			return err
		case size < 0:
			return fmt.Errorf("backup file %s is missing", getFileName(file))
		case uint64(size) != file.Size:
			return fmt.Errorf("backup file %s has %d bytes, expected %d", getFileName(file), size, file.Size)
		}
	}
	return nil
}

func (t *fileTable) lacksFiles(part *zephyrv1.BackupPart) bool {
	return t.checkFiles(ListFiles(part)...) != nil
}

// visitUnmarked calls visit with the name of each file that findFile has not marked, until that fails.
func (t *fileTable) visitUnmarked(visit func(name string) error) (err error) {
	for _, name := range t.temporaryNames {
		if err := visit(name); err != nil {
			return err
		}
	}
	spilledCount := len(t.runBounds) * t.runLength
	for index := 0; index < spilledCount+len(t.entries) && err == nil; index++ {
		var entry fileEntry
		if index >= spilledCount {
			entry = t.entries[index-spilledCount]
		} else {
			_, err = t.spilled.ReadAt(entry[:], int64(index)*int64(len(entry)))
		}
		if err == nil && entry[markOffset] == 0 {
			err = visit(entry.getName())
		}
	}
	return err
}
