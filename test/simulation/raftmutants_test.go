package simulation

const raftPackage = "internal/store/raft"

func init() { mutants = append(mutants, raftMutants...) }

// raftMutants remove the rules of Raft itself, and those that keep a slow link from causing an election.
var raftMutants = []mutant{
	{"earlier-term-commits", raftPackage, replace("store/raft", " && candidate >= n.firstIndex", "")},
	{"leader-counts-unsynced-entry", raftPackage, replace("store/raft", "\tn.appendEntries([]Entry{{Position: n.getNextPosition(), Data: data}})\n",
		"n.appendEntries([]Entry{{Position: n.getNextPosition(), Data: data}})\nn.members.find(n.id).matchIndex = n.log.GetLastIndex()\n")},
	{"vote-is-granted-twice", raftPackage, replace("store/raft", "n.log.Vote == 0 && n.leaderID == 0", "n.leaderID == 0")},
	{"vote-ignores-log", raftPackage, replace("store/raft", " || m.Position < n.log.GetLastPosition()", "")},
	{"joint-quorum-needs-one-half", raftPackage, replace("store/raft", "oldLead > 0 && newLead > 0", "oldLead > 0 || newLead > 0")},
	{"append-ignores-previous-term", raftPackage, replace("store/raft", "case n.log.Contains(m.Position):", "case m.Position.Index() <= n.log.GetLastIndex():")},
	{"follower-commits-unmatched-entry", raftPackage, replace("store/raft", "min(m.Commit, response.Index)", "min(m.Commit, n.log.GetLastIndex())")},
	{"response-of-earlier-term-counts", raftPackage, replace("store/raft", "\tcase m.Term < n.log.Term:\n", "")},
	{"sync-of-replaced-entry-counts", raftPackage, replace("store/raft", "m.Term != n.log.overwriteCount", "false")},
	{"earlier-read-round-counts", raftPackage, replace("store/raft", "max(follower.readRound, m.ReadRound)", "n.readRound")},
	{"vote-is-saved-lazily", raftPackage, replace("store/raft", "m.From\n\t\tn.host.SaveHardState(true)", "m.From\nn.host.SaveHardState(false)")},
	{"own-vote-is-saved-lazily", raftPackage, replace("store/raft", "n.id\n\tn.host.SaveHardState(true)", "n.id\nn.host.SaveHardState(false)")},
	{"term-is-saved-lazily", raftPackage, replace("store/raft:AdoptTerm", "n.host.SaveHardState(true)", "n.host.SaveHardState(false)")},
	{"commit-index-is-not-saved", raftPackage, replace("store/raft", "n.host.SaveHardState(false)", "")},
	{"replaced-entry-stays-synced", raftPackage, replace("store/raft", "l.syncedIndex = min(l.syncedIndex, keptIndex)", "")},
	{"commit-limit-outlasts-its-term", raftPackage, replace("store/raft", "n.log.GetLastIndex()+1, n.log.Commit", "n.log.GetLastIndex()+1, n.log.GetLastIndex()+1")},
	{"heartbeat-commits-unmatched-entry", raftPackage, replace("store/raft", "min(follower.matchIndex, n.log.Commit)", "min(follower.sentIndex, n.log.Commit)")},
	{"unapplied-configuration-is-ignored", "internal/store/replica", replace("store/replica", "isCommitted && !isSame", "!isCommitted && !isSame")},
	{"loss-does-not-advance-commit", scenariosPackage, replace("store/replica", "r.log.Commit < r.log.GetLastIndex()", "r.index.hasAbsentVoter")},
	{"abandoned-transfer-campaigns", scenariosPackage, replace("store/replica", "t.transfer.ticksLeft == 0", "false")},
	{"follower-stays-awake-after-read", scenariosPackage, replace("store/replica", "\tif r.isLeaderQuiescent() && !hasWaitingRequests {",
		"r.election.isLeaderQuiescent = r.election.isLeaderQuiescent && !hasWaitingRequests\nif r.isLeaderQuiescent() {")},
	{"heartbeats-queue-behind-appends", scenariosPackage, replace("store/liveness", "if isBulk {", "if false {")},
}
