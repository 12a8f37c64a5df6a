package apply

import (
	"errors"

	"github.com/zephyrline/zephyr/internal/storage"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// Summary describes the durable state.
type Summary struct {
	RecoveryPoint
	// Ranges and Tombstones are the results of StateMachine.Load.
	Ranges     []*wire.RangeState
	Tombstones map[uint64]uint32
}

// IsEmpty reports whether the state has never had a replica.
func (s Summary) IsEmpty() bool { return len(s.Ranges) == 0 && len(s.Tombstones) == 0 }

// ReadSummary reads the state in options.Directory, which must not be open, without changing it.
// Opening it for writing would delete every file that a damaged manifest no longer lists. A missing
// state is like a new one.
func ReadSummary(openEngine storage.OpenFunc, options storage.Options) (summary Summary, err error) {
	options.IsReadOnly, options.Metrics = true, nil
	engine, err := openEngine(options)
	if errors.Is(err, storage.ErrNotExist) {
		return Summary{Tombstones: map[uint64]uint32{}}, nil
	}
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	reader, err := newReader(engine, storage.AllKeys)
	if err != nil {
		return summary, err
	}
	defer reader.Close()
	if _, err := reader.checkFormat(); err != nil {
		return summary, err
	}
	if summary.RecoveryPoint, err = reader.readRecoveryPoint(); err != nil {
		return summary, err
	}
	summary.Ranges, summary.Tombstones, err = reader.readRanges()
	return summary, err
}
