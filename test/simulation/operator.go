package simulation

import (
	"cmp"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/rebuild"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const operatorTimeout = 3 * time.Second

// Operator sends the requests of an administrator, and those of a controller. Each method makes
// one attempt, and passes the reply or the error to done.
type Operator struct {
	loop        event.Loop
	stores      *rpc.Pool
	controllers *member.Caller
	// hasSentFinalization is set by the first FinalizeUpgrade.
	hasSentFinalization bool
	cellCount           int
}

func newOperator(c *Cluster) *Operator {
	process := c.startBoundProcess("operator")
	return &Operator{
		loop: process, stores: rpc.NewPool(process), cellCount: c.options.CellCount,
		controllers: member.NewCaller(process, func(cell uint32) []string {
			return getAddresses(c.GetNodes(cell, RoleStore))
		}),
	}
}

// CallStore sends request to the store at address.
func (o *Operator) CallStore(address string, request *wire.StoreRequest, done func(reply *wire.Message)) {
	o.stores.Get(address).Call(&wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: request}}, operatorTimeout, done)
}

// Split starts a new range at each of splitKeys.
func (o *Operator) Split(route *wire.Route, splitKeys [][]byte, done func(reply *wire.Message)) {
	o.callLeader(route, &wire.StoreRequest{Operation: &wire.StoreRequest_Split{Split: &wire.Split{Keys: splitKeys}}}, done)
}

// Reconfigure changes the stores, witnesses, cell or leader of a range.
func (o *Operator) Reconfigure(route *wire.Route, placement *wire.Reconfigure, done func(reply *wire.Message)) {
	placement.Generation = route.Range.Generation
	o.callLeader(route, &wire.StoreRequest{Operation: &wire.StoreRequest_Reconfigure{Reconfigure: placement}}, done)
}

// Freeze starts a merge of right into left, which the cell's controller then completes or aborts.
func (o *Operator) Freeze(left *wire.Descriptor, right *wire.Route, done func(reply *wire.Message)) {
	freeze := &wire.Freeze{Generation: right.Range.Generation, Left: left}
	o.callLeader(right, &wire.StoreRequest{Operation: &wire.StoreRequest_Freeze{Freeze: freeze}}, done)
}

// CommitMerge makes left absorb its frozen neighbour right.
func (o *Operator) CommitMerge(left *wire.Route, right *wire.Descriptor, done func(reply *wire.Message)) {
	o.callLeader(left, &wire.StoreRequest{Operation: &wire.StoreRequest_CommitMerge{CommitMerge: &wire.CommitMerge{Right: right}}}, done)
}

// Verify compares the checksums of a range's replicas.
func (o *Operator) Verify(route *wire.Route, done func(reply *wire.Message)) {
	o.callLeader(route, &wire.StoreRequest{Operation: &wire.StoreRequest_Verify{Verify: &wire.Verify{}}}, done)
}

// SetDraining starts or cancels the drain of a node.
func (o *Operator) SetDraining(node *Node, isDraining bool, done func(reply *wire.Message)) {
	request := &zephyrv1.DrainRequest{Node: node.Name, Cancel: !isDraining}
	o.controllers.Call(&wire.Control{Cell: node.Cell, Body: &wire.Control_Drain{Drain: request}}, operatorTimeout, done)
}

// CallController sends control to the controller that it names.
func (o *Operator) CallController(control *wire.Control, done func(reply *wire.Message)) {
	o.controllers.Call(control, operatorTimeout, done)
}

// SetMaintenance starts or ends a maintenance in cell.
func (o *Operator) SetMaintenance(cell uint32, request *zephyrv1.MaintenanceRequest, done func(reply *wire.Message)) {
	o.CallController(&wire.Control{Cell: cell, Body: &wire.Control_Maintenance{Maintenance: request}}, done)
}

// PlanRebuild runs the first half of "zephyr rebuild".
func (o *Operator) PlanRebuild(options rebuild.Options, done func(*rebuild.Plan, error)) {
	rebuild.MakePlan(o.loop, options, done)
}

// ExecuteRebuild runs its second half.
func (o *Operator) ExecuteRebuild(plan *rebuild.Plan, done func(error)) { plan.Execute(o.loop, done) }

func (o *Operator) callLeader(route *wire.Route, request *wire.StoreRequest, done func(reply *wire.Message)) {
	leader := cmp.Or(routing.FindReplicaOnStore(route.Range, route.LeaderStoreId), route.Range.Replicas[0])
	request.RangeId = route.Range.RangeId
	o.CallStore(leader.Store.Address, request, done)
}
