package lsm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/memtable"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

const maxOpenFileCount = 16384

// Open implements storage.OpenFunc. It waits for the manifest and the directory, and for no data file.
func Open(options storage.Options) (storage.Engine, error) {
	e, err := openEngine(options, computeLimits(options))
	if err != nil {
		return nil, fmt.Errorf("open the storage engine in %s: %w", options.Directory, err)
	}
	return e, nil
}

func openEngine(options storage.Options, limits limits) (*Engine, error) {
	if options.FS == nil {
		options.FS = vfs.Default
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	e := &Engine{options: options, limits: limits, cleanupSignal: newSignal(), prefixWatches: storage.NewPrefixWatches(limits.watchCount)}
	names, content, err := e.openManifest()
	if err != nil {
		return nil, err
	}
	if err := e.load(names, content); err != nil {
		e.memTables.close()
		return nil, errors.Join(err, e.treeWriter.manifest.close())
	}
	if options.Metrics != nil {
		if err := options.Metrics.Register(collector{e}); err != nil {
			e.options.Metrics = nil
			return nil, errors.Join(err, e.Close())
		}
	}
	if e.hasGoroutines() {
		e.goroutines.Go(e.flusher.run)
		e.goroutines.Go(e.merger.run)
		for range limits.maxStepCount - 1 {
			e.goroutines.Go(e.merger.runAuxiliary)
		}
		e.goroutines.Go(e.runCleaner)
		e.goroutines.Go(e.preloader.run)
	}
	return e, nil
}

// openManifest reads or creates the manifest, and returns the sorted names in the directory.
func (e *Engine) openManifest() (names []string, content *manifestContent, err error) {
	fileSystem, path := e.options.FS, e.options.Directory
	if names, err = fileSystem.List(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	slices.Sort(names)
	name, exists := findManifest(names)
	switch {
	case exists:
		content, err = readManifest(fileSystem, path, name)
	case slices.ContainsFunc(names, isDataFile):
		err = fmt.Errorf("%w: there are data files and no manifest", storage.ErrCorrupt)
	case e.options.IsReadOnly:
		err = storage.ErrNotExist
	default:
		content, err = &manifestContent{nextFileNumber: 1}, createDirectory(fileSystem, path)
	}
	if err != nil {
		return nil, nil, err
	}
	directory, err := openDirectory(fileSystem, path)
	if err != nil {
		return nil, nil, err
	}
	m := &manifest{directory: directory, slackBytes: e.limits.manifestSlackBytes, name: name, checksum: content.checksum, snapshotBytes: content.snapshotBytes}
	if !exists {
		if err := m.commit(nil, nil, content.nextFileNumber); err != nil {
			return nil, nil, errors.Join(err, m.close())
		}
	}
	e.treeWriter.manifest = m
	return names, content, nil
}

func isDataFile(name string) bool {
	_, isValid := table.ParseName(name)
	return isValid
}

// load builds the first version.
func (e *Engine) load(names []string, content *manifestContent) (err error) {
	cacheBytes := e.limits.getCacheBytes(0, 0)
	e.files, err = table.NewStore(table.Options{
		FS: e.options.FS, Directory: e.options.Directory, CacheBytes: cacheBytes, MaxCacheBytes: cacheBytes, MaxOpenFiles: maxOpenFileCount,
	})
	if err != nil {
		return err
	}
	first, err := e.startMemTables()
	if err != nil {
		e.files.Close()
		return err
	}
	e.lifetime, e.endLifetime = context.WithCancelCause(context.Background())
	e.versions.memTables, e.versions.onUnpin = &e.memTables, e.requestCleanup
	e.damage.engine, e.treeWriter.engine = e, e
	e.flusher.initialize(e)
	e.merger.initialize(e)
	e.preloader.initialize(e)

	t := content.buildTree(func(metadata table.Metadata) *file { return newFile(e.files.OpenFile(metadata)) })
	e.versions.publish([]*memTable{first}, t, newFileDirectory(t), t.listMissing(nil), nil)
	e.treeWriter.salt = e.chooseSalt()
	e.treeWriter.nextFileNumber.Store(content.nextFileNumber)
	if len(t) > 0 {
		e.treeWriter.lastRunID = t[0].id
	}
	if err = e.reconcileFiles(names, t); err != nil {
		first.Close()
		e.files.Close()
	}
	return err
}

func (e *Engine) startMemTables() (first *memTable, err error) {
	p := &e.memTables
	p.capacity, p.unused = int(e.limits.memTableBytes), make(chan func() *memtable.Table, 1)
	p.onResize = func(allocatedBytes int64) {
		e.files.SetCacheLimit(e.limits.getCacheBytes(allocatedBytes, e.lentBytes.Load()))
	}
	if p.runInBackground = func(work func()) { work() }; e.hasGoroutines() {
		p.runInBackground = e.goroutines.Go
	}
	if first, err = p.take(0); err == nil && e.hasGoroutines() {
		if err = p.addUnused(); err != nil {
			first.Close()
		}
	}
	return first, err
}

// chooseSalt returns what tells the files of this start from any others with the same numbers.
func (e *Engine) chooseSalt() uint64 {
	if e.options.IsDeterministic {
		return xxh3.HashStringSeed(e.options.Directory, e.treeWriter.manifest.checksum)
	}
	return rand.Uint64()
}

// reconcileFiles marks the files of t that names lacks as damaged, and deletes what a crash has left.
func (e *Engine) reconcileFiles(names []string, t tree) error {
	m, isUsed := e.treeWriter.manifest, map[string]bool{}
	isUsed[m.name.String()] = true
	var missing []*file
	for _, extent := range t.selectExtents(storage.AllKeys) {
		name := table.FormatName(extent.file.Number)
		if _, exists := slices.BinarySearch(names, name); !exists {
			missing = append(missing, extent.file)
		}
		isUsed[name] = true
	}
	if len(missing) > 0 {
		e.damage.markFiles(fs.ErrNotExist, missing...)
	}
	if err := e.loadPersistedIngestions(names, isUsed); err != nil {
		return err
	}
	for _, name := range names {
		if !e.options.IsReadOnly && !isUsed[name] && (isDataFile(strings.TrimSuffix(name, fileListSuffix)) || strings.HasPrefix(name, manifestPrefix)) {
			_ = m.fs.Remove(m.getPath(name)) // A new file with this name replaces it.
		}
	}
	return nil
}
