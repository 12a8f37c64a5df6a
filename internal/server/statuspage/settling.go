package statuspage

import (
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// settlingDetector tells an outage from the moment after a split or a migration, in which some stores have
// yet to report a range, so that it seems to lack a leader or a majority.
type settlingDetector struct {
	// failingStartKeys has the ranges that seemed to fail in the last sample.
	failingStartKeys map[string]bool
}

// addSample reports whether nothing but ranges that did not fail in the previous sample points to an outage.
func (d *settlingDetector) addSample(status *zephyrv1.GetStatusResponse, ranges []*zephyrv1.RangeStatus) (isSettling bool) {
	previous := d.failingStartKeys
	d.failingStartKeys, isSettling = map[string]bool{}, !slices.ContainsFunc(status.Cells, hasFault)
	for _, r := range ranges {
		if slices.Contains(failingStates, r.State) {
			d.failingStartKeys[string(r.StartKey)] = true
			isSettling = isSettling && !previous[string(r.StartKey)]
		}
	}
	return isSettling
}

func hasFault(cell *zephyrv1.CellStatus) bool {
	return cell.Error != "" || len(cell.InconsistentRangeIds)+len(cell.AwaitedStores)+len(cell.BlockedRevocations)+len(cell.StoreFaults) > 0 ||
		slices.ContainsFunc(cell.Nodes, func(n *zephyrv1.NodeStatus) bool { return !n.IsUp && n.State != "drained" })
}
