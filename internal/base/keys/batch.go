package keys

import "fmt"

// MaxBatchOperations bounds the operations of one Batch.
const MaxBatchOperations = 1000

// BatchOperation is what ValidateBatch needs of an operation.
type BatchOperation struct {
	// RequestCount is the number of its fields get, put, delete and update that are set.
	RequestCount int
	Bucket, Key  string
	IsWrite      bool
}

// ValidateBatch returns an error for a rule that concerns the whole batch. An invalid field fails only its operation.
func ValidateBatch[Operation any](operations []Operation, describe func(Operation) BatchOperation) error {
	if len(operations) > MaxBatchOperations {
		return fmt.Errorf("operations has %d elements; the limit is %d", len(operations), MaxBatchOperations)
	}
	writeIndexes := map[[2]string]int{}
	for index, operation := range operations {
		described := describe(operation)
		if described.RequestCount != 1 {
			return fmt.Errorf("operations[%d] has %d of the fields get, put, delete and update; expected one", index, described.RequestCount)
		}
		if !described.IsWrite {
			continue
		}
		name := [2]string{described.Bucket, described.Key}
		if earlier, isRepeated := writeIndexes[name]; isRepeated {
			return fmt.Errorf("operations[%d] and operations[%d] write the same key, and a batch has no order", earlier, index)
		}
		writeIndexes[name] = index
	}
	return nil
}
