package replica

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/recovery"
)

const testRangeID = 7

// group is the replicas of one range, each on a fake store with the replica's ID. Nothing happens
// until a test calls for it: messages, syncs, witnesses and applies all wait.
type group struct {
	now    time.Duration
	stores map[uint32]*fakeStore
	// leftRoute is the route that every store has before the range.
	leftRoute  *wire.Route
	transcript strings.Builder
}

// fakeStore prints the actions of its replica, and keeps those that end with another event.
type fakeStore struct {
	Replica
	group *group
	env   Environment

	isDown, hasExceededAbsenceTimeout bool

	inbox         []*wire.RaftMessage
	unsynced      []raft.Message
	confirmations []ConfirmGeneration
	// unwitnessedIndex is the last entry at the commit gate, or 0 if that is empty.
	unwitnessedIndex uint64
}

func newMembers(ids ...uint32) (members []*wire.Member) {
	for _, id := range ids {
		members = append(members, &wire.Member{Id: id})
	}
	return members
}

// newInitialState returns a range with the keys from "c" to "x" on the stores 1, 2 and 3.
func newInitialState() *wire.RangeState {
	d := &wire.Descriptor{
		RangeId: testRangeID, StartKey: []byte("c"), EndKey: []byte("x"), NextRangeId: testRangeID + 1,
		Generation: 1, WitnessEpoch: 1, Witnesses: newMembers(11, 12, 13), NextReplicaId: 4,
	}
	for _, store := range newMembers(1, 2, 3) {
		d.Replicas = append(d.Replicas, &wire.Replica{Id: store.Id, Store: store, Role: roleVoter})
	}
	return &wire.RangeState{Range: d, AppliedPosition: uint64(routing.InitialPosition)}
}

func newGroup() *group {
	g := &group{stores: map[uint32]*fakeStore{}}
	for id := range uint32(3) {
		g.startStore(id+1, newInitialState(), recovery.VoteConstraint{IsAdmitted: true})
	}
	return g
}

// startStore replaces the store with id by one that has state and an empty log.
func (g *group) startStore(id uint32, state *wire.RangeState, constraint recovery.VoteConstraint) {
	s := &fakeStore{group: g, env: Environment{
		Clock: g, Peers: g, Random: rand.New(rand.NewPCG(1, uint64(id))),
		IsWitnessRevoked: func(uint32) bool { return false },
		CanProtect:       func() bool { return true },
		HasHadLeader:     func(uint64) bool { return false },
		IsLost:           func(*wire.Member) bool { return false },
		FindRouteBefore:  func([]byte) *wire.Route { return g.leftRoute },
		AllocateRangeIDs: func(int) uint64 { return 100 },
	}}
	g.stores[id] = s
	s.execute(s.Start(&s.env, id, state, nil, constraint))
}

func (g *group) listStores() (stores []*fakeStore) {
	for _, id := range slices.Sorted(maps.Keys(g.stores)) {
		if !g.stores[id].isDown {
			stores = append(stores, g.stores[id])
		}
	}
	return stores
}

func (g *group) Now() time.Duration             { return g.now }
func (g *group) WallTime() time.Time            { return time.Unix(0, int64(g.now)) }
func (g *group) IsLive(id uint32) bool          { return g.stores[id] == nil || !g.stores[id].isDown }
func (g *group) CanLead(id uint32) bool         { return g.IsLive(id) }
func (g *group) CanSend(id uint32, _ bool) bool { return g.IsLive(id) }
func (g *group) CanSendCatchUp(uint32) bool     { return true }
func (g *group) HasPositionHolders(uint32) bool { return false }
func (g *group) HasExceededAbsenceTimeout(id uint32) bool {
	return g.stores[id].hasExceededAbsenceTimeout
}
func (g *group) HasExceededLinkTimeout(id uint32) bool {
	return !g.IsLive(id) && g.HasExceededAbsenceTimeout(id)
}
func (g *group) GetSyncLatency(uint32) time.Duration              { return 0 }
func (g *group) IsDegraded(uint32) bool                           { return false }
func (g *group) ReachesWitnessQuorum(uint32, []*wire.Member) bool { return true }

func (s *fakeStore) printf(format string, arguments ...any) {
	fmt.Fprintf(&s.group.transcript, "%d: %s\n", s.storeID, fmt.Sprintf(format, arguments...))
}

func (s *fakeStore) execute(actions Actions) {
	for action := actions.Next(); action != nil; action = actions.Next() {
		s.printf("  %s", formatAction(action))
		switch action := action.(type) {
		case *AwaitSync:
			s.unsynced = append(s.unsynced, action.Message)
		case *Send:
			s.group.enqueueMessage(action.StoreID, encodeMessage(action))
		case SendNotice:
			s.group.enqueueMessage(action.StoreID, action.Notice)
		case *Announce:
			s.unwitnessedIndex = action.Index
		case EndLeadership:
			s.unwitnessedIndex = 0
		case ConfirmGeneration:
			s.confirmations = append(s.confirmations, action)
		}
	}
}

func encodeMessage(action *Send) *wire.RaftMessage {
	encoded := &wire.RaftMessage{}
	action.EncodeHeader(encoded, testRangeID)
	for _, entry := range action.Message.Entries {
		encoded.Entries = append(encoded.Entries, &wire.RaftEntry{Position: uint64(entry.Position), Data: entry.Data})
	}
	return encoded
}

func (g *group) enqueueMessage(storeID uint32, message *wire.RaftMessage) {
	if receiver := g.stores[storeID]; receiver != nil {
		receiver.inbox = append(receiver.inbox, message)
	} else if notice := NewNoReplicaNotice(message, false); notice != nil {
		g.enqueueMessage(notice.To, notice)
	}
}

func (s *fakeStore) deliverMessages() {
	messages := s.inbox
	s.inbox = nil
	for _, message := range messages {
		s.printf("receives from %d: %s", message.From, formatMessage(message))
		s.execute(s.Receive(message.From, message))
	}
}

func (s *fakeStore) syncLog() {
	messages := s.unsynced
	if s.unsynced = nil; len(messages) > 0 {
		s.printf("has synced")
	}
	for _, message := range messages {
		s.execute(s.HandleSynced(&message))
	}
}

func (s *fakeStore) openGate() {
	if index := s.unwitnessedIndex; index != 0 {
		s.unwitnessedIndex = 0
		s.printf("has a witness quorum up to index %d", index)
		s.execute(s.leader.HandleWitnessed(index))
	}
}

func (s *fakeStore) applyEntries() {
	for !s.IsStopped() && s.GetApplied().Index() < s.GetLog().GetApplicableIndex() {
		entry := s.GetLog().GetEntriesAfter(s.GetApplied().Index())[0]
		s.printf("has applied %s", entry.Position)
		state := &wire.RangeState{Range: s.GetDescriptor(), AppliedPosition: uint64(entry.Position)}
		if change := MustDecodeCommand(entry).GetChange(); change.GetBaseGeneration() == state.Range.Generation {
			state.Range = change.Range
		}
		if IsAdminEntry(entry) {
			s.execute(s.HandleAdminEntryApplied(state))
		} else {
			s.execute(s.HandleWritesApplied(state))
		}
	}
}

// stabilize completes the pending work of stores until none has any.
func (g *group) stabilize(stores []*fakeStore, opensGates bool) {
	for length := -1; length != g.transcript.Len(); {
		length = g.transcript.Len()
		for _, s := range stores {
			s.deliverMessages()
			if s.syncLog(); opensGates {
				s.openGate()
			}
			s.applyEntries()
		}
	}
}

func (s *fakeStore) tick(hasWaitingRequests bool) {
	if s.NeedsTicks() {
		s.env.StartTick()
		s.execute(s.Tick(hasWaitingRequests))
	}
}
