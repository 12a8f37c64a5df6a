package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/controller"
)

// electionTimeout covers the election of a controller and its wait for a silent store.
const electionTimeout = 4 * time.Second

func (s *service) GetStatus(
	ctx context.Context, _ *connect.Request[zephyrv1.GetStatusRequest],
) (*connect.Response[zephyrv1.GetStatusResponse], error) {
	return connect.NewResponse(&zephyrv1.GetStatusResponse{Cells: s.getCellStatuses(ctx)}), nil
}

func (s *service) getCellStatuses(ctx context.Context) []*zephyrv1.CellStatus {
	return mapConcurrently(s.discoverCells(ctx, nil).Cells, func(cell uint32) *zephyrv1.CellStatus { return s.getCellStatus(ctx, cell) })
}

func (s *service) getCellStatus(ctx context.Context, cell uint32) *zephyrv1.CellStatus {
	response, failure := s.queryCell(ctx, &wire.Control{Cell: cell, Body: &wire.Control_GetStatus{GetStatus: &zephyrv1.GetStatusRequest{}}})
	if failure != nil {
		return failure.status
	}
	status := response.GetGetStatus().Cells[0]
	s.topology.setNodes(status)
	if status.UnderReplicatedRangeCount+status.LeaderlessRangeCount > 0 || status.MayLackRanges {
		s.addAwaitedStores(ctx, status)
	}
	return status
}

// outage is what is known of a cell whose controller does not answer.
type outage struct {
	collector *controller.StatusCollector
	status    *zephyrv1.CellStatus
}

// queryCell sends a read-only request to a cell's controller. It waits for an election only if the
// stores show that one can succeed, so that a lasting outage is reported quickly.
func (s *service) queryCell(ctx context.Context, control *wire.Control) (*wire.ControlResponse, *outage) {
	response, err := s.callController(ctx, control, getProbeTimeout(ctx))
	if err == nil {
		return response, nil
	}
	collector := s.collectCellStatus(ctx, control.Cell)
	status := collector.GetStatus()
	s.topology.setNodes(status)
	s.addAwaitedStores(ctx, status)
	switch {
	case len(status.AwaitedStores) > 0:
		status.Error = fmt.Sprintf("the controller of cell %d does not answer, and its stores wait for evidence", control.Cell)
	case !collector.CanElectController():
		status.Error = fmt.Sprintf("the controller of cell %d does not answer, and no majority of its system range's stores is reachable", control.Cell)
	default:
		if response, err = s.callController(ctx, control, limitTimeout(ctx, electionTimeout, 1-probeFraction)); err == nil {
			return response, nil
		}
		status.Error = getMessage(err)
	}
	return nil, &outage{collector: collector, status: status}
}

// addAwaitedStores also counts as unavailable the ranges that have a running majority, and elect no leader because they wait.
func (s *service) addAwaitedStores(ctx context.Context, status *zephyrv1.CellStatus) {
	status.AwaitedStores = s.listAwaitedStores(ctx, status.Nodes)
	for _, awaited := range status.AwaitedStores {
		status.UnavailableRangeCount = max(status.UnavailableRangeCount, min(status.LeaderlessRangeCount, awaited.RangeCount))
	}
}

// listAwaitedStores asks the running stores among nodes whose evidence they wait for. A store that
// fails to answer adds nothing.
func (s *service) listAwaitedStores(ctx context.Context, nodes []*zephyrv1.NodeStatus) (awaited []*zephyrv1.AwaitedStore) {
	stores := listRunningStores(nodes)
	replies := mapConcurrently(stores, func(store *zephyrv1.NodeStatus) *wire.RecoveryStatus {
		request := &wire.StoreRequest{Operation: &wire.StoreRequest_GetRecoveryStatus{GetRecoveryStatus: &wire.GetRecoveryStatus{}}}
		reply, _ := s.callStore(ctx, store.Address, request, getProbeTimeout(ctx)/2)
		return reply.GetRecoveryStatus()
	})
	for storeIndex, reply := range replies {
		for _, wait := range reply.GetWaits() {
			index := slices.IndexFunc(awaited, func(a *zephyrv1.AwaitedStore) bool {
				return a.Id == wait.Store.GetId() && a.Address == wait.Store.GetAddress()
			})
			if index < 0 {
				index, awaited = len(awaited), append(awaited, newAwaitedStore(wait.Store, nodes))
			}
			a := awaited[index]
			a.WaitingStores = append(a.WaitingStores, stores[storeIndex].Name)
			a.RangeCount, a.Veto = max(a.RangeCount, wait.RangeCount), cmp.Or(a.Veto, wait.BlockingReason)
			if a.SkippedInMilliseconds = max(a.SkippedInMilliseconds, wait.SkippedInMilliseconds); a.Veto != "" {
				a.SkippedInMilliseconds = 0
			}
			a.Advice = formatAdvice(a)
		}
	}
	return awaited
}

// listRunningStores includes the suspect stores, because one that has just restarted is suspect.
func listRunningStores(nodes []*zephyrv1.NodeStatus) []*zephyrv1.NodeStatus {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *zephyrv1.NodeStatus) bool {
		return n.Role != "store" || n.State == "dead" || n.State == "unreachable"
	})
}

func newAwaitedStore(store *wire.Member, nodes []*zephyrv1.NodeStatus) *zephyrv1.AwaitedStore {
	awaited := &zephyrv1.AwaitedStore{Id: store.GetId(), Name: store.GetAddress(), Address: store.GetAddress()}
	if index := slices.IndexFunc(nodes, func(n *zephyrv1.NodeStatus) bool {
		return n.Address == awaited.Address && (n.Id == awaited.Id || awaited.Id == 0)
	}); index >= 0 {
		awaited.Name = nodes[index].Name
	}
	return awaited
}

func formatAdvice(a *zephyrv1.AwaitedStore) string {
	if a.Id == 0 {
		return fmt.Sprintf("%d ranges on %s wait for witness %s: %s. Start it, or run `zephyr remove %[3]s` if it is gone and the stores' disks are current.",
			a.RangeCount, strings.Join(a.WaitingStores, ", "), a.Name, a.Veto)
	}
	if a.RangeCount == 0 {
		return fmt.Sprintf("The ranges on %s that lack a voter wait for the position holder %s: %s. Start %[2]s or repair its links, or run `zephyr remove %[2]s` if it is gone for good.",
			strings.Join(a.WaitingStores, ", "), a.Name, a.Veto)
	}
	ending := fmt.Sprintf("It is skipped in %s.", (time.Duration(a.SkippedInMilliseconds) * time.Millisecond).Round(time.Second))
	if a.Veto != "" {
		ending = fmt.Sprintf("It is never skipped without an operator: %s.", a.Veto)
	}
	return fmt.Sprintf("%d ranges on %s wait for %s, which may have writes that they lack. %s "+
		"Start %[3]s, or run `zephyr remove %[3]s` and accept losing what only it had.",
		a.RangeCount, strings.Join(a.WaitingStores, ", "), a.Name, ending)
}
