package lsm

import (
	"bytes"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/storage/table"
)

// fileSeries writes ascending records to files of a bounded size, each within one zone.
type fileSeries struct {
	engine  *Engine
	options table.WriterOptions
	// fileBytes grows in a series that is larger than the tree, whose size so far is totalBytes.
	fileBytes, totalBytes int64
	writtenBytes          *atomic.Int64
	// files are finished. writer, unless it is nil, is the next one.
	files  []*file
	writer *table.Writer
	// zoneEnd is the end of the writer's zone.
	zoneEnd []byte
}

func (e *Engine) newFileSeries(options table.WriterOptions, fileBytes int64, writtenBytes *atomic.Int64) *fileSeries {
	return &fileSeries{engine: e, options: options, fileBytes: fileBytes, writtenBytes: writtenBytes}
}

// isFull reports whether the current file has reached its size.
func (s *fileSeries) isFull() bool { return s.writer != nil && s.writer.GetSize() >= s.fileBytes }

// addRecord takes a nil value for a deletion.
func (s *fileSeries) addRecord(key, value []byte) error {
	if err := s.prepareWriter(key); err != nil {
		return err
	}
	return s.writer.Add(key, value, value == nil)
}

func (s *fileSeries) addPage(firstKey, encoded []byte) error {
	if err := s.prepareWriter(firstKey); err != nil {
		return err
	}
	return s.writer.AddPage(encoded)
}

func (s *fileSeries) prepareWriter(key []byte) (err error) {
	if s.writer != nil && !s.isFull() && bytes.Compare(key, s.zoneEnd) < 0 {
		return nil
	}
	if err := s.finishFile(); err != nil {
		return err
	}
	options := s.options
	zone, zoneSpan := s.engine.limits.zones.Find(key)
	s.zoneEnd, options.IsHot, options.HasPlainValues = zoneSpan.End, options.IsHot && !zone.IsCold, zone.HasPlainValues
	s.writer, err = s.engine.files.NewWriter(s.engine.treeWriter.allocateFileID(), options)
	return s.engine.damage.convertWriteError(err)
}

// finishFile syncs the current file, if there is one.
func (s *fileSeries) finishFile() error {
	if s.writer == nil {
		return nil
	}
	f, err := s.writer.Finish()
	if err != nil {
		return err
	}
	s.files, s.writer = append(s.files, newFile(f)), nil
	s.writtenBytes.Add(f.GetSize())
	s.totalBytes += f.GetSize()
	s.fileBytes = max(s.fileBytes, chooseFileBytes(s.totalBytes, 0))
	return nil
}

// abort deletes all files, after work has failed with cause, which may be nil.
func (s *fileSeries) abort(cause error) {
	if s.writer != nil {
		s.writer.Abort()
	}
	s.engine.discardFiles(s.files, cause)
	s.files, s.writer = nil, nil
}
