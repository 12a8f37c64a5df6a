package rebuild

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// stepTimeout covers the fsyncs of one request.
const stepTimeout = 10 * time.Second

// storeCall is one request of a step.
type storeCall struct {
	store   *wire.StoreDescription
	request *wire.StoreRequest
}

// Execute carries out the plan, and calls done once the ranges exist. After an error, a new plan can finish the rebuild.
func (p *Plan) Execute(loop event.Loop, done func(error)) {
	var fences, assignments, lateFences, losses []storeCall
	fence := &wire.StoreRequest{Operation: &wire.StoreRequest_EpochFence{EpochFence: p.fence}}
	for _, store := range p.members {
		fences = append(fences, storeCall{store, fence})
		for _, lost := range p.listLosses() {
			losses = append(losses, storeCall{store, &wire.StoreRequest{Operation: &wire.StoreRequest_DeclareLost{DeclareLost: lost}}})
		}
	}
	// Only the rebuild that has fenced all members may issue the IDs.
	for _, store := range p.emptyVoters {
		assignment := &wire.AssignIdentity{Incarnation: store.Incarnation, ClusterId: p.clusterID, NodeId: store.Store.Id, ClusterVersion: p.stateCollector.clusterVersion}
		assignments = append(assignments, storeCall{store, &wire.StoreRequest{Operation: &wire.StoreRequest_AssignIdentity{AssignIdentity: assignment}}})
		lateFences = append(lateFences, storeCall{store, fence})
	}
	// Staging changes nothing, so it comes first. Its parts are sent in order.
	var staging, creations [][]storeCall
	for _, creation := range p.listCreations() {
		parts, last := splitCreation(creation)
		for _, part := range parts {
			staging = append(staging, []storeCall{{p.voters[0], part}})
		}
		creations = append(creations, []storeCall{{p.voters[0], last}})
	}
	// A store refuses the loss of a live peer, and takes a loss back if the peer returns. A fence is final.
	steps := slices.Concat(staging, [][]storeCall{losses, fences, assignments, lateFences}, creations)
	peers := rpc.NewPool(loop)
	runSteps(peers, steps, func(err error) {
		peers.Close()
		done(err)
	})
}

func (p *Plan) listLosses() (losses []*wire.DeclareLost) {
	for _, store := range p.lostStores {
		losses = append(losses, &wire.DeclareLost{StoreId: store.Id})
	}
	for _, address := range p.lostWitnesses {
		losses = append(losses, &wire.DeclareLost{WitnessAddress: address})
	}
	return losses
}

// runSteps sends the calls of each step together, and stops after a step in which one has failed.
func runSteps(peers *rpc.Pool, steps [][]storeCall, done func(error)) {
	for len(steps) > 0 && len(steps[0]) == 0 {
		steps = steps[1:]
	}
	if len(steps) == 0 {
		done(nil)
		return
	}
	var firstError error
	pendingCount := len(steps[0])
	for _, call := range steps[0] {
		address := call.store.Store.Address
		peers.Get(address).Call(wrapRequest(call.request), stepTimeout, func(reply *wire.Message) {
			if failure := reply.GetError(); failure != nil {
				firstError = cmp.Or(firstError, fmt.Errorf("store %s: %s", address, failure.Message))
			}
			pendingCount--
			switch {
			case pendingCount > 0:
			case firstError != nil:
				done(firstError)
			default:
				runSteps(peers, steps[1:], done)
			}
		})
	}
}
