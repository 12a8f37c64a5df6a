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
func (i *Inquiry) recordWitnessAnswer(address string, confirmedID uint32, evidence *wire.ReplicaEvidence) {
	if i.witnessAnswers == nil {
		i.witnessAnswers = map[string]witnessAnswer{}
	}
	a := i.witnessAnswers[address]
	if !a.isComplete {
		a.position, a.isComplete = routing.Position(evidence.LastPosition), evidence.IsComplete
	}
	a.confirmedID = cmp.Or(confirmedID, a.confirmedID)
	i.witnessAnswers[address] = a
}

// queryWitnesses returns why the timed-out voters of v must not be skipped, or "" if the witnesses
// prove that the reachable logs have every committed entry.
func (i *Inquiry) queryWitnesses(v verdict, ownPosition routing.Position, repeatsRequests bool) (veto string) {
	for _, d := range v.configurations {
		for _, witness := range GetWitnesses(d) {
			i.requestEvidence(&wire.Member{Address: witness.Address}, repeatsRequests)
		}
		veto = cmp.Or(veto, checkProof(d, i.witnessAnswers, max(ownPosition, v.fence.Floor)))
	}
	return veto
}

// checkProof returns "" if no quorum of the witnesses of d can have acknowledged an entry above
// reachable, and otherwise the reason.
func checkProof(d *wire.Descriptor, answers map[string]witnessAnswer, reachable routing.Position) (veto string) {
	witnesses := GetWitnesses(d)
	answerCount, proofCount, unconfirmedCount := 0, 0, 0
	for _, witness := range witnesses {
		a, hasAnswered := answers[witness.Address]
		if !hasAnswered {
			continue
		}
		switch answerCount++; {
		case a.position > reachable:
			veto = fmt.Sprintf("witness %s knows of entry %s of range %d, and the reachable logs end at %s", witness.Address, a.position, d.RangeId, reachable)
		case !a.isComplete:
			veto = cmp.Or(veto, fmt.Sprintf("witness %s has restarted since range %d last had a leader", witness.Address, d.RangeId))
		case witness.Id == 0:
			unconfirmedCount++
		case a.confirmedID != witness.Id:
			unconfirmedCount++
			veto = cmp.Or(veto, fmt.Sprintf("no controller confirms that witness %s is not revoked", witness.Address))
		default:
			proofCount++
		}
	}
	switch {
	// An entry may have reached only one witness, in a system range or after revocations.
	case proofCount >= routing.WitnessQuorum || proofCount+unconfirmedCount == routing.WitnessCount:
		return ""
	case len(witnesses) == 0:
		return fmt.Sprintf("range %d has no witnesses, so an old disk could go unnoticed", d.RangeId)
	case answerCount < routing.WitnessQuorum || veto == "":
		return fmt.Sprintf("only %d of %d witnesses answer, so an old disk could go unnoticed", answerCount, len(witnesses))
	}
	return veto
}
