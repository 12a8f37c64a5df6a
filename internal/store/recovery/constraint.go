package recovery

import (
	"bytes"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// VoteConstraint stands in for everything that a replica may have forgotten. The zero value permits nothing.
type VoteConstraint struct {
	// IsAdmitted means that the replica may take part in Raft and answer reads.
	IsAdmitted bool
	// Term is the highest term in which the replica may have voted before the boot.
	Term uint64
	// Floor is at or above every committed entry that the replica acknowledged before the boot. The
	// replica votes for no log below it, not even its own.
	Floor routing.Position
	// EndKey is where the range ended at some time after the boot. Any range that starts between
	// the range's start and this key is younger than the boot, and needs no evidence.
	EndKey []byte
	// Generation is at or above that of every descriptor that the range had committed before the boot.
	Generation uint64
}

// CanRead reports whether the replica may answer reads. Its store's ID and its range are then known to be current.
func (c VoteConstraint) CanRead() bool { return c.IsAdmitted }

// CanAcknowledge reports whether the replica may handle the messages of a leader. It must adopt Term first.
func (c VoteConstraint) CanAcknowledge() bool { return c.IsAdmitted }

// CanVote reports whether granting request, a MsgVote or MsgPreVote, contradicts nothing that the replica may have forgotten.
func (c VoteConstraint) CanVote(request *raft.Message) bool {
	return c.IsAdmitted && request.Position >= c.Floor && (request.Type == raft.MsgPreVote || request.Term > c.Term)
}

// CanCampaign reports whether the replica may vote for its own log, which ends at lastPosition.
func (c VoteConstraint) CanCampaign(lastPosition routing.Position) bool {
	return c.IsAdmitted && lastPosition >= c.Floor
}

// GetConstraintAt returns that of a new replica which starts at startKey, to the right of the constrained one.
func (c VoteConstraint) GetConstraintAt(startKey []byte) VoteConstraint {
	if bytes.Compare(startKey, c.EndKey) < 0 {
		return VoteConstraint{IsAdmitted: true, EndKey: c.EndKey}
	}
	return VoteConstraint{}
}

// ExtendTo takes a descriptor that the replica has applied, which may be that of a merge.
func (c *VoteConstraint) ExtendTo(d *wire.Descriptor) {
	if c.IsAdmitted && d.Generation >= c.Generation && bytes.Compare(d.EndKey, c.EndKey) > 0 {
		c.EndKey = d.EndKey
	}
}

// IsCoveredBy reports whether a log that ends at lastPosition makes Raft itself refuse all that the constraint does.
func (c VoteConstraint) IsCoveredBy(lastPosition routing.Position) bool {
	return c.CanCampaign(lastPosition) && lastPosition.Term() >= c.Term
}
