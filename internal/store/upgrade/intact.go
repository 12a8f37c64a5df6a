package upgrade

import (
	"context"
	"errors"
	"os"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/storage/diskerror"
)

// VisitIntactRecords calls visit for the readable records of each table of disk format 1 in directory, which may
// be missing. It needs no manifest, and damage is no error. A record may be visited twice.
func VisitIntactRecords(fs vfs.FS, directory string, visit func(key, value []byte, isDelete bool) error) error {
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	slices.Sort(names)
	for index := 0; index < len(names) && err == nil; index++ {
		if path.Ext(names[index]) == ".sst" {
			err = visitTable(fs, fs.PathJoin(directory, names[index]), visit)
		}
	}
	return err
}

// visitTable reads forward up to a damaged block, and then backward from the end.
func visitTable(fs vfs.FS, tablePath string, visit func(key, value []byte, isDelete bool) error) error {
	file, err := fs.Open(tablePath)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := &pebble.Options{}
	options.EnsureDefaults()
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(ignoreDamage(err), readable.Close())
	}
	defer reader.Close()
	for _, isForward := range []bool{true, false} {
		iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		if err != nil {
			return ignoreDamage(err)
		}
		start, advance := iterator.First, iterator.Next
		if !isForward {
			start, advance = iterator.Last, iterator.Prev
		}
		for record := start(); record != nil && err == nil; record = advance() {
			if value, _, readErr := record.Value(nil); readErr == nil {
				err = visit(record.K.UserKey, value, record.Kind() != pebble.InternalKeyKindSet && record.Kind() != pebble.InternalKeyKindSetWithDelete)
			}
		}
		if readErr := iterator.Close(); err != nil || readErr == nil || ignoreDamage(readErr) != nil {
			return errors.Join(err, readErr)
		}
	}
	return nil
}

func ignoreDamage(err error) error {
	if diskerror.IsAccessFailure(err) {
		return err
	}
	return nil
}
