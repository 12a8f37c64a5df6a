// Package upgrade converts the state of a store from disk format 1, a Pebble database, to the files
// of the current storage engine. The records and the Raft log stay as they are.
//
// Each step is durable before the next, and the directories tell which one was interrupted:
//
//  1. Copy state to state.converted. An interrupted copy starts again.
//  2. Rename state to state.format1. From now on the copy is known to be complete.
//  3. Rename state.converted to state.
//  4. Remove state.format1, once the store has checked the new state against its log.
package upgrade

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/storage"
)

// StateDirectoryName is the subdirectory of a store's data that holds its storage engine.
const StateDirectoryName = "state"

const convertedSuffix, originalSuffix = ".converted", ".format1"

// Convert replaces a Pebble database in options.Directory by an engine with the same records, or
// completes an interrupted replacement. Otherwise it does nothing. An error wraps storage.ErrCorrupt
// if the database is damaged. RemoveOriginal must follow.
func Convert(openEngine storage.OpenFunc, options storage.Options) error {
	if err := convert(openEngine, options); err != nil {
		return fmt.Errorf("convert %s from disk format 1: %w", options.Directory, err)
	}
	return nil
}

func convert(openEngine storage.OpenFunc, options storage.Options) error {
	fs, directory := options.FS, options.Directory
	converted, original := directory+convertedSuffix, directory+originalSuffix
	isCopied, err := exists(fs, original)
	if err != nil {
		return err
	}
	if !isCopied {
		if isOld, err := isPebbleDirectory(fs, directory); err != nil || !isOld {
			return err
		}
		if err := fs.RemoveAll(converted); err != nil {
			return err
		}
		if err := copyDatabase(openEngine, options, fs, converted); err != nil {
			return errors.Join(err, fs.RemoveAll(converted))
		}
		if err := syncParent(fs, directory); err != nil {
			return err
		}
		if err := fs.Rename(directory, original); err != nil {
			return err
		}
	}
	// A killed process may have left either rename unsynced.
	if err := syncParent(fs, directory); err != nil {
		return err
	}
	if isPending, err := exists(fs, converted); err != nil || !isPending {
		return err
	}
	// A file system without atomic renames may have kept both names of a directory.
	if err := fs.RemoveAll(directory); err != nil {
		return err
	}
	if err := fs.Rename(converted, directory); err != nil {
		return err
	}
	return syncParent(fs, directory)
}

// RemoveOriginal removes the database that Convert has replaced in directory, if there is one.
func RemoveOriginal(fs vfs.FS, directory string) error {
	if hasOriginal, err := exists(fs, directory+originalSuffix); err != nil || !hasOriginal {
		return err
	}
	return errors.Join(fs.RemoveAll(directory+originalSuffix), syncParent(fs, directory))
}

func isPebbleDirectory(fs vfs.FS, directory string) (bool, error) {
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return slices.ContainsFunc(names, func(name string) bool {
		return strings.HasPrefix(name, "marker.") || strings.HasPrefix(name, "OPTIONS-")
	}), err
}

func exists(fs vfs.FS, path string) (bool, error) {
	_, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func syncParent(fs vfs.FS, path string) error {
	parent, err := fs.OpenDir(fs.PathDir(path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
