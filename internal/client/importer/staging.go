package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/lanrat/extsort"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	sortChunkRecords = 1 << 17
	sortWorkerCount  = 4
	// objectsField is that of zephyr.v1.ImportRequest.
	objectsField = 1
)

// segment locates an encoded zephyr.v1.ImportRequest in the staging file.
type segment struct {
	offset            int64
	byteCount         int
	firstKey, lastKey []byte
	objectCount       int
	// existingCount is set by checkBuckets.
	existingCount int
}

func countObjects(segments []*segment) (count int64) {
	for _, s := range segments {
		count += int64(s.objectCount)
	}
	return count
}

// stagingFile holds the sorted input. It has no name, so a crash leaves nothing behind.
type stagingFile struct {
	file     *os.File
	segments []*segment
}

func stageInputs(ctx context.Context, inputs []Input, directory string, count *atomic.Int64) (*stagingFile, error) {
	file, err := os.CreateTemp(directory, "zephyr-import-")
	if err != nil {
		return nil, err
	}
	staged := &stagingFile{file: file}
	group, ctx := errgroup.WithContext(ctx)
	records := make(chan record, linesPerBatch)
	sorter, sorted, sortErrors := extsort.Generic(records,
		func(data []byte) (record, error) { return bytes.Clone(data), nil },
		func(r record) ([]byte, error) { return r, nil },
		func(a, b record) int { return bytes.Compare(a.getKey(), b.getKey()) },
		&extsort.Config{ChunkSize: sortChunkRecords, NumWorkers: sortWorkerCount, SortedChanBuffSize: linesPerBatch, TempFilesDir: directory})
	group.Go(func() error {
		err := parseInputs(ctx, inputs, records, count)
		if err == nil {
			close(records) // Otherwise the cancellation ends the sort.
		}
		return err
	})
	group.Go(func() error {
		sorter.Sort(ctx)
		if err := staged.writeSegments(sorted, inputs); err != nil {
			return err
		}
		return <-sortErrors
	})
	if err := errors.Join(os.Remove(file.Name()), group.Wait()); err != nil {
		staged.close()
		return nil, err
	}
	return staged, nil
}

func (f *stagingFile) writeSegments(sorted <-chan record, inputs []Input) error {
	var previous record
	var buffer []byte
	open := &segment{}
	finishSegment := func() error {
		open.byteCount, open.lastKey = len(buffer), previous.getKey()
		_, err := f.file.Write(buffer)
		f.segments, open, buffer = append(f.segments, open), &segment{offset: open.offset + int64(len(buffer))}, buffer[:0]
		return err
	}
	for next := range sorted {
		if bytes.Equal(previous.getKey(), next.getKey()) {
			return fmt.Errorf("%s: %s is also in %s", next.formatOrigin(inputs), keys.Format(next.getKey()), previous.formatOrigin(inputs))
		}
		if open.objectCount++; open.objectCount == 1 {
			open.firstKey = next.getKey()
		}
		_, _, object := next.decode()
		buffer, previous = protowire.AppendBytes(protowire.AppendTag(buffer, objectsField, protowire.BytesType), object), next
		if len(buffer) >= MaxSegmentBytes {
			if err := finishSegment(); err != nil {
				return err
			}
		}
	}
	if open.objectCount == 0 {
		return nil
	}
	return finishSegment()
}

// readSegment is safe for concurrent use.
func (f *stagingFile) readSegment(s *segment) ([]*zephyrv1.ImportedObject, error) {
	data, request := make([]byte, s.byteCount), &zephyrv1.ImportRequest{}
	if _, err := f.file.ReadAt(data, s.offset); err != nil {
		return nil, err
	}
	err := request.UnmarshalVTUnsafe(data)
	return request.Objects, err
}

func (f *stagingFile) close() { _ = f.file.Close() } // Nothing reads the file afterwards.
