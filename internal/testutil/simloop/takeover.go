package simloop

import "slices"

// PassAddressTo makes the process at successorAddress, whichever that is at the time, also accept the
// connections to the address of p, which must have crashed. That ends when a process starts there.
func (p *Process) PassAddressTo(successorAddress string) {
	if !p.isCrashed {
		panic("simloop: a process is still running at " + p.address)
	}
	p.successorAddress, p.isHostDown = successorAddress, false
	p.world.resumeLinks()
}

// getAcceptor returns the process that accepts connections to the address of p.
func (p *Process) getAcceptor() *Process {
	if p.successorAddress != "" {
		return p.world.processes[p.successorAddress]
	}
	return p
}

// endTakeover resets the connections that another process has accepted at the address of p.
func (p *Process) endTakeover() {
	if p.successorAddress == "" {
		return
	}
	for _, c := range slices.Clone(p.getAcceptor().conns) {
		if c.remote != nil && c.remote.link.to == p.address {
			c.reset()
		}
	}
}
