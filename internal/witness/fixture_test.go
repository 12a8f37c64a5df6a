package witness

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const (
	testRangeID = 5
	testLease   = 10 * time.Second
)

// fixture runs three witnesses and one announcer, with a scripted controller, leader and cache.
type fixture struct {
	*simloop.World
	t *testing.T

	members   []*wire.Member
	processes [routing.WitnessCount]*simloop.Process
	nodes     [routing.WitnessCount]*Node
	disks     [routing.WitnessCount]vfs.FS

	// The controller's state.
	idByIncarnation map[uint64]uint32
	isRevoked       map[uint32]bool

	announcer    *Announcer
	advanceCount int
	// initReplies holds the InitRequests that the leader has not answered, oldest first.
	initReplies []func(routing.Position, *Gate)

	cache *rpc.Pool
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{World: simloop.NewWorld(1), t: t, idByIncarnation: map[uint64]uint32{}, isRevoked: map[uint32]bool{}}
	f.StartProcess("controller").Listen(rpc.Serve(simloop.HandlerFunc(f.answerHeartbeat)))
	for i := range f.nodes {
		f.disks[i] = vfs.NewMem()
		f.members = append(f.members, &wire.Member{Id: uint32(i + 1), Address: fmt.Sprint("witness", i)})
		f.startWitness(i)
		require.True(t, f.RunUntil(f.nodes[i].IsReady, time.Second))
	}
	f.announcer = NewAnnouncer(f.StartProcess("store"), AnnouncerConfig{
		OnAdvance: func(uint64, *Gate) { f.advanceCount++ },
		OnInit: func(_ *wire.TagInit, reply func(routing.Position, *Gate)) {
			f.initReplies = append(f.initReplies, reply)
		},
		OnSessionChange: func() {}, OnBaselinesMissing: func(*wire.Member) {},
		IsRevoked: func(id uint32) bool { return f.isRevoked[id] },
		IsFenced:  func(uint32) bool { return false },
	})
	f.announcer.Retain(f.members)
	f.cache = rpc.NewPool(f.StartProcess("cache"))
	f.RunFor(time.Second)
	return f
}

func (f *fixture) startWitness(i int) {
	process := f.StartProcess(f.members[i].Address)
	node := &wire.Node{Role: wire.NodeRole_NODE_ROLE_WITNESS, Cell: 1, Address: process.Address()}
	identity, err := member.OpenIdentity(f.disks[i], "/data", node, process.Rand())
	require.NoError(f.t, err)
	f.processes[i] = process
	f.nodes[i] = New(process, Config{Node: node, Identity: identity, JoinAddresses: []string{"controller"}, ClusterID: 1, MemoryBytes: 1 << 16})
	process.Listen(rpc.Serve(f.nodes[i]))
}

func (f *fixture) restartWitness(i int) {
	f.processes[i].Crash(true)
	require.NoError(f.t, f.nodes[i].identity.Close())
	f.startWitness(i)
	f.RunFor(time.Second)
}

func (f *fixture) answerHeartbeat(conn event.Conn, message *wire.Message) {
	incarnation := message.GetControl().GetHeartbeat().Incarnation
	if f.idByIncarnation[incarnation] == 0 {
		f.idByIncarnation[incarnation] = uint32(len(f.idByIncarnation) + 1)
	}
	response := &wire.HeartbeatResponse{ClusterId: 1, NodeId: f.idByIncarnation[incarnation]}
	if response.IsRetired = f.isRevoked[response.NodeId]; !response.IsRetired {
		response.LeaseMilliseconds = uint32(testLease.Milliseconds())
	}
	rpc.Reply(conn, message, &wire.Message{Body: &wire.Message_ControlResponse{
		ControlResponse: &wire.ControlResponse{Body: &wire.ControlResponse_Heartbeat{Heartbeat: response}},
	}})
}

// announce sends an entry of term 1 and epoch 1. One without keys raises the floor.
func (f *fixture) announce(gate *Gate, index uint64, keyHashes ...uint64) {
	f.announcer.Announce(testRangeID, gate, index, &wire.Announcement{
		RangeId: testRangeID, WitnessEpoch: 1, Position: uint64(routing.NewPosition(1, index)),
		KeyHashes: keyHashes, RaisesFloor: len(keyHashes) == 0,
	}, f.members)
	f.RunFor(5 * time.Millisecond)
}

func newCheck(witnessID, epoch uint32, keyHashes ...uint64) *wire.CheckRequest {
	request := &wire.CheckRequest{WitnessId: witnessID, KeyHashes: keyHashes}
	for range keyHashes {
		request.RangeIds, request.WitnessEpochs = append(request.RangeIds, testRangeID), append(request.WitnessEpochs, epoch)
	}
	return request
}

// sendCheck returns the reply of the first witness.
func (f *fixture) sendCheck(request *wire.CheckRequest) (reply *wire.Message) {
	message := &wire.Message{Body: &wire.Message_CheckRequest{CheckRequest: request}}
	f.cache.Get(f.members[0].Address).Call(message, time.Second, func(r *wire.Message) { reply = r })
	require.True(f.t, f.RunUntil(func() bool { return reply != nil }, time.Minute))
	f.RunFor(5 * time.Millisecond)
	return reply
}

// getBoundIndexes returns the log indexes of the first witness's bounds under epoch 1.
func (f *fixture) getBoundIndexes(keyHashes ...uint64) (indexes []uint64) {
	reply := f.sendCheck(newCheck(1, 1, keyHashes...))
	require.Nil(f.t, reply.GetError())
	for _, bound := range reply.GetCheckResponse().Bounds {
		indexes = append(indexes, routing.Position(bound).Index())
	}
	return indexes
}

// answerInit answers the request with the given index in initReplies.
func (f *fixture) answerInit(requestIndex int, lastIndex uint64) {
	f.initReplies[requestIndex](routing.NewPosition(1, lastIndex), NewGate(lastIndex))
	f.RunFor(5 * time.Millisecond)
}

// initialize initializes the first witness for epoch 1.
func (f *fixture) initialize(lastIndex uint64) {
	require.Equal(f.t, []uint64{0}, f.getBoundIndexes(1))
	f.answerInit(len(f.initReplies)-1, lastIndex)
}
