package controller

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

const maxEvents = 100

// eventLog keeps the recent events of one term for the status, and logs and counts all of them.
type eventLog struct {
	*environment
	events []*zephyrv1.CellEvent // oldest first
}

// add records an event. kind is a metric label, and rangeID is 0 for an event about a node.
func (l *eventLog) add(kind string, rangeID uint64, format string, arguments ...any) {
	description := fmt.Sprintf(format, arguments...)
	if len(l.events) == maxEvents {
		l.events = slices.Delete(l.events, 0, 1)
	}
	l.events = append(l.events, &zephyrv1.CellEvent{
		UnixMilliseconds: l.loop.WallTime().UnixMilli(), Kind: kind, RangeId: rangeID, Description: description,
	})
	l.metrics.events.WithLabelValues(kind).Inc()
	level := slog.LevelInfo
	if kind == "transfer" || kind == "split" {
		level = slog.LevelDebug // transfers come by the thousand, and stores log their splits
	}
	l.logger.Log(context.Background(), level, "cell event", "kind", kind, "range", rangeID, "description", description)
}

// addIfLeader records an event about a node's silence once a majority has confirmed the term. To a controller that is
// cut off or was paused, all nodes look silent.
func (l *eventLog) addIfLeader(kind string, format string, arguments ...any) {
	l.term.Range.ConfirmLeadership(func() { l.add(kind, 0, format, arguments...) })
}
