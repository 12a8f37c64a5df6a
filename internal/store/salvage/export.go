package salvage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

// partExport combines the disk's copy of the keys of one request with the previous part.
type partExport struct {
	*Disk
	files   repository.Repository
	request *zephyrv1.ExportPartRequest
	source  *rangeCopy
	// own and previous are the copies of the disk and of the previous part, within the bounds of request.
	own, previous spanCopy
}

// ExportPart executes request from the replica listed. It returns backup.UnavailableError if that is nil,
// or adds nothing to the request's previous part.
func (d *Disk) ExportPart(ctx context.Context, request *zephyrv1.ExportPartRequest, listed *zephyrv1.RangeStatus) (*zephyrv1.ExportPartResponse, error) {
	files, err := d.config.OpenRepository(request.Location)
	if err := errors.Join(err, backup.CheckClusterID(request.ClusterId, d.config.ClusterID)); err != nil {
		return nil, err
	}
	if listed == nil {
		return nil, backup.UnavailableError{EndBound: request.EndBound}
	}
	source := d.copies[slices.IndexFunc(d.copies, func(c *rangeCopy) bool { return c.state.Range.RangeId == listed.Id })]
	e := &partExport{Disk: d, files: files, request: proto.CloneOf(request), source: source}
	logged, err := backup.ReadLoggedWrites(ctx, files, request.Previous)
	if err != nil {
		return nil, err
	}
	e.own = spanCopy{exact: source.getLastExact(), storedPositions: slices.Concat(d.storedPositions, d.committedPositions), writes: d.writes, visitRecords: e.visitOwn}
	e.previous = spanCopy{
		exact: getExactPosition(request.Previous), maxUnorderedVersion: logged.MaxUnorderedVersion, storedPositions: logged.StoredPositions, writes: logged.Writes,
		visitRecords: func(visit func(key, value []byte) error) error { return e.visitPrevious(ctx, visit) },
	}
	for _, c := range []*spanCopy{&e.own, &e.previous} {
		if c.exact.RangeId == 0 {
			c.maxUnorderedVersion = c.getMaxTrueVersion()
		}
	}
	for _, load := range d.installedUploads {
		if source.lastExact != nil && load.MaxVersion > source.lastExact.LastVersion && getUploadSpan(load).Overlaps(apply.GetSpan(source.state.Range)) {
			e.own.maxUnorderedVersion = max(e.own.maxUnorderedVersion, load.MaxVersion)
		}
	}
	e.limitRequest(backup.EncodeBound(source.state.Range.EndKey))
	part, err := e.exportKeys(ctx)
	if err != nil {
		return nil, err
	}
	return &zephyrv1.ExportPartResponse{ClusterId: d.config.ClusterID, Part: part}, nil
}

func (e *partExport) limitRequest(endBound []byte) {
	e.request.EndBound = storage.GetMinKey(e.request.EndBound, endBound)
	var span storage.Span
	span.Start, _ = backup.DecodeBound(e.request.StartBound)
	span.End, _ = backup.DecodeBound(e.request.EndBound)
	e.previous.writes, e.own.writes = selectWrites(e.previous.writes, span), selectWrites(e.own.writes, span)
}

// selectWrites returns those of writes, which are in key order, that lie in span.
func selectWrites(writes []*zephyrv1.LoggedWrite, span storage.Span) []*zephyrv1.LoggedWrite {
	findIndex := func(key []byte) int {
		return sort.Search(len(writes), func(index int) bool { return bytes.Compare(writes[index].Key, key) >= 0 })
	}
	return writes[findIndex(span.Start):findIndex(span.End)]
}

func (e *partExport) exportKeys(ctx context.Context) (*zephyrv1.BackupPart, error) {
	part, err := e.exportReadableKeys(ctx)
	damage, isDamage := errors.AsType[*storage.SpanError](err)
	if !isDamage {
		return part, err
	}
	// The part ends where the damaged file starts, or else it is limited to that file's keys.
	owners := apply.GetOwnerSpan(damage.Span)
	damaged := storage.Span{Start: backup.EncodeBound(owners.Start), End: backup.EncodeBound(owners.End)}
	switch {
	case !damaged.Overlaps(storage.Span{Start: e.request.StartBound, End: e.request.EndBound}):
		return nil, damage
	case bytes.Compare(damaged.Start, e.request.StartBound) > 0:
		e.limitRequest(damaged.Start)
		return e.exportKeys(ctx)
	}
	e.config.Logger.Warn("skipping the keys of a damaged file", "error", damage)
	e.limitRequest(damaged.End)
	withoutState := *e.source
	withoutState.lastExact = &zephyrv1.RangePosition{}
	_, incompleteUntil := withoutState.compareWith(e.request.Previous)
	return e.exportPreviousState(ctx, spanCopy{storedPositions: e.own.storedPositions, writes: e.own.writes}, incompleteUntil)
}

// exportReadableKeys returns a storage.SpanError if it needs a damaged file of the disk.
func (e *partExport) exportReadableKeys(ctx context.Context) (*zephyrv1.BackupPart, error) {
	replacesPrevious, incompleteUntil := e.source.compareWith(e.request.Previous)
	replacesPrevious = replacesPrevious || e.request.Previous.LacksState
	switch {
	case replacesPrevious && incompleteUntil == nil:
		return e.writePart(ctx, e.engine, e.source.state, e.getOwnCopy())
	case replacesPrevious && !e.previous.mayFollow(e.own.exact):
		return e.writeIncompletePart(ctx, e.engine, e.getOwnCopy(), incompleteUntil)
	case replacesPrevious || e.own.maxUnorderedVersion > 0:
		if err := e.limitOwnRecords(); err != nil {
			return nil, err
		}
	}
	if !replacesPrevious {
		return e.exportPreviousState(ctx, e.getOwnCopy(), incompleteUntil)
	}
	return e.writeMergedPart(ctx, e.getOwnCopy(), e.previous, incompleteUntil, nil)
}

// getOwnCopy returns own without the committed writes of its state. The others must keep their positions, because
// their versions do not order them against the writes of the next leader.
func (e *partExport) getOwnCopy() spanCopy {
	own := e.own
	own.writes = slices.DeleteFunc(slices.Clone(own.writes), func(write *zephyrv1.LoggedWrite) bool {
		commitIndex, isKnown := e.commitIndexes[write.Position.RangeId]
		return precedesPosition(write, own.exact) && (!isKnown || routing.Position(write.Position.Position).Index() <= commitIndex)
	})
	return own
}

var errPartIsFull = errors.New("the records exceed the size of a part")

// limitOwnRecords ends the request where the disk's objects or garbage records exceed the size of a part, because a
// merge holds them in memory.
func (e *partExport) limitOwnRecords() error {
	for {
		byteCounts := map[bool]int{}
		err := e.visitOwn(func(key, value []byte) error {
			if byteCounts[keys.IsGarbage(key)] > e.getPartBytes() {
				e.limitRequest(backup.EncodeRecordBound(key, value))
				return errPartIsFull
			}
			byteCounts[keys.IsGarbage(key)] += len(key) + len(value)
			return nil
		})
		if !errors.Is(err, errPartIsFull) {
			return err
		}
	}
}

func (e *partExport) getPartBytes() int { return int(e.config.MemoryBytes / 8) }

func (e *partExport) visitOwn(visit func(key, value []byte) error) error {
	objects, garbage := backup.GetEngineSpans(&zephyrv1.BackupPart{StartBound: e.request.StartBound, EndBound: e.request.EndBound})
	view, err := e.engine.NewView(apply.GetSpans(e.source.state.Range)...)
	if err != nil {
		return err
	}
	defer view.Close()
	for _, span := range []storage.Span{objects, garbage} {
		var visitErr error
		err := storage.VisitSpan(view, span, func(key, value []byte) bool {
			visitErr = visit(key, value)
			return visitErr == nil
		})
		if err := cmp.Or(visitErr, err); err != nil {
			return err
		}
	}
	return nil
}

func (e *partExport) visitPrevious(ctx context.Context, visit func(key, value []byte) error) error {
	if e.request.Previous == nil {
		return nil
	}
	part := proto.CloneOf(e.request.Previous)
	part.StartBound, part.EndBound = e.request.StartBound, e.request.EndBound
	return backup.VisitParts(ctx, e.files, []*zephyrv1.BackupPart{part}, nil, visit)
}

// exportPreviousState adds own to the previous part, or to an empty one if there is none.
func (e *partExport) exportPreviousState(ctx context.Context, own spanCopy, incompleteUntil *zephyrv1.RangePosition) (*zephyrv1.BackupPart, error) {
	var unchangedErr error
	previous := e.request.Previous
	if previous != nil {
		unchangedErr = backup.UnavailableError{EndBound: e.request.EndBound, IncompleteUntil: incompleteUntil}
		if incompleteUntil == nil || !own.mayFollow(e.previous.exact) {
			return nil, unchangedErr
		}
	}
	part, err := e.writeMergedPart(ctx, e.previous, own, incompleteUntil, unchangedErr)
	if err == nil {
		part.LacksState = previous == nil || previous.LacksState
	}
	return part, err
}

// writeMergedPart returns unchangedErr, unless that is nil, if other adds nothing to base.
func (e *partExport) writeMergedPart(
	ctx context.Context, base, other spanCopy, incompleteUntil *zephyrv1.RangePosition, unchangedErr error,
) (_ *zephyrv1.BackupPart, err error) {
	engine, err := lsm.Open(storage.Options{FS: vfs.NewMem(), Directory: "part", MemoryBytes: e.config.MemoryBytes, DisableMerges: true, Logger: e.config.Logger})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	merged, isChanged, err := mergeCopies(engine, base, other)
	if err == nil && !isChanged {
		err = unchangedErr
	}
	if err != nil {
		return nil, err
	}
	return e.writeIncompletePart(ctx, engine, merged, incompleteUntil)
}

// writeIncompletePart exports engine, which has the records of content.
func (e *partExport) writeIncompletePart(ctx context.Context, engine storage.Engine, content spanCopy, incompleteUntil *zephyrv1.RangePosition) (*zephyrv1.BackupPart, error) {
	// A state without a position never counts as equal to that of the previous part.
	state := &wire.RangeState{Range: e.source.state.Range, LastVersion: max(e.source.state.LastVersion, e.request.Previous.GetLastVersion())}
	part, err := e.writePart(ctx, engine, state, content)
	if err == nil {
		part.IncompleteUntil = incompleteUntil
	}
	return part, err
}

func (e *partExport) writePart(ctx context.Context, engine storage.Engine, state *wire.RangeState, content spanCopy) (*zephyrv1.BackupPart, error) {
	view, err := engine.NewView(apply.GetSpans(state.Range)...)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	export := &backup.Export{Request: e.request, Repository: e.files, PartBytes: e.getPartBytes()}
	export.Prepare(ctx)
	if err := export.Read(view, state); err != nil {
		return nil, err
	}
	part, err := export.Write(ctx)
	if err != nil {
		return nil, err
	}
	exact := content.exact
	part.RangeId, part.Generation, part.Position = exact.RangeId, exact.Generation, exact.Position
	part.SkippedVersionCount = part.LastVersion - min(part.LastVersion, exact.LastVersion)
	objects, _ := backup.GetEngineSpans(part)
	logged := &zephyrv1.LoggedWrites{Writes: selectWrites(content.writes, objects), MaxUnorderedVersion: content.maxUnorderedVersion, StoredPositions: content.storedPositions}
	return part, backup.WriteLoggedWrites(ctx, e.files, part, logged)
}
