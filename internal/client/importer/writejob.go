package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

const (
	maxConcurrentTasks = 256
	// maxUnsortedBytes of keys become one sorted run.
	maxUnsortedBytes = 16 << 20
	// markInterval is how often a job marks its finished keys as loaded. The ranges record deletes only for the others.
	markInterval = 500 * time.Millisecond
)

// WriteJob is an import by ordinary writes, for the records that only a range can create. Like [Run], it keeps its progress
// and the deletes of clients in the ranges' histories, which every write checks when it applies.
//
// Its input consists of tasks, each with some writes of one key. The caller adds all, and then calls Prepare and Run.
type WriteJob struct {
	config Config
	// spool has the tasks, and sorted a record with the key, offset and size of each. unsorted has the last such records.
	spool      *os.File
	output     *bufio.Writer
	spoolBytes uint64
	sorted     *sortedRuns
	unsorted   []byte
	// WriteCount counts the writes of all tasks.
	WriteCount int64

	// progress is set by Prepare.
	progress progress
}

// NewWriteJob returns an empty job, which the caller must close. It uses neither config.Admin nor config.MaxRate.
func NewWriteJob(config Config) (*WriteJob, error) {
	spool, err := os.CreateTemp(config.TemporaryDirectory, "zephyr-writes-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(spool.Name()); err != nil {
		return nil, errors.Join(err, spool.Close())
	}
	sorted := &sortedRuns{directory: config.TemporaryDirectory, mergeWidth: defaultMergeWidth}
	return &WriteJob{config: config, spool: spool, output: bufio.NewWriter(spool), sorted: sorted}, nil
}

// Close deletes the temporary files.
func (j *WriteJob) Close() {
	_ = j.spool.Close() // Nothing reads the file afterwards.
	j.sorted.close()
}

// AddTask copies writes, of which there is at least one. Tasks may come in any order.
func (j *WriteJob) AddTask(writes []*wire.Write) error {
	encoded, err := (&wire.WriteRequest{Writes: writes}).MarshalVT()
	if err == nil {
		_, err = j.output.Write(encoded)
	}
	if err != nil {
		return fmt.Errorf("copy the input: %w", err)
	}
	j.sorted.addDigest(sha256.Sum256(encoded))
	entry := record{key: writes[0].Key, body: binary.AppendUvarint(binary.AppendUvarint(nil, j.spoolBytes), uint64(len(encoded)))}
	j.spoolBytes, j.WriteCount = j.spoolBytes+uint64(len(encoded)), j.WriteCount+int64(len(writes))
	if j.unsorted = entry.appendEncoding(j.unsorted); len(j.unsorted) >= maxUnsortedBytes {
		return j.sortEntries()
	}
	return nil
}

func (j *WriteJob) sortEntries() (err error) {
	if len(j.unsorted) > 0 {
		err = j.sorted.addRun(j.unsorted)
	}
	j.unsorted = j.unsorted[:0]
	return err
}

func (j *WriteJob) readTask(entry *record) ([]*wire.Write, error) {
	offset, offsetBytes := binary.Uvarint(entry.body)
	size, _ := binary.Uvarint(entry.body[offsetBytes:])
	encoded, task := make([]byte, size), &wire.WriteRequest{}
	if _, err := j.spool.ReadAt(encoded, int64(offset)); err != nil {
		return nil, fmt.Errorf("read the copy of the input: %w", err)
	}
	err := task.UnmarshalVT(encoded)
	return task.Writes, err
}

// Prepare reads what earlier runs have done, and changes nothing. The job must have a task. feature names it in a refusal.
// parent, unless it is nil, is the import that the job is a part of. The same tasks are a new job for another one.
func (j *WriteJob) Prepare(ctx context.Context, feature string, parent *wire.ImportRun) (err error) {
	if parent != nil {
		j.sorted.addDigest(sha256.Sum256(binary.AppendUvarint(bytes.Clone(parent.InputId), parent.Round)))
	}
	if err := cmp.Or(j.output.Flush(), j.sortEntries()); err != nil {
		return err
	}
	if j.progress, err = readProgress(ctx, j.config.Loader, j.sorted); err != nil {
		return err
	}
	if j.config.RecreatesDeleted {
		j.progress.run.Round++
		j.progress.loaded = nil
	}
	return RequireVersion6(j.progress.oldestTarget, feature)
}

// HasBegun reports whether an earlier run has changed the cluster.
func (j *WriteJob) HasBegun() bool { return j.progress.hasBegun }

// CheckDeletesAreKnown returns an error if the job could undo a delete, or if it is complete and hasRecords is not set.
// hasRecords means that the cluster has records of the job's kind in its buckets.
func (j *WriteJob) CheckDeletesAreKnown(hasRecords bool) error {
	if j.config.RecreatesDeleted {
		return nil
	}
	return j.progress.checkDeletesAreKnown(hasRecords)
}

// TaskFunc executes the writes of a task, which belong to the job's run. isExcluded means that the range would refuse them.
type TaskFunc func(ctx context.Context, writer *Writer, writes []*wire.Write, isExcluded bool) error

// Run calls execute for all tasks, many at a time. recordsAllDeletes is that field of wire.ImportRun.
func (j *WriteJob) Run(ctx context.Context, recordsAllDeletes bool, execute TaskFunc) (err error) {
	defer func() { err = addRecoveryAdvice(err) }()
	p, span := j.progress, j.sorted.divide(1, 1)[0]
	p.run.RecordsAllDeletes = recordsAllDeletes
	loader := j.config.Loader.WithRecoveryCounts(p.recoveryCounts)
	bucketFilter, filterErr := j.newBucketFilter()
	missingKey, err := j.sorted.findKeyOutside(p.loaded)
	if err = cmp.Or(err, filterErr); err == nil && missingKey != nil {
		err = p.openSpan(ctx, j.config, loader, span, bucketFilter)
	}
	if err != nil {
		return err
	}
	tasks := newTaskTracker(span.Start)
	markLoaded := func(ctx context.Context, finished storage.Span) error {
		if missingKey == nil && !p.isOpen {
			return nil
		}
		return p.markRanges(ctx, loader, &wire.Import{Run: p.run, MarkedSpan: importhistory.NewSpan(nil, importhistory.Loaded, finished)})
	}
	group, groupContext := errgroup.WithContext(ctx)
	isDone := make(chan struct{})
	group.Go(func() error {
		defer close(isDone)
		return ReportProgress(j.config.Progress, "sent", j.WriteCount, func(count *atomic.Int64) error {
			return j.runTasks(groupContext, NewWriter(loader), tasks, count, execute)
		})
	})
	group.Go(func() error {
		for ticks := time.Tick(markInterval); ; {
			select {
			case <-isDone:
				return nil
			case <-ticks:
				for _, finished := range tasks.takeFinishedSpans() {
					if err := markLoaded(groupContext, finished); err != nil {
						return err
					}
				}
			}
		}
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return markLoaded(ctx, span)
}

func (j *WriteJob) newBucketFilter() ([]byte, error) {
	var hashes []uint64
	err := j.sorted.visitSpan(storage.AllKeys, func(entry *record) error {
		if hash := importhistory.HashBucket(entry.key); len(hashes) == 0 || hashes[len(hashes)-1] != hash {
			hashes = append(hashes, hash)
		}
		return nil
	})
	return importhistory.NewBucketFilter(hashes), err
}

func (j *WriteJob) runTasks(ctx context.Context, writer *Writer, tasks *taskTracker, count *atomic.Int64, execute TaskFunc) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentTasks)
	reclaimer := NewReclaimer(writer.loader)
	err := j.sorted.visitSpan(storage.AllKeys, func(entry *record) error {
		writes, err := j.readTask(entry)
		isExcluded := j.progress.loaded.Contains(entry.key)
		for index := len(writes) - 1; index >= 0 && err == nil && !isExcluded; index-- {
			err = reclaimer.PrepareWrite(ctx, writes[index], j.progress.run)
		}
		if err != nil {
			return err
		}
		finish := tasks.startTask(writes[0].Key)
		group.Go(func() error {
			if err := execute(ctx, writer, writes, isExcluded); err != nil {
				return err
			}
			finish()
			count.Add(int64(len(writes)))
			return nil
		})
		return context.Cause(ctx)
	})
	return cmp.Or(group.Wait(), err)
}
