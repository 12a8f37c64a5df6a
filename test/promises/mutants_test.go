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

// mutantDuration is how long a mutant may go without a finding.
const mutantDuration = 5 * time.Minute

type mutant struct {
	name string
	// expected has the promises of which at least one must be violated.
	expected []promise
	mutation.Mutation
}

// syncMutants each lack one fsync, so only a power loss on lossy disks shows them.
var syncMutants = []mutant{
	{"the Raft log is not synced", []promise{promiseDurability, promiseLinearizability}, mutation.Mutation{
		Location: "internal/store/raftlog", Original: "err = l.writer.file.SyncData()", Replacement: "err = nil",
	}},
	{"a table is not synced", []promise{promiseDurability}, mutation.Mutation{
		Location: "internal/storage/blockio", Original: "err = w.handle.SyncData()", Replacement: "err = nil",
	}},
	{"the manifest is not synced", []promise{promiseDurability}, mutation.Mutation{
		Location: "internal/storage/lsm:writeRecord", Original: "err = file.Sync()", Replacement: "err = nil",
	}},
	{"the name of a log segment is not synced", []promise{promiseDurability}, mutation.Mutation{
		Location: "internal/store/raftlog:syncDirectory", Original: "directory.Sync(), ", Replacement: "",
	}},
	{"the names of a backup's files are not synced", []promise{promiseProgress, promiseBackup}, mutation.Mutation{
		Location: "internal/backup/repository:syncDirectory", Original: "directory.Sync(), ", Replacement: "",
	}},
}

// lostCellMutants show only in the restore of a cell.
var lostCellMutants = []mutant{
	{"a stream lacks its first part", []promise{promiseBackup}, mutation.Mutation{
		Location: "internal/client/backupclient:restoreClosedStream", Original: "parts: parts}", Replacement: "parts: parts[min(1, len(parts)):]}",
	}},
}

// containmentMutants show only where many writes are shed.
var containmentMutants = []mutant{
	{"an uncertain write is reported as shed", []promise{promiseNoEffect}, mutation.Mutation{
		Location: "internal/cache", Original: "o.hasUncertainAttempt = o.hasUncertainAttempt || o.isWrite() && !o.isWaitingForCredit", Replacement: "",
	}},
}

var mutants = []mutant{
	{"if_checksum always holds", []promise{promiseConditions}, mutation.Mutation{
		Location: "internal/store/writeop", Original: "arguments.GetIfChecksum() != nil && !bytes", Replacement: "false && !bytes",
	}},
	{"an empty if_checksum is no condition", []promise{promiseConditions}, mutation.Mutation{
		Location: "internal/store/writeop", Original: "arguments.GetIfChecksum() != nil && !bytes", Replacement: "len(arguments.GetIfChecksum()) > 0 && !bytes",
	}},
	{"min_size is exclusive", []promise{promiseScans}, mutation.Mutation{
		Location: "internal/store/apply", Original: "f.minSize <= size", Replacement: "f.minSize < size",
	}},
	{"changes withhold no garbage", []promise{promiseRetainedBytes}, mutation.Mutation{
		Location: "internal/store/apply", Original: "revision >= e.retainedRevision", Replacement: "false",
	}},
	{"min_age is ignored", []promise{promiseNoLiveEntry}, mutation.Mutation{
		Location: "internal/store/apply", Original: "replacedAt.UnixNano() > e.maxReplacedUnixNanoseconds", Replacement: "false",
	}},
	{"a late write reserves no position", []promise{promiseSettled}, mutation.Mutation{
		Location: "internal/store", Original: "return isNeeded", Replacement: "return false",
	}},
	{"a restore does not record which keys have versions", []promise{promiseHistory}, mutation.Mutation{
		Location: "internal/store/versionedkeys", Original: "bytes.IndexByte(owner, 0) > 0", Replacement: "len(owner) < 0",
	}},
	{"the proxy changes the request ID of a put", []promise{promiseAtMostOnce}, mutation.Mutation{
		Location: "internal/proxy", Original: "\tfinishCall := func(reply *wire.Message) {\n\t\tp.countReply(m, reply)\n",
		Replacement: "if put := request.GetPut(); put != nil && put.FirstSentAt != nil { put.RequestId += \"-proxy\" }\n" +
			"finishCall := func(reply *wire.Message) {\np.countReply(m, reply)\n",
	}},
	{"an update takes the time of its entry", []promise{promiseLinearizability}, mutation.Mutation{
		Location: "internal/store/writeop", Original: "current.ModifiedAt.AsTime().UnixNano()", Replacement: "e.UnixNanoseconds",
	}},
	{"a batch returns its results in the order of their arrival", []promise{promiseHistory}, mutation.Mutation{
		Location: "internal/server/httpapi", Original: "replyBytes := b.copyReply(&b.outcomes[index], reply)\n",
		Replacement: "next := 0\nfor b.outcomes[next].hasEnded {\nnext++\n}\nreplyBytes := b.copyReply(&b.outcomes[next], reply)\n",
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
		Replacement: "remainingSpans: func() (kept []storage.Span) {\nfor _, s := range GetSpans(state.Range) {\n" +
			"if string(s.Start) < keys.Changes.Start || string(s.Start) >= keys.Changes.End {\nkept = append(kept, s)\n}\n}\nreturn kept\n}()",
	}},
	{"an import keeps cached misses valid", []promise{promiseImport}, mutation.Mutation{
		Location: "internal/store/replica", Original: "command.GetImport() != nil || ", Replacement: "",
	}},
	{"a backup reuses the parts of changed ranges", []promise{promiseBackup}, mutation.Mutation{
		Location: "internal/backup", Original: "previous.GetRangeId() == part.RangeId && previous.GetPosition() == part.Position", Replacement: "previous != nil",
	}},
	{"a restore reuses versions", []promise{promiseVersions}, mutation.Mutation{
		Location: "internal/client/backupclient", Original: "max(marker.Version, floor) + versionGap + uint64(", Replacement: "0 * floor * uint64(",
	}},
}

func TestMutantsApply(t *testing.T) {
	for _, m := range slices.Concat(mutants, syncMutants, lostCellMutants, containmentMutants) {
		assert.NoError(t, mutation.Check(t.Context(), m.Mutation), m.name)
	}
	assert.NoError(t, mutation.Check(t.Context(), denseMutations...))
}

// TestMutantsHaveFindings tests the recorder, the workload and the checker together.
func TestMutantsHaveFindings(t *testing.T) {
	if !*mutantsFlag {
		t.Skip("needs -mutants, because each mutant takes a build and a cluster")
	}
	runMutants(t, mutants, runConfig{faults: faults, duration: mutantDuration})
	runMutants(t, lostCellMutants, runConfig{faults: faults[:1], losesCell: true, preloadCount: *preloadFlag})
	runMutants(t, containmentMutants, runConfig{containment: &containmentConfig{}, duration: mutantDuration})
}

func TestMutantsWithoutASyncHaveFindings(t *testing.T) {
	if !*mutantsFlag || !*lossyFlag {
		t.Skip("needs -mutants and -lossy-disks")
	}
	runMutants(t, syncMutants, runConfig{faults: powerFaults, duration: mutantDuration, hasLossyDisks: true, preloadCount: *preloadFlag})
}

func runMutants(t *testing.T, selected []mutant, config runConfig) {
	config.seed, config.layout, config.loadUnits, config.maxHoldTime = *seedFlag, *layoutFlag, *loadFlag, 3*time.Second
	for _, m := range selected {
		t.Run(m.name, func(t *testing.T) {
			config.binaryPath = buildBinary(t, m.Mutation)
			assert.True(t, slices.ContainsFunc(runWithReport(t, config).getFindings(), func(f finding) bool { return slices.Contains(m.expected, f.promise) }),
				"expected a finding for one of %v", m.expected)
		})
	}
}
