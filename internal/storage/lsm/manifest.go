package lsm

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/storage"
)

const (
	manifestPrefix        = "TREE-"
	manifestNameFormat    = manifestPrefix + "%06d-%d"
	temporaryManifestName = manifestPrefix + "new"
)

// errUnknownOutcome marks a change of the manifest that a crash may keep or lose. The engine can
// then delete neither the files of the old tree nor those of the new one, so it fails.
var errUnknownOutcome = errors.New("the manifest is in an unknown state")

// manifestName names the manifest together with the length of its committed records. A rename commits
// a record, so a truncated manifest differs from one with a torn write at its end.
type manifestName struct {
	generation uint64
	length     int64
}

func (n manifestName) String() string { return fmt.Sprintf(manifestNameFormat, n.generation, n.length) }

// findManifest returns the newest manifest in names. A crash can leave older ones too.
func findManifest(names []string) (newest manifestName, exists bool) {
	for _, text := range names {
		var name manifestName
		if !strings.HasPrefix(text, manifestPrefix) {
			continue
		}
		if _, err := fmt.Sscanf(text, manifestPrefix+"%d-%d", &name.generation, &name.length); err != nil || name.String() != text {
			continue
		}
		if cmp.Or(cmp.Compare(name.generation, newest.generation), cmp.Compare(name.length, newest.length)) > 0 {
			newest, exists = name, true
		}
	}
	return newest, exists
}

func readManifest(fs vfs.FS, directory string, name manifestName) (*manifestContent, error) {
	path := fs.PathJoin(directory, name.String())
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() < name.length {
		return nil, fmt.Errorf("%w: %s has only %d bytes", storage.ErrCorrupt, path, info.Size())
	}
	data := make([]byte, name.length)
	if _, err := io.ReadFull(file, data); err != nil {
		return nil, err
	}
	content, err := replayRecords(data, name.generation)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", storage.ErrCorrupt, path, err)
	}
	return content, nil
}

// manifest makes trees durable. It is a log whose first record has a whole tree.
type manifest struct {
	*directory
	// slackBytes is by how much the log may exceed twice its first record.
	slackBytes int64
	name       manifestName
	checksum   uint64
	// snapshotBytes is the size of the first record, or 0 if the next change must start a generation.
	snapshotBytes int64
}

// commit replaces previous, the durable tree, by next. After an error that does not wrap
// errUnknownOutcome, previous is still the durable one.
func (m *manifest) commit(previous, next tree, nextFileNumber uint64) error {
	if m.snapshotBytes == 0 || m.name.length > 2*m.snapshotBytes+m.slackBytes {
		return m.startGeneration(next, nextFileNumber)
	}
	record, checksum := appendRecord(nil, m.checksum, previous, next, nextFileNumber)
	file, err := m.fs.OpenReadWrite(m.getPath(m.name.String()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := m.writeRecord(file, record, m.name.length); err != nil {
		return err
	}
	return m.publish(m.name.String(), manifestName{m.name.generation, m.name.length + int64(len(record))}, checksum)
}

func (m *manifest) startGeneration(t tree, nextFileNumber uint64) error {
	previous := m.name
	record, checksum := appendRecord(nil, previous.generation+1, nil, t, nextFileNumber)
	file, err := m.fs.Create(m.getPath(temporaryManifestName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := m.writeRecord(file, record, 0); err != nil {
		return err
	}
	if err := m.publish(temporaryManifestName, manifestName{previous.generation + 1, int64(len(record))}, checksum); err != nil {
		return err
	}
	if m.snapshotBytes = m.name.length; previous.generation > 0 {
		_ = m.fs.Remove(m.getPath(previous.String())) // or the next boot removes it
	}
	return nil
}

// writeRecord closes file.
func (m *manifest) writeRecord(file vfs.File, record []byte, offset int64) error {
	_, err := file.WriteAt(record, offset)
	if err == nil {
		if err = file.Sync(); err != nil {
			m.snapshotBytes = 0 // The kernel may have discarded the file's dirty pages.
		}
	}
	return errors.Join(err, file.Close())
}

func (m *manifest) publish(currentName string, name manifestName, checksum uint64) error {
	// The names of the new data files must be durable before the name that refers to them.
	if err := m.sync(); err != nil {
		return err
	}
	if err := m.fs.Rename(m.getPath(currentName), m.getPath(name.String())); err != nil {
		return err
	}
	if err := m.sync(); err != nil {
		return fmt.Errorf("%w: %s", errUnknownOutcome, err.Error()) // Exhaustion is not repeatable here.
	}
	m.name, m.checksum = name, checksum
	return nil
}
