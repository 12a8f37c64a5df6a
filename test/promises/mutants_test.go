package promises

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zephyrline/zephyr/test/mutation"
)

var mutantsFlag = flag.Bool("mutants", false, "also check that builds with a safety rule removed have findings")

var mutants = []struct {
	name string
	// expected has the promises of which at least one must be violated.
	expected []promise
	mutation.Mutation
}{
	{"an update takes the time of its entry", []promise{promiseLinearizability}, mutation.Mutation{
		Location: "internal/store/writeop", Original: "current.ModifiedAt.AsTime().UnixNano()", Replacement: "e.UnixNanoseconds",
	}},
	{"a batch returns its results in the order of their arrival", []promise{promiseHistory}, mutation.Mutation{
		Location: "internal/server/httpapi", Original: "b.submittedIndexes[requestIndex]", Replacement: "b.submittedIndexes[len(b.submittedIndexes)-b.pendingCount]",
	}},
	{"a promotion is cached as a missing key", []promise{promiseHistory}, mutation.Mutation{
		Location: "internal/store/writeop", Original: "(d *versionDeletion) AppendFinalValue([]byte, *wire.WriteResult) ([]byte, bool) {\n",
		Replacement: "(d *versionDeletion) AppendFinalValue([]byte, *wire.WriteResult) ([]byte, bool) {\nreturn nil, true\n",
	}},
	{"backups lack histories", []promise{promiseHistory}, mutation.Mutation{
		Location: "internal/base/keys", Original: `End: UserEnd + "i", IsBackedUp: true`, Replacement: `End: UserEnd + "i"`,
	}},
	{"backups lack attachments", []promise{promiseHistory}, mutation.Mutation{
		Location: "internal/base/keys", Original: `End: UserEnd + "u", IsBackedUp: true`, Replacement: `End: UserEnd + "u"`,
	}},
	{"entries are served unchecked", []promise{promiseLinearizability}, mutation.Mutation{
		Location: "internal/cache", Original: "	r.target.quorumLostAt = 0\n",
		Replacement: "	if r.scan == nil && r.candidate.position != 0 { barrier = 1 }\n",
	}},
	{"local reads pass any barrier", []promise{promiseLinearizability}, mutation.Mutation{
		Location: "internal/cache", Original: "r.handleFetchResult(result)", Replacement: "result.position += 1 << 20\nr.handleFetchResult(result)",
	}},
	{"requests are not looked up", []promise{promiseAtMostOnce}, mutation.Mutation{
		Location: "internal/store/dedup", Original: "\tcase r == nil:\n", Replacement: "case true:\n",
	}},
	{"snapshots lack request records", []promise{promiseAtMostOnce}, mutation.Mutation{
		Location: "internal/store/apply", Original: "w.requests.addPart(chunk.RequestRecords)", Replacement: "w.requests.addPart(nil)",
	}},
	{"a merge forgets the right range's versions", []promise{promiseVersions}, mutation.Mutation{
		Location: "internal/store/apply", Original: "max(state.LastVersion, absorbed.LastVersion)", Replacement: "min(state.LastVersion, absorbed.LastVersion)",
	}},
	{"an uncertain write is reported as shed", []promise{promiseNoEffect, promiseLinearizability}, mutation.Mutation{
		Location: "internal/cache", Original: "o.hasUncertainAttempt = o.hasUncertainAttempt || o.isWrite() && !o.isWaitingForCredit", Replacement: "",
	}},
	{"snapshots lack garbage", []promise{promiseNoLeak}, mutation.Mutation{
		Location: "internal/store/apply", Original: "remainingSpans: GetSpans(state.Range)", Replacement: "remainingSpans: GetSpans(state.Range)[:1]",
	}},
	{"a failed condition enqueues the object", []promise{promiseNoLiveEntry}, mutation.Mutation{
		Location: "internal/store/apply", Original: "\tfor index := range mutations {",
		Replacement: "if result.Code != 0 && len(e.Previous) > 0 { b.applyMutation(&writeop.Mutation{Keyspace: keys.Garbage, " +
			"Suffix: keys.AppendGarbageSuffix(nil, keys.GetVersion(e.Previous)), Body: keys.AppendGarbageValue(nil, e.Previous, entry.evaluation.UnixNanoseconds)}) }\n" +
			"for index := range mutations {",
	}},
	{"snapshots lack changes", []promise{promiseNoLostChange, promiseChangeOrder, promiseBackup}, mutation.Mutation{
		Location: "internal/store/apply", Original: "remainingSpans: GetSpans(state.Range)",
		Replacement: "remainingSpans: GetSpans(state.Range)[:max(1, len(GetSpans(state.Range))-1)]",
	}},
	{"an import keeps cached misses valid", []promise{promiseImport}, mutation.Mutation{
		Location: "internal/store/replica", Original: "command.GetImport() != nil || ", Replacement: "",
	}},
	{"a backup reuses the parts of changed ranges", []promise{promiseBackup}, mutation.Mutation{
		Location: "internal/backup", Original: "previous.GetRangeId() == part.RangeId && previous.GetPosition() == part.Position", Replacement: "previous != nil",
	}},
	{"a restore reuses versions", []promise{promiseVersions}, mutation.Mutation{
		Location: "internal/client/backupclient", Original: "+= versionGap + uint64(", Replacement: "= 0 * uint64(",
	}},
}

func TestMutantsApply(t *testing.T) {
	for _, mutant := range mutants {
		assert.NoError(t, mutation.Check(t.Context(), mutant.Mutation), mutant.name)
	}
}

// TestMutantsHaveFindings tests the recorder, the workload and the checker together.
func TestMutantsHaveFindings(t *testing.T) {
	if !*mutantsFlag {
		t.Skip("needs -mutants, because each mutant takes a build and a cluster")
	}
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			runReport := runWithReport(t, runConfig{
				binaryPath: buildBinary(t, mutant.Mutation), seed: *seedFlag, faults: faults,
				duration: 5 * time.Minute, maxHoldTime: 3 * time.Second, loadUnits: *loadFlag,
			})
			assert.True(t, slices.ContainsFunc(runReport.getFindings(), func(f finding) bool { return slices.Contains(mutant.expected, f.promise) }),
				"expected a finding for one of %v", mutant.expected)
		})
	}
}
