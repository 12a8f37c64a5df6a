package clientcore

import "time"

// A client in a large cluster can run out of CPU for packets although it keeps the send interval of each cache: 150 caches
// that allow 100 packets per second each allow 15,000. So it has a batching.PacketBudget of its own, for the round trips to
// all its caches. Most of those are late only if the queue is on its own machine. journal/packet-budget.md has the measurements.
const (
	// With fewer than minBudgetedCellCount cells, the caches' budgets suffice, and one slow cell would delay the others.
	minBudgetedCellCount = 5
	// maxOwnSendInterval bounds the cost of a wait that fewer packets do not shorten.
	maxOwnSendInterval = 40 * time.Millisecond
)

// recordPacketWait is the admission.Sender.OnWait of each cache.
func (c *Client) recordPacketWait(wait time.Duration) {
	c.packets.RecordWait(wait)
	c.packets.RecordPacket(c.loop.Now())
}

func (c *Client) getOwnSendInterval() time.Duration {
	if len(c.router.cells.Cells()) < minBudgetedCellCount {
		return 0
	}
	return min(c.packets.GetSendInterval(), maxOwnSendInterval)
}
