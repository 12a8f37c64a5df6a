package lsm

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

// A file list keeps the files of an ingestion across a boot. It has the name of the first file with
// fileListSuffix, and holds a label, the metadata of the files, and a checksum.
const fileListSuffix = ".staged"

func (i *ingestion) GetSpan() storage.Span {
	files := i.staged.files
	return storage.Span{Start: files[0].span.Start, End: files[len(files)-1].span.End}
}

func (i *ingestion) Persist(label []byte) error {
	if len(i.staged.files) == 0 {
		return errors.New("an ingestion without records cannot be persisted")
	}
	content := protowire.AppendBytes(nil, label)
	for _, f := range i.staged.files {
		content = f.Append(content)
	}
	directory := i.engine.treeWriter.manifest.directory
	i.fileListName = table.FormatName(i.staged.files[0].Number) + fileListSuffix
	output, err := directory.fs.Create(directory.getPath(i.fileListName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = output.Write(binary.BigEndian.AppendUint64(content, xxh3.Hash(content)))
	return errors.Join(err, output.Sync(), output.Close(), directory.sync())
}

// removeFileList ignores a failure, because a boot ignores a list whose files are installed or missing.
func (i *ingestion) removeFileList() {
	if directory := i.engine.treeWriter.manifest.directory; i.fileListName != "" {
		_ = directory.fs.Remove(directory.getPath(i.fileListName))
		i.fileListName = ""
	}
}

// TakePersistedIngestions implements storage.Engine.
func (e *Engine) TakePersistedIngestions() []storage.PersistedIngestion {
	e.treeWriter.mutex.Lock()
	defer e.treeWriter.mutex.Unlock()
	persisted := e.persistedIngestions
	e.persistedIngestions = nil
	return persisted
}

// loadPersistedIngestions reads the file lists among the sorted names. isUsed has the installed files,
// and gets the valid lists and their files.
func (e *Engine) loadPersistedIngestions(names []string, isUsed map[string]bool) error {
	isUnavailable := func(metadata table.Metadata) bool {
		name := table.FormatName(metadata.Number)
		_, exists := slices.BinarySearch(names, name)
		return !exists || isUsed[name]
	}
	for _, name := range names {
		if !strings.HasSuffix(name, fileListSuffix) {
			continue
		}
		content, err := readFile(e.options.FS, e.treeWriter.manifest.getPath(name))
		if err != nil {
			return fmt.Errorf("read the list of staged files: %w", err)
		}
		label, files := decodeFileList(content)
		if len(files) == 0 || slices.ContainsFunc(files, isUnavailable) {
			continue
		}
		i := &ingestion{engine: e, staged: &fileSeries{engine: e}, fileListName: name}
		isUsed[name] = true
		for _, metadata := range files {
			i.staged.files = append(i.staged.files, newFile(e.files.OpenFile(metadata)))
			isUsed[table.FormatName(metadata.Number)] = true
			// The manifest records the next number only when the tree changes.
			e.treeWriter.nextFileNumber.Store(max(e.treeWriter.nextFileNumber.Load(), metadata.Number+1))
		}
		e.persistedIngestions = append(e.persistedIngestions, storage.PersistedIngestion{Ingestion: i, Label: label})
	}
	return nil
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	input, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(input)
	return content, errors.Join(err, input.Close())
}

// decodeFileList returns no files if content is incomplete or damaged.
func decodeFileList(content []byte) (label []byte, files []table.Metadata) {
	content, isValid := trimChecksum(content)
	label, labelBytes := protowire.ConsumeBytes(content)
	if !isValid || labelBytes < 0 {
		return nil, nil
	}
	for content = content[labelBytes:]; len(content) > 0; {
		metadata, rest, err := table.DecodeMetadata(content)
		if err != nil {
			return nil, nil
		}
		files, content = append(files, metadata), rest
	}
	return label, files
}
