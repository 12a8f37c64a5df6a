package integration

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

type operationKind int

const (
	kindGet operationKind = iota
	kindPut
	kindPutIfUnchanged
	kindDelete
	kindCount
)

// operation is one call on a key that is treated as a register. Each put writes a value of its
// own, as the object's size. The value 0 stands for a missing key.
type operation struct {
	kind  operationKind
	key   string
	value uint64
	// The condition of kindPutIfUnchanged: if_version, or if_absent if both are 0.
	expectedValue, expectedVersion uint64

	requestID   string
	firstSentAt time.Time
}

type outcome struct {
	// isUnknown means that no attempt was answered: a write may take effect at any later time.
	isUnknown  bool
	isRejected bool
	// value and version are those of the object that a get returned or a write replaced.
	value, version uint64
}

var registerModel = porcupine.Model{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		byKey := map[string][]porcupine.Operation{}
		for _, recorded := range history {
			key := recorded.Input.(operation).key
			byKey[key] = append(byKey[key], recorded)
		}
		return slices.Collect(maps.Values(byKey))
	},
	Init: func() any { return uint64(0) },
	Step: func(state, input, output any) (bool, any) {
		current, call, result := state.(uint64), input.(operation), output.(outcome)
		switch {
		case call.kind == kindGet:
			return result.isUnknown || result.value == current, current
		case call.kind == kindPutIfUnchanged && call.expectedValue != current:
			return result.isUnknown || result.isRejected, current
		default:
			return result.isUnknown || !result.isRejected && result.value == current, call.value
		}
	},
	DescribeOperation: func(input, output any) string { return fmt.Sprintf("%+v -> %+v", input, output) },
}

// history records operations from concurrent clients.
type history struct {
	startedAt time.Time

	mutex      sync.Mutex
	operations []porcupine.Operation
}

func (h *history) record(clientID int, call operation, result outcome, calledAt time.Time) {
	returnedAt := time.Since(h.startedAt)
	if result.isUnknown {
		returnedAt += 24 * time.Hour
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.operations = append(h.operations, porcupine.Operation{
		ClientId: clientID, Input: call, Output: result, Call: int64(calledAt.Sub(h.startedAt)), Return: int64(returnedAt),
	})
}

func (h *history) checkLinearizability() porcupine.CheckResult {
	return porcupine.CheckOperationsTimeout(registerModel, h.operations, waitTimeout)
}
