package admin

import (
	"sync"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/control/member"
)

// topology is what the service has last learned about the cluster. It leads to a cell while the
// cache's own is down, and names a cell's nodes even if all of them are.
type topology struct {
	mutex sync.Mutex
	// The slices are replaced, never modified.
	cells routing.CellTable
	// members holds the stores and witnesses of the cache's own cell.
	members []*wire.Node
	nodes   map[uint32][]*zephyrv1.NodeStatus // by cell
}

func newTopology() *topology { return &topology{nodes: map[uint32][]*zephyrv1.NodeStatus{}} }

func (t *topology) setCells(cells []*wire.Cell) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cells.UpdateCells(cells...)
}

// addFromLink adds what the cache knows without any earlier call of the service.
func (t *topology) addFromLink(cells []*wire.Cell, members []*wire.Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cells.UpdateCells(cells...)
	t.members = members
}

func (t *topology) setNodes(status *zephyrv1.CellStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.nodes[status.Cell] = status.Nodes
}

// getSeeds returns stores of the cell. Those that were up come first, because a silent one can
// take a call's whole timeout.
func (t *topology) getSeeds(cell uint32) (addresses []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, n := range t.nodes[cell] {
		if n.Role == "store" && n.IsUp {
			addresses = append(addresses, n.Address)
		}
	}
	return append(addresses, t.cells.GetCell(cell).GetControllerAddresses()...)
}

func (t *topology) newStatusCollector(cell uint32) *controller.StatusCollector {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	collector := controller.NewStatusCollector(cell)
	for _, n := range t.members {
		if n.Cell == cell {
			collector.AddHint(n)
		}
	}
	for _, n := range t.nodes[cell] {
		for _, role := range []wire.NodeRole{wire.NodeRole_NODE_ROLE_STORE, wire.NodeRole_NODE_ROLE_WITNESS, wire.NodeRole_NODE_ROLE_CACHE} {
			if n.Role == member.FormatRole(role) {
				collector.AddHint(&wire.Node{
					Role: role, Name: n.Name, Address: n.Address, HttpAddress: n.HttpAddress, Zone: n.Zone, Machine: n.Machine, Release: n.Release,
				})
			}
		}
	}
	for _, record := range t.cells.Cells() {
		collector.AddCell(record)
	}
	return collector
}
