package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zephyrline/zephyr/test/mutation"
)

const simulationPackage, scenariosPackage = "test/simulation", "test/scenarios"

// mutant removes one safety rule from the product. A test of testPackage must then fail.
type mutant struct {
	name, testPackage string
	mutations         []mutation.Mutation
}

// replace returns the mutation of one piece of text in a package under internal/. If the package has
// original more than once, location ends with ":" and the name of the function.
func replace(location, original, replacement string) []mutation.Mutation {
	return []mutation.Mutation{{Location: "internal/" + location, Original: original, Replacement: replacement}}
}

var mutants = []mutant{
	{"no-commit-gate", simulationPackage, replace("store/raft", "min(acknowledged, n.commitLimit)", "acknowledged")},
	{"write-quorum-of-one", simulationPackage, replace("witness", "min(routing.WitnessQuorum,", "min(routing.WitnessQuorum-1,")},
	{"refusal-acknowledges", "internal/witness", replace("witness", "s.isAcknowledging = reply.Body == nil", "s.isAcknowledging = true")},
	{"new-leader-does-not-announce", simulationPackage, replace("store/replica:startLeadership", "MustDecodeCommand(entry))", "nil)")},
	{"no-floor-on-epoch-change", simulationPackage, replace("witness", "if announcement.RaisesFloor {", "if false {")},
	{"eviction-keeps-floor", simulationPackage, replace("witness", "b.floor = max(b.floor, evicted)", "")},
	{"list-uses-floor", simulationPackage, replace("witness", "if keyHash == 0 || t.bucketCount == 0 {", "if t.bucketCount == 0 {")},
	{"uninitialized-witness-answers", "internal/witness", replace("witness", "s.initializer.request(state)\n\t\treturn nil",
		"s.initializer.request(state)\n\t\tstate.raiseFloor(routing.InitialPosition)")},
	{"no-recording-before-initialization", simulationPackage, replace("witness:record", "if state == nil {", "if state == nil || !state.isInitialized {")},
	{"no-nonce", simulationPackage, replace("witness", "state.nonce == answer.Nonce && ", "")},
	{"initialization-from-commit-index", scenariosPackage, replace("store/replica", "LastPosition: r.log.GetLastPosition()",
		"LastPosition: routing.NewPosition(l.term, r.log.Commit)")},
	{"initialization-without-read-index", simulationPackage, replace("store:handleWitnessInit", "\tw.readIndexBatcher.confirm(",
		"reply(r.GetLog().GetLastPosition(), l.gate)\nw.readIndexBatcher.confirm(")},
	{"initialization-after-lost-term", simulationPackage, replace("store", "), l.gate)\n",
		"), l.gate)\n} else {\nreply(r.GetLog().GetLastPosition(), l.gate)\n")},
	{"no-lease", simulationPackage, replace("witness", "hasLease := s.hasLease()", "hasLease := true")},
	{"joint-configuration-is-fully-replicated", "internal/control/controller", replace("control/placement", " || r.IsConfigurationPending", "")},
	{"delayed-drain-undoes-cancellation", "internal/control/controller", replace("control/controller", "if drain.IfOrderCount != nil &&", "if false &&")},
	{"removed-cell-accepts-granted-migration", "internal/control/controller", replace("store", "case !i.reporter.acceptsMigrations &&", "case false &&")},
	{"leader-alone-applies-final-configuration", "internal/control/controller", replace("control/controller",
		" || !haveSameVoters(store.replicas[d.RangeId].descriptor, d)", "")},
	{"revocation-without-wait", simulationPackage, replace("control/controller", "After(addDriftMargin(lease),", "After(0*lease,")},
	{"witness-answers-for-any-id", "internal/witness", replace("witness", "witnessID == s.id && s.id != 0", "true")},
	{"barrier-is-lower-bound", simulationPackage, replace("cache", "return max(a, b, d)", "return median")},
	{"cache-skips-check", simulationPackage, replace("cache", "\tif barrier == 0 {", "\tif barrier = min(barrier, 1); barrier == 0 {")},
	{"write-through-of-overwritten-value", simulationPackage, replace("cache", "if result.IsFinal {", "if result.Code == 0 && result.Version != 0 {")},
	{"fallback-without-read-index", simulationPackage, replace("store", "case request.UseReadIndex:", "case request.UseReadIndex && r.leader == nil:")},
	{"frozen-range-serves-reads", scenariosPackage, replace("store/readpath", "d.FrozenFor == nil && ", "")},
	{"acknowledgement-before-sync", scenariosPackage, replace("store", "s.log.deliverAfterSync(r, &action.Message)",
		"s.log.runAfterSync(func() {})\nr.HandleSynced(&action.Message)")},
	{"vote-request-before-sync", simulationPackage, replace("store/raft", "n.host.SendAfterSync(request)", "n.host.Send(request)")},
	{"checkpoint-without-flush", simulationPackage, replace("store", "err := c.engine.Flush(storage.Background); err != nil", "err := error(nil); storage.Background < 0")},
	{"no-deduplication", simulationPackage, replace("store", "p.machine.LookupRequest(write, wallTime)", "map[any]*wire.WriteResult{}[wallTime]")},
	{"admin-entry-before-commit-sync", scenariosPackage, replace("store", "if r.apply.commitWrite > a.log.syncedNumber {", "if false {")},

	{"acknowledgement-counts-in-later-term", "internal/witness", slices.Concat(
		replace("witness", "type AnnouncerConfig struct {", "type AnnouncerConfig struct {\nlatest map[[2]uint64]*gateEntry"),
		replace("witness", "\ta := &Announcer{", "config.latest = map[[2]uint64]*gateEntry{}\na := &Announcer{"),
		replace("witness", "\tfor i := range witnesses {",
			"a.config.latest[[2]uint64{rangeID, routing.Position(entry.announcement.Position).Index()}] = entry\nfor i := range witnesses {"),
		replace("witness", "acknowledge(batch []delivery) {", `acknowledge(batch []delivery) {
			for i, d := range batch {
				batch[i].entry = s.config.latest[[2]uint64{d.rangeID, routing.Position(d.entry.announcement.Position).Index()}]
			}`))},
	{"revoked-witness-rejoins-under-old-id", simulationPackage, replace("control/controller", "\tcase n == nil || n.IsRevoking:", `
		case n == nil && heartbeat.Store == nil:
			m.nodes = append(m.nodes, newNode(&wire.MemberRecord{Id: id, Incarnation: heartbeat.Incarnation, Node: heartbeat.Node}, c.uptime))
			slices.SortFunc(m.nodes, func(a, b *node) int { return cmp.Compare(a.Id, b.Id) })
			m.save()
			c.revoker.renewLease(r, m.find(id))
		case n == nil || n.IsRevoking:`)},
	{"single-voter", simulationPackage, replace("store/replica", "len(stores) >= MinVoterCount && ", "")},
	{"split-keeps-epoch", simulationPackage, replace("store/replica", "left.WitnessEpoch++", "")},
	{"freeze-keeps-epoch", scenariosPackage, replace("store/replica", "next.WitnessEpoch++\n\tnext.FrozenFor = &", "next.FrozenFor = &")},
	{"merge-keeps-epoch", simulationPackage, replace("store/replica", "next.WitnessEpoch++\n\tnext.EndKey", "next.EndKey")},
	{"witness-change-keeps-epoch", simulationPackage, replace("store/replica:applyPlacement", "next.WitnessEpoch++", "")},
	{"replica-serves-old-tag", simulationPackage, slices.Concat(
		replace("store/readpath", " || d.WitnessEpoch > request.WitnessEpoch:", ":"),
		replace("store/readpath", " && state.witnessEpoch == witnessEpoch", ""),
		replace("store/readpath", " && bytes.Compare(s.startKey, key) <= 0 && bytes.Compare(key, s.endKey) < 0", " && bytes.Equal(key, key)"))},
	{"merge-before-freeze-is-applied", simulationPackage, replace("store/replica", " && len(merge.unconfirmed) == 0", "")},
	{"merge-without-freeze", simulationPackage, replace("store/replica", "case !isFrozenFor(right, left):", "case false:")},
	{"unfreeze-while-merge-can-apply", simulationPackage, replace("store/replica", " || !routing.IsMergeAborted(d, evidence)", " || d.FrozenFor == nil")},

	{"replica-ignores-min-position", scenariosPackage, replace("store/readpath", " || uint64(applied) < request.MinPosition", "")},
	{"replica-serves-foreign-key", scenariosPackage, replace("store/readpath", " && bytes.Compare(s.startKey, key) <= 0 && bytes.Compare(key, s.endKey) < 0", " && bytes.Equal(key, key)")},
	{"position-is-taken-after-read", scenariosPackage, replace("store/readpath", "\titem.Response.Values = item.memory.values",
		"item.Response.Position, item.Response.Values = item.replica.state.Load().position.Load(), item.memory.values")},
	{"second-check-ignores-stop", "internal/store/readpath", replace("store/readpath", "r.isReadable.Load() && state.witnessEpoch", "state.witnessEpoch")},
	{"second-check-ignores-split", "internal/store/readpath", replace("store/readpath", " && state.witnessEpoch == witnessEpoch", "")},
	{"unfreeze-keeps-epoch", scenariosPackage, replace("store/replica", "next.WitnessEpoch++\n\tnext.FrozenFor = nil", "next.FrozenFor = nil")},
	{"frozen-range-takes-writes", scenariosPackage, slices.Concat(
		replace("store:addToProposal", "d.FrozenFor != nil || ", ""), replace("store/apply", " d.FrozenFor != nil ||", ""))},
	{"announcement-ignores-epoch", scenariosPackage, replace("store/replica", "r.log.findWitnesses(r.GetDescriptor(), epoch)", "r.GetDescriptor().Witnesses")},
	{"gate-of-new-term-starts-at-log-end", scenariosPackage, replace("store/replica", "witnessedIndex: r.log.Commit", "witnessedIndex: r.log.GetLastIndex() - 1")},
	{"blocked-leader-stays", scenariosPackage, replace("store/replica", "cause == stallWitnesses &&", "false &&")},
	{"system-range-takes-witnesses", scenariosPackage, replace("store/replica", "!routing.IsSystem(d) && len(witnesses)", "len(witnesses)")},
	{"write-through-under-routed-tag", scenariosPackage, replace("cache", "w.fillEntry(result, tag, position)", "w.fillEntry(result, w.target.tag, position)")},
	{"list-checks-only-first-range", scenariosPackage, replace("cache", "p.plan.routingHash) != nil {\n\t\tp.startCheck()\n", `p.plan.routingHash) != nil {
		if p.scanCount > 0 {
			p.check.bounds[0], p.check.bounds[1] = 1, 1
			p.evaluate()
			return
		}
		p.startCheck()
	`)},

	{"repeated-write-is-reported-as-shed", "internal/client/clientcore", replace("client/clientcore", " || o.isWrite() && !failure.NeedsLaterVersion", " || false")},
	{"datagram-is-accepted-twice", "internal/net/transport", replace("net/transport", "number <= path.receivedNumber", "number < path.receivedNumber")},
	{"nonce-omits-direction", "internal/net/transport", replace("net/transport", "n[0] = 1", "n[0] = 0")},
	{"positions-order-by-index", "internal/base/routing", slices.Concat(
		replace("base/routing", "Position(term<<indexBits | index)", "Position(index<<(64-indexBits) | term)"),
		replace("base/routing", "uint64(p) >> indexBits", "uint64(p) & (1<<(64-indexBits) - 1)"),
		replace("base/routing", "uint64(p) & (1<<indexBits - 1)", "uint64(p) >> (64 - indexBits)"))},
	{"entry-without-effect-keeps-position", "internal/store/apply", replace("store/apply", "\tcase outcome.IsRejected:\n",
		"case outcome.IsRejected || command == nil:\noutcome.State.AppliedPosition = current.AppliedPosition\n")},
	{"rejected-entry-has-results", "internal/store/apply", replace("store/apply", "\tcase outcome.IsRejected:\n",
		"case outcome.IsRejected:\noutcome.Results = slices.Repeat([]*wire.WriteResult{{IsFinal: true}}, len(command.Writes))\n")},
	{"request-on-disk-is-new", "internal/store/apply", replace("store/dedup", "nil, nil, errUnknownBlob", "nil, nil, nil")},
	{"slot-has-one-sequence", dedupPackage, replace("store/dedup", "sequence += 1 << sequenceBits", "sequence += 1 << 60")},
	{"arguments-enter-log-of-version-4", scenariosPackage, replace("store", "writeop.GetMinVersion(write) > clusterversion.GetRangeVersion(d)", "clusterversion.GetRangeVersion(d) == 0")},
	{"loop-takes-an-unread-value-for-absent", scenariosPackage, replace("store/apply:completeLookups", "return !lookup.IsDone", "return false")},
	{"condition-misses-earlier-write", "internal/store/apply", replace("store/apply", "b.writes.findWrite(lookup.Key); buffered != nil", "b.writes.findWrite(lookup.Key); false")},
	{"snapshot-omits-position", "internal/store/apply", replace("store/apply", "putAppliedRecord(&records, w.state, nil)",
		"putAppliedRecord(&records, &wire.RangeState{Range: d, AppliedPosition: uint64(routing.InitialPosition), LastVersion: w.state.LastVersion}, nil)")},
	{"floor-can-fall", "internal/witness", replace("witness", "= max(t.floor, position), ", "= position, ")},
	{"max-position-can-fall", "internal/witness", replace("witness", "\tt.maxPosition = max(t.maxPosition, position)", "t.maxPosition = position")},
	{"bound-of-key-can-fall", "internal/witness", replace("witness", "b.positions[i] = max(b.positions[i], value)", "b.positions[i] = value")},
	{"nonce-repeats-after-restart", "internal/witness", replace("witness", "nonce: s.random.Uint64()", "nonce: 1")},
	{"announcement-needs-lease", "internal/witness", replace("witness", "\ts.initializer.addStore(conn)\n",
		"if !s.hasLease() {\nreturn s.checkAddressee(0)\n}\ns.initializer.addStore(conn)\n")},
	{"gate-waits-for-revoked-witness", "internal/witness", replace("witness", "d.entry.revoked |= d.witnessBit", "_ = d")},
	{"data-directory-is-not-locked", "internal/control/member", replace("control/member", "f.fs.Lock(f.fs.PathJoin(f.directory, LockFileName))", "io.NopCloser(nil), error(nil)")},
	{"empty-directory-keeps-id", "internal/control/controller", replace("control/controller", "n.Incarnation == heartbeat.Incarnation && !n.IsRevoking }); index >= 0 {",
		"n.Node.Address == heartbeat.Node.Address && !n.IsRevoking }); index >= 0 {\nm.nodes[index].Incarnation = heartbeat.Incarnation")},
	{"intent-to-revoke-is-not-committed", "internal/control/controller", replace("control/controller", "\tv.members.save()\n\tv.awaitRevocation(n)", "\tv.awaitRevocation(n)")},
	{"no-drift-margin", "internal/control/controller", replace("control/controller", "After(addDriftMargin(lease),", "After(lease,")},
	{"lease-during-revocation", "internal/control/controller", replace("control/controller", "case n == nil || n.IsRevoking:", "case n == nil:")},
	{"failed-write-fills-entry", "internal/cache", replace("cache", "\tcase wire.Code_CODE_FAILED_PRECONDITION, wire.Code_CODE_NOT_FOUND:\n",
		"case wire.Code_CODE_FAILED_PRECONDITION, wire.Code_CODE_NOT_FOUND:\nw.fillEntry(result, tag, position)\n")},
	{"lease-without-read-index", "internal/control/controller", replace("store", "\tc.host.readIndexBatcher.confirm(c.leader, ",
		"func(done func(confirmation)) { done(confirmation{CommitIndex: 1}) }(")},
	{"acknowledgement-is-cumulative", "internal/witness", replace("witness", "d.entry.acknowledged |= d.witnessBit", `
		for _, earlier := range d.entry.gate.entries[:slices.Index(d.entry.gate.entries, d.entry)+1] {
			if earlier != nil {
				earlier.acknowledged |= d.witnessBit
			}
		}`)},
	{"lease-ignores-boot-clock", "internal/witness", replace("control/member", "sinceBoot < l.endSinceBoot && ", "")},
	{"lease-ignores-wall-clock", "internal/witness", replace("control/member", " && wallTime.UnixNano() < l.endUnixNanoseconds", "")},
	{"lease-counts-from-reply", "internal/witness", replace("witness", "\t\tn.lease, n.registrations = ",
		"sentSinceBoot, sentWallTime = n.loop.ReadClocks()\nn.lease, n.registrations = ")},
	{"lease-tested-before-table", "internal/witness", slices.Concat(
		replace("witness", "\thasLease := s.hasLease()\n", ""),
		replace("witness", "\tcount, keyCount := 0, 0\n", "count, keyCount, hasLease := 0, 0, s.hasLease()\n"))},
	{"new-controller-skips-revocation-wait", "internal/control/controller", replace("control/controller:start", "v.awaitRevocation(n)",
		"v.cell.loop.After(0, func() { v.members.remove(n) })")},
	{"id-is-reused", "internal/control/controller", replace("control/controller", "\tm.record.LastIssuedId++",
		"m.record.LastIssuedId = m.nodes[len(m.nodes)-1].Id + 1")},
	{"retired-voter-is-not-readmitted", "internal/control/controller", replace("control/controller", "n == nil && m.mustReadmit(heartbeat)", "false")},
	{"store-retires-with-unreported-replica", "internal/control/controller", replace("store", "if h.reporter.changedRanges.Len() == 0 {", "{")},
	{"other-cell-revokes", "internal/base/routing", replace("base/routing", "GetIssuingCell(witnessID) == roster.GetCell() && ", "")},
	{"apply-ignores-epoch", "internal/store/apply", replace("store/apply", "command.WitnessEpoch != d.WitnessEpoch || ", "")},
	{"read-quorum-of-one", "internal/cache", replace("cache", "case median == 0:", "case max(a, b, d) == 0:")},
	{"read-joins-sent-check", "internal/cache", slices.Concat(
		replace("cache", "type witnessClient struct {", "type witnessClient struct {\nsent *checkBatch"),
		replace("cache", "type checkBatch struct {", "type checkBatch struct {\nlate []checkWaiter"),
		replace("cache", "granted := &batch.witness.grant.grant", "granted := &batch.witness.grant.grant\nbatch.witness.sent = batch"),
		replace("cache", "\tbatch := witness.openBatch\n", `
			if sent := witness.sent; sent != nil && sent.request.KeyHashes[0] == r.keyHash && sent.request.RangeIds[0] == r.target.tag.RangeID {
				sent.late = append(sent.late, checkWaiter{r.getHandle(), witnessIndex})
				return
			}
			batch := witness.openBatch
		`),
		replace("cache", "\tif isFailed {\n", `
			for _, waiter := range batch.late {
				if batch.waiters = append(batch.waiters, waiter); !isFailed {
					bounds = append(bounds, bounds[0])
				}
			}
			batch.late, batch.witness.sent = nil, nil
			if isFailed {
		`))},
	{"entry-of-other-tag-is-served", "internal/cache", replace("cache", "case entry.Tag != g.target.tag:", "case false:")},
	{"fetched-value-skips-barrier", "internal/cache", replace("cache", "r.fetch = nil\n\tif r.isFallback {", "r.fetch = nil\n\tif true {")},
	{"advance-to-position-known-after-check", "internal/cache", replace("cache", "\tif !g.isFallback && g.advanceTo >",
		"\tif g.advanceTo = g.target.knownPosition; !g.isFallback && g.advanceTo >")},
	{"advance-to-witness-position", "internal/cache", replace("cache", "\tr.target.quorumLostAt = 0\n",
		"\tr.target.quorumLostAt = 0\n\tr.target.recordPosition(barrier)\n")},

	// Recycling and batching.
	{"page-is-recycled-with-its-reply", simulationPackage, replace("cache", "if batch.request.Scan == nil {", "{")},
	{"candidate-aliases-reply", simulationPackage, replace("cache", "value: r.valueBuffer, page", "value: offer.value, page")},
	{"pooled-command-keeps-writes", simulationPackage, replace("store", "decoded.ResetVT()", "")},
	{"recycled-put-keeps-metadata", "internal/net/rpc", replace("net/method", "\tclear(metadata)\n", "")},
	{"queued-check-aliases-message", simulationPackage, replace("witness",
		"append(check.request.KeyHashes[:0], request.KeyHashes...)", "request.KeyHashes")},
	{"range-index-ignores-updates", "internal/cache", replace("base/routing", "t.version++", "")},
	{"batched-advance-ignores-barrier", "internal/cache/entrytable", replace("cache/entrytable", "max(1, barrier)", "1")},
	{"batched-insertion-misses-split", "internal/storage/memtable", replace("storage/memtable", "d.node.next != d.next || ", "")},
	{"finger-ignores-the-next-key", "internal/storage/memtable", replace("storage/memtable", " || leaf.distinctionBits[index] == bit", "")},
	{"finger-ignores-the-next-leaf", "internal/storage/memtable", replace("storage/memtable", " || index == int(leaf.count)", "")},
	{"boot-trims-unapplied-entries", "internal/store/raftlog", replace("store/raftlog", "> t.AppliedIndexes[id] {", "> t.AppliedIndexes[id]+1 {")},
}

func TestMutantsApply(t *testing.T) {
	for _, m := range mutants {
		assert.NoError(t, mutation.Check(t.Context(), m.mutations...), m.name)
	}
}
