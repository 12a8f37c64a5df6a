package routing

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	serialBits = 18
	// MaxCell and MaxSerial are the limits of the two parts of a node ID. Both start at 1.
	MaxCell   = 1<<(32-serialBits) - 1
	MaxSerial = 1<<serialBits - 1

	// WitnessCount is the size of a witness set, and WitnessQuorum its quorum.
	WitnessCount  = 3
	WitnessQuorum = 2
	// PositionHolderCount is the number of stores that keep the durable position of another, if any do. With that
	// store they are on six machines, of which any four form a quorum.
	PositionHolderCount = 5
)

// NewNodeID returns the ID that cell issues with the given serial number.
func NewNodeID(cell, serial uint32) uint32 { return cell<<serialBits | serial }

// GetIssuingCell returns the cell that issued nodeID.
func GetIssuingCell(nodeID uint32) uint32 { return nodeID >> serialBits }

// IsRevoked reports whether roster proves that witnessID is revoked. roster may be nil.
func IsRevoked(roster *wire.Roster, witnessID uint32) bool {
	return GetIssuingCell(witnessID) == roster.GetCell() && witnessID <= roster.GetLastIssuedId() &&
		!slices.Contains(roster.GetWitnessIds(), witnessID)
}

// IsFenced reports whether roster proves that witnessID is revoked, and that no cache can use it even with stopped clocks.
func IsFenced(roster *wire.Roster, witnessID uint32) bool {
	return IsRevoked(roster, witnessID) && roster.Unfenced != nil && !slices.Contains(roster.Unfenced.Ids, witnessID)
}

// GetTag returns the tag of d.
func GetTag(d *wire.Descriptor) Tag { return Tag{RangeID: d.RangeId, WitnessEpoch: d.WitnessEpoch} }

// ContainsKey reports whether key is within the bounds of d.
func ContainsKey(d *wire.Descriptor, key []byte) bool {
	return bytes.Compare(d.StartKey, key) <= 0 && bytes.Compare(key, d.EndKey) < 0
}

// IsOverlapping reports whether a and b share a key.
func IsOverlapping(a, b *wire.Descriptor) bool {
	return bytes.Compare(a.StartKey, b.EndKey) < 0 && bytes.Compare(b.StartKey, a.EndKey) < 0
}

// IsSupersededBy reports whether span shares a key with d, and has a higher generation.
func IsSupersededBy(d *wire.Descriptor, span *wire.Span) bool {
	return d.Generation < span.Generation && IsOverlapping(d, &wire.Descriptor{StartKey: span.StartKey, EndKey: span.EndKey})
}

// FirstUserRangeID is that of the range that has all user keys in a new cluster. A system range has the
// ID of its cell plus 1. IDs from a split are at least 2^32.
const FirstUserRangeID = MaxCell + 2

// IsSystem reports whether d is the root range or the system range of a cell.
func IsSystem(d *wire.Descriptor) bool { return keys.IsSystem(d.StartKey) }

// FindReplica returns the replica of d with the given ID, or nil.
func FindReplica(d *wire.Descriptor, replicaID uint32) *wire.Replica {
	for _, replica := range d.Replicas {
		if replica.Id == replicaID {
			return replica
		}
	}
	return nil
}

// FindReplicaOnStore returns the replica of d on the given store, or nil.
func FindReplicaOnStore(d *wire.Descriptor, storeID uint32) *wire.Replica {
	for _, replica := range d.Replicas {
		if replica.Store.GetId() == storeID {
			return replica
		}
	}
	return nil
}

// ContainsMember reports whether members has the given node ID.
func ContainsMember(members []*wire.Member, id uint32) bool {
	return slices.ContainsFunc(members, func(member *wire.Member) bool { return member.Id == id })
}

// IsVoter reports whether replica, which may be nil, votes in either half of its configuration.
func IsVoter(replica *wire.Replica) bool {
	return replica != nil && replica.Role != wire.ReplicaRole_REPLICA_ROLE_LEARNER
}

// HasQuorum reports whether the voters that satisfy isCounted form a quorum of d.
func HasQuorum(d *wire.Descriptor, isCounted func(member *wire.Replica) bool) bool {
	hasMajority := func(role wire.ReplicaRole) bool {
		total, counted := 0, 0
		for _, member := range d.Replicas {
			if member.Role == wire.ReplicaRole_REPLICA_ROLE_VOTER || member.Role == role {
				total++
				if isCounted(member) {
					counted++
				}
			}
		}
		return 2*counted > total
	}
	return hasMajority(wire.ReplicaRole_REPLICA_ROLE_INCOMING) && hasMajority(wire.ReplicaRole_REPLICA_ROLE_OUTGOING)
}

// IsSettled reports whether d is neither frozen nor in the middle of a move.
func IsSettled(d *wire.Descriptor) bool {
	return d.FrozenFor == nil && !slices.ContainsFunc(d.Replicas, func(replica *wire.Replica) bool {
		return replica.Role != wire.ReplicaRole_REPLICA_ROLE_VOTER
	})
}

// ErrRestoring is the refusal of a range with a RestoringCell.
var ErrRestoring = errors.New(`the range replaces keys of a lost cell, and serves nothing until "zephyr restore --cell" has succeeded`)

// RecoveryGenerationGap is how many generations a recovered range skips, so that it outranks whatever
// its lost replicas went on to do.
const RecoveryGenerationGap = 1 << 20

// CountRecoveries returns how many generation gaps a range of the given generation has skipped or inherited.
func CountRecoveries(generation uint64) uint64 { return generation / RecoveryGenerationGap }

// GetBoundaryID returns the ID by which the left neighbour of d knows their boundary.
func GetBoundaryID(d *wire.Descriptor) uint64 { return cmp.Or(d.OriginalRangeId, d.RangeId) }

// TruncateAt returns a copy of d, which ends at the start of right if that is inside d. right may be nil.
func TruncateAt(d, right *wire.Descriptor) *wire.Descriptor {
	d = d.CloneVT()
	if bytes.Compare(d.StartKey, right.GetStartKey()) < 0 && ContainsKey(d, right.StartKey) {
		d.EndKey, d.NextRangeId = slices.Clone(right.StartKey), GetBoundaryID(right)
	}
	return d
}

// LacksBoundaryID reports whether right follows left, and may have got a new ID from a recovery in disk format 1
// or 2, which set no original_range_id. An outdated left has the same effect.
func LacksBoundaryID(left, right *wire.Descriptor) bool {
	return CountRecoveries(right.Generation) > 0 && bytes.Equal(left.GetEndKey(), right.StartKey) && left.GetNextRangeId() != GetBoundaryID(right)
}

// CanMerge reports whether right can be frozen for a merge into left.
func CanMerge(left, right *wire.Descriptor) bool {
	return (left.NextRangeId == GetBoundaryID(right) || LacksBoundaryID(left, right)) && left.Cell == right.Cell &&
		left.RestoringCell == 0 && right.RestoringCell == 0 &&
		left.StateMachineVersion == right.StateMachineVersion && IsSettled(left) && IsSettled(right) && len(left.Replicas) == len(right.Replicas) &&
		!slices.ContainsFunc(left.Replicas, func(replica *wire.Replica) bool {
			return FindReplicaOnStore(right, replica.Store.GetId()) == nil
		})
}

// IsMergeAborted reports whether evidence proves that the merge of frozen can never apply: the
// boundary still exists in a generation later than the only one that could have removed it.
func IsMergeAborted(frozen, evidence *wire.Descriptor) bool {
	return frozen.FrozenFor != nil && evidence.NextRangeId == GetBoundaryID(frozen) &&
		evidence.Generation > frozen.FrozenFor.LeftGeneration
}

// IsReplicaObsolete reports whether evidence proves that the replica of d on the given store has
// been removed, or that the range no longer exists. A range keeps its start key for life.
func IsReplicaObsolete(d *wire.Descriptor, storeID uint32, evidence *wire.Descriptor) bool {
	if evidence.Generation <= d.Generation {
		return false
	}
	if evidence.RangeId != d.RangeId {
		return ContainsKey(evidence, d.StartKey)
	}
	return FindReplica(evidence, FindReplicaOnStore(d, storeID).GetId()) == nil
}
