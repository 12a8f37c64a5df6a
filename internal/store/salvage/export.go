package salvage

import (
	"bytes"
	"context"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

// GetClusterID returns the cluster of all disks.
func (s *Salvage) GetClusterID() uint64 { return s.config.ClusterID }

// ListRanges returns the selections. Each has its index as its ID.
func (s *Salvage) ListRanges(context.Context) (ranges []*zephyrv1.RangeStatus, _ error) {
	for index, selected := range s.selections {
		ranges = append(ranges, &zephyrv1.RangeStatus{Id: uint64(index), StartKey: selected.Start, EndKey: selected.End})
	}
	return ranges, nil
}

// ExportPart executes request from the selection listed. It returns backup.UnavailableError if that is nil,
// older than the request's previous part, or still loading the keys of a lost cell.
func (s *Salvage) ExportPart(ctx context.Context, request *zephyrv1.ExportPartRequest, listed *zephyrv1.RangeStatus) (*zephyrv1.ExportPartResponse, error) {
	files, err := s.config.OpenRepository(request.Location)
	if err != nil {
		return nil, err
	}
	if listed == nil || s.selections[listed.Id].state.Range.RestoringCell != 0 || s.selections[listed.Id].isOlderThan(request.Previous) {
		return nil, backup.UnavailableError{EndBound: request.EndBound}
	}
	selected := s.selections[listed.Id]
	view, err := selected.disk.engine.NewView(apply.GetSpans(selected.state.Range)...)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	export := &backup.Export{Request: request, Repository: files, PartBytes: int(s.config.EngineMemoryBytes / 4)}
	export.Prepare(ctx)
	if err := export.Read(view, selected.state); err != nil {
		return nil, err
	}
	part, err := export.Write(ctx)
	if err != nil {
		return nil, err
	}
	if selected.notCurrentCause != nil {
		part.IncompleteUntil = &zephyrv1.RangePosition{RangeId: part.RangeId, Generation: part.Generation, Position: max(part.Position, uint64(s.logs[part.RangeId].last))}
		part.LacksGarbage = selected.lacksQueueRecords()
	}
	return &zephyrv1.ExportPartResponse{ClusterId: s.config.ClusterID, Part: part}, nil
}

func (s selection) isOlderThan(part *zephyrv1.BackupPart) bool {
	order := compareState(s.state, part.GetGeneration(), part.GetPosition())
	return isExact(part) && (order < 0 || order == 0 && s.lacksQueueRecords() && !part.LacksGarbage)
}

// isExact reports whether the objects of part, which may be nil, are those of its position. The salvage of
// earlier releases has merged several states.
func isExact(part *zephyrv1.BackupPart) bool {
	return part.GetRangeId() != 0 && part.LoggedWrites == nil && !part.LacksState
}

// ExportedSpan is the state of a range that a backup has for some of its keys.
type ExportedSpan struct {
	Span     string `json:"span"`
	RangeID  uint64 `json:"range_id,string"`
	Position string `json:"position"`
	// NotCurrentCause is empty if the span has every acknowledged write.
	NotCurrentCause string `json:"not_current_cause,omitempty"`
}

// ListExportedSpans returns what manifest, the backup of s, has from the disks.
func (s *Salvage) ListExportedSpans(ctx context.Context, files repository.Repository, manifest *zephyrv1.BackupManifest) (spans []ExportedSpan, err error) {
	var bounds storage.Span
	previousIndex := -1
	err = backup.VisitManifest(ctx, files, manifest, backup.AllBounds(), func(part *zephyrv1.BackupPart) error {
		if part.BackupNumber != manifest.Number {
			return nil
		}
		key, _ := backup.DecodeBound(part.StartBound)
		index := s.findSelection(key)
		if index != previousIndex || !bytes.Equal(bounds.End, part.StartBound) {
			bounds.Start, spans = part.StartBound, append(spans, ExportedSpan{RangeID: part.RangeId, Position: routing.Position(part.Position).String()})
		}
		bounds.End, previousIndex = part.EndBound, index
		span := &spans[len(spans)-1]
		span.Span = backup.FormatBounds(bounds)
		if cause := s.selections[index].notCurrentCause; cause != nil {
			span.NotCurrentCause = cause.Error()
		}
		return nil
	})
	return spans, err
}
