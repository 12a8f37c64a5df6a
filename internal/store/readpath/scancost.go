package readpath

import wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"

const (
	scanCostSlotCount = 1 << 10
	// scanCostSmoothing is the inverse weight of a new scan in an account's average.
	scanCostSmoothing = 4
)

// scanCostTable predicts the cost of a scan from the real costs of its account's recent scans. The
// request says little: one for 1,000 items may find none, and one for a single item may pass
// thousands of deleted keys.
type scanCostTable struct {
	slots [scanCostSlotCount]struct {
		account uint32
		// scaledCost is scanCostSmoothing times the moving average, or 0 for no account.
		scaledCost int
	}
}

func (t *scanCostTable) estimateCost(account uint32, scan *wire.Scan) int {
	if slot := t.slots[account%scanCostSlotCount]; slot.account == account && slot.scaledCost > 0 {
		return slot.scaledCost / scanCostSmoothing
	}
	return 4 + int(scan.MaxItems)/32
}

// recordCost takes a cost of at least 1.
func (t *scanCostTable) recordCost(account uint32, cost int) {
	if slot := &t.slots[account%scanCostSlotCount]; slot.account == account && slot.scaledCost > 0 {
		slot.scaledCost += cost - slot.scaledCost/scanCostSmoothing
	} else {
		slot.account, slot.scaledCost = account, scanCostSmoothing*cost
	}
}
