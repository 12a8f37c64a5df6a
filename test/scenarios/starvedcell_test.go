package scenarios

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// All machines lose 90% of their CPU time under load. No node stops, so none should be repaired.
func TestKnownBugCellThatLacksCPUTimeDeclaresRunningStoresDead(t *testing.T) {
	const rangeCount, callerCount = 50, 28
	var log bytes.Buffer
	options := simulation.Options{StoreCount: 6, WitnessCount: 4, CacheCount: 6, ColocatesCaches: true, Log: simulation.LogOptions{Writer: &log}}
	options.Controller.DeadTimeout, options.Store.DeadTimeout = 4*time.Second, 4*time.Second
	options.Controller.SuspectTimeout, options.Controller.LeaseDuration = 2*time.Second, 1500*time.Millisecond
	s := newScenario(t, options)
	for index := range rangeCount {
		s.splitRange(fmt.Sprintf("k%02d", index))
	}
	s.controller.stop()
	s.RunFor(20 * time.Second)

	isStopped := false
	caches := s.GetNodes(1, simulation.RoleCache)
	for caller := range callerCount {
		peer, callIndex := rpc.NewPeer(s.process, caches[caller%len(caches)].Address), caller*7
		var sendCall func()
		sendCall = func() {
			if isStopped {
				return
			}
			callIndex++
			key := fmt.Sprintf("k%02dx%d", callIndex*13%rangeCount, caller)
			request := &wire.Message{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: simulation.Bucket, Key: key}}}
			if callIndex%3 == 0 {
				request.Body = &wire.Message_Put{Put: &zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: key}}
			}
			peer.Call(request, time.Second, func(*wire.Message) { s.process.After(50*time.Millisecond, sendCall) })
		}
		s.process.After(0, sendCall)
	}
	setStealShare := func(stealShare float64) {
		for _, node := range s.Nodes {
			node.Process.SetMachine(simloop.Machine{
				MessageTime: 150 * time.Microsecond, IterationTime: 200 * time.Microsecond, PacketTime: 100 * time.Microsecond,
				KibibyteTime: 100 * time.Microsecond, LoopbackTime: 50 * time.Microsecond, HandshakeTime: 8 * time.Millisecond,
				StealShare: stealShare, StealSlice: 20 * time.Millisecond, IsSingleCore: true,
			})
		}
	}
	setStealShare(0)
	s.RunFor(5 * time.Second)
	require.NotContains(t, log.String(), "kind=dead")
	setStealShare(0.9)
	s.RunFor(time.Minute)
	require.True(t, strings.Contains(log.String(), "kind=dead"), "no running store is declared dead, so the bug is gone")
	isStopped = true
	setStealShare(0)
}
