package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store/datadir"
)

// immutableExtensions are those of the table files of both disk formats.
var immutableExtensions = []string{".table", ".sst"}

// WorkingCopy stands in for the data of a store, which may be the last copy and so is only ever read.
// It has symbolic links to the table files, and copies of the other files.
type WorkingCopy struct {
	Directory string
	// ClusterID is 0 if it is unknown.
	ClusterID uint64
	// Damage is set if zeros stand in for unreadable blocks of a copied file.
	Damage error
	// lock keeps the store from starting. It is nil if the directory has no lock file.
	lock *os.File
}

// NewWorkingCopy creates a copy in temporaryDirectory. path is a store's data directory, or the
// subdirectory of one incarnation, such as a quarantined one.
func NewWorkingCopy(path, temporaryDirectory string) (*WorkingCopy, error) {
	source, err := findIncarnation(path)
	if err != nil {
		return nil, err
	}
	identity, _ := member.ReadIdentity(vfs.Default, filepath.Join(source, "..", member.IdentityFileName)) // The data is of use without it.
	// Quarantined data may be from an earlier cluster than the identity file.
	c := &WorkingCopy{ClusterID: cmp.Or(datadir.ReadClusterID(vfs.Default, source), identity.GetClusterId())}
	if c.lock, err = lockForReading(filepath.Dir(source)); err != nil {
		return nil, err
	}
	if c.Directory, err = os.MkdirTemp(temporaryDirectory, "zephyr-salvage-"); err == nil {
		err = c.addFiles(vfs.Default, source)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func findIncarnation(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil || member.IsDataDirectoryName(filepath.Base(path)) {
		return path, err
	}
	names, err := vfs.Default.List(path)
	names = slices.DeleteFunc(names, func(name string) bool { return !member.IsDataDirectoryName(name) })
	switch {
	case err != nil:
		return "", err
	case len(names) == 0:
		return "", fmt.Errorf("%s is not the data directory of a store", path)
	case len(names) > 1:
		return "", fmt.Errorf("%s has the data of several incarnations; name each of the subdirectories %q in turn", path, names)
	}
	return filepath.Join(path, names[0]), nil
}

// lockForReading takes a shared lock, which also works on a read-only file system.
func lockForReading(directory string) (*os.File, error) {
	file, err := os.Open(filepath.Join(directory, member.LockFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Whence: io.SeekStart}); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is locked; stop its store first: %w", directory, err), file.Close())
	}
	return file, nil
}

func (c *WorkingCopy) addFiles(disk vfs.FS, source string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		from, to := filepath.Join(source, name), filepath.Join(c.Directory, name)
		switch {
		case err != nil:
			return fmt.Errorf("read %s: %w", source, err)
		case entry.IsDir():
			return os.MkdirAll(to, 0o700)
		case slices.Contains(immutableExtensions, filepath.Ext(name)):
			return os.Symlink(from, to)
		}
		return c.copyFile(disk, from, to)
	})
}

func (c *WorkingCopy) copyFile(disk vfs.FS, from, to string) error {
	filling := &zeroFillingFS{FS: disk}
	source, err := filling.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	if _, err = io.Copy(target, io.NewSectionReader(source, 0, info.Size())); filling.hasFilledBlocks.Load() {
		c.Damage = fmt.Errorf("%s has unreadable blocks", from)
	}
	return errors.Join(err, target.Close())
}

// Close deletes the copy.
func (c *WorkingCopy) Close() error {
	if c.lock != nil {
		defer c.lock.Close()
	}
	return os.RemoveAll(c.Directory)
}
