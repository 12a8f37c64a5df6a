package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

func TestRestartedWitnessGivesNoProof(t *testing.T) {
	reachable := routing.NewPosition(1, 5)
	for name, test := range map[string]struct {
		descriptor  *wire.Descriptor
		answerCount int
	}{
		"user range":   {&wire.Descriptor{Witnesses: []*wire.Member{{Id: 1, Address: "a"}, {Id: 2, Address: "b"}, {Id: 3, Address: "c"}}}, 2},
		"system range": {&wire.Descriptor{RecoveryWitnesses: []*wire.Member{{Address: "a"}, {Address: "b"}, {Address: "c"}}}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			answers := map[string]witnessAnswer{}
			for _, witness := range GetWitnesses(test.descriptor)[:test.answerCount] {
				answers[witness.Address] = witnessAnswer{position: reachable, isComplete: true, confirmedID: witness.Id}
			}
			require.Empty(t, checkProof(test.descriptor, answers, reachable))

			answers["a"] = witnessAnswer{confirmedID: answers["a"].confirmedID}
			require.Contains(t, checkProof(test.descriptor, answers, reachable), "witness a has restarted")
		})
	}
}
