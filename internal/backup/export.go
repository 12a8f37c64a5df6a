package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/zeebo/xxh3"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/storage"
)

// MaxExportsPerStore lets a store read one part while it writes another.
const MaxExportsPerStore = 2

// Export writes one part, in three steps, so that no view is open while the repository is waited for:
// Prepare, Read and Write.
type Export struct {
	Request    *zephyrv1.ExportPartRequest
	Repository repository.Repository
	// PartBytes is the size at which a base file ends.
	PartBytes int
	// IsPaced is for an engine that also serves requests.
	IsPaced bool
	// Buffer holds the file that Write will write. The caller may supply its memory, and reuse it afterwards.
	Buffer []byte

	// fingerprints are those of the previous base file, or nil if there is none to build on.
	fingerprints []byte
	part         *zephyrv1.BackupPart
	// newFile describes Buffer, or is nil if the part needs no new file.
	newFile *zephyrv1.BackupFile
}

// Prepare fetches what Read needs of the previous part. state is a recent one of the range. If the
// previous base file cannot be read, the part gets a new one.
func (e *Export) Prepare(ctx context.Context, state *wire.RangeState) {
	base := e.Request.Previous.GetBase()
	if base == nil || e.isUnchanged(e.newPart(state)) {
		return
	}
	fingerprints, err := e.Repository.Read(ctx, getFileName(base), int64(base.Size-base.FingerprintCount*fingerprintBytes))
	if err == nil && xxh3.Hash(fingerprints) == base.FingerprintChecksum {
		e.fingerprints = fingerprints
	}
}

func (e *Export) newPart(state *wire.RangeState) *zephyrv1.BackupPart {
	return &zephyrv1.BackupPart{
		StartBound: e.Request.StartBound, EndBound: storage.GetMinKey(e.Request.EndBound, EncodeBound(state.Range.EndKey)),
		BackupNumber: e.Request.BackupNumber,
		RangeId:      state.Range.RangeId, Generation: state.Range.Generation, Position: state.AppliedPosition, LastVersion: state.LastVersion,
	}
}

func (e *Export) isUnchanged(part *zephyrv1.BackupPart) bool {
	previous := e.Request.Previous
	return previous.GetRangeId() == part.RangeId && previous.GetPosition() == part.Position &&
		bytes.Equal(previous.StartBound, part.StartBound) && bytes.Equal(previous.EndBound, part.EndBound)
}

// Read encodes the part from view, in which the range that contains the request's start has state.
func (e *Export) Read(view storage.View, state *wire.RangeState) error {
	previous := e.Request.Previous
	if e.part = e.newPart(state); e.isUnchanged(e.part) {
		e.part.Base, e.part.Delta, e.part.ObjectCount, e.part.GarbageCount = previous.Base, previous.Delta, previous.ObjectCount, previous.GarbageCount
		return nil
	}
	if e.IsPaced {
		view = pacedView{view}
	}
	if e.fingerprints != nil {
		if err := e.readDelta(view); !errors.Is(err, errNeedsBase) {
			return err
		}
	}
	return e.readBase(view)
}

type pacedView struct{ storage.View }

func (v pacedView) NewIterator(span storage.Span, options storage.IteratorOptions) storage.Iterator {
	options.IsPaced = true
	return v.View.NewIterator(span, options)
}

// readBase ends the part where its objects reach PartBytes. If their garbage records add more than half
// of that, it starts again with an earlier end.
func (e *Export) readBase(view storage.View) error {
	e.Buffer = slices.Grow(e.Buffer[:0], e.PartBytes+e.PartBytes/8) // Growing by steps would allocate five times as much.
	base := &baseWriter{pageWriter: newPageWriter(e.Buffer)}
	objects, _ := getEngineSpans(e.part)
	endBound, err := base.addSpan(view, objects, e.PartBytes)
	if err != nil {
		return err
	}
	if e.part.ObjectCount = base.countRecords(); endBound != nil {
		e.part.EndBound = endBound
	}
	_, garbage := getEngineSpans(e.part)
	if endBound, err = base.addSpan(view, garbage, e.PartBytes/2); err != nil {
		return err
	}
	if e.part.GarbageCount = base.countRecords() - e.part.ObjectCount; endBound != nil {
		e.part.EndBound, e.Buffer = endBound, base.content
		return e.readBase(view)
	}
	if base.finishPage(); base.countRecords() > 0 {
		e.part.Base = e.setContent(append(base.content, base.fingerprints...), e.Request.Previous.GetBase())
		e.part.Base.FingerprintCount, e.part.Base.FingerprintChecksum = base.countRecords(), xxh3.Hash(base.fingerprints)
	}
	return nil
}

// setContent returns the file that will have content, which is a copy of previous if that has it already.
func (e *Export) setContent(content []byte, previous *zephyrv1.BackupFile) *zephyrv1.BackupFile {
	checksum := computeChecksum(content)
	if e.Buffer = content; e.fingerprints != nil && bytes.Equal(checksum, previous.GetChecksum()) {
		return proto.CloneOf(previous)
	}
	e.newFile = &zephyrv1.BackupFile{BackupNumber: e.Request.BackupNumber, Checksum: checksum, Size: uint64(len(content))}
	return e.newFile
}

// Write stores the part's new file, if it has one.
func (e *Export) Write(ctx context.Context) (*zephyrv1.BackupPart, error) {
	if e.newFile != nil {
		if err := e.Repository.Write(ctx, getFileName(e.newFile), e.Buffer); err != nil {
			return nil, fmt.Errorf("write backup file %s: %w", getFileName(e.newFile), err)
		}
	}
	return e.part, nil
}

// ValidateRequest returns an error unless request has a backup number and bounds that enclose user keys.
func ValidateRequest(request *zephyrv1.ExportPartRequest) error {
	bounds := storage.Span{Start: request.StartBound, End: request.EndBound}
	if request.BackupNumber == 0 || bounds.IsEmpty() || !allBounds.Contains(bounds.Start) {
		return errors.New("backup_number must be positive, and start_bound a user key below end_bound")
	}
	return nil
}
