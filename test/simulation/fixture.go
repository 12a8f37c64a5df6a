package simulation

import (
	"io/fs"
	"path"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadFixtureDisks returns the disks in the directories of archive, by node name.
func ReadFixtureDisks(archive fs.FS) (map[string]*vfs.MemFS, error) {
	images := map[string]*vfs.MemFS{}
	err := fs.WalkDir(archive, ".", func(entryPath string, entry fs.DirEntry, err error) error {
		name, filePath, isOfNode := strings.Cut(entryPath, "/")
		if err != nil || !isOfNode {
			return err
		}
		if images[name] == nil {
			images[name] = vfs.NewCrashableMem()
		}
		image, filePath := images[name], "/"+filePath
		if entry.IsDir() {
			if err := image.MkdirAll(filePath, 0o750); err != nil {
				return err
			}
			return syncPath(image, path.Dir(filePath))
		}
		content, err := fs.ReadFile(archive, entryPath)
		if err != nil {
			return err
		}
		return writeFile(image, filePath, content)
	})
	return images, err
}
