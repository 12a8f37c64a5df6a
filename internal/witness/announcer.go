package witness

import (
	"cmp"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/health"
)

// keepaliveInterval is how often a store sends an empty announcement to an otherwise idle witness.
// It tells the store whether the witness is reachable, and the witness where to send InitRequests.
const keepaliveInterval = 200 * time.Millisecond

// AnnouncerConfig holds the callbacks of an [Announcer]. All are required.
type AnnouncerConfig struct {
	// OnAdvance reports that gate.GetWitnessedIndex() has risen. It is never called from within a method
	// of the announcer.
	OnAdvance func(rangeID uint64, gate *Gate)
	// OnInit passes on a witness's request to initialize or renew a tag. A store that leads the range notes
	// the position of its last log entry, confirms its term, and then calls reply with the gate of that term.
	OnInit func(tag *wire.TagInit, reply func(position routing.Position, gate *Gate))
	// IsRevoked reports whether the revocation of a witness has been published.
	IsRevoked func(witnessID uint32) bool
	// IsFenced implies IsRevoked, and means that no cache can use the witness even with stopped clocks.
	IsFenced func(witnessID uint32) bool
	// OnSessionChange reports that a witness may have told a restarted store that it knows of no later
	// entry. Leaders must discard their followers' acknowledgements of uncommitted entries, which that
	// store may have forgotten. It precedes the calls of OnAdvance that depend on the new session.
	OnSessionChange func()
	// OnBaselinesMissing asks for [Announcer.PrepareBaseline] of every led range that has witness.
	OnBaselinesMissing func(witness *wire.Member)
}

// Announcer is a store's side of the witness protocol. It sends the announcements of all ranges
// in one message per witness and iteration, and opens their gates as acknowledgements arrive.
type Announcer struct {
	loop   event.Loop
	config AnnouncerConfig
	// streams is sorted by witness ID and address. A cell has few witnesses.
	streams   []*stream
	histories historyTable
	flaps     *health.FlapDetector
	isClosed  bool
	// isHeld is set from Hold until release, which holdTimer also calls.
	isHeld    bool
	release   func()
	holdTimer *event.Trigger
}

// NewAnnouncer returns an announcer without connections.
func NewAnnouncer(loop event.Loop, config AnnouncerConfig) *Announcer {
	a := &Announcer{loop: loop, config: config, histories: historyTable{loop: loop}, flaps: health.NewFlapDetector(loop)}
	a.release = a.sendHeld
	a.holdTimer = event.NewTrigger(loop, a.release)
	event.Every(loop, keepaliveInterval, a.maintainStreams)
	return a
}

// Announce appends an entry to gate, and sends announcement to witnesses until a quorum has
// acknowledged it or the gate is closed. The caller must not modify its arguments afterwards.
// gate.GetWitnessedIndex() rises at once, without OnAdvance, if the entry needs no acknowledgement.
func (a *Announcer) Announce(rangeID uint64, gate *Gate, index uint64, announcement *wire.Announcement, witnesses []*wire.Member) {
	a.histories.record(rangeID, gate, index, announcement)
	a.sendEntry(rangeID, gate.appendEntry(index, announcement, witnesses))
}

// AnnouncePosition is Announce for an entry on which no read depends. Its witnesses learn only its position.
func (a *Announcer) AnnouncePosition(rangeID uint64, gate *Gate, index uint64, announcement *wire.Announcement, witnesses []*wire.Member) {
	a.histories.record(rangeID, gate, index, nil)
	if entry := gate.appendEntry(index, announcement, witnesses); entry != nil {
		entry.isWaivable = true
		a.sendEntry(rangeID, entry)
	}
}

// Hold lets the following announcements wait until release is called, and at most for timeout. release is nil if they wait already.
// No rule depends on when a message arrives, so this changes only latencies.
func (a *Announcer) Hold(timeout time.Duration) (release func()) {
	if a.isHeld {
		return nil
	}
	a.isHeld = true
	a.holdTimer.ScheduleAfter(timeout)
	return a.release
}

func (a *Announcer) sendHeld() {
	a.isHeld = false
	for _, s := range a.streams {
		if len(s.queue) > 0 {
			s.sender.Schedule()
		}
	}
}

// TrySend sends message over the connection for announcements to address, if that works. It then shares their packet.
func (a *Announcer) TrySend(address string, message *wire.Message) (isSent bool) {
	for _, s := range a.streams {
		if s.peer.Address() == address && s.checkReachability() {
			s.peer.Send(message)
			return true
		}
	}
	return false
}

// PrepareBaseline notes the current runs of witnesses. The leader then passes the last position of a
// ReadIndex round that starts after this call to send, which is nil if no run is known.
func (a *Announcer) PrepareBaseline(rangeID uint64, witnesses []*wire.Member) (send func(position routing.Position)) {
	var streams []*stream
	var runIDs []uint64
	for _, witness := range witnesses {
		if s := a.getStream(witness); s.runID != 0 && !s.isRevoked {
			streams, runIDs = append(streams, s), append(runIDs, s.runID)
		}
	}
	if len(streams) == 0 {
		return nil
	}
	return func(position routing.Position) {
		for index, s := range streams {
			s.baselines = append(s.baselines, &wire.Baseline{RangeId: rangeID, RunId: runIDs[index], Position: uint64(position)})
			s.sender.Schedule()
		}
	}
}

// sendEntry ignores a nil entry.
func (a *Announcer) sendEntry(rangeID uint64, entry *gateEntry) {
	if entry == nil || a.isClosed {
		return
	}
	gate, witnesses := entry.gate, entry.witnesses
	for i := range witnesses {
		if gate.streams[i] == nil || gate.streams[i].isClosed {
			gate.streams[i] = a.getStream(witnesses[i])
		}
		s := gate.streams[i]
		if s.queue = append(s.queue, delivery{rangeID: rangeID, entry: entry, witnessBit: 1 << i}); !a.isHeld {
			s.sender.Schedule()
		}
	}
}

// OfferHistory invites the witnesses of d to initialize its tag, if this store has its history. They
// would otherwise wait for a check, by when the range may have another leader.
func (a *Announcer) OfferHistory(d *wire.Descriptor) {
	if a.isClosed || len(routing.GetLineage(d)) == 1 || a.histories.find(routing.GetTag(d)) == nil {
		return
	}
	for _, witness := range d.Witnesses {
		a.getStream(witness).enqueueInitReply(&wire.TagInit{RangeId: d.RangeId, WitnessEpoch: d.WitnessEpoch})
	}
}

// Retain keeps a connection to each of witnesses until the matching call of Release.
func (a *Announcer) Retain(witnesses []*wire.Member) { a.addReferences(witnesses, 1) }

// Release undoes one call of Retain.
func (a *Announcer) Release(witnesses []*wire.Member) { a.addReferences(witnesses, -1) }

// GetReachableIDs returns, in ascending order, the witnesses that acknowledge announcements.
func (a *Announcer) GetReachableIDs() []uint32 {
	var ids []uint32
	for _, s := range a.streams {
		if s.checkReachability() {
			ids = append(ids, s.witnessID)
		}
	}
	return ids
}

// HasFlappingLinks reports whether the links to most of the witnesses keep stalling.
func (a *Announcer) HasFlappingLinks() bool {
	flappingIDs, witnesses := a.flaps.ListFlappingIDs(), a.listWitnesses()
	witnessCount := len(witnesses)
	return 2*len(slices.DeleteFunc(witnesses, func(witness *wire.Member) bool { return !slices.Contains(flappingIDs, witness.Id) })) > witnessCount
}

// listWitnesses omits the streams of system ranges, which name their witnesses only by address.
func (a *Announcer) listWitnesses() (witnesses []*wire.Member) {
	for _, s := range a.streams {
		if s.witnessID != event.AnyNode && !s.isRevoked {
			witnesses = append(witnesses, &wire.Member{Id: s.witnessID, Address: s.peer.Address()})
		}
	}
	return witnesses
}

// RecheckRevocations is called when IsRevoked may have changed. No entry waits for a revoked witness.
func (a *Announcer) RecheckRevocations() {
	for _, s := range a.streams {
		if !s.isRevoked && a.config.IsRevoked(s.witnessID) {
			s.revoke()
		}
	}
}

// Close closes all connections. No callback runs afterwards.
func (a *Announcer) Close() {
	for _, s := range a.streams {
		s.close()
	}
	a.flaps.Close()
	a.streams, a.isClosed = nil, true
}

func (a *Announcer) addReferences(witnesses []*wire.Member, delta int) {
	if a.isClosed {
		return
	}
	for _, witness := range witnesses {
		a.getStream(witness).referenceCount += delta
	}
}

func (a *Announcer) getStream(witness *wire.Member) *stream {
	index, exists := slices.BinarySearchFunc(a.streams, witness, func(s *stream, witness *wire.Member) int {
		return cmp.Or(cmp.Compare(s.witnessID, witness.Id), cmp.Compare(s.peer.Address(), witness.Address))
	})
	if !exists {
		a.streams = slices.Insert(a.streams, index, newStream(a.loop, &a.config, &a.histories, witness))
	}
	return a.streams[index]
}

func (a *Announcer) maintainStreams() bool {
	hasStalled := false
	a.streams = slices.DeleteFunc(a.streams, func(s *stream) bool {
		if s.isUnused() {
			s.close()
			return true
		}
		hasStalled = s.peer.TakeStall() || hasStalled
		s.requestKeepalive()
		return false
	})
	if hasStalled { // The keepalives of an idle stream can miss every stall.
		for _, witness := range a.listWitnesses() {
			a.flaps.Suspect(witness)
		}
	}
	return !a.isClosed
}
