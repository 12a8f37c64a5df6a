package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// Remove tells the stores first. That can end the wait that keeps the cell without a controller,
// and a node that is not retired yet can still be named when the command is repeated.
func (s *service) Remove(
	ctx context.Context, request *connect.Request[zephyrv1.RemoveRequest],
) (*connect.Response[zephyrv1.RemoveResponse], error) {
	if request.Msg.Cell != 0 && request.Msg.Node != "" {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("node and cell are both set, expected one"))
	}
	statuses := s.getCellStatuses(ctx)
	if request.Msg.Cell != 0 {
		return s.removeCell(ctx, statuses, request.Msg.Cell)
	}
	target, err := findNode(statuses, request.Msg.Node, func(n *zephyrv1.NodeStatus) bool { return !n.IsUp })
	if departed := findDepartedNode(statuses, request.Msg.Node); connect.CodeOf(err) == connect.CodeNotFound && departed.NodeStatus != nil {
		if target, err = findAwaitedStore(statuses, departed), nil; target.NodeStatus == nil {
			return s.removeDepartedNode(ctx, departed)
		}
	}
	if err == nil {
		err = s.checkRemovable(ctx, statuses, target)
	}
	if err != nil {
		return nil, err
	}
	if target.Role == "cache" {
		return s.removeByAddress(ctx, target)
	}
	response := &zephyrv1.RemoveResponse{}
	if target.Role == "store" {
		err = s.declareLost(ctx, statuses, &wire.DeclareLost{StoreId: target.Id}, response)
	} else if target.isAwaitedWitness() {
		err = s.declareLost(ctx, statuses, &wire.DeclareLost{WitnessAddress: target.Address}, response)
	}
	if err != nil {
		return nil, err
	}
	if target.Id == 0 && len(response.InformedStores) > 0 { // A witness without a known ID is revoked for its silence.
		return connect.NewResponse(response), nil
	}
	control := &wire.Control{Cell: target.cell.Cell, Body: &wire.Control_RetireNode{RetireNode: &wire.RetireNode{NodeId: target.Id}}}
	if _, err := s.callController(ctx, control, probeTimeout+electionTimeout); err != nil {
		if len(response.InformedStores) == 0 || connect.CodeOf(err) == connect.CodeFailedPrecondition {
			return nil, err
		}
		response.RetirementError = getMessage(err)
	}
	return connect.NewResponse(response), nil
}

// removeDepartedNode ends the listing of a node as dead after it has lost its ID. It then no longer holds up an upgrade.
func (s *service) removeDepartedNode(ctx context.Context, departed cellNode) (*connect.Response[zephyrv1.RemoveResponse], error) {
	if departed.State == "dead" {
		if response, err := s.removeByAddress(ctx, departed); connect.CodeOf(err) != connect.CodeInvalidArgument { // Version 5 records no removal.
			return response, err
		}
	}
	return connect.NewResponse(&zephyrv1.RemoveResponse{}), nil
}

// removeByAddress removes a node without an ID.
func (s *service) removeByAddress(ctx context.Context, target cellNode) (*connect.Response[zephyrv1.RemoveResponse], error) {
	order := &wire.Control_RetireNode{RetireNode: &wire.RetireNode{DepartedAddress: target.Address}}
	if _, err := s.callController(ctx, &wire.Control{Cell: target.cell.Cell, Body: order}, electionTimeout); err != nil {
		return nil, err
	}
	return connect.NewResponse(&zephyrv1.RemoveResponse{}), nil
}

// findAwaitedStore returns departed with its ID if a store that missed its removal still waits for it, or
// else the zero value. The address alone is not enough, because a node of another cell may have it now.
func findAwaitedStore(statuses []*zephyrv1.CellStatus, departed cellNode) cellNode {
	for _, status := range statuses {
		for _, awaited := range status.AwaitedStores {
			if awaited.Address == departed.Address && routing.GetIssuingCell(awaited.Id) == departed.cell.Cell {
				return cellNode{&zephyrv1.NodeStatus{Id: awaited.Id, Name: departed.Name, Address: awaited.Address, Role: "store"}, departed.cell}
			}
		}
	}
	return cellNode{}
}

// findDepartedNode returns the departed node with the given name or address, or the zero value.
func findDepartedNode(statuses []*zephyrv1.CellStatus, name string) cellNode {
	for _, status := range statuses {
		for _, n := range status.DepartedNodes {
			if n.Name == name || n.Address == name {
				return cellNode{n, status}
			}
		}
	}
	return cellNode{}
}

func (s *service) checkRemovable(ctx context.Context, statuses []*zephyrv1.CellStatus, target cellNode) error {
	switch {
	case target.IsUp || target.Role == "store" && s.isStoreRunning(ctx, statuses, target.NodeStatus):
		return connect.NewError(connect.CodeFailedPrecondition,
			fmt.Errorf(`%s is alive; use "zephyr drain" to take it out of service`, target.Name))
	case target.Role == "cache" && hasOutdatedController(target.cell):
		return connect.NewError(connect.CodeFailedPrecondition,
			fmt.Errorf("a controller of an earlier release cannot remove the cache %s; upgrade the stores of cell %d first", target.Name, target.cell.Cell))
	case target.Role != "cache" && target.Id == 0 && !target.isAwaitedWitness():
		return connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("no reachable store knows the ID of %s: %s", target.Name, target.cell.Error))
	}
	return nil
}

// hasOutdatedController is false for a cell without a controller.
func hasOutdatedController(cell *zephyrv1.CellStatus) bool {
	return slices.ContainsFunc(cell.Nodes, func(n *zephyrv1.NodeStatus) bool {
		return n.Role == "store" && n.IsUp && n.Name == cell.Controller && n.Release.GetSupportedVersion() < uint32(clusterversion.V6)
	})
}

// isStoreRunning asks the store itself, which the controller suspects also while it catches up, and the other
// stores, because this cache's link to it may be down. Another ID at its address is a replacement.
func (s *service) isStoreRunning(ctx context.Context, statuses []*zephyrv1.CellStatus, store *zephyrv1.NodeStatus) bool {
	isStore := func(member *wire.Member) bool { return member != nil && member.Id == store.Id }
	return slices.Contains(mapConcurrently(append(listOtherRunningStores(statuses, store.Id), store), func(asked *zephyrv1.NodeStatus) bool {
		request := &wire.StoreRequest{Operation: &wire.StoreRequest_Describe{Describe: &wire.Describe{StartKey: []byte(keys.UserEnd)}}}
		reply, _ := s.callStore(ctx, asked.Address, request, getProbeTimeout(ctx)) // An error leaves no description.
		description := reply.GetStoreDescription()
		return asked == store && isStore(description.GetStore()) || slices.ContainsFunc(description.GetLivePeers(), isStore)
	}), true)
}

// listOtherRunningStores covers all cells, because a range that is moving spans two.
func listOtherRunningStores(statuses []*zephyrv1.CellStatus, excludedID uint32) (stores []*zephyrv1.NodeStatus) {
	for _, status := range statuses {
		stores = append(stores, listRunningStores(status.Nodes)...)
	}
	return slices.DeleteFunc(stores, func(store *zephyrv1.NodeStatus) bool { return store.Id == excludedID || store.Id == 0 })
}

// declareLost tells the running stores, and lists them in response. It returns the objection of a store to which
// the lost one has just returned. The others withdraw the loss when they hear from it too.
func (s *service) declareLost(ctx context.Context, statuses []*zephyrv1.CellStatus, loss *wire.DeclareLost, response *zephyrv1.RemoveResponse) error {
	stores := listOtherRunningStores(statuses, loss.StoreId)
	for index, err := range mapConcurrently(stores, func(store *zephyrv1.NodeStatus) error {
		request := &wire.StoreRequest{Operation: &wire.StoreRequest_DeclareLost{DeclareLost: loss}}
		_, err := s.callStore(ctx, store.Address, request, limitTimeout(ctx, electionTimeout, probeFraction))
		return err
	}) {
		switch {
		case err == nil:
			response.InformedStores = append(response.InformedStores, stores[index].Name)
		case connect.CodeOf(err) == connect.CodeFailedPrecondition:
			return err
		default:
			response.UninformedStores = append(response.UninformedStores, stores[index].Name)
		}
	}
	return nil
}

// cellNode is a node together with its cell.
type cellNode struct {
	*zephyrv1.NodeStatus
	cell *zephyrv1.CellStatus
}

func (n cellNode) isAwaitedWitness() bool {
	return n.Role == "witness" && slices.ContainsFunc(n.cell.AwaitedStores, func(a *zephyrv1.AwaitedStore) bool { return a.Address == n.Address })
}

// findNode returns the node with the given name or address. A replaced node and its replacement
// can share both, so of several matches in one cell or at one address, those for which isPreferred holds count.
func findNode(statuses []*zephyrv1.CellStatus, name string, isPreferred func(*zephyrv1.NodeStatus) bool) (cellNode, error) {
	var matches []cellNode
	notFound := connect.NewError(connect.CodeNotFound, fmt.Errorf("no node has the name or address %q", name))
	for _, status := range statuses {
		if status.Error != "" {
			notFound = connect.NewError(connect.CodeUnavailable, fmt.Errorf("node %q may be in cell %d: %s", name, status.Cell, status.Error))
		}
		for _, n := range listNodes(status) {
			if n.Name == name || n.Address == name {
				matches = append(matches, cellNode{n, status})
			}
		}
	}
	preferred := slices.DeleteFunc(slices.Clone(matches), func(n cellNode) bool { return !isPreferred(n.NodeStatus) })
	haveOneAddress := !slices.ContainsFunc(matches, func(n cellNode) bool { return n.Address != matches[0].Address })
	if len(preferred) > 0 && (haveOneAddress || matches[0].cell == matches[len(matches)-1].cell) {
		matches = preferred
	}
	var addresses []string
	for _, n := range matches {
		if !slices.Contains(addresses, n.Address) {
			addresses = append(addresses, n.Address)
		}
	}
	switch len(addresses) {
	case 0:
		return cellNode{}, notFound
	case 1:
		return matches[0], nil
	}
	return cellNode{}, connect.NewError(connect.CodeInvalidArgument,
		fmt.Errorf("several nodes have the name %q; use one of the addresses %v", name, addresses))
}

// listNodes returns the nodes of a cell, and those that are awaited although they are retired. An awaited witness has no ID.
func listNodes(status *zephyrv1.CellStatus) []*zephyrv1.NodeStatus {
	nodes := slices.Clone(status.Nodes)
	for _, awaited := range status.AwaitedStores {
		node := &zephyrv1.NodeStatus{Id: awaited.Id, Name: awaited.Name, Address: awaited.Address, Role: "store", State: "dead"}
		isListed := func(n *zephyrv1.NodeStatus) bool { return n.Id == awaited.Id }
		if awaited.Id == 0 {
			node.Role, isListed = "witness", func(n *zephyrv1.NodeStatus) bool { return n.Role == "witness" && n.Address == awaited.Address }
		}
		if !slices.ContainsFunc(nodes, isListed) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
