package lsm

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

// DumpManifest prints the runs, extents and staged files of the engine in directory, and returns the names
// of their table files. It changes nothing.
func DumpManifest(w io.Writer, fs vfs.FS, directory string) (tableNames []string, _ error) {
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	name, exists := findManifest(names)
	if !exists {
		return nil, fmt.Errorf("%w: %s has no manifest", storage.ErrNotExist, directory)
	}
	content, err := readManifest(fs, directory, name)
	if err != nil {
		return nil, err
	}
	var text strings.Builder
	fmt.Fprintf(&text, "manifest %s, next file %d\n", name, content.nextFileNumber)
	for _, r := range content.buildTree(func(metadata table.Metadata) *file { return &file{File: &table.File{Metadata: metadata}} }) {
		if r.id == baseID {
			text.WriteString("base\n")
		} else {
			fmt.Fprintf(&text, "delta run %d\n", r.id)
		}
		for _, e := range r.extents {
			tableNames = append(tableNames, table.FormatName(e.file.Number))
			part := "part of"
			if e.isWhole {
				part = "all of"
			}
			fmt.Fprintf(&text, "  [%q, %q): %s %s (%d bytes, %d records, %d deletions)\n",
				e.Start, e.End, part, table.FormatName(e.file.Number), e.file.GetSize(), e.file.RecordCount, e.file.DeletionCount)
		}
	}
	for _, name := range names {
		if !strings.HasSuffix(name, fileListSuffix) {
			continue
		}
		list, err := readFile(fs, fs.PathJoin(directory, name))
		if err != nil {
			return nil, err
		}
		label, files := decodeFileList(list)
		fmt.Fprintf(&text, "file list %s, label %x\n", name, label)
		for _, f := range files {
			tableNames = append(tableNames, table.FormatName(f.Number))
			fmt.Fprintf(&text, "  [%q, %q]: %s (%d bytes, %d records)\n", f.FirstKey, f.LastKey, table.FormatName(f.Number), f.GetSize(), f.RecordCount)
		}
	}
	_, err = io.WriteString(w, text.String())
	slices.Sort(tableNames)
	return slices.Compact(tableNames), err
}
