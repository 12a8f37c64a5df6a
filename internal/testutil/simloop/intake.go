package simloop

import (
	"time"

	"github.com/zephyrline/zephyr/internal/base/batching"
)

// intake delays the events of a loop's inbound connections as package transport does.
type intake struct {
	batching.Intake
	// held has the tasks that wait for the next read, in order of arrival.
	held []func()
	// connectionCount counts the inbound connections that have delivered messages in this iteration.
	connectionCount int
}

// PaceIntake sets the stage that decides how often the loop reads its inbound connections.
func (l *Loop) PaceIntake(stage batching.Stage) { l.intake.Stage = stage }

// GetPacingInterval implements [event.Loop].
func (l *Loop) GetPacingInterval() time.Duration { return l.intake.GetInterval() }

// SetIntakeInterval implements [event.Loop].
func (l *Loop) SetIntakeInterval(interval time.Duration) { l.intake.FixedInterval = interval }

// enqueueEvent runs task behind everything that has arrived on c before.
func (c *conn) enqueueEvent(task func()) {
	l := c.loop
	delay := l.intake.GetNextReadAt() - l.Now()
	if c.isDialer || len(l.intake.held) == 0 && (delay <= 0 || l.intake.GetInterval()+l.intake.FixedInterval == 0) {
		l.enqueueTask(task)
		return
	}
	if l.intake.held = append(l.intake.held, task); len(l.intake.held) == 1 {
		l.process.world.After(delay, func() {
			for _, held := range l.intake.held {
				l.enqueueTask(held)
			}
			l.intake.held = nil
		})
	}
}

func (c *conn) recordDelivery() {
	if now := c.loop.Now(); !c.isDialer && c.deliveredAt != now {
		c.deliveredAt = now
		c.loop.intake.connectionCount++
	}
}

func (i *intake) finishIteration(now time.Duration) {
	i.RecordRead(now, i.connectionCount)
	i.connectionCount = 0
}
