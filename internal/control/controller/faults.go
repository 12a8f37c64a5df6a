package controller

import "time"

// fault is a defect of a node that sends heartbeats. It counts like silence of the same duration.
type fault struct {
	isActive  bool
	startedAt time.Duration // controller uptime
}

func (f *fault) update(isActive bool, now time.Duration) {
	if isActive != f.isActive {
		*f = fault{isActive: isActive, startedAt: now}
	}
}

func (f *fault) getDuration(now time.Duration) time.Duration {
	if !f.isActive {
		return 0
	}
	return now - f.startedAt
}

// describeFault returns "" if the node has none.
func (n *node) describeFault() string {
	switch {
	case n.diskFault.isActive:
		return "stalled by its disk"
	case n.probe.IsDown():
		return "unreachable at its advertised address " + n.Node.Address
	}
	return ""
}
