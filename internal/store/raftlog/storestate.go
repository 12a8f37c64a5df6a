package raftlog

import (
	"maps"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// bootEpoch is the part of the log that one process wrote. It ends where the next epoch starts.
type bootEpoch struct {
	number        uint64
	firstSequence uint64
}

// storeState is the durable state that belongs to no group. Every segment starts with a copy.
type storeState struct {
	// sequence is the number of the newest fsynced frame. Frames are numbered from 1.
	sequence uint64
	// epochs is in ascending order.
	epochs        []bootEpoch
	peerPositions map[uint32]*wire.DurableLogPosition
	rangeIDEpoch  uint32
	// stateGeneration is the lowest generation of the state machine that the log can continue.
	stateGeneration uint64
	// hasPadding means that a frame has had such a record, so the disk format allows it.
	hasPadding bool
	// positionHolders is nil unless the log has had such a record. It is replaced and never modified.
	positionHolders *wire.PositionHolders
}

func (s *storeState) getDurablePosition() *wire.DurableLogPosition {
	durablePosition := &wire.DurableLogPosition{Sequence: s.sequence}
	if len(s.epochs) > 0 {
		durablePosition.BootEpoch = s.epochs[len(s.epochs)-1].number
	}
	return durablePosition
}

// addEpoch ignores an epoch that is already known from an older segment.
func (s *storeState) addEpoch(epoch bootEpoch) {
	if epoch.number > s.getDurablePosition().BootEpoch {
		s.epochs = append(s.epochs, epoch)
	}
}

func (s *storeState) hasReached(durablePosition *wire.DurableLogPosition) bool {
	if durablePosition.GetBootEpoch() == 0 {
		return true
	}
	lastSequence := s.sequence
	for _, epoch := range slices.Backward(s.epochs) {
		if epoch.number == durablePosition.BootEpoch {
			return durablePosition.Sequence <= lastSequence
		}
		lastSequence = epoch.firstSequence - 1
	}
	return false
}

// encodeRecords returns the records that restore s.
func (s *storeState) encodeRecords() []byte {
	var batch Batch
	batch.SetRangeIDEpoch(s.rangeIDEpoch)
	batch.SetStateGeneration(s.stateGeneration)
	for _, storeID := range slices.Sorted(maps.Keys(s.peerPositions)) {
		batch.SetPeerDurablePosition(storeID, s.peerPositions[storeID])
	}
	for _, epoch := range s.epochs {
		batch.addBootEpoch(epoch)
	}
	if s.positionHolders != nil {
		batch.SetPositionHolders(s.positionHolders)
	}
	return batch.storeRecords
}

func (b *Batch) addBootEpoch(epoch bootEpoch) {
	b.storeRecords = appendRecord(b.storeRecords, recordBootEpoch, epoch.number, epoch.firstSequence)
}
