package simulation

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var runsMutants = flag.Bool("mutants", false, "run TestMutantsFail, which rebuilds the simulation once per mutant")

// mutant removes one safety rule from the product by replacing text in a file under internal/.
type mutant struct{ name, file, original, replacement string }

var mutants = []mutant{
	{"no-commit-gate", "witness/gate.go", "return min(index, g.witnessed)", "return index"},
	{"write-quorum-of-one", "witness/gate.go", "< routing.WitnessQuorum", "< routing.WitnessQuorum-1"},
	{"refusal-acknowledges", "witness/stream.go", "s.isAcknowledging = reply.Body == nil", "s.isAcknowledging = true"},
	{"new-leader-does-not-announce", "store/leadership.go", "entry.GetIndex(), announcement, command.GetWitnesses())",
		"entry.GetIndex(), map[bool]*wire.Announcement{true: announcement}[entry.GetTerm() == l.term], command.GetWitnesses())"},
	{"no-floor-on-epoch-change", "witness/tagset.go", "if announcement.RaisesFloor {", "if false {"},
	{"eviction-keeps-floor", "witness/bucket.go", "b.floor = max(b.floor, evicted)", ""},
	{"list-uses-floor", "witness/table.go", "if keyHash == 0 || t.bucketCount == 0 {", "if t.bucketCount == 0 {"},
	{"uninitialized-witness-answers", "witness/server.go", "s.initializer.request(state)\n\t\treturn nil",
		"s.initializer.request(state)\n\t\tstate.raiseFloor(routing.InitialPosition)"},
	{"no-recording-before-initialization", "witness/tagset.go", "if state == nil {\n\t\treturn\n", "if state == nil || !state.isInitialized {\n\t\treturn\n"},
	{"no-nonce", "witness/initializer.go", "state.nonce == answer.Nonce && ", ""},
	{"initialization-from-commit-index", "store/readindex.go", "q.lastPosition = l.replica.log.getLastPosition()",
		"q.lastPosition = routing.NewPosition(l.term, l.replica.log.commit)"},
	{"initialization-without-read-index", "store/readindex.go", "\tr.leader.confirm(func(c confirmation) {",
		"\treply(r.log.getLastPosition())\n\tr.leader.confirm(func(c confirmation) {"},
	{"no-lease", "witness/server.go", "hasLease := s.hasLease()", "hasLease := true"},
	{"revocation-without-wait", "controller/leases.go", "After(lease+lease/driftMarginDivisor,", "After(0*lease,"},
	{"witness-answers-for-any-id", "witness/server.go", "witnessID == s.id && s.id != 0", "true"},
	{"barrier-is-lower-bound", "cache/check.go", "return max(a, b, d)", "return median"},
	{"cache-skips-check", "cache/read.go", "\tif barrier == 0 {", "\tif barrier = min(barrier, 1); barrier == 0 {"},
	{"write-through-of-overwritten-value", "cache/write.go", "if result.IsFinal {", "if result.Code == 0 && result.Version != 0 {"},
	{"fallback-without-read-index", "store/reader.go", "case request.UseReadIndex:", "case request.UseReadIndex && item.replica.leader == nil:"},
	{"frozen-range-serves-reads", "store/reader.go", "case d.FrozenFor != nil || ", "case "},
	{"acknowledgement-before-sync", "store/scheduler.go", "r.store.log.runAfterSync(r.lastWrite, func() { r.deliverAfterSync(afterSync) })",
		"r.store.log.runAfterSync(r.lastWrite, func() {})\n\t\tr.deliverAfterSync(afterSync)"},
	{"vote-request-before-sync", "store/scheduler.go", "afterSync = append(afterSync, message)", "r.send(message)"},
	{"checkpoint-without-flush", "store/checkpoint.go", "err := s.engine.Flush(); err != nil", "err := error(nil); err != nil"},
	{"no-deduplication", "store/writequeue.go", "s.engine.LookupRequest(write, wallTime);", "map[any]*wire.WriteResult{}[wallTime];"},
	{"only-known-voters-confirm-disk", "store/raftmessage.go", "\t\tr.recordStranger(fromStoreID, message.From)\n\t\tif r.isActive() {",
		"\t\tif r.isActive() {\n\t\t\tr.recordStranger(fromStoreID, message.From)"},
	{"admin-entry-before-commit-sync", "store/applier.go", "if r.apply.commitWrite > a.store.log.syncedNumber {", "if false {"},
	{"no-old-disk-detection", "store/peerset.go", "mark != nil && !s.store.log.file.HasReached(mark)", "false"},
}

// TestMutantsFail measures the strength of the simulation: for every mutant, a script or one of the
// given seeds must fail.
func TestMutantsFail(t *testing.T) {
	if !*runsMutants {
		t.Skip("needs -mutants")
	}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), "go", "test", "-overlay", writeOverlay(t, m), "-vet=off", "-timeout=0", ".",
				"-run=TestScript|TestRandomFaults", "-failfast", "-max-failures=1",
				fmt.Sprint("-first-seed=", *firstSeed), fmt.Sprint("-seeds=", *seedCount), fmt.Sprint("-workers=", *workerCount))
			output, _ := command.CombinedOutput() // the output says whether a test or the build failed
			failure := regexp.MustCompile(`seed \d+: .*|FAIL: TestScript\w+`).Find(output)
			require.NotNil(t, failure, "no test failed:\n%s", output)
			t.Logf("%.200s", failure)
		})
	}
}

// writeOverlay returns the path of a file for the -overlay flag of the go command.
func writeOverlay(t *testing.T, m mutant) string {
	originalPath, err := filepath.Abs(filepath.Join("../../internal", m.file))
	require.NoError(t, err)
	source, err := os.ReadFile(originalPath)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), m.original), "occurrences of %q in %s", m.original, m.file)

	directory := t.TempDir()
	mutatedPath, overlayPath := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{originalPath: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mutatedPath, []byte(strings.Replace(string(source), m.original, m.replacement, 1)), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
