package backupclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/bulkjob"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
)

const (
	// A range takes one stream, so a cell needs several to be busy. A stream is small enough not to
	// split, and large enough to be worth a range.
	streamsPerCell                 = 8
	minStreamBytes, maxStreamBytes = 8 << 20, 4 << 30
	// maxLocalStreams bounds the memory where the command reads the files itself, because each stream holds a part.
	maxLocalStreams = 32
	// maxPartsPerRequest keeps a wire.LoadParts within a frame, and its verification within its timeout.
	maxPartsPerRequest = 16
	// maxScatteredRanges are created together.
	maxScatteredRanges = 8192
)

// stream is what a restore loads into one range.
type stream struct {
	// span has user keys.
	span      storage.Span
	parts     []*zephyrv1.BackupPart
	byteCount uint64
}

// streamVisitor calls visit for each of some streams, until that fails.
type streamVisitor func(ctx context.Context, visit func(stream) error) error

// streamLoader divides a backup into streams, and has the stores load them. It holds only the running ones.
type streamLoader struct {
	RestoreOptions
	files    repository.Repository
	manifest *zephyrv1.BackupManifest
	cells    []uint32

	// localSlots has an element for each stream whose files the command is reading.
	localSlots chan struct{}
	notice     sync.Once
	// getSplitClient returns one client for all spans, which remembers the cells that refuse ranges.
	getSplitClient func() zephyrv1connect.AdminServiceClient
	// scatteredBytes selects the cell of the next stream.
	scatteredBytes atomic.Uint64
}

func newStreamLoader(options RestoreOptions, files repository.Repository, manifest *zephyrv1.BackupManifest, cells []uint32) *streamLoader {
	return &streamLoader{
		RestoreOptions: options, files: files, manifest: manifest, cells: cells, localSlots: make(chan struct{}, maxLocalStreams),
		getSplitClient: sync.OnceValue(func() zephyrv1connect.AdminServiceClient { return options.Loader.WithSplitRetries(options.Admin) }),
	}
}

func encodeBounds(span storage.Span) storage.Span {
	return storage.Span{Start: backup.EncodeBound(span.Start), End: backup.EncodeBound(span.End)}
}

func (l *streamLoader) getConcurrency() int { return streamsPerCell * max(1, len(l.cells)) }

// getStreamBytes returns the size of the streams of a restore that reads totalBytes.
func (l *streamLoader) getStreamBytes(totalBytes uint64) uint64 {
	return min(max(totalBytes/uint64(l.getConcurrency()), minStreamBytes), maxStreamBytes)
}

// visitStreams tiles span with streams of at least streamBytes, except for the last. Each starts where a range can.
func (l *streamLoader) visitStreams(ctx context.Context, span storage.Span, streamBytes uint64, visit func(stream) error) error {
	next, bounds := stream{span: span}, encodeBounds(span)
	err := backup.VisitManifest(ctx, l.files, l.manifest, bounds, func(part *zephyrv1.BackupPart) error {
		if key, position := backup.DecodeBound(part.StartBound); next.byteCount >= streamBytes && position == nil && keys.ValidateBoundary(key) == nil {
			next.span.End = key
			if err := visit(next); err != nil {
				return err
			}
			next = stream{span: storage.Span{Start: key, End: span.End}}
		}
		next.parts, next.byteCount = append(next.parts, backup.NarrowPart(part, bounds)), next.byteCount+countBytes(part, 0)
		return nil
	})
	if err != nil {
		return err
	}
	return visit(next)
}

// runStreams calls work for each stream that visitAll yields, several for each cell at a time, until a call fails.
func (l *streamLoader) runStreams(ctx context.Context, visitAll streamVisitor, work func(context.Context, stream) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(l.getConcurrency())
	err := visitAll(ctx, func(s stream) error {
		group.Go(func() error { return work(ctx, s) })
		return context.Cause(ctx)
	})
	if workErr := group.Wait(); workErr != nil {
		return workErr
	}
	return err
}

// scatterStreams gives each stream of span a range, in a restore that reads totalBytes. The cells take turns, each with as
// many adjacent streams as it loads at a time, because a migration takes much longer than a split. Cell 0 leaves the
// ranges where they are. A range must end at span.End.
func (l *streamLoader) scatterStreams(ctx context.Context, span storage.Span, totalBytes uint64, cells []uint32) error {
	streamBytes := l.getStreamBytes(totalBytes)
	turnBytes := min(max(totalBytes/uint64(len(cells)), streamBytes), streamsPerCell*streamBytes)
	// turnStarts are those of boundaries at which the cell changes.
	var boundaries, turnStarts [][]byte
	var turnCells []uint32
	scatterUntil := func(end []byte) error {
		defer func() { boundaries, turnStarts, turnCells = nil, nil, nil }()
		if len(boundaries) == 0 {
			return nil
		}
		admin := l.getSplitClient()
		_, err := adminclient.Scatter(ctx, admin, append(turnStarts, end), turnCells)
		if err == nil && len(boundaries) > len(turnStarts) {
			_, err = adminclient.Scatter(ctx, admin, append(boundaries, end), []uint32{0})
		}
		return err
	}
	err := l.visitStreams(ctx, span, streamBytes, func(s stream) (err error) {
		if len(boundaries) == maxScatteredRanges {
			err = scatterUntil(s.span.Start)
		}
		middle := l.scatteredBytes.Add(s.byteCount) - (s.byteCount+1)/2
		if string(s.span.Start) == keys.UserStart {
			return err // It is no valid split key, so that range stays.
		}
		boundaries = append(boundaries, s.span.Start)
		if cell := cells[middle/turnBytes%uint64(len(cells))]; len(turnCells) == 0 || cell != turnCells[len(turnCells)-1] {
			turnStarts, turnCells = append(turnStarts, s.span.Start), append(turnCells, cell)
		}
		return err
	})
	if err != nil {
		return err
	}
	return scatterUntil(userEnd) // A split at span.End would need the next range, which may be in another lost cell.
}

// loadStream loads s through loader, which must know the recoveries that run has seen.
func (l *streamLoader) loadStream(ctx context.Context, loader *importer.Loader, s stream, run *wire.ImportRun, recordCount *atomic.Int64) error {
	for parts := range slices.Chunk(s.parts, maxPartsPerRequest) {
		firstKey, _ := backup.DecodeBound(parts[0].StartBound)
		err := l.executeRequest(ctx, loader, firstKey, &wire.LoadParts{Parts: parts, Run: run, StreamStartKey: s.span.Start}, recordCount)
		if err != nil {
			return err
		}
	}
	return nil
}

// verifyStreams reads all files of the streams of visitAll, which have totalBytes. The leader of the user key that
// chooseKey returns for a stream does that if it can.
func (l *streamLoader) verifyStreams(ctx context.Context, visitAll streamVisitor, totalBytes uint64, chooseKey func(stream) []byte) error {
	var byteCount atomic.Uint64
	formatProgress := func() string { return fmt.Sprintf("verified %d of %d MiB", byteCount.Load()>>20, totalBytes>>20) }
	return bulkjob.ReportProgress(l.Progress, formatProgress, func() error {
		return l.runStreams(ctx, visitAll, func(ctx context.Context, s stream) error {
			for parts := range slices.Chunk(s.parts, maxPartsPerRequest) {
				if err := l.executeRequest(ctx, l.Loader, chooseKey(s), &wire.LoadParts{Parts: parts}, &atomic.Int64{}); err != nil {
					return err
				}
			}
			byteCount.Add(s.byteCount)
			return nil
		})
	})
}

// executeRequest delegates request to the leader of firstKey. The command executes it if that fails, or if firstKey is nil.
func (l *streamLoader) executeRequest(ctx context.Context, loader *importer.Loader, firstKey []byte, request *wire.LoadParts, recordCount *atomic.Int64) (err error) {
	if request.Location = l.Location; l.Location != nil && firstKey != nil {
		if err := loader.Delegate(ctx, firstKey, request, recordCount); errors.Is(err, importer.ErrNotDelegated) {
			l.notice.Do(func() { fmt.Fprintf(l.Progress, "reading files in this command, because %v\n", err) })
		} else {
			return err
		}
	}
	l.localSlots <- struct{}{}
	defer func() { <-l.localSlots }()
	if request.Run == nil {
		for index := 0; index < len(request.Parts) && err == nil; index++ {
			err = backup.VerifyPart(ctx, l.files, request.Parts[index])
		}
		return err
	}
	source := func(start []byte, visit func(key, value []byte) error) error {
		return backup.VisitParts(ctx, l.files, request.Parts, start, visit)
	}
	return loader.Load(ctx, importer.Stream{Source: source, Run: request.Run, StartKey: request.StreamStartKey, KeepsVersions: true, LoadedCount: recordCount})
}
