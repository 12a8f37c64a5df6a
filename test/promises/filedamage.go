package promises

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// filePatterns gives each kind of file in a store's directory the same chance of damage.
var filePatterns = []string{"IDENTITY", "data-*[0-9a-f]/log/*", "data-*[0-9a-f]/state/*.table", "data-*[0-9a-f]/state/*"}

// damageFile removes, truncates, corrupts or rolls back one file of a stopped store whose disk was saved.
func (i *injector) damageFile(name string) error {
	directory := i.findNode(name).DataDirectory
	var paths []string
	for len(paths) == 0 {
		paths, _ = fs.Glob(os.DirFS(directory), pickElement(i.random, filePatterns)) // the patterns are valid
	}
	relativePath := pickElement(i.random, paths)
	path := filepath.Join(directory, relativePath)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	usedLength := len(bytes.TrimRight(content, "\x00")) // A log segment ends with preallocated space.
	kind := pickElement(i.random, []string{"remove", "truncate", "flip a bit of", "roll back"})
	i.logAction("%s %s on %s", kind, relativePath, name)
	switch {
	case kind == "remove" || usedLength == 0:
		return os.Remove(path)
	case kind == "truncate":
		content = content[:i.random.IntN(usedLength)]
	case kind == "roll back":
		content, err = os.ReadFile(filepath.Join(i.report.directory, "cluster", "saved", name, relativePath))
		if errors.Is(err, fs.ErrNotExist) {
			return os.Remove(path)
		}
	default:
		content[i.random.IntN(usedLength)] ^= 1 << i.random.IntN(8)
	}
	return errors.Join(err, os.WriteFile(path, content, 0o600))
}
