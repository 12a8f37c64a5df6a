package apply

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/listing"
)

const modelKeyCount = 200

// modelState is the content of a range between two changes. It is immutable once published.
type modelState struct {
	// replica is nil while the range is destroyed.
	replica *wire.RangeState
	values  [modelKeyCount][]byte
	// request is the write with a request hash that led to this state, or nil.
	request *wire.Write
	// isInstalled means that a snapshot led to this state.
	isInstalled bool
}

// rangeModel lists every state that a range has had since the engine was opened.
type rangeModel struct {
	descriptor *wire.Descriptor
	prefix     []byte
	// keys is sorted, and gives each element of modelState.values its key.
	keys [][]byte
	// lastPosition never falls, so that a position identifies one state even after a crash.
	lastPosition uint64

	mutex sync.Mutex
	// states[visibleIndex] is the newest state whose change has returned, and one more may be in
	// progress. A crash must keep states[durableIndex] or a later one.
	states                     []*modelState
	visibleIndex, durableIndex int
}

func newRangeModel(rangeID uint64) *rangeModel {
	bucket := fmt.Sprintf("bucket-%02d", rangeID)
	m := &rangeModel{descriptor: newDescriptor(rangeID, bucket, bucket+"\x01"), prefix: keys.Encode(bucket, ""), states: []*modelState{{}}}
	for index := range modelKeyCount {
		// Some keys are prefixes of their successors, and some have the maximum length.
		name := fmt.Sprintf("%02d/%d", index/20, index%20/2)
		if index%20 == 1 {
			name += strings.Repeat("x", keys.MaxKeyBytes-len(name))
		} else if index%2 == 1 {
			name += "\x00"
		}
		m.keys = append(m.keys, keys.Encode(bucket, name))
	}
	return m
}

// getIndexes returns visibleIndex and durableIndex.
func (m *rangeModel) getIndexes() (visible, durable int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.visibleIndex, m.durableIndex
}

// getStatesFrom returns the states from firstIndex on, including one that is in progress.
func (m *rangeModel) getStatesFrom(firstIndex int) []*modelState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.states[firstIndex:])
}

// runChange publishes next as a possible state while change runs, and as the visible one afterwards.
func (m *rangeModel) runChange(next *modelState, change func() error) error {
	m.mutex.Lock()
	m.states = append(m.states, next)
	m.mutex.Unlock()
	err := change()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.visibleIndex++
	return err
}

func (m *rangeModel) markDurable(index int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.durableIndex = max(m.durableIndex, index)
}

// checkRead calls read, and requires that its result matches a state that was visible meanwhile.
func (m *rangeModel) checkRead(name string, read func() (matches func(*modelState) bool, err error)) error {
	firstIndex, _ := m.getIndexes()
	matches, err := read()
	candidates := m.getStatesFrom(firstIndex)
	for index, state := range candidates[1:] {
		if state.isInstalled { // See Install.
			candidates = append(candidates, &modelState{replica: candidates[index].replica})
		}
	}
	if err == nil && !slices.ContainsFunc(candidates, matches) {
		return fmt.Errorf("%s of range %d matches none of the %d states from index %d on", name, m.descriptor.RangeId, len(candidates), firstIndex)
	}
	return err
}

// readContent returns a function that compares a state with the range's records and keys in reader.
func (m *rangeModel) readContent(reader *Reader) (matches func(*modelState) bool, err error) {
	var actual modelState
	hasForeignKey := false
	err = reader.ScanRaw(m.descriptor.StartKey, m.descriptor.EndKey, func(key, value []byte) {
		if index, exists := slices.BinarySearchFunc(m.keys, key, bytes.Compare); exists && actual.values[index] == nil {
			actual.values[index] = bytes.Clone(value)
		} else {
			hasForeignKey = true
		}
	})
	if err != nil {
		return nil, err
	}
	record, err := reader.Get(encodeLocalKey(kindApplied, m.descriptor.RangeId))
	if record != nil {
		actual.replica, err = reader.readRangeState(m.descriptor.RangeId)
	}
	return func(expected *modelState) bool {
		return !hasForeignKey && expected.replica.EqualVT(actual.replica) && slices.EqualFunc(expected.values[:], actual.values[:], bytes.Equal)
	}, err
}

// encodeResponse returns the objects and common prefixes that scan must return in state.
func (m *rangeModel) encodeResponse(state *modelState, scan *wire.Scan) [2][]byte {
	s := scanner{scanProgress: scanProgress{scan: scan, keyOffset: len(m.prefix)}, Progress: listing.Progress{NextKey: bytes.Clone(scan.StartKey)}}
	s.writer.Reset(nil)
	for index, key := range m.keys {
		switch commonPrefix := findCommonPrefix(key, scan); {
		case state.values[index] == nil || bytes.Compare(key, s.NextKey) < 0 || s.ItemCount == int(scan.MaxItems) || s.DecodedBytes >= maxPageBytes:
		case commonPrefix != nil:
			s.addCommonPrefix(commonPrefix)
		default:
			s.addObject(key, state.values[index])
		}
	}
	return decodeItems(s.writer.Finish())
}

// decodeItems returns the two repeated fields of the response in items. It leaves the values encoded.
func decodeItems(items []byte) (fields [2][]byte) {
	response, err := listing.AppendResponse(nil, items)
	if err != nil {
		panic(err)
	}
	for len(response) > 0 {
		number, _, length := protowire.ConsumeField(response)
		fields[number-1], response = append(fields[number-1], response[:length]...), response[length:]
	}
	return fields
}
