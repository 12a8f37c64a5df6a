package upgrade

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
)

// keysPerProgressReport takes about ten seconds.
const keysPerProgressReport = 10_000_000

// copiedSpans keeps the local and system records, which change often, out of the files of user keys.
var copiedSpans = []storage.Span{
	{Start: storage.AllKeys.Start, End: []byte(keys.UserStart)},
	{Start: []byte(keys.UserStart), End: storage.AllKeys.End},
}

// copier copies the records of a Pebble database to an engine.
type copier struct {
	source   *pebble.DB
	target   storage.Engine
	logger   *slog.Logger
	keyCount int64
}

// copyDatabase leaves the database in options.Directory unchanged. It has no write-ahead log, so
// after a crash it is a valid older state, from which the Raft log replays.
func copyDatabase(openEngine storage.OpenFunc, options storage.Options, targetFS vfs.FS, targetDirectory string) (err error) {
	c, start := &copier{logger: options.Logger.With("directory", options.Directory)}, time.Now()
	targetOptions := options
	targetOptions.FS, targetOptions.Directory, targetOptions.Metrics = targetFS, targetDirectory, nil
	if c.target, err = openEngine(targetOptions); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.target.Close()) }()
	c.source, err = pebble.Open(options.Directory, &pebble.Options{
		FS: options.FS, ReadOnly: true, Logger: pebbleLogger{c.logger},
		// Pebble's default exits the process. The read that found the damage returns an error.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil // The log tells whether its creation was interrupted or its files are lost.
	}
	if err != nil {
		return convertSourceError(err)
	}
	defer func() { err = errors.Join(err, c.source.Close()) }()

	c.logger.Info("converting the data from disk format 1")
	for _, span := range copiedSpans {
		if err := c.copySpan(span); err != nil {
			return err
		}
	}
	c.logger.Info("converted the data", "key_count", c.keyCount, "duration", time.Since(start))
	return nil
}

func (c *copier) copySpan(span storage.Span) error {
	iterator, err := c.source.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return convertSourceError(err)
	}
	ingestion := c.target.NewIngestion(span)
	defer ingestion.Abort()
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		value, readErr := iterator.ValueAndErr()
		if readErr != nil {
			break // The iterator retains the error.
		}
		err = ingestion.Add(iterator.Key(), value)
		if c.keyCount++; c.keyCount%keysPerProgressReport == 0 {
			c.logger.Info("still converting the data", "key_count", c.keyCount)
		}
	}
	if err := errors.Join(err, convertSourceError(iterator.Close())); err != nil {
		return err
	}
	if err := ingestion.Finish(); err != nil {
		return err
	}
	return ingestion.Install([]storage.Span{span}, nil)
}

// convertSourceError takes every error for corruption unless the operating system caused it. Pebble
// has only plain errors for a missing or truncated file.
func convertSourceError(err error) error {
	if err == nil || diskerror.IsAccessFailure(err) {
		return err
	}
	return fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
}

// pebbleLogger adapts slog to pebble.Logger.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}
