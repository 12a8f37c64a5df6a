package recovery

import (
	"cmp"
	"fmt"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// SkippedTermCount is how many terms a replica leaves out when it skips a voter. That voter may have won
// elections with votes that the replica has forgotten, and committed nothing, so that nobody else knows.
const SkippedTermCount = 1 << 10

// IsSkip reports whether term is so far after previousTerm that a replica has left out the terms between them.
func IsSkip(previousTerm, term uint64) bool { return term >= previousTerm+SkippedTermCount }

// GetWitnesses returns the witnesses that learn of the entries of d.
func GetWitnesses(d *wire.Descriptor) []*wire.Member {
	if len(d.Witnesses) > 0 {
		return d.Witnesses
	}
	return d.RecoveryWitnesses
}

// witnessAnswer is what one witness has said about a range.
type witnessAnswer struct {
	position   routing.Position
	isComplete bool
	// confirmedID is an ID of the witness that was not revoked at some time after the boot, or 0.
	confirmedID uint32
}

// recordWitnessAnswer keeps the first complete position. Later entries are younger than the boot.
func (attempt *RecoveryAttempt) recordWitnessAnswer(address string, confirmedID uint32, evidence *wire.ReplicaEvidence) {
	if attempt.witnessAnswers == nil {
		attempt.witnessAnswers = map[string]witnessAnswer{}
	}
	a := attempt.witnessAnswers[address]
	if !a.isComplete {
		a.position, a.isComplete = routing.Position(evidence.LastPosition), evidence.IsComplete
	}
	a.confirmedID = cmp.Or(confirmedID, a.confirmedID)
	attempt.witnessAnswers[address] = a
}

// queryWitnesses returns why the timed-out voters of v must not be skipped, or "" if the witnesses
// prove that the reachable logs have every committed entry.
func (attempt *RecoveryAttempt) queryWitnesses(v evaluationResult, ownPosition routing.Position, repeatsRequests bool) (blockingReason string) {
	for _, d := range v.configurations {
		for _, witness := range GetWitnesses(d) {
			attempt.requestEvidence(&wire.Member{Address: witness.Address}, repeatsRequests)
		}
		blockingReason = cmp.Or(blockingReason, checkProof(d, attempt.witnessAnswers, max(ownPosition, v.constraint.Floor)))
	}
	return blockingReason
}

// checkProof returns "" if no quorum of the witnesses of d can have acknowledged an entry above
// reachable, and otherwise the reason.
func checkProof(d *wire.Descriptor, answers map[string]witnessAnswer, reachable routing.Position) (blockingReason string) {
	witnesses := GetWitnesses(d)
	answerCount, proofCount, unconfirmedCount := 0, 0, 0
	for _, witness := range witnesses {
		a, hasAnswered := answers[witness.Address]
		if !hasAnswered {
			continue
		}
		switch answerCount++; {
		case a.position > reachable:
			blockingReason = fmt.Sprintf("witness %s knows of entry %s of range %d, and the reachable logs end at %s", witness.Address, a.position, d.RangeId, reachable)
		case !a.isComplete:
			blockingReason = cmp.Or(blockingReason, fmt.Sprintf("witness %s has restarted since range %d last had a leader", witness.Address, d.RangeId))
		case witness.Id == 0:
			unconfirmedCount++
		case a.confirmedID != witness.Id:
			unconfirmedCount++
			blockingReason = cmp.Or(blockingReason, fmt.Sprintf("no controller confirms that witness %s is not revoked", witness.Address))
		default:
			proofCount++
		}
	}
	switch {
	// An entry may have reached only one witness, in a system range or after revocations, and none if all three are revoked.
	case proofCount >= routing.WitnessQuorum || proofCount+unconfirmedCount == routing.WitnessCount && (proofCount > 0 || len(d.Witnesses) == 0):
		return ""
	case len(witnesses) == 0:
		return fmt.Sprintf("range %d has no witnesses, so an old disk could go unnoticed", d.RangeId)
	case answerCount < routing.WitnessQuorum || blockingReason == "":
		return fmt.Sprintf("only %d of %d witnesses answer, so an old disk could go unnoticed", answerCount, len(witnesses))
	}
	return blockingReason
}
