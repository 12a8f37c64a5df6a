package salvage

import (
	"cmp"
	"math"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
)

// rangeCopy is what the disk has of one user range.
type rangeCopy struct {
	state *wire.RangeState
	// lastExact is nil if the copy is complete. Otherwise it is the last state of which the copy has every write.
	lastExact *zephyrv1.RangePosition
	// lastVersion is the true counter of the range. That of state is higher if hasSkippedVersions is set.
	lastVersion        version
	hasSkippedVersions bool
	// committedVersion is a lower bound of the counter after the last entry that is known to be committed. Another
	// leader may have issued the higher versions to other writes.
	committedVersion uint64
	// countersByIndex has lastVersion before each entry that follows lastExact.
	countersByIndex map[uint64]version
	// hasLastEntry is set if the log has an entry after the stored state, and no frame is missing after its last one.
	hasLastEntry bool
	// isEndUnknown is set if the disk may have had writes to the keys after the position of state.
	isEndUnknown bool
}

func newRangeCopy(state *wire.RangeState) *rangeCopy {
	return &rangeCopy{state: state, lastVersion: version{base: state.LastVersion}, committedVersion: state.LastVersion, countersByIndex: map[uint64]version{}}
}

// markCommitted records that the entries which the copy has applied are committed.
func (c *rangeCopy) markCommitted() {
	lowest, _ := c.lastVersion.getBounds()
	c.committedVersion = max(c.committedVersion, lowest)
}

// readProposerCounter takes the counter that the proposer of command had. command is the next entry, and has index.
func (c *rangeCopy) readProposerCounter(index uint64, command *wire.Command) {
	if c.committedVersion = max(c.committedVersion, command.GetLastVersion()); c.lastExact == nil || command.GetGeneration() == 0 {
		return
	}
	c.countersByIndex[index] = c.lastVersion
	switch counter, isFound := c.countersByIndex[index-command.UnappliedEntryCount]; {
	case !isFound:
		c.lastVersion.raiseLowerBound(command.LastVersion)
	case counter.mayEqual(command.LastVersion):
		counter.resolveOffset(command.LastVersion)
	case counter.offset == c.lastVersion.offset: // The replay has assumed a wrong outcome.
		c.lastVersion = version{base: command.LastVersion + c.lastVersion.base - counter.base}
		clear(c.countersByIndex)
	}
}

// lostVersionCount exceeds the versions that lost entries can have issued. The true versions of the later
// writes are unknown, and theirs must not be any that a client holds for other content.
const lostVersionCount = 1 << 36

func (c *rangeCopy) skipVersions() {
	if !c.hasSkippedVersions {
		c.state.LastVersion, c.hasSkippedVersions = c.state.LastVersion+lostVersionCount, true
	}
}

// markEndUnknown records that no other copy can prove to have every write that had reached the disk.
func (c *rangeCopy) markEndUnknown() {
	c.markIncomplete()
	c.isEndUnknown = true
}

func getExactPosition(part *zephyrv1.BackupPart) *zephyrv1.RangePosition {
	return &zephyrv1.RangePosition{
		RangeId: part.GetRangeId(), Generation: part.GetGeneration(), Position: part.GetPosition(), LastVersion: part.GetLastVersion() - part.GetSkippedVersionCount(),
	}
}

func (c *rangeCopy) getPosition() *zephyrv1.RangePosition {
	lastVersion := min(c.committedVersion, backup.GetIncludedVersion(c.state))
	return &zephyrv1.RangePosition{RangeId: c.state.Range.RangeId, Generation: c.state.Range.Generation, Position: c.state.AppliedPosition, LastVersion: lastVersion}
}

// getLastExact returns the last state of which the copy has every write.
func (c *rangeCopy) getLastExact() *zephyrv1.RangePosition {
	return cmp.Or(c.lastExact, c.getPosition())
}

// markIncomplete records that the copy may lack writes after its current state.
func (c *rangeCopy) markIncomplete() {
	if c.lastExact == nil {
		c.lastExact = c.getPosition()
	}
}

// compareWith chooses between the copy and previous, which may be nil. The one that has every write up to
// the later state wins. incompleteUntil is that of the winner, which is complete only if the loser is not
// known to have later writes.
func (c *rangeCopy) compareWith(previous *zephyrv1.BackupPart) (replacesPrevious bool, incompleteUntil *zephyrv1.RangePosition) {
	last := c.getPosition()
	exact, isIncomplete := c.getLastExact(), c.lastExact != nil
	if replacesPrevious = true; c.isEndUnknown {
		last = &zephyrv1.RangePosition{Generation: math.MaxUint64, Position: math.MaxUint64}
	}
	if previous != nil {
		previousExact := getExactPosition(previous)
		previousLast := cmp.Or(previous.IncompleteUntil, previousExact)
		if order := cmp.Or(comparePositions(exact, previousExact), comparePositions(last, previousLast)); order < 0 || order == 0 && isIncomplete {
			replacesPrevious, exact, isIncomplete = false, previousExact, previous.IncompleteUntil != nil
		}
		if comparePositions(last, previousLast) < 0 {
			last = previousLast
		}
	}
	if isIncomplete || comparePositions(exact, last) < 0 {
		return replacesPrevious, last
	}
	return replacesPrevious, nil
}

// comparePositions orders two states of the same keys. Within a range it does so like Raft compares two logs.
func comparePositions(a, b *zephyrv1.RangePosition) int {
	if a.RangeId == b.RangeId {
		return cmp.Compare(a.Position, b.Position)
	}
	return cmp.Compare(a.Generation, b.Generation)
}
