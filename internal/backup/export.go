package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// MaxExportsPerStore lets a store read one part while it writes another.
const MaxExportsPerStore = 2

// Export writes one part, in three steps, so that no view need be open while the repository is waited for:
// Prepare, Read and Write. Read scans the span, and ReadPatch and MergePatches may replace it.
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
	// previousDelta is the content of the previous delta file, or nil if there is none to reuse.
	previousDelta []byte
	// hasIntactPatches is set if the previous patch files can be reused.
	hasIntactPatches bool
	part             *zephyrv1.BackupPart
	// newFile describes Buffer, or is nil if the part needs no new file.
	newFile *zephyrv1.BackupFile
}

// Prepare reads and verifies the files of the previous part. The part gets a new file in place of each
// that is missing, damaged or unreadable.
func (e *Export) Prepare(ctx context.Context) {
	base, delta := e.Request.Previous.GetBase(), e.Request.Previous.GetDelta()
	if base != nil {
		e.reserveBuffer()
		if content, err := readFile(ctx, e.Repository, getFileName(base), e.Buffer); err == nil {
			if _, fingerprints := decodeBase(content, base); xxh3.Hash(fingerprints) == base.FingerprintChecksum {
				e.fingerprints = bytes.Clone(fingerprints)
			}
		}
	}
	if delta != nil {
		e.previousDelta, _ = readFile(ctx, e.Repository, getFileName(delta), nil) // It is nil after an error.
	}
	e.hasIntactPatches = !slices.ContainsFunc(e.Request.Previous.GetPatches(), func(file *zephyrv1.BackupFile) bool {
		_, err := readFile(ctx, e.Repository, getFileName(file), e.Buffer)
		return err != nil
	})
}

// isPreviousIntact reports whether Prepare has verified all files of the previous part.
func (e *Export) isPreviousIntact() bool {
	previous := e.Request.Previous
	return (previous.GetBase() == nil || e.fingerprints != nil) && (previous.GetDelta() == nil || e.previousDelta != nil) && e.hasIntactPatches
}

// reserveBuffer allocates a whole part, because growing by steps would allocate five times as much.
func (e *Export) reserveBuffer() { e.Buffer = slices.Grow(e.Buffer[:0], e.PartBytes+e.PartBytes/8) }

func (e *Export) newPart(state *wire.RangeState) *zephyrv1.BackupPart {
	part := &zephyrv1.BackupPart{
		StartBound: e.Request.StartBound, EndBound: storage.GetMinKey(e.Request.EndBound, EncodeBound(state.Range.EndKey)),
		BackupNumber: e.Request.BackupNumber,
		RangeId:      state.Range.RangeId, Generation: state.Range.Generation, Position: state.AppliedPosition, LastVersion: state.LastVersion,
		SkippedVersionCount: state.LastVersion - GetIncludedVersion(state),
		MayHaveRevisions:    clusterversion.GetRangeVersion(state.Range) >= clusterversion.V5,
		LacksHistories:      clusterversion.GetRangeVersion(state.Range) >= clusterversion.V6 && len(state.VersionedBounds) == 0,
	}
	if clusterversion.GetRangeVersion(state.Range) >= clusterversion.V6 {
		part.Copies = importhistory.ListCopies(state.ImportHistory, GetEngineSpan(part, keys.Objects))
		part.HasAllCopies = !importhistory.MayLackCopies(state.ImportHistory, state.Range)
	}
	return part
}

// GetIncludedVersion returns a version below that of every object that the range creates after state.
func GetIncludedVersion(state *wire.RangeState) uint64 {
	if importhistory.IsRestoreUnfinished(state.ImportHistory, state.LastVersion) {
		return 0 // Restored objects keep their versions.
	}
	return state.LastVersion
}

// continuesPrevious reports whether the previous part has the bounds of e.part, in an exact state that precedes or equals
// that of e.part. A recovery may have discarded that state.
func (e *Export) continuesPrevious() bool {
	previous := e.Request.Previous
	return previous != nil && previous.IncompleteUntil == nil && routing.CountRecoveries(previous.Generation) == routing.CountRecoveries(e.part.Generation) &&
		bytes.Equal(previous.StartBound, e.part.StartBound) && bytes.Equal(previous.EndBound, e.part.EndBound)
}

// isUnchanged reports whether the previous part has the same state as part, which is e.part.
func (e *Export) isUnchanged(part *zephyrv1.BackupPart) bool {
	previous := e.Request.Previous
	return e.continuesPrevious() && previous.GetRangeId() == part.RangeId && previous.GetPosition() == part.Position
}

// reusePrevious gives e.part the files and the counts of the previous part.
func (e *Export) reusePrevious() {
	previous := e.Request.Previous
	e.part.Base, e.part.Delta, e.part.Patches = previous.Base, previous.Delta, slices.Clone(previous.Patches)
	for _, keyspace := range keys.Keyspaces {
		*getRecordCount(e.part, keyspace) = *getRecordCount(previous, keyspace)
	}
}

// Read encodes the part from view, in which the range that contains the request's start has state.
func (e *Export) Read(view storage.View, state *wire.RangeState) error {
	if e.part, e.newFile = e.newPart(state), nil; e.isPreviousIntact() && e.isUnchanged(e.part) {
		e.reusePrevious()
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

// DividesKey reports whether Read has ended the part among one key's dependent records, before the request's end.
func (e *Export) DividesKey() bool {
	_, position := DecodeBound(e.part.EndBound)
	return position != nil && !bytes.Equal(e.part.EndBound, e.Request.EndBound)
}

type pacedView struct{ storage.View }

func (v pacedView) NewIterator(span storage.Span, options storage.IteratorOptions) storage.Iterator {
	options.IsPaced = true
	return v.View.NewIterator(span, options)
}

// readBase ends the part where its objects reach PartBytes, in the measure of addSpan. If their records in another keyspace add more than
// half of that, it starts again with an earlier end. That divides the records of no key but the first.
func (e *Export) readBase(view storage.View) error {
	e.reserveBuffer()
	base := &baseWriter{pageWriter: newPageWriter(e.Buffer)}
	endBound, err := base.addSpan(view, GetEngineSpan(e.part, keys.Objects), e.PartBytes)
	if err != nil {
		return err
	}
	e.part.ObjectCount = base.countRecords()
	if endBound != nil {
		e.part.EndBound = endBound
	}
	for _, keyspace := range keys.Keyspaces[1:] {
		earlierCount := base.countRecords()
		endBound, err := base.addSpan(view, GetEngineSpan(e.part, keyspace), e.PartBytes/2)
		if err != nil {
			return err
		}
		*getRecordCount(e.part, keyspace) = base.countRecords() - earlierCount
		if endBound != nil {
			if keyBound := trimPosition(endBound); bytes.Compare(keyBound, e.part.StartBound) > 0 {
				endBound = keyBound
			}
			e.part.EndBound, e.Buffer = endBound, base.content
			return e.readBase(view)
		}
	}
	switch base.finishPage(); {
	case base.countRecords() == 0:
	case bytes.Equal(base.fingerprints, e.fingerprints):
		e.part.Base = e.Request.Previous.Base
	default:
		e.part.Base = e.setContent(append(base.content, base.fingerprints...))
		e.part.Base.FingerprintCount, e.part.Base.FingerprintChecksum = base.countRecords(), xxh3.Hash(base.fingerprints)
	}
	return nil
}

// setContent returns the file that Write will create with content.
func (e *Export) setContent(content []byte) *zephyrv1.BackupFile {
	e.Buffer, e.newFile = content, &zephyrv1.BackupFile{BackupNumber: e.Request.BackupNumber, Checksum: computeChecksum(content), Size: uint64(len(content))}
	return e.newFile
}

// Write stores the part's new file, if it has one.
func (e *Export) Write(ctx context.Context) (*zephyrv1.BackupPart, error) {
	if e.newFile != nil {
		if err := writeFile(ctx, e.Repository, getFileName(e.newFile), e.Buffer); err != nil {
			return nil, err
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
