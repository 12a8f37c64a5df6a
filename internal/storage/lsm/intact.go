package lsm

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

// TableFile is a table file in the directory of an engine.
type TableFile struct {
	Path string
	// Metadata is nil unless a readable manifest lists the file.
	Metadata *table.Metadata
}

// ListTableFiles returns the table files in directory, which may be missing or damaged. It changes nothing.
func ListTableFiles(fileSystem vfs.FS, directory string) (files []TableFile, _ error) {
	names, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	listed := map[string]*table.Metadata{}
	if name, exists := findManifest(names); exists {
		if content, err := readManifest(fileSystem, directory, name); err == nil {
			content.buildTree(func(metadata table.Metadata) *file {
				listed[table.FormatName(metadata.Number)] = &metadata
				return &file{File: &table.File{Metadata: metadata}}
			})
		} else if !errors.Is(err, storage.ErrCorrupt) {
			return nil, err
		}
	}
	for _, name := range names {
		if isDataFile(name) {
			files = append(files, TableFile{fileSystem.PathJoin(directory, name), listed[name]})
		}
	}
	return files, nil
}
