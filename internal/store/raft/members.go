package raft

// Member is a replica of the range. Outside a joint configuration a voter is in both halves, and a
// learner is always in neither.
type Member struct {
	ID                     uint32
	IsOldVoter, IsNewVoter bool
}

func (m Member) isVoter() bool { return m.IsOldVoter || m.IsNewVoter }

type replicationState uint8

const (
	// stateProbing searches for the end of the common prefix of both logs.
	stateProbing replicationState = iota
	// stateStreaming sends each entry once, without waiting for acknowledgements.
	stateStreaming
	// stateSnapshot waits for Node.FinishSnapshot.
	stateSnapshot
)

// progress is what a node knows about a member, which may be itself, in its current term and role.
type progress struct {
	Member
	// hasProtectedVote means that a grant has come without IsUnprotected.
	hasGrantedVote, hasProtectedVote bool

	state replicationState
	// isActive means that the member has responded since the last check of the quorum.
	isActive bool
	// hasAdvanced means that matchIndex has risen since the last heartbeat was due.
	hasAdvanced bool
	// hasSentUnprotected means that an acknowledgement of the member has had IsUnprotected. Only then is it
	// sent NeedsProtection, which an earlier release does not know.
	hasSentUnprotected bool
	// matchIndex ends the prefix of the leader's log that the member has synced, and matchOffset is its size.
	matchIndex  uint64
	matchOffset int
	// protectedIndex is the highest index in an acknowledgement without IsUnprotected.
	protectedIndex uint64
	// sentIndex is the index after which the next append starts.
	sentIndex uint64
	// readRound is the highest one that the member has echoed.
	readRound uint64
	// A round trip ends when the member has acknowledged roundIndex. It began when the log had the size roundOffset.
	// roundBytes is how much the log has grown during the last one.
	roundIndex              uint64
	roundOffset, roundBytes int
}

type memberSet []progress

func (s memberSet) find(id uint32) *progress {
	for index := range s {
		if s[index].ID == id {
			return &s[index]
		}
	}
	return nil
}

// isUnanimous reports whether every voter is counted.
func (s memberSet) isUnanimous(isCounted func(member *progress) bool) bool {
	for index := range s {
		if s[index].isVoter() && !isCounted(&s[index]) {
			return false
		}
	}
	return true
}

// hasQuorum reports whether the counted members are a majority of each half.
func (s memberSet) hasQuorum(isCounted func(member *progress) bool) bool {
	oldLead, newLead := 0, 0
	for index := range s {
		member, weight := &s[index], -1
		if isCounted(member) {
			weight = 1
		}
		if member.IsOldVoter {
			oldLead += weight
		}
		if member.IsNewVoter {
			newLead += weight
		}
	}
	return oldLead > 0 && newLead > 0
}
