package witness

import (
	"fmt"
	"math/bits"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// Gate keeps a leader's commit index behind the entries that a witness quorum has acknowledged.
//
// It serves one term of one range. Acknowledgements are attached to the gate's own entries, so
// one that arrives late can never count for another entry at the same index in a later term.
type Gate struct {
	// witnessed ends the prefix of the log that is committed, or acknowledged in this term.
	witnessed uint64
	// entries holds the log from witnessed+1, without gaps. The first one lacks a quorum.
	entries  []*gateEntry
	isClosed bool
	// entryStorage backs entries, if it is large enough.
	entryStorage [2]*gateEntry
	// needsQuorum and streams are those of the last announcement, whose list of witnesses starts at firstWitness.
	firstWitness **wire.Member
	needsQuorum  bool
	streams      [routing.WitnessCount]*stream
}

// gateEntry is a log entry that needs a witness quorum. A nil one needs none.
type gateEntry struct {
	gate         *Gate
	announcement *wire.Announcement
	witnesses    []*wire.Member
	// Each has one bit for each of witnesses. Those of fenced are also in revoked.
	acknowledged, revoked, fenced uint8
	// isWaivable means that no read depends on the announcement. See [Gate.Waive].
	isWaivable, isWaived bool
	// needsQuorum is false for the recovery witnesses of a system range.
	needsQuorum bool
}

// NewGate returns the gate of a term that starts with the given commit index.
func NewGate(commitIndex uint64) *Gate { return new(Gate).Start(commitIndex) }

// Start is NewGate for the unused g, which it returns.
func (g *Gate) Start(commitIndex uint64) *Gate {
	g.witnessed = commitIndex
	g.entries = g.entryStorage[:0]
	return g
}

// Append adds the next entry of the log. An entry without announcement or without witnesses needs
// no acknowledgement. Any other holds the gate until an [Announcer] has collected its quorum, so
// it is added through [Announcer.Announce].
func (g *Gate) Append(index uint64, announcement *wire.Announcement, witnesses []*wire.Member) {
	g.appendEntry(index, announcement, witnesses)
}

// GetWitnessedIndex returns the highest index that may commit.
func (g *Gate) GetWitnessedIndex() uint64 { return g.witnessed }

// Close ends the term. Later acknowledgements are ignored.
func (g *Gate) Close() { g.isClosed, g.entries = true, nil }

// IsBlocked reports whether an entry is waiting for a witness quorum.
func (g *Gate) IsBlocked() bool { return len(g.entries) > 0 }

// IsWaivable reports whether no read depends on the announcement of the first entry without a quorum:
// it came from [Announcer.AnnouncePosition], or all its witnesses are revoked.
func (g *Gate) IsWaivable() bool {
	return g.IsBlocked() && g.entries[0].isWaivable || g.HasOnlyRevokedWitnesses()
}

// HasOnlyRevokedWitnesses reports whether all witnesses of the first entry without a quorum are revoked.
func (g *Gate) HasOnlyRevokedWitnesses() bool {
	return g.IsBlocked() && bits.OnesCount8(g.entries[0].revoked) == routing.WitnessCount
}

// Waive lets such entries up to index pass without a witness quorum, and reports whether the
// witnessed index rose.
func (g *Gate) Waive(index uint64) (hasAdvanced bool) {
	for g.IsWaivable() && g.witnessed < index {
		g.entries[0].isWaived = true
		hasAdvanced = g.advance()
	}
	return hasAdvanced
}

// GetBlockingWitnessIDs returns the witnesses for which the first entry without a quorum waits.
func (g *Gate) GetBlockingWitnessIDs() (ids []uint32) {
	if !g.IsBlocked() {
		return nil
	}
	first := g.entries[0]
	for i, witness := range first.witnesses {
		if (first.acknowledged|first.revoked)&(1<<i) == 0 && witness.Id != 0 {
			ids = append(ids, witness.Id)
		}
	}
	return ids
}

// appendEntry returns nil if there is nothing to announce.
func (g *Gate) appendEntry(index uint64, announcement *wire.Announcement, witnesses []*wire.Member) *gateEntry {
	if g.isClosed {
		return nil
	}
	if expected := g.witnessed + uint64(len(g.entries)) + 1; index != expected {
		panic(fmt.Sprintf("commit gate: appended index %d, expected %d", index, expected))
	}
	var entry *gateEntry
	if announcement != nil && len(witnesses) > 0 {
		// A list of witnesses is immutable. Comparing its address saves the CPU cache misses of reading it.
		if g.firstWitness != &witnesses[0] {
			g.firstWitness, g.needsQuorum, g.streams = &witnesses[0], witnesses[0].Id != 0, [routing.WitnessCount]*stream{}
		}
		entry = &gateEntry{gate: g, announcement: announcement, witnesses: witnesses, needsQuorum: g.needsQuorum}
	}
	g.entries = append(g.entries, entry)
	g.advance()
	return entry
}

// advance raises witnessed as far as the acknowledgements permit, and reports whether it rose.
func (g *Gate) advance() bool {
	count := 0
	for count < len(g.entries) && !g.entries[count].isPending() {
		count++
	}
	if count == 0 {
		return false
	}
	clear(g.entries[:count])
	if count == len(g.entries) {
		clear(g.entryStorage[:])
		g.entries = g.entryStorage[:0]
	} else {
		g.entries = g.entries[count:]
	}
	g.witnessed += uint64(count)
	return true
}

// isPending reports whether another acknowledgement of the entry would matter.
func (e *gateEntry) isPending() bool {
	if e == nil || e.isWaived || e.gate.isClosed {
		return false
	}
	// One recovery witness is enough, because it takes a commit of the system range to revoke the others.
	counted := e.acknowledged | e.fenced
	return e.acknowledged == 0 || e.needsQuorum && !IsQuorum(bits.OnesCount8(counted), bits.OnesCount8(e.revoked&^counted))
}

// markFenced lets the fenced witnesses count as acknowledgements. Every barrier then has both of the others.
func (e *gateEntry) markFenced(isFenced func(witnessID uint32) bool) {
	for i, witness := range e.witnesses {
		if e.revoked&(1<<i) != 0 && isFenced(witness.Id) {
			e.fenced |= 1 << i
		}
	}
}

// RecheckFences is called when AnnouncerConfig.IsFenced may have changed. It reports whether the witnessed index rose.
func (g *Gate) RecheckFences(isFenced func(witnessID uint32) bool) (hasAdvanced bool) {
	for _, entry := range g.entries {
		if entry != nil {
			entry.markFenced(isFenced)
		}
	}
	return g.advance()
}

// IsQuorum reports whether an entry may commit if acknowledgedCount of its witnesses have it and
// revokedCount of the others are revoked.
//
// A revoked witness that is not fenced does not count as an acknowledgement: it is only no longer waited for. So two
// witnesses can both miss a committed entry only if both are revoked, and one that answers after
// its revocation, because its clocks and a cache's were stopped, causes no stale read.
func IsQuorum(acknowledgedCount, revokedCount int) bool {
	return acknowledgedCount >= min(routing.WitnessQuorum, routing.WitnessCount-revokedCount)
}
