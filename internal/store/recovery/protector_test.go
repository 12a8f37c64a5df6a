package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// fakeHolder keeps one position in memory.
type fakeHolder struct {
	id       uint32
	position *wire.DurableLogPosition
	isSilent bool
}

func (h *fakeHolder) HandleMessage(conn event.Conn, message *wire.Message) {
	if h.isSilent {
		return
	}
	response := &wire.EvidenceResponse{StoreId: h.id, DurablePosition: h.position}
	if position := message.GetStoreRequest().GetHoldPosition().GetDurablePosition(); routing.IsDurablePositionAfter(position, h.position) {
		h.position = position.CloneVT()
	}
	rpc.Reply(conn, message, &wire.Message{Body: &wire.Message_EvidenceResponse{EvidenceResponse: response}})
}

func (h *fakeHolder) HandleClose(event.Conn, error) {}

// protectorFixture is a store whose log has only the boot epoch 2, and holders with the IDs from 1.
type protectorFixture struct {
	*protector
	world     *simloop.World
	holders   map[uint32]*fakeHolder
	sequence  uint64
	saved     *wire.PositionHolders
	isRetired bool
}

func newMembers(ids ...uint32) (members []*wire.Member) {
	for _, id := range ids {
		members = append(members, &wire.Member{Id: id, Address: fmt.Sprint("holder-", id)})
	}
	return members
}

func newProtectorFixture(holderIDs ...uint32) *protectorFixture {
	f := &protectorFixture{world: simloop.NewWorld(1), holders: map[uint32]*fakeHolder{}, sequence: 1}
	for _, member := range newMembers(1, 2, 3, 4, 5, 6, 7, 8) {
		f.holders[member.Id] = &fakeHolder{id: member.Id}
		f.world.StartProcess(member.Address).Listen(rpc.Serve(f.holders[member.Id]))
	}
	f.protector = newProtector(f.world.StartProcess("store"), protectorConfig{CanAdvertisePosition: func() bool { return f.IsChecked() }, OnChecked: func() {}, Config: Config{
		Holders:            &wire.PositionHolders{Current: newMembers(holderIDs...)},
		GetIdentity:        func() *wire.Identity { return &wire.Identity{NodeId: 100} },
		GetDurablePosition: func() *wire.DurableLogPosition { return &wire.DurableLogPosition{BootEpoch: 2, Sequence: f.sequence} },
		IsLive:             func(id uint32) bool { return !f.holders[id].isSilent },
		LearnEpochs:        func(*wire.SystemEpochs) {},
		CheckDurablePosition: func(position *wire.DurableLogPosition, _ string) bool {
			f.isRetired = f.isRetired || position.GetBootEpoch() == 1
			return !f.isRetired
		},
		SaveHolders: func(holders *wire.PositionHolders, done func()) {
			f.saved = holders
			f.sequence++
			f.world.After(time.Millisecond, done)
		},
		RetainPeer: func(*wire.Member) {}, ReleasePeer: func(*wire.Member) {}, OnProtected: func() {},
	}})
	return f
}

// runWithout runs for longer than a call's timeout, while only the holders with silentIDs do not answer.
func (f *protectorFixture) runWithout(silentIDs ...uint32) {
	for _, h := range f.holders {
		h.isSilent = false
	}
	for _, id := range silentIDs {
		f.holders[id].isSilent = true
	}
	for range 3 * backgroundTicks {
		f.world.RunFor(50 * time.Millisecond)
		f.Tick()
	}
}

func TestThreeOfFiveHoldersProveAndProtect(t *testing.T) {
	f := newProtectorFixture(1, 2, 3, 4, 5)
	f.runWithout(3, 4, 5)
	require.False(t, f.IsChecked() || f.IsDiskProven() || f.CanProtect())
	require.Nil(t, f.holders[1].position, "another node could pass it on to a holder with the proof of a rollback")
	require.Len(t, f.ListWaits(), 3)

	f.runWithout(4, 5)
	require.True(t, f.IsDiskProven() && f.IsProtected(1) && f.CanProtect())
	require.Empty(t, f.ListWaits())

	f.sequence++
	f.runWithout(3, 4, 5)
	require.False(t, f.IsProtected(2))
	f.runWithout(3, 4)
	require.True(t, f.IsProtected(2))
}

func TestOneHolderExposesAnOldDisk(t *testing.T) {
	f := newProtectorFixture(1, 2, 3, 4, 5)
	f.holders[3].position = &wire.DurableLogPosition{BootEpoch: 1}
	f.runWithout(4, 5)
	require.True(t, f.isRetired)
	require.False(t, f.IsChecked())
}

func TestLostHolderCountsNeitherForProtectionNorForTheProof(t *testing.T) {
	f := newProtectorFixture(1, 2, 3, 4, 5)
	f.holders[3].id = 0
	f.runWithout(4, 5)
	require.False(t, f.IsChecked())

	f.runWithout(5)
	f.sequence++
	f.runWithout(4, 5)
	require.True(t, f.IsDiskProven())
	require.False(t, f.IsProtected(2) || f.CanProtect(), "holder 3 could return with its disk, and prove an old one with holders 4 and 5")
	f.runWithout(5)
	require.True(t, f.IsProtected(2))
}

func TestMinorityOfHoldersChecksADiskWithoutProvingIt(t *testing.T) {
	f := newProtectorFixture(1, 2, 3, 4, 5)
	f.holders[3].id, f.holders[4].id, f.holders[5].id = 0, 0, 0
	f.runWithout()
	require.True(t, f.IsChecked() && f.IsProtected(1))
	require.False(t, f.IsDiskProven() || f.HasHolders())
	require.True(t, f.saved.EqualVT(&wire.PositionHolders{}), "the holders could prove the disk at the next boot")
}

func TestRetiredHoldersCountOnlyIfAllOthersAnswer(t *testing.T) {
	f := newProtectorFixture(1, 2, 3, 4, 5)
	f.runWithout()
	f.sequence++
	f.runWithout(2, 3, 4, 5)
	f.RecordRetiredHolders([]uint32{3, 4, 5})
	f.runWithout(2, 3, 4, 5)
	require.False(t, f.IsProtected(2))
	f.runWithout(3, 4, 5)
	require.True(t, f.IsProtected(2))
}

func TestPreviousHoldersLearnOfAChange(t *testing.T) {
	for name, members := range map[string][]*wire.Member{"other holders": newMembers(4, 5, 6, 7, 8), "no holders": nil} {
		t.Run(name, func(t *testing.T) {
			f := newProtectorFixture(1, 2, 3, 4, 5)
			f.runWithout()
			f.ChangeHolders(members, nil)
			f.runWithout(1, 2, 3)
			require.False(t, f.IsProtected(f.sequence))
			require.Len(t, f.saved.Previous, 5)

			f.runWithout(1, 2)
			require.True(t, f.saved.EqualVT(&wire.PositionHolders{Current: members}))
			f.sequence++
			f.runWithout(1, 2, 3)
			require.True(t, f.IsProtected(f.sequence))
		})
	}
}

func TestOnlyARecoveredStoreTakesItsFirstHolders(t *testing.T) {
	for _, hasRecovered := range []bool{false, true} {
		f := newProtectorFixture()
		f.ChangeHolders(newMembers(1, 2, 3, 4, 5), func() bool { return hasRecovered })
		f.runWithout()
		require.Equal(t, hasRecovered, f.IsDiskProven())
		require.Equal(t, hasRecovered, f.saved != nil)
	}
}

func TestLogCoversAConstraintOnlyFromItsFloorAndTermOn(t *testing.T) {
	constraint := VoteConstraint{IsAdmitted: true, Term: 5, Floor: routing.NewPosition(4, 9)}
	require.False(t, constraint.IsCoveredBy(routing.NewPosition(4, 10)), "the replica could vote again in term 5")
	require.True(t, constraint.IsCoveredBy(routing.NewPosition(5, 10)))
	constraint.Floor = routing.NewPosition(5, 11)
	require.False(t, constraint.IsCoveredBy(routing.NewPosition(5, 10)))
	require.False(t, VoteConstraint{}.IsCoveredBy(routing.InitialPosition))
}
