package member

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func TestFindClusterNeedsAMajorityOfTheAnswers(t *testing.T) {
	for name, test := range map[string]struct {
		addresses       []string
		waitsForTimeout bool
		// expectedError is empty if the result is cluster a1.
		expectedError string
	}{
		"foreign store answers first": {addresses: []string{"foreign", "own-1", "own-2"}},
		"majority is not delayed":     {addresses: []string{"silent", "own-1", "own-2"}},
		"single survivor":             {addresses: []string{"silent", "empty", "refused", "own-1"}, waitsForTimeout: true},
		"tie": {
			addresses:     []string{"foreign", "foreign", "own-1", "refused"},
			expectedError: "cluster 00000000000000a1 at own-1; cluster 00000000000000b2 at foreign",
		},
		"no cluster": {addresses: []string{"empty"}, expectedError: "empty belongs to no cluster yet"},
		"no address": {expectedError: "no join address"},
	} {
		t.Run(name, func(t *testing.T) {
			world := simloop.NewWorld(1)
			for address, clusterID := range map[string]uint64{"own-1": 0xa1, "own-2": 0xa1, "foreign": 0xb2, "empty": 0} {
				world.StartProcess(address).Listen(simloop.HandlerFunc(func(conn event.Conn, request *wire.Message) {
					rpc.Reply(conn, request, &wire.Message{Body: &wire.Message_ProbeResponse{ProbeResponse: &wire.ProbeResponse{ClusterId: clusterID}}})
				}))
			}
			world.StartProcess("silent").Crash(false)
			world.SetLinkDelay("own-1", "node", 10*time.Millisecond)
			world.SetLinkDelay("own-2", "node", 10*time.Millisecond)

			callCount := 0
			FindCluster(world.StartProcess("node"), test.addresses, func(clusterID uint64, err error) {
				callCount++
				require.Equal(t, test.waitsForTimeout, world.Now() >= probeTimeout)
				if test.expectedError != "" {
					require.ErrorContains(t, err, test.expectedError)
				} else {
					require.EqualValues(t, 0xa1, clusterID)
				}
			})
			world.RunFor(10 * time.Second)
			require.Equal(t, 1, callCount)
		})
	}
}

func TestFindClusterCountsStoresThatStartDuringTheProbe(t *testing.T) {
	world := simloop.NewWorld(1)
	world.StartProcess("silent").Crash(false)
	var foundID uint64
	FindCluster(world.StartProcess("node"), []string{"silent", "own-1", "own-2"}, func(clusterID uint64, _ error) { foundID = clusterID })
	world.RunFor(reprobeDelay / 2)
	for _, address := range []string{"own-1", "own-2"} {
		world.StartProcess(address).Listen(simloop.HandlerFunc(func(conn event.Conn, request *wire.Message) {
			rpc.Reply(conn, request, &wire.Message{Body: &wire.Message_ProbeResponse{ProbeResponse: &wire.ProbeResponse{ClusterId: 0xa1}}})
		}))
	}
	world.RunFor(probeTimeout / 2)
	require.EqualValues(t, 0xa1, foundID)
}

func TestStartingNodeFindsClusterOverHandshakesThatOutlastAProbe(t *testing.T) {
	world := simloop.NewWorld(1)
	world.StartProcess("store").Listen(simloop.HandlerFunc(func(conn event.Conn, request *wire.Message) {
		rpc.Reply(conn, request, &wire.Message{Body: &wire.Message_ProbeResponse{ProbeResponse: &wire.ProbeResponse{ClusterId: 0xa1}}})
	}))
	node := world.StartProcess("node")
	const handshakeDuration = probeTimeout + 300*time.Millisecond
	node.SetMachine(simloop.Machine{DialDelay: simloop.Interval{Min: handshakeDuration, Max: handshakeDuration}})
	var foundID uint64
	NewLink(node, LinkConfig{
		Node: &wire.Node{Role: wire.NodeRole_NODE_ROLE_CACHE}, JoinAddresses: []string{"store"},
		Logger: slog.New(slog.DiscardHandler), OnClusterFound: func(clusterID uint64) { foundID = clusterID },
	})
	world.RunFor(10 * time.Second)
	require.EqualValues(t, 0xa1, foundID)
}

func TestCallsGetPastSilentAddresses(t *testing.T) {
	world := simloop.NewWorld(1)
	silentAddresses := []string{"old-1", "old-2", "old-3"}
	for _, address := range silentAddresses {
		world.StartProcess(address).Crash(false)
	}
	world.StartProcess("outdated").Listen(simloop.HandlerFunc(func(conn event.Conn, request *wire.Message) {
		rpc.Reply(conn, request, rpc.WrapError(&wire.Error{Code: wire.Code_CODE_NOT_LEADER, RedirectAddresses: silentAddresses}))
	}))
	world.StartProcess("new").Listen(simloop.HandlerFunc(func(conn event.Conn, request *wire.Message) {
		rpc.Reply(conn, request, &wire.Message{})
	}))
	caller := NewCaller(world.StartProcess("caller"), func(uint32) []string { return []string{"old-1", "outdated", "new"} })
	var lastReply *wire.Message
	for range len(silentAddresses) + 1 {
		caller.Call(&wire.Control{}, time.Second, func(reply *wire.Message) { lastReply = reply })
		world.RunFor(2 * time.Second)
	}
	require.Nil(t, lastReply.GetError())
}
