package controller

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
)

// The records of a system range. Numbers in keys and values are 8 bytes, big-endian.
const (
	// Both levels.
	directoryKey = "directory"            // wire.DirectoryRecord
	settingsKey  = "settings"             // wire.Settings, from cluster version 5 on
	cellPrefix   = "cell/"                // + cell: wire.Cell
	spanPrefix   = systemrange.SpanPrefix // + start key: wire.Span

	// A cell.
	membershipKey      = "membership"    // wire.MembershipRecord
	maintenanceKey     = "maintenance"   // wire.MaintenanceRecord, from cluster version 5 on
	pinPrefix          = "pin/"          // + key of a manual split: a Unix time in seconds, which is never read
	inconsistentPrefix = "inconsistent/" // + range ID: an alarm of disk formats 1 to 3
	alarmPrefix        = "alarm/"        // + start key: wire.Span, whose replicas differ
	recoveryPrefix     = "recovery/"     // + range ID: wire.RecoveryRecord
	migrationPrefix    = "migration/"    // + range ID: wire.Span

	// The root.
	founderPrefix = "founder/" // + cell: the incarnation of its first store
	storesPrefix  = "stores/"  // + cell: wire.CellReport with only store_addresses, from cluster version 6 on
	changePrefix  = "change/"  // + directory version: wire.RoutingUpdate
)

// storage commits records. A controller changes its memory first and then commits, so anything
// that it reveals to a node has to wait for runAfterCommits.
type storage struct {
	target systemrange.Range
	// last is the newest commit in progress, or nil.
	last *pendingCommit
}

type pendingCommit struct{ waiters []func() }

func (s *storage) commit(records ...systemrange.Record) {
	if len(records) == 0 {
		return
	}
	pending := &pendingCommit{}
	s.last = pending
	s.target.Commit(records, func() {
		if s.last == pending {
			s.last = nil
		}
		for _, waiter := range pending.waiters {
			waiter()
		}
	})
}

// runAfterCommits calls callback once every commit so far has been applied, which may be now.
func (s *storage) runAfterCommits(callback func()) {
	if s.last == nil {
		callback()
	} else {
		s.last.waiters = append(s.last.waiters, callback)
	}
}

func encodeNumber(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

func newNumberKey(prefix string, number uint64) string { return prefix + string(encodeNumber(number)) }

func newRecord(key string, message proto.Message) systemrange.Record {
	value, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode record %q: %v", key, err))
	}
	return systemrange.Record{Key: key, Value: value}
}

// persistentState is what earlier controllers of the range have committed.
type persistentState struct {
	directory *directory
	settings  *wire.Settings

	// membership is nil for a cell's first controller.
	membership           *wire.MembershipRecord
	maintenance          *wire.MaintenanceRecord
	pins                 map[string]time.Duration
	inconsistentRangeIDs []uint64 // ascending
	alarms               []*wire.Span
	recoveries           []*wire.RecoveryRecord
	migrations           map[uint64]*wire.Span

	founders       map[uint32]uint64
	storeAddresses map[uint32][]string
	changes        []*wire.RoutingUpdate // oldest first
}

func decodeRecords(records []systemrange.Record) (*persistentState, error) {
	state := &persistentState{
		directory: newDirectory(), pins: map[string]time.Duration{}, migrations: map[uint64]*wire.Span{}, founders: map[uint32]uint64{},
		storeAddresses: map[uint32][]string{},
	}
	for _, record := range records {
		if err := state.addRecord(record); err != nil {
			return nil, fmt.Errorf("system record %q: %w", record.Key, err)
		}
	}
	return state, nil
}

func (s *persistentState) addRecord(record systemrange.Record) (err error) {
	decodeNumber := func(data []byte) uint64 {
		if len(data) != 8 {
			err = errors.New("a number does not have 8 bytes")
			return 0
		}
		return binary.BigEndian.Uint64(data)
	}
	kind, suffix := record.Key, ""
	if index := strings.IndexByte(kind, '/'); index >= 0 {
		kind, suffix = kind[:index+1], kind[index+1:]
	}
	switch kind {
	case directoryKey:
		err = proto.Unmarshal(record.Value, s.directory.header)
	case settingsKey:
		s.settings = &wire.Settings{}
		err = s.settings.UnmarshalVT(record.Value)
	case cellPrefix:
		cell := &wire.Cell{}
		err = cell.UnmarshalVT(record.Value)
		s.directory.UpdateCells(cell)
	case spanPrefix:
		span := &wire.Span{}
		err = span.UnmarshalVTUnsafe(record.Value)
		s.directory.UpdateSpan(span)
	case membershipKey:
		s.membership = &wire.MembershipRecord{}
		err = proto.Unmarshal(record.Value, s.membership)
	case maintenanceKey:
		s.maintenance = &wire.MaintenanceRecord{}
		err = proto.Unmarshal(record.Value, s.maintenance)
	case pinPrefix:
		s.pins[suffix] = 0
	case inconsistentPrefix:
		s.inconsistentRangeIDs = append(s.inconsistentRangeIDs, decodeNumber([]byte(suffix)))
	case alarmPrefix:
		span := &wire.Span{}
		err = span.UnmarshalVT(record.Value)
		s.alarms = append(s.alarms, span)
	case recoveryPrefix:
		recovery := &wire.RecoveryRecord{}
		err = proto.Unmarshal(record.Value, recovery)
		s.recoveries = append(s.recoveries, recovery)
	case migrationPrefix:
		span := &wire.Span{}
		err = span.UnmarshalVT(record.Value)
		s.migrations[decodeNumber([]byte(suffix))] = span
	case founderPrefix:
		s.founders[uint32(decodeNumber([]byte(suffix)))] = decodeNumber(record.Value)
	case storesPrefix:
		report := &wire.CellReport{}
		err = proto.Unmarshal(record.Value, report)
		s.storeAddresses[uint32(decodeNumber([]byte(suffix)))] = report.StoreAddresses
	case changePrefix:
		change := &wire.RoutingUpdate{}
		err = change.UnmarshalVT(record.Value)
		s.changes = append(s.changes, change)
	default:
		err = errors.New("unknown kind of record")
	}
	return err
}
