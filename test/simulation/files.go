package simulation

import (
	"errors"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FileDamage durably changes the file or directory with the given path.
type FileDamage func(fs vfs.FS, filePath string) error

// LoseFile removes a file or directory.
func LoseFile(fs vfs.FS, filePath string) error {
	return errors.Join(fs.RemoveAll(filePath), syncPath(fs, path.Dir(filePath)))
}

// TruncateFile keeps the given fraction of a file, which is below 1. It ignores a directory.
func TruncateFile(fraction float64) FileDamage {
	return func(fs vfs.FS, filePath string) error {
		content, err := readContent(fs, filePath)
		if len(content) == 0 {
			return err
		}
		return writeFile(fs, filePath, content[:int(fraction*float64(len(content)))])
	}
}

// FlipBit inverts the bit at the given fraction of a file, which is below 1. It ignores a directory.
func FlipBit(fraction float64) FileDamage {
	return func(fs vfs.FS, filePath string) error {
		content, err := readContent(fs, filePath)
		if len(content) == 0 {
			return err
		}
		file, err := fs.OpenReadWrite(filePath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		bitIndex := int(fraction * float64(8*len(content)))
		_, err = file.WriteAt([]byte{content[bitIndex/8] ^ 1<<(bitIndex%8)}, int64(bitIndex/8))
		return errors.Join(err, file.Sync(), file.Close())
	}
}

// RollBackFile replaces a file or directory by its copy in image, or removes it if image has none.
func RollBackFile(image vfs.FS) FileDamage {
	return func(fs vfs.FS, filePath string) error {
		if err := LoseFile(fs, filePath); err != nil {
			return err
		}
		if _, err := vfs.Clone(image, fs, filePath, filePath, vfs.CloneSync); err != nil {
			return err
		}
		return syncPath(fs, path.Dir(filePath))
	}
}

// DamageFile damages a file of a node that runs or is stopped.
func (n *Node) DamageFile(filePath string, damage FileDamage) {
	n.logger.Info("simulation: damage a file", "path", filePath)
	n.damagedID, n.isDiskAltered = n.GetID(), true
	if err := damage(n.disk.memory, filePath); err != nil {
		n.cluster.Failf("damage %s of %s: %w", filePath, n.Name, err)
	}
}

// hasDamagedFile reports whether the node has kept its ID since a file was damaged. It may find the
// damage at any later time.
func (n *Node) hasDamagedFile() bool { return n.damagedID != 0 && n.damagedID == n.GetID() }

// ListFiles returns the sorted paths of the files and directories in the node's data directory.
//
// It omits quarantined data, and the files that only some kinds of crash would keep.
func (n *Node) ListFiles() []string {
	paths, err := listTree(n.SaveDisk(), dataDirectory)
	if err != nil {
		n.cluster.Failf("list the files of %s: %w", n.Name, err)
	}
	return slices.DeleteFunc(paths, func(filePath string) bool {
		_, err := n.disk.memory.Stat(filePath)
		return err != nil || strings.Contains(filePath, ".quarantined")
	})
}

func listTree(fs vfs.FS, root string) (paths []string, err error) {
	if info, err := fs.Stat(root); err != nil || !info.IsDir() {
		return nil, nil // a file, or a wiped disk
	}
	names, err := fs.List(root)
	for _, name := range slices.Sorted(slices.Values(names)) {
		descendants, childErr := listTree(fs, path.Join(root, name))
		paths, err = append(append(paths, path.Join(root, name)), descendants...), errors.Join(err, childErr)
	}
	return paths, err
}

// readContent returns nil for a directory.
func readContent(fs vfs.FS, filePath string) ([]byte, error) {
	if info, err := fs.Stat(filePath); err != nil || info.IsDir() {
		return nil, err
	}
	file, err := fs.Open(filePath)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

func writeFile(fs vfs.FS, filePath string, content []byte) error {
	file, err := fs.Create(filePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close(), syncPath(fs, path.Dir(filePath)))
}

func syncPath(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
