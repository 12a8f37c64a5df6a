package admission

import (
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/base/event"
)

const (
	// A loop has many senders for manySendersLifetime after it has read from more than fewSenderCount within that time.
	fewSenderCount      = 8
	manySendersLifetime = time.Second
)

// SenderCounter tells whether a loop has many senders. Such a loop runs out of CPU for packets before it does for
// requests, and a refusal takes as many packets as an answer. So its grants ask the senders to space their packets
// while those wait. The zero value is ready for use.
type SenderCounter struct {
	// senders has the distinct connections since countedSince.
	senders                 []event.Conn
	countedSince, manyUntil time.Duration
}

// RecordSender records a request from conn.
func (c *SenderCounter) RecordSender(conn event.Conn, now time.Duration) {
	if now-c.countedSince >= manySendersLifetime {
		clear(c.senders)
		c.senders, c.countedSince = c.senders[:0], now
	}
	if len(c.senders) <= fewSenderCount && !slices.Contains(c.senders, conn) {
		c.senders = append(c.senders, conn)
		if len(c.senders) > fewSenderCount {
			c.manyUntil = c.countedSince + 2*manySendersLifetime
		}
	}
}

// HasManySenders reports the result at now.
func (c *SenderCounter) HasManySenders(now time.Duration) bool { return now < c.manyUntil }
