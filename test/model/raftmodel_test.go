package model

// This file models Raft with one rollback of a disk, under the quorum rules of three designs.
//
// Messages are never removed, so each may arrive at any later time, any number of times, or never. A follower
// may sync any prefix of what the leader of a term has ever appended, which covers snapshots. An entry counts as
// committed once the acknowledgements for that exist. A reboot without a rollback only ends a candidacy or a
// leadership, which is the same as taking no further step.

const (
	maxVoterCount = 6
	maxTermCount  = 3
	maxLogLength  = 3

	violationTwoLeaders = "a term has two leaders, or one leader twice"
	violationLostEntry  = "a leader lacks an entry that an earlier term has committed"
	violationStaleRead  = "a quorum would confirm a read of a leader after a later term has committed"
)

// raftLog has the term of each entry, and then zeros.
type raftLog [maxLogLength]uint8

func (l raftLog) getLength() (length uint8) {
	for length < maxLogLength && l[length] != 0 {
		length++
	}
	return length
}

func (l raftLog) getPrefix(length uint8) (prefix raftLog) {
	copy(prefix[:length], l[:])
	return prefix
}

func (l raftLog) hasPrefix(prefix raftLog) bool { return l.getPrefix(prefix.getLength()) == prefix }

// getLastPosition returns a number that orders logs as Raft's election rule does.
func (l raftLog) getLastPosition() uint8 {
	if length := l.getLength(); length > 0 {
		return l[length-1]<<4 | length
	}
	return 0
}

// voteForNobody uses up the vote of a term.
const voteForNobody = 255

type raftDisk struct {
	term uint8
	// vote is the candidate plus 1, or 0.
	vote uint8
	log  raftLog
}

// termState has the messages of one term, by voter.
type termState struct {
	// requestPositions has each candidate's last position plus 1, or 0.
	requestPositions [maxVoterCount]uint8
	// grants are those that each candidate may count, and protectedGrants the protected ones among them.
	grants, protectedGrants [maxVoterCount]bitSet
	leaderLog               raftLog
	// leader is the voter plus 1, or 0.
	leader uint8
	// ackLengths are the longest prefixes of leaderLog that have been acknowledged, and protectedLengths those
	// that have been acknowledged as protected.
	ackLengths, protectedLengths [maxVoterCount]uint8
}

type raftState struct {
	disks [maxVoterCount]raftDisk
	// terms starts with term 1.
	terms [maxTermCount]termState
	// campaigners have campaigned in their terms since their boots.
	campaigners   bitSet
	campaignCount uint8
	// image is an earlier disk of the voter imageOwner-1, which a rollback can restore unnoticed.
	image         raftDisk
	imageOwner    uint8
	hasRolledBack bool
	// recovering has the voters that have booted and have yet to get evidence.
	recovering    bitSet
	hasTwoLeaders bool
}

type raftModel struct {
	voterCount, termCount, logLength uint8
	isQuorum                         func(voters bitSet) bool
	// maxCampaignCount bounds the campaigns of all voters, unless it is 0.
	maxCampaignCount uint8
	// logOnlyVoters never lead. If there are any, the other voters can fetch a newer log.
	logOnlyVoters bitSet
	// usesHolders selects the design with position holders, in which a quorum counts only if it is protected or unanimous.
	usesHolders     bool
	forbidsRollback bool

	// These are for checks of progress. Steps of terms below minTerm are left out.
	downVoters, votersWithoutHolders bitSet
	minTerm                          uint8

	// Each of these removes a rule.
	skipsEvidence, countsVotesForOtherPosition, electsUnprotected, commitsUnprotected bool
}

func (m raftModel) getAllVoters() bitSet { return 1<<m.voterCount - 1 }

func (m raftModel) visitSuccessors(s raftState, visit func(step, raftState)) {
	for voter := range m.voterCount {
		switch {
		case m.downVoters.contains(voter):
		case s.recovering.contains(voter):
			m.visitEvidence(s, voter, visit)
		default:
			m.visitFaults(s, voter, visit)
			m.visitCandidateSteps(s, voter, visit)
			m.visitFetches(s, voter, visit)
			for term := max(1, m.minTerm, s.disks[voter].term); term <= m.termCount; term++ {
				m.visitVotes(s, voter, term, visit)
				m.visitAppends(s, voter, term, visit)
			}
		}
	}
}

func (m raftModel) visitFaults(s raftState, voter uint8, visit func(step, raftState)) {
	// All full replicas are alike, and so are all log-only voters.
	if s.hasRolledBack || m.forbidsRollback || voter != 0 && (voter != m.voterCount-1 || m.logOnlyVoters == 0) {
		return
	}
	if next := s; s.imageOwner == 0 {
		next.image, next.imageOwner = s.disks[voter], voter+1
		visit(newStep("the disk of voter %d is copied", voter), next)
	} else if s.imageOwner == voter+1 {
		next.disks[voter], next.image, next.imageOwner, next.hasRolledBack = s.image, raftDisk{}, 0, true
		next.campaigners &^= newBitSet(voter)
		if !m.skipsEvidence {
			next.recovering = newBitSet(voter)
		}
		visit(newStep("voter %d boots from the copy", voter), next)
	}
}

// visitEvidence lets voter adopt the highest term of a quorum, in which it then neither votes nor campaigns.
func (m raftModel) visitEvidence(s raftState, voter uint8, visit func(step, raftState)) {
	for quorum := range m.getAllVoters() + 1 {
		if !quorum.contains(voter) || quorum&m.downVoters != 0 || !m.isQuorum(quorum) {
			continue
		}
		next := s
		next.recovering &^= newBitSet(voter)
		for other := range m.voterCount {
			if disk := &next.disks[voter]; quorum.contains(other) && s.disks[other].term >= disk.term {
				disk.term, disk.vote = s.disks[other].term, voteForNobody
			}
		}
		visit(newStep("voter %d gets evidence from the voters %06b", voter, uint8(quorum)), next)
	}
}

// protectDisk replicates the durable position of voter, after which a copy of its disk would be detected. A
// detected store gives up its ID, which is the same as taking no further step.
func (m raftModel) protectDisk(s *raftState, voter uint8) (isProtected bool) {
	if m.usesHolders && s.imageOwner == voter+1 {
		s.image, s.imageOwner = raftDisk{}, 0
	}
	return !m.votersWithoutHolders.contains(voter)
}

func (m raftModel) visitCandidateSteps(s raftState, voter uint8, visit func(step, raftState)) {
	disk := s.disks[voter]
	if term := max(disk.term+1, m.minTerm); term <= m.termCount && !m.logOnlyVoters.contains(voter) &&
		(m.maxCampaignCount == 0 || s.campaignCount < m.maxCampaignCount) {
		next := s
		next.campaignCount += min(m.maxCampaignCount, 1)
		next.disks[voter].term, next.disks[voter].vote, next.campaigners = term, voter+1, s.campaigners.add(voter)
		messages, position := &next.terms[term-1], disk.log.getLastPosition()+1
		if messages.requestPositions[voter] != position && !m.countsVotesForOtherPosition {
			messages.grants[voter], messages.protectedGrants[voter] = 0, 0
		}
		messages.requestPositions[voter] = position
		visit(newStep("voter %d campaigns in term %d", voter, term), next)
	}
	if !s.campaigners.contains(voter) {
		if next := s; disk.term > 0 && s.terms[disk.term-1].leader == voter+1 && m.appendEntry(&next, disk.term) {
			visit(newStep("leader %d appends an entry", voter), next)
		}
		return
	}
	next := s
	term := &next.terms[disk.term-1]
	next.hasTwoLeaders, next.campaigners = term.leader != 0, s.campaigners&^newBitSet(voter)
	term.leader, term.leaderLog = voter+1, disk.log
	m.appendEntry(&next, disk.term)
	grants, protectedGrants := term.grants[voter].add(voter), term.protectedGrants[voter].add(voter)
	if m.isCounted(grants, 0, m.electsUnprotected) {
		visit(newStep("voter %d wins term %d", voter, disk.term), next)
	} else if m.usesHolders && m.protectDisk(&next, voter) && m.isCounted(grants, protectedGrants, false) {
		visit(newStep("voter %d protects its vote and wins term %d", voter, disk.term), next)
	}
}

// isCounted reports whether the votes or acknowledgements of synced are enough, if those of protected are protected.
func (m raftModel) isCounted(synced, protected bitSet, ignoresProtection bool) bool {
	return m.isQuorum(synced) && (!m.usesHolders || ignoresProtection || m.isQuorum(protected) || synced == m.getAllVoters())
}

func (m raftModel) appendEntry(s *raftState, term uint8) (isAppended bool) {
	log := &s.terms[term-1].leaderLog
	length := log.getLength()
	if length < m.logLength {
		log[length] = term
	}
	return length < m.logLength
}

func (s *raftState) adoptTerm(voter, term uint8) {
	if disk := &s.disks[voter]; term > disk.term {
		disk.term, disk.vote = term, 0
		s.campaigners &^= newBitSet(voter)
	}
}

func (m raftModel) visitVotes(s raftState, voter, term uint8, visit func(step, raftState)) {
	for candidate, position := range s.terms[term-1].requestPositions {
		if position == 0 || uint8(candidate) == voter {
			continue
		}
		next := s
		next.adoptTerm(voter, term)
		disk := &next.disks[voter]
		if position <= disk.log.getLastPosition() || disk.vote != 0 && disk.vote != uint8(candidate)+1 {
			visit(newStep("voter %d refuses its vote in term %d", voter, term), next)
			continue
		}
		messages := &next.terms[term-1]
		disk.vote, messages.grants[candidate] = uint8(candidate)+1, messages.grants[candidate].add(voter)
		visit(newStep("voter %d votes for %d in term %d", voter, uint8(candidate), term), next)
		if m.usesHolders && m.protectDisk(&next, voter) {
			messages.protectedGrants[candidate] = messages.protectedGrants[candidate].add(voter)
			visit(newStep("voter %d votes for %d in term %d, and protects that", voter, uint8(candidate), term), next)
		}
	}
}

func (m raftModel) visitAppends(s raftState, voter, term uint8, visit func(step, raftState)) {
	leaderLog := s.terms[term-1].leaderLog
	for length := uint8(1); length <= leaderLog.getLength(); length++ {
		next := s
		next.adoptTerm(voter, term)
		next.campaigners &^= newBitSet(voter)
		if prefix := leaderLog.getPrefix(length); !s.disks[voter].log.hasPrefix(prefix) {
			next.disks[voter].log = prefix
		}
		messages := &next.terms[term-1]
		if leaderLog[length-1] == term { // No other acknowledgement can commit anything.
			messages.ackLengths[voter] = max(messages.ackLengths[voter], length)
		}
		visit(newStep("voter %d syncs %d entries of the leader of term %d", voter, length, term), next)
		if m.usesHolders && leaderLog[length-1] == term && m.protectDisk(&next, voter) {
			messages.protectedLengths[voter] = max(messages.protectedLengths[voter], length)
			visit(newStep("voter %d syncs and protects %d entries of the leader of term %d", voter, length, term), next)
		}
	}
}

// visitFetches lets a full replica take the log of a voter that cannot lead.
func (m raftModel) visitFetches(s raftState, voter uint8, visit func(step, raftState)) {
	for source := range m.voterCount {
		log := s.disks[source].log
		if (m.logOnlyVoters &^ m.downVoters).contains(source) && !m.logOnlyVoters.contains(voter) && !s.campaigners.contains(voter) &&
			log.getLastPosition() > s.disks[voter].log.getLastPosition() {
			next := s
			next.adoptTerm(voter, log[log.getLength()-1])
			next.disks[voter].log = log
			visit(newStep("voter %d fetches the log of %d", voter, source), next)
		}
	}
}

// getCommittedLog returns the entries that the leader of term may have committed.
func (m raftModel) getCommittedLog(s *raftState, term uint8) raftLog {
	messages := &s.terms[term-1]
	for length := messages.leaderLog.getLength(); length > 0; length-- {
		var synced, protected bitSet
		for voter := range m.voterCount {
			if messages.ackLengths[voter] >= length {
				synced = synced.add(voter)
			}
			if messages.protectedLengths[voter] >= length {
				protected = protected.add(voter)
			}
		}
		if m.isCounted(synced, protected, m.commitsUnprotected) {
			return messages.leaderLog.getPrefix(length)
		}
	}
	return raftLog{}
}

func (m raftModel) findViolation(s raftState) string {
	if s.hasTwoLeaders {
		return violationTwoLeaders
	}
	for term := uint8(1); term <= m.termCount; term++ {
		committed := m.getCommittedLog(&s, term)
		if committed == (raftLog{}) {
			continue
		}
		for _, later := range s.terms[term:] {
			if later.leader != 0 && !later.leaderLog.hasPrefix(committed) {
				return violationLostEntry
			}
		}
		var unaware bitSet
		for voter := range m.voterCount {
			if s.disks[voter].term < term && !s.recovering.contains(voter) {
				unaware = unaware.add(voter)
			}
		}
		if m.isQuorum(unaware) {
			return violationStaleRead
		}
	}
	return ""
}
