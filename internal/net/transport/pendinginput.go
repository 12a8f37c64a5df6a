package transport

import "time"

const (
	// Once an iteration is older than maxClientDeliveryTime or has its maxClientWorkBytes, each client's stream delivers only clientQuantum more
	// messages in it. A bound in bytes alone would not do, because a short request can cause a large reply.
	maxClientDeliveryTime = 30 * time.Millisecond
	clientQuantum         = 8
)

// deliverStreamInput delivers the next plaintext of the stream, or as much as the iteration has time for.
func (c *conn) deliverStreamInput(data []byte) {
	if len(c.pendingInput) == 0 {
		if data = c.deliverMessages(&c.decoder, data, c.isClient()); len(data) == 0 || c.isClosed {
			return
		}
		c.set.loop.Post(c.deliverPendingInput)
		c.set.markDirty(c) // The flush stops reading the socket.
	}
	c.pendingInput = append(c.pendingInput, data...)
}

// isDeliveryTimeExhausted reports whether a client that has just delivered messageCount messages must yield.
func (s *connSet) isDeliveryTimeExhausted(messageCount int) bool {
	return messageCount%clientQuantum == 0 && (!s.hasClientWorkLeft() || time.Since(clockOrigin)-s.loop.now >= maxClientDeliveryTime)
}

func (c *conn) deliverPendingInput() {
	data := c.pendingInput
	c.pendingInput = nil
	c.deliverStreamInput(data)
	c.set.markDirty(c)
}
