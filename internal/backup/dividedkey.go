package backup

import (
	"fmt"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// maxLostViewCount limits the restarts of one key, each of which takes a new leader or a failed request.
const maxLostViewCount = 20

// dividedKey is a key of an online backup whose dependent records fill several parts. The first of them
// starts at the key, and all have the same state of the range.
type dividedKey struct {
	// parts enter the manifest together with the last one, which has the object.
	parts         []*zephyrv1.BackupPart
	lostViewCount int
}

// getDividedKey returns the entry of the key at which request starts, and creates it if there is none.
func (j *Job) getDividedKey(request *zephyrv1.ExportPartRequest) *dividedKey {
	bound := string(trimPosition(request.StartBound))
	if j.dividedKeys[bound] == nil {
		j.dividedKeys[bound] = &dividedKey{}
	}
	return j.dividedKeys[bound]
}

func (j *Job) addPartOfDividedKey(request *zephyrv1.ExportPartRequest, response *zephyrv1.ExportPartResponse) (*zephyrv1.ExportPartRequest, error) {
	key, part := j.getDividedKey(request), response.Part
	if view := request.RetainedView; view != nil && (view.RangeId != part.RangeId || view.Position != part.Position) {
		if key.lostViewCount++; key.lostViewCount == maxLostViewCount {
			storageKey, _ := DecodeBound(request.StartBound)
			return nil, fmt.Errorf("the export of the dependent records of %s was interrupted %d times", keys.Format(storageKey), maxLostViewCount)
		}
		return j.restartDividedKey(request), nil
	}
	remaining := j.newRequest(storage.Span{Start: part.EndBound, End: request.EndBound})
	if key.parts = append(key.parts, part); response.IsViewRetained {
		remaining.RetainedView = &zephyrv1.RangePosition{RangeId: part.RangeId, Position: part.Position}
	} else {
		j.manifest.Parts = append(j.manifest.Parts, key.parts...)
	}
	return remaining, nil
}

// restartDividedKey discards the parts that request continues, and returns a request that includes their records.
func (j *Job) restartDividedKey(request *zephyrv1.ExportPartRequest) *zephyrv1.ExportPartRequest {
	j.getDividedKey(request).parts = nil
	return j.newRequest(storage.Span{Start: trimPosition(request.StartBound), End: request.EndBound})
}
