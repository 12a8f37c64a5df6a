package keys

import (
	"fmt"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// MaxBatchOperations bounds the operations of one Batch.
const MaxBatchOperations = 1000

// BatchOperation is what ValidateBatch needs of an operation.
type BatchOperation struct {
	// RequestCount is the number of its fields get, put, delete, update and delete_version that are set.
	RequestCount int
	Bucket, Key  string
	IsWrite      bool
	// Version is set for a delete_version, and differs between two that name a version differently. The removals of
	// different versions have the same effect in any order.
	Version string
}

// ValidateBatch returns an error for a rule that concerns the whole batch. An invalid field fails only its operation.
func ValidateBatch[Operation any](operations []Operation, describe func(Operation) BatchOperation) error {
	if len(operations) > MaxBatchOperations {
		return fmt.Errorf("operations has %d elements; the limit is %d", len(operations), MaxBatchOperations)
	}
	// writeIndexes has each write under its version, and the first write of each key under "".
	writeIndexes := map[[3]string]int{}
	for index, operation := range operations {
		described := describe(operation)
		if described.RequestCount != 1 {
			return fmt.Errorf("operations[%d] has %d of the fields get, put, delete, update and delete_version; expected one", index, described.RequestCount)
		}
		if !described.IsWrite {
			continue
		}
		keyName, name := [3]string{described.Bucket, described.Key}, [3]string{described.Bucket, described.Key, described.Version}
		earlier, isRepeated := writeIndexes[keyName]
		if !isRepeated {
			writeIndexes[keyName] = index
		} else if describe(operations[earlier]).Version != "" {
			earlier, isRepeated = writeIndexes[name]
		}
		if isRepeated {
			return fmt.Errorf("operations[%d] and operations[%d] write the same key, and a batch has no order", earlier, index)
		}
		writeIndexes[name] = index
	}
	return nil
}

// NameVersion returns BatchOperation.Version for the fields of a delete_version.
func NameVersion(request *zephyrv1.DeleteVersionRequest) string {
	return fmt.Sprint(request.GetVersion(), request.GetNullVersion(), request.GetSourceVersion())
}
