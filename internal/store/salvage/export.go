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
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

// partExport combines the disk's copy of the keys of one request with the previous part. The copy that has
// every write up to the later position supplies the state, and the later writes of both are added to it.
type partExport struct {
	*Disk
	files   repository.Repository
	request *zephyrv1.ExportPartRequest
	source  *rangeCopy
	// span has the objects of request.
	span storage.Span
	// previousWrites and ownWrites are the logged writes in span of the previous part and of the disk.
	previousWrites, ownWrites []*zephyrv1.LoggedWrite
	previousPositions         []*zephyrv1.RangePosition
	// lacksPosition is set if either copy has none, so that the generations of its writes are mostly unknown.
	lacksPosition bool
	// maxTrueVersion is below every version that the replay of the disk has chosen.
	maxTrueVersion uint64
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
	e := &partExport{Disk: d, files: files, request: proto.CloneOf(request), source: source, ownWrites: d.writes, maxTrueVersion: source.getLastExact().LastVersion}
	logged, err := backup.ReadLoggedWrites(ctx, files, request.Previous)
	if err != nil {
		return nil, err
	}
	e.previousWrites, e.previousPositions = logged.Writes, logged.StoredPositions
	e.limitRequest(backup.EncodeBound(source.state.Range.EndKey))
	if err := e.applyStoredPositions(ctx); err != nil {
		return nil, err
	}
	part, err := e.exportKeys(ctx)
	if err != nil {
		return nil, err
	}
	return &zephyrv1.ExportPartResponse{ClusterId: d.config.ClusterID, Part: part}, nil
}

func (e *partExport) limitRequest(endBound []byte) {
	e.request.EndBound = storage.GetMinKey(e.request.EndBound, endBound)
	e.span.Start, _ = backup.DecodeBound(e.request.StartBound)
	e.span.End, _ = backup.DecodeBound(e.request.EndBound)
	e.previousWrites, e.ownWrites = selectWrites(e.previousWrites, e.span), selectWrites(e.ownWrites, e.span)
}

// selectWrites returns those of writes, which are in key order, that lie in span.
func selectWrites(writes []*zephyrv1.LoggedWrite, span storage.Span) []*zephyrv1.LoggedWrite {
	findIndex := func(key []byte) int {
		return sort.Search(len(writes), func(index int) bool { return bytes.Compare(writes[index].Key, key) >= 0 })
	}
	return writes[findIndex(span.Start):findIndex(span.End)]
}

func (e *partExport) exportKeys(ctx context.Context) (*zephyrv1.BackupPart, error) {
	replacesPrevious, incompleteUntil := e.source.compareWith(e.request.Previous)
	replacesPrevious, err := e.compareWithoutPosition(ctx, replacesPrevious)
	if err != nil {
		return nil, err
	}
	if !replacesPrevious {
		return e.exportPreviousState(ctx, incompleteUntil)
	}
	part, err := e.exportOwnState(ctx, incompleteUntil)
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
	if e.source.state.Range.RangeId != 0 {
		// compareWithoutPosition has dropped the writes that belong to the state, which cannot be read here.
		e.ownWrites = markIncludedWrites(selectWrites(e.writes, e.span), e.previousPositions)
	}
	e.limitRequest(damaged.End)
	withoutState := *e.source
	withoutState.lastExact = &zephyrv1.RangePosition{}
	_, incompleteUntil = withoutState.compareWith(e.request.Previous)
	return e.exportPreviousState(ctx, incompleteUntil)
}

func (e *partExport) visitPrevious(ctx context.Context, visit func(key, value []byte) error) error {
	if e.request.Previous == nil {
		return nil
	}
	part := proto.CloneOf(e.request.Previous)
	part.StartBound, part.EndBound = e.request.StartBound, e.request.EndBound
	return backup.VisitParts(ctx, e.files, []*zephyrv1.BackupPart{part}, nil, visit)
}

// mergeWrites returns the last write of each key after exact, and those of them that are from added, in key
// order. The state of which exact is the position already has the writes of included.
func (e *partExport) mergeWrites(included, added []*zephyrv1.LoggedWrite, exact *zephyrv1.RangePosition) (all, missing []*zephyrv1.LoggedWrite) {
	for len(included) > 0 || len(added) > 0 {
		var old, next *zephyrv1.LoggedWrite
		if len(added) == 0 || len(included) > 0 && bytes.Compare(included[0].Key, added[0].Key) <= 0 {
			old, included = included[0], included[1:]
		}
		if len(added) > 0 && (old == nil || bytes.Equal(old.Key, added[0].Key)) {
			next, added = added[0], added[1:]
		}
		if old != nil && comparePositions(old.Position, exact) <= 0 {
			old = nil
		}
		isNextLater := next != nil && comparePositions(next.Position, cmp.Or(old.GetPosition(), exact)) > 0
		// A write with a next version may have got its generation from raiseGenerations.
		if next != nil && old != nil && (e.lacksPosition || next.NextVersion != 0 || old.NextVersion != 0) {
			isNextLater = comparePositions(next.Position, exact) > 0 && isLaterWrite(next, old)
		}
		if isNextLater {
			all, missing = append(all, next), append(missing, next)
		} else if old != nil {
			all = append(all, old)
		}
	}
	return all, missing
}

func (e *partExport) exportOwnState(ctx context.Context, incompleteUntil *zephyrv1.RangePosition) (*zephyrv1.BackupPart, error) {
	if incompleteUntil == nil {
		return e.writePart(ctx, e.engine, e.source.state)
	}
	return e.writeIncompletePart(ctx, e.engine, e.source.getLastExact(), incompleteUntil, e.ownWrites, e.previousWrites)
}

// exportPreviousState uses the state of the previous part, or an empty one if there is none.
func (e *partExport) exportPreviousState(ctx context.Context, incompleteUntil *zephyrv1.RangePosition) (_ *zephyrv1.BackupPart, err error) {
	previous := e.request.Previous
	exact := getExactPosition(previous)
	if _, missing := e.mergeWrites(e.previousWrites, e.ownWrites, exact); previous != nil && (incompleteUntil == nil || len(missing) == 0) {
		return nil, backup.UnavailableError{EndBound: e.request.EndBound, IncompleteUntil: incompleteUntil}
	}
	engine, err := lsm.Open(storage.Options{FS: vfs.NewMem(), Directory: "part", MemoryBytes: e.config.MemoryBytes, DisableMerges: true, Logger: e.config.Logger})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	err = e.visitPrevious(ctx, func(key, value []byte) error {
		return engine.Commit(storage.Batch{Writes: []storage.Write{{Key: key, Value: value}}})
	})
	if err != nil {
		return nil, err
	}
	part, err := e.writeIncompletePart(ctx, engine, exact, incompleteUntil, e.previousWrites, e.ownWrites)
	if err == nil {
		part.LacksState = previous == nil || previous.LacksState
	}
	return part, err
}

// writeIncompletePart exports engine, which has the state at exact and the writes of included, with the later ones of added.
func (e *partExport) writeIncompletePart(
	ctx context.Context, engine storage.Engine, exact, incompleteUntil *zephyrv1.RangePosition, included, added []*zephyrv1.LoggedWrite,
) (*zephyrv1.BackupPart, error) {
	all, missing := e.mergeWrites(included, added, exact)
	outdated := map[*zephyrv1.LoggedWrite]bool{}
	for _, write := range missing {
		if exact.RangeId == 0 || write.HasUnknownOrder && write.Position.RangeId != exact.RangeId {
			if isLater, err := isLaterThanState(engine, included, write, exact); err != nil {
				return nil, err
			} else if !isLater {
				outdated[write] = true
				continue
			}
		}
		if err := engine.Commit(storage.Batch{Writes: []storage.Write{{Key: write.Key, Value: write.Value, IsDelete: len(write.Value) == 0}}}); err != nil {
			return nil, err
		}
	}
	// A state without a position never counts as equal to that of the previous part.
	part, err := e.writePart(ctx, engine, &wire.RangeState{Range: e.source.state.Range, LastVersion: max(e.source.state.LastVersion, e.request.Previous.GetLastVersion())})
	if err != nil {
		return nil, err
	}
	part.RangeId, part.Generation, part.Position, part.IncompleteUntil = exact.RangeId, exact.Generation, exact.Position, incompleteUntil
	part.SkippedVersionCount = part.LastVersion - min(part.LastVersion, exact.LastVersion)
	all = slices.DeleteFunc(all, func(write *zephyrv1.LoggedWrite) bool { return outdated[write] })
	e.limitRequest(part.EndBound)
	logged := &zephyrv1.LoggedWrites{Writes: selectWrites(all, e.span)}
	if exact.RangeId == 0 && engine == e.engine {
		logged.StoredPositions = slices.Concat(e.storedPositions, e.previousPositions)
	}
	return part, backup.WriteLoggedWrites(ctx, e.files, part, logged)
}

func (e *partExport) writePart(ctx context.Context, engine storage.Engine, state *wire.RangeState) (*zephyrv1.BackupPart, error) {
	view, err := engine.NewView(apply.GetSpans(state.Range)...)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	export := &backup.Export{Request: e.request, Repository: e.files, PartBytes: int(e.config.MemoryBytes / 8)}
	export.Prepare(ctx)
	if err := export.Read(view, state); err != nil {
		return nil, err
	}
	return export.Write(ctx)
}
