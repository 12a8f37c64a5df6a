package controller_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// fixture is a simulated cluster of real stores, witnesses and caches.
type fixture struct {
	*simulation.Cluster
	t      *testing.T
	caller *member.Caller
	client *simulation.Client
}

func newFixture(t *testing.T, options simulation.Options) *fixture {
	return newSeededFixture(t, 1, options)
}

func newSeededFixture(t *testing.T, seed uint64, options simulation.Options) *fixture {
	t.Parallel()
	f := &fixture{Cluster: simulation.NewCluster(seed, options), t: t}
	t.Cleanup(f.Close)
	require.NoError(t, f.Bootstrap())
	f.caller = member.NewCaller(f.StartProcess("test"), func(uint32) (addresses []string) {
		for _, store := range f.GetNodes(0, simulation.RoleStore) {
			addresses = append(addresses, store.Address)
		}
		return addresses
	})
	f.client = f.NewClient()
	return f
}

func (f *fixture) call(control *wire.Control) *wire.Message {
	return f.Call(func(done func(*wire.Message)) { f.caller.Call(control, 10*time.Second, done) })
}

func (f *fixture) requireCall(control *wire.Control) *wire.ControlResponse {
	f.t.Helper()
	reply := f.call(control)
	require.Nil(f.t, reply.GetError())
	return reply.GetControlResponse()
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	require.NoError(f.t, f.WaitUntil(description, func() error {
		if !condition() {
			return errors.New("the condition is false")
		}
		return nil
	}))
}

func (f *fixture) getStatus(cell uint32) *zephyrv1.CellStatus {
	return f.requireCall(&wire.Control{Cell: cell, Body: &wire.Control_GetStatus{GetStatus: &zephyrv1.GetStatusRequest{}}}).GetGetStatus().Cells[0]
}

// getNodeState returns the state of a node in the status, or "" if it is not listed.
func (f *fixture) getNodeState(node *simulation.Node) string {
	for _, status := range f.getStatus(node.Cell).Nodes {
		if status.Address == node.Address && status.Id == node.GetID() {
			return status.State
		}
	}
	return ""
}

// split makes count manual splits, each of which must be in the given cell.
func (f *fixture) split(cell uint32, count int) {
	for index := range count {
		split := &zephyrv1.SplitRequest{Bucket: simulation.Bucket, Key: fmt.Sprintf("%03d", index)}
		f.requireCall(&wire.Control{Cell: cell, Body: &wire.Control_Split{Split: split}})
	}
}

// splitAtLeader splits the first user range as a store does for load, without the controller.
func (f *fixture) splitAtLeader(count int) {
	var splitKeys [][]byte
	for index := range count {
		splitKeys = append(splitKeys, keys.Encode(simulation.Bucket, fmt.Sprintf("%03d+", index)))
	}
	expectedCount := len(f.listUserRanges()) + count
	route := f.Ranges.Find(splitKeys[0])
	require.Nil(f.t, f.Call(func(done func(*wire.Message)) { f.Operator.Split(route, splitKeys, done) }).GetError())
	f.waitUntil("the reports of the split", func() bool { return len(f.listUserRanges()) == expectedCount && f.CheckReplication() == nil })
}

func (f *fixture) drain(node *simulation.Node) *wire.Message {
	return f.call(&wire.Control{Cell: node.Cell, Body: &wire.Control_Drain{Drain: &zephyrv1.DrainRequest{Node: node.Name}}})
}

func (f *fixture) listUserRanges() []*wire.Route {
	return slices.DeleteFunc(f.ListRoutes(), func(route *wire.Route) bool { return routing.IsSystem(route.Range) })
}

// countRanges returns how many descriptors name the store or witness with the given ID.
func (f *fixture) countRanges(id uint32) (count int) {
	for _, route := range f.ListRoutes() {
		if routing.FindReplicaOnStore(route.Range, id) != nil || slices.ContainsFunc(route.Range.Witnesses, func(m *wire.Member) bool { return m.Id == id }) {
			count++
		}
	}
	return count
}

func (f *fixture) sumGenerations() (sum uint64) {
	for _, route := range f.ListRoutes() {
		sum += route.Range.Generation
	}
	return sum
}

func (f *fixture) hasReplica(store *simulation.Node, rangeID uint64) bool {
	request := &wire.StoreRequest{RangeId: rangeID, Operation: &wire.StoreRequest_InspectReplica{InspectReplica: &wire.InspectReplica{}}}
	reply := f.Call(func(done func(*wire.Message)) { f.Operator.CallStore(store.Address, request, done) })
	return reply.GetError().GetCode() != wire.Code_CODE_RANGE_MISMATCH
}

func (f *fixture) findController(cell uint32) *simulation.Node {
	return f.FindNode(f.Ranges.FindByID(uint64(cell) + 1).LeaderStoreId)
}

// restartController kills the store that runs a controller and starts it again.
func (f *fixture) restartController(cell uint32) {
	host, term := f.findController(cell), f.Ranges.FindByID(uint64(cell)+1).Term
	host.Kill()
	host.Start()
	f.waitUntil("the next controller", func() bool {
		route := f.Ranges.FindByID(uint64(cell) + 1)
		return route.Term > term && route.LeaderStoreId != 0
	})
}

// observeHeartbeatResponses replaces the filter by one that delivers everything.
func (f *fixture) observeHeartbeatResponses(observe func(to string, response *wire.HeartbeatResponse)) {
	f.Filter = func(packet *simloop.Packet) bool {
		if response := packet.Message.GetControlResponse().GetHeartbeat(); response != nil {
			observe(packet.To, response)
		}
		return true
	}
}

// requireService writes and reads a key, and checks the history so far.
func (f *fixture) requireService(key string) {
	f.t.Helper()
	write := f.client.NewWrite(simulation.Operation{Key: key, Value: f.History.NewValue()})
	for _, attempt := range []func(done func(*wire.Error)){
		func(done func(*wire.Error)) { f.client.AttemptWrite(write, done) },
		func(done func(*wire.Error)) {
			f.client.Get(key, func(_ simulation.Value, failure *wire.Error) { done(failure) })
		},
	} {
		f.waitUntil("service for "+key, func() bool {
			return f.Call(func(done func(*wire.Message)) {
				attempt(func(failure *wire.Error) { done(&wire.Message{Body: &wire.Message_Error{Error: failure}}) })
			}).GetError() == nil
		})
	}
	require.NoError(f.t, f.History.Check())
}
