package simulation

import (
	"math/rand/v2"
	"strconv"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// One seed in updateSeedInterval has Updates, unless it starts before the finalization of an upgrade.
const updateSeedInterval = 5

// updateHistory is the state of a run with Updates. The size of an object identifies its Put, so the [Value]
// of an Update is in its attributes.
type updateHistory struct{ random *rand.Rand }

// getValue returns the value of the last write of object.
func getValue(object *zephyrv1.Object) Value {
	if value, err := strconv.ParseUint(string(object.Attributes), 10, 64); err == nil {
		return Value(value)
	}
	return Value(object.Size)
}

// chooseUpdate turns some puts into Updates.
func (u *updateHistory) chooseUpdate(operation *Operation) {
	expectsAbsence := operation.IsConditional && operation.Expected == Absent
	if operation.Value != Absent && !expectsAbsence && isChosen(u.random, 50) {
		operation.IsUpdate, operation.ReturnsPrevious = true, false
	}
}

// buildUpdate returns the Update with the location, condition and identity of put.
func buildUpdate(put *zephyrv1.PutRequest) *zephyrv1.UpdateRequest {
	return &zephyrv1.UpdateRequest{
		Bucket: put.Bucket, Key: put.Key, Location: put.Location, Attributes: strconv.AppendUint(nil, put.Size, 10),
		IfRevision: put.IfRevision, EnqueuePrevious: put.EnqueuePrevious, RequestId: put.RequestId, FirstSentAt: put.FirstSentAt, ChangeLabel: put.ChangeLabel,
	}
}
