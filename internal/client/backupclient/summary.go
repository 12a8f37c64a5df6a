package backupclient

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/storage"
)

// Summary describes a backup.
type Summary struct {
	Number       uint32    `json:"number"`
	ClusterID    string    `json:"cluster_id"`
	StartedAt    time.Time `json:"started_at"`
	ObjectCount  uint64    `json:"object_count"`
	GarbageCount uint64    `json:"garbage_count"`
	// HistoryCount counts the records of version histories, which are more than the versions.
	HistoryCount uint64 `json:"history_count"`
	ChangeCount  uint64 `json:"change_count"`
	// AttachmentRecordCount counts the attachments, and one more record for each key that has any.
	AttachmentRecordCount uint64 `json:"attachment_record_count"`
	// PatchRecordCount is the number of records and deletions in patch files. The counts above may exclude their effects.
	PatchRecordCount uint64 `json:"patch_record_count"`
	// TotalBytes is the size of the files that a restore reads, of which this backup added WrittenBytes.
	TotalBytes   uint64 `json:"total_bytes"`
	WrittenBytes uint64 `json:"written_bytes"`
	IsPartial    bool   `json:"is_partial"`
	// A partial backup lacks the keys of MissingSpans, except logged ones from an earlier release's salvage. It has those of
	// OlderSpans from earlier backups.
	MissingSpans []string `json:"missing_spans,omitempty"`
	OlderSpans   []string `json:"older_spans,omitempty"`
	// IncompleteSpans are salvaged, and not proven to be current.
	IncompleteSpans []string `json:"incomplete_spans,omitempty"`

	lastVersion      uint64
	mayHaveHistories bool
}

// checkCompleteness returns an error unless the backup has every write that was acknowledged before it began.
func (s *Summary) checkCompleteness() error {
	var reasons []string
	addReason := func(format string, spans []string) {
		if len(spans) > 0 {
			reasons = append(reasons, fmt.Sprintf(format, len(spans))+", the first from "+spans[0])
		}
	}
	addReason("it lacks %d spans", s.MissingSpans)
	addReason("it may lack writes in %d spans", s.IncompleteSpans)
	addReason("it has %d spans only from earlier backups", s.OlderSpans)
	if len(reasons) == 0 {
		return nil
	}
	return fmt.Errorf("backup %d is incomplete: %s", s.Number, strings.Join(reasons, "; "))
}

func (s *Summary) mayHaveGarbage() bool { return s.GarbageCount+s.PatchRecordCount > 0 }

func (s *Summary) checkRestorability(allowsGaps bool) error {
	if err := s.checkCompleteness(); err != nil && !allowsGaps {
		return fmt.Errorf("%w; --allow-partial restores what it has", err)
	}
	return nil
}

func summarize(ctx context.Context, files repository.Repository, manifest *zephyrv1.BackupManifest) (*Summary, error) {
	return summarizeSpan(ctx, files, manifest, backup.AllBounds())
}

// spanList joins adjacent bounds with the same note, which follows their text.
type spanList struct {
	texts    *[]string
	last     storage.Span
	lastNote string
}

func (l *spanList) addSpan(bounds storage.Span, note string) {
	if bounds.IsEmpty() {
		return
	}
	if bytes.Equal(l.last.End, bounds.Start) && l.lastNote == note {
		bounds.Start, *l.texts = l.last.Start, (*l.texts)[:len(*l.texts)-1]
	}
	l.last, l.lastNote, *l.texts = bounds, note, append(*l.texts, backup.FormatBounds(bounds)+note)
}

// summarizeSpan describes the parts of manifest that overlap covered, which is a span of bounds.
func summarizeSpan(ctx context.Context, files repository.Repository, manifest *zephyrv1.BackupManifest, covered storage.Span) (*Summary, error) {
	s := &Summary{
		Number: manifest.Number, ClusterID: fmt.Sprintf("%016x", manifest.ClusterId), StartedAt: manifest.StartedAt.AsTime(), IsPartial: manifest.IsPartial,
	}
	missing, older, incomplete := spanList{texts: &s.MissingSpans}, spanList{texts: &s.OlderSpans}, spanList{texts: &s.IncompleteSpans}
	coveredEnd := covered.Start
	err := backup.VisitManifest(ctx, files, manifest, covered, func(part *zephyrv1.BackupPart) error {
		s.ObjectCount += part.ObjectCount
		s.GarbageCount += part.GarbageCount
		s.HistoryCount += part.HistoryCount
		s.ChangeCount += part.ChangeCount
		s.AttachmentRecordCount += part.AttachmentRecordCount
		s.PatchRecordCount += backup.CountPatchRecords(part)
		s.TotalBytes += countBytes(part, 0)
		s.WrittenBytes += countBytes(part, manifest.Number)
		s.mayHaveHistories = s.mayHaveHistories || part.MayHaveRevisions && !part.LacksHistories
		s.lastVersion = max(s.lastVersion, part.LastVersion)
		bounds := backup.GetBounds(part).Intersect(covered)
		if part.BackupNumber != manifest.Number {
			older.addSpan(bounds, fmt.Sprintf(" (backup %d)", part.BackupNumber))
		}
		if !part.LacksState {
			missing.addSpan(storage.Span{Start: coveredEnd, End: bounds.Start}, "")
			if coveredEnd = bounds.End; part.IncompleteUntil != nil {
				incomplete.addSpan(bounds, "")
			}
		}
		return nil
	})
	missing.addSpan(storage.Span{Start: coveredEnd, End: covered.End}, "")
	return s, err
}

// countBytes returns the size of those files of part that backups from minBackupNumber on have written.
func countBytes(part *zephyrv1.BackupPart, minBackupNumber uint32) (byteCount uint64) {
	for _, file := range backup.ListFiles(part) {
		if file.BackupNumber >= minBackupNumber {
			byteCount += file.Size
		}
	}
	return byteCount
}
