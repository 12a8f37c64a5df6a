package raftlog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	formatVersion     = 1
	segmentNameFormat = "%016x-%016x.v%d"
	freeSuffix        = ".free"
	// maxFreeFiles bounds the released files that are kept for reuse.
	maxFreeFiles = 2
)

// segmentID is stored in the segment's file name. Numbers are consecutive and start at 1.
type segmentID struct {
	number uint64
	salt   uint64
}

func (id segmentID) getFileName() string {
	return fmt.Sprintf(segmentNameFormat, id.number, id.salt, formatVersion)
}

// segmentDirectory creates, lists and recycles segment files. It is safe for concurrent use.
type segmentDirectory struct {
	fs   vfs.FS
	path string

	// mutex guards freeNames and is never held during I/O.
	mutex     sync.Mutex
	freeNames []string
}

// openDirectory creates path if necessary and returns its segments in ascending order.
func openDirectory(fs vfs.FS, path string) (*segmentDirectory, []segmentID, error) {
	if err := createDirectory(fs, path); err != nil {
		return nil, nil, err
	}
	// A killed process may have left renames that are visible but not durable.
	if err := syncDirectory(fs, path); err != nil {
		return nil, nil, err
	}
	names, err := fs.List(path)
	if err != nil {
		return nil, nil, err
	}
	slices.Sort(names)
	directory := &segmentDirectory{fs: fs, path: path}
	var segments []segmentID
	for _, name := range names {
		if strings.HasSuffix(name, freeSuffix) {
			directory.freeNames = append(directory.freeNames, name)
			continue
		}
		var id segmentID
		var version int
		if _, err := fmt.Sscanf(name, segmentNameFormat, &id.number, &id.salt, &version); err != nil || name == Version5MarkerName {
			continue
		}
		if version != formatVersion {
			return nil, nil, fmt.Errorf("segment %s has format version %d, expected %d", name, version, formatVersion)
		}
		if name == id.getFileName() {
			segments = append(segments, id)
		}
	}
	return directory, segments, nil
}

// Version5MarkerName is an empty file in the log's directory of a store of cluster version 5. The salvage of earlier
// releases reads no identity file, and would skip the records that it does not know. It refuses this name as a segment of a later format.
const Version5MarkerName = "0-0.v5.needs-a-later-release"

// createDirectory creates path and its missing ancestors durably.
func createDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(parent); errors.Is(err, os.ErrNotExist) && parent != path {
		if err := createDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(path, 0o750); err != nil {
		return err
	}
	return syncDirectory(fs, parent)
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (d *segmentDirectory) getPath(id segmentID) string {
	return d.fs.PathJoin(d.path, id.getFileName())
}

func (d *segmentDirectory) readSegment(id segmentID, read func(*segmentReader) error) (err error) {
	file, err := d.fs.Open(d.getPath(id))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return read(&segmentReader{id: id, file: file, fileBytes: info.Size()})
}

// openSegment returns a writer that continues the segment at end.
func (d *segmentDirectory) openSegment(id segmentID, end segmentEnd) (*segmentWriter, error) {
	file, err := d.fs.OpenReadWrite(d.getPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return newSegmentWriter(id, file, end)
}

// allocateSegment names a new segment, and gives it a released file if there is one.
func (d *segmentDirectory) allocateSegment(number uint64) (segmentID, error) {
	id := segmentID{number: number, salt: rand.Uint64()}
	if name, exists := d.takeFreeName(); exists {
		// A released file holds no data, so its loss is no damage.
		if err := d.fs.Rename(d.fs.PathJoin(d.path, name), d.getPath(id)); !errors.Is(err, os.ErrNotExist) {
			return id, err
		}
	}
	return id, nil
}

// createSegment durably creates an allocated segment, and returns a writer at its start.
func (d *segmentDirectory) createSegment(id segmentID) (*segmentWriter, error) {
	writer, err := d.openSegment(id, segmentEnd{})
	if err != nil {
		return nil, err
	}
	if err := syncDirectory(d.fs, d.path); err != nil {
		return nil, errors.Join(err, writer.file.Close())
	}
	return writer, nil
}

func (d *segmentDirectory) takeFreeName() (name string, exists bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.freeNames) == 0 {
		return "", false
	}
	name, d.freeNames = d.freeNames[0], d.freeNames[1:]
	return name, true
}

// releaseSegment durably removes a segment from the log.
func (d *segmentDirectory) releaseSegment(id segmentID) error {
	d.mutex.Lock()
	keepsFile := len(d.freeNames) < maxFreeFiles
	d.mutex.Unlock()
	var err error
	if keepsFile {
		err = d.fs.Rename(d.getPath(id), d.getPath(id)+freeSuffix)
	} else {
		err = d.fs.Remove(d.getPath(id))
	}
	// The file may be gone, for example after an attempt whose sync failed. Nothing needs it any more.
	if errors.Is(err, os.ErrNotExist) {
		keepsFile, err = false, nil
	}
	if err := errors.Join(err, syncDirectory(d.fs, d.path)); err != nil || !keepsFile {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A crash during an earlier release of this segment may have left both of its names.
	if name := id.getFileName() + freeSuffix; !slices.Contains(d.freeNames, name) {
		d.freeNames = append(d.freeNames, name)
	}
	return nil
}
