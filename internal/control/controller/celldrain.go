package controller

import (
	"fmt"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// A draining cell migrates its user ranges, and the root range if it has it. It then publishes itself
// as removed. Its own system range stays behind, so its caches forward requests for as long as they run.

func isInService(state wire.CellState) bool { return state == wire.CellState_CELL_STATE_UNSPECIFIED }

func (c *cellController) isInService() bool { return isInService(c.members.record.CellState) }

// mayHostRoot reports whether the root range was last seen on a store of the cell. It starts in the
// first cell.
func (c *cellController) mayHostRoot() bool {
	addresses := c.directory.header.RootAddresses
	if len(addresses) == 0 {
		return len(c.term.Bootstrap.JoinAddresses) == 0
	}
	return slices.ContainsFunc(c.members.nodes, func(n *node) bool { return n.isStore() && slices.Contains(addresses, n.Node.Address) })
}

// finishDrain removes a draining cell once nothing depends on it.
func (c *cellController) finishDrain() {
	if c.members.record.CellState != wire.CellState_CELL_STATE_DRAINING || c.countRemainingRanges() > 0 || c.findDrainBlocker() != "" {
		return
	}
	c.members.record.CellState = wire.CellState_CELL_STATE_REMOVED
	c.members.save()
	c.events.add("drain", 0, "cell %d is empty and leaves the cluster", c.term.Cell)
}

// countRemainingRanges counts all but the cell's own system range.
func (c *cellController) countRemainingRanges() int {
	count := len(c.ranges.records)
	if c.ranges.records[c.term.Range.GetDescriptor().RangeId] != nil {
		count--
	}
	return count
}

// findDrainBlocker returns what the drain waits for apart from the migrations, or "".
func (c *cellController) findDrainBlocker() string {
	if c.countRemainingRanges() > 0 {
		if c.rootClient.total.GetStoreCount() == 0 {
			return "the root controller knows no other cell with enough live stores and witnesses, or does not answer"
		}
		return ""
	}
	for _, n := range c.members.nodes {
		switch {
		case !n.isStore():
		case !n.isWorking():
			return fmt.Sprintf(`%s is down; start it or run "zephyr remove %[1]s"`, n.getName())
		case !n.refusesMigrations:
			return fmt.Sprintf("%s has not confirmed that it refuses ranges", n.getName())
		case len(n.replicas) > 1 || len(n.replicas) == 1 && n.replicas[c.term.Range.GetDescriptor().RangeId].descriptor == nil:
			return fmt.Sprintf("%s still has replicas of other cells' ranges", n.getName())
		}
	}
	switch {
	case c.directory.hasSpans(c.term.Cell) && c.coverage.lacksKeys():
		return `the directory still assigns keys to the cell, of which no store has a replica; start their stores, ` +
			`or stop the cell and use "zephyr remove --cell" and "zephyr restore --cell"`
	case c.directory.hasSpans(c.term.Cell):
		return "the directory still assigns keys to the cell"
	case !c.rootClient.isDirectoryCurrent:
		return "the directory may lack keys of the cell, because the root controller does not answer or waits for a cell"
	case c.rootClient.cellWithMissingKeys != 0:
		return fmt.Sprintf("both cells were rebuilt, so the keys for which cell %d has no range may be on stopped stores of this one", c.rootClient.cellWithMissingKeys)
	}
	return c.migrations.describeUnconfirmed(0)
}

// cellTarget is the drainTarget of the cell itself.
type cellTarget struct{ cell *cellController }

func (t cellTarget) getName() string    { return fmt.Sprintf("cell %d", t.cell.term.Cell) }
func (t cellTarget) getAddress() string { return "" }
func (t cellTarget) isDraining() bool   { return !t.cell.isInService() }

func (t cellTarget) checkChange(isDraining bool) error {
	c := t.cell
	isOtherCellInService := func(cell *wire.Cell) bool { return cell.Id != c.term.Cell && isInService(cell.State) }
	switch {
	case c.members.record.CellState == wire.CellState_CELL_STATE_REMOVED:
		return fmt.Errorf("cell %d has left the cluster", c.term.Cell)
	case isDraining && !slices.ContainsFunc(c.directory.Cells(), isOtherCellInService):
		return fmt.Errorf("cell %d is the only cell in service; add one first", c.term.Cell)
	}
	return nil
}

func (t cellTarget) setDraining(isDraining bool) {
	c := t.cell
	if isDraining == t.isDraining() {
		return
	}
	c.members.record.CellState = wire.CellState_CELL_STATE_UNSPECIFIED
	if isDraining {
		c.members.record.CellState = wire.CellState_CELL_STATE_DRAINING
	}
	c.rootClient.migrationTargets = nil // They were chosen for the other state.
}

// getProgress never reports the end, because that is the root's record of the removal.
func (t cellTarget) getProgress() *zephyrv1.DrainResponse {
	response := &zephyrv1.DrainResponse{RemainingRangeCount: uint32(t.cell.countRemainingRanges())}
	if t.isDraining() {
		response.Obstacle = t.cell.findDrainBlocker()
	}
	return response
}
