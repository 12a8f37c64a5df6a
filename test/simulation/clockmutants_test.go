package simulation

const dedupPackage, statePackage = "internal/store/dedup", "internal/store/apply"

// clockMutants remove the rules that make a retry safe under delays and wrong clocks, and its
// record fair.
var clockMutants = []mutant{
	{"request-id-needs-no-first-sent-at", "internal/base/keys", replace("base/keys", `requestID != "" && firstSentAt == nil`, "false")},
	{"json-null-is-unset", "internal/server/httpapi", replace("server/httpapi", "return checkJSONValues(message.ProtoReflect().Descriptor(), data)", "return nil")},
	{"expired-request-is-new", simulationPackage, replace("store/dedup", "t.GetHistory().mayContain(hash.getDigest(), firstSent)", "false")},
	{"retry-across-upgrade-is-new", "test/scenarios", replace("store/dedup", "t.refuseUntil(s.maxFirstSent)", "")},
	{"history-is-a-horizon", simulationPackage, replace("store/dedup", "if h.isContinuedBy(b.times, windowStart) {", "if b.times.first = 0; true {")},
	{"future-write-becomes-a-span", simulationPackage, replace("store/dedup", "if h.isContinuedBy(b.times, windowStart) {", "if true {")},
	{"snapshot-omits-history", statePackage, replace("store/apply", "s.history = m.requests.table.GetHistory()", "")},
	{"history-is-not-loaded", statePackage, replace("store/apply", "s.table.MergeHistory(s.history.committed)", "")},
	{"future-horizon-is-kept", statePackage, replace("store/apply", "min(horizon, wallTime.Add(-dedup.Window).UnixMilli())", "horizon")},
	{"span-grows-into-the-future", dedupPackage, replace("store/dedup", " && times.last < windowStart", "")},
	{"section-spans-any-times", dedupPackage, replace("store/dedup", " || max(b.maxFirstSent, firstSent)-min(b.minFirstSent, firstSent) > maxSectionSpread", "")},
	{"future-record-delays-eviction", dedupPackage, replace("store/dedup", "isInWindow(oldest.times.last, wallTime)", "oldest.times.last >= windowStart")},
	{"throttle-ignores-account", scenariosPackage, replace("store", "admission.Work{Account: account, Lane:", "admission.Work{Account: account & 0, Lane:")},
	{"boot-epoch-repeats", "internal/store/raftlog", replace("store/raftlog", "+uint64(nanoseconds)%maxStep", "")},
}

func init() { mutants = append(mutants, clockMutants...) }
