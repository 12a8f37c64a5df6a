package budget

import (
	"net"
	"net/netip"
)

// guaranteedConnectionCount is how many active connections of one source are never displaced.
const guaranteedConnectionCount = 64

// source is an IP address with at least one lease that is neither evicted nor closed. The budget's mutex
// guards its fields.
type source struct {
	address         netip.Addr
	connectionCount int
	// stallCount counts its handshakes that were evicted after a complete first record, since one last finished.
	stallCount int
}

// GetSourceAddress returns the IP address of the remote end of tcp.
func GetSourceAddress(tcp *net.TCPConn) netip.Addr {
	remote, _ := tcp.RemoteAddr().(*net.TCPAddr)
	return remote.AddrPort().Addr()
}

func (b *Budget) getSource(address netip.Addr) *source {
	if known := b.sources[address]; known != nil {
		return known
	}
	return &source{address: address}
}

// findSurplusConnection returns a connection of the source that has the most, for a new one from address
// to displace, or nil. Several clients can share an address, so a source also displaces its own, but only
// one without a request. The choice is arbitrary: the longest idle one is the next that a client's pool uses.
func (b *Budget) findSurplusConnection(address netip.Addr) (victim *Lease) {
	newcomer := b.getSource(address)
	largest := newcomer
	for _, other := range b.sources {
		if other.connectionCount > max(largest.connectionCount, newcomer.connectionCount+1) {
			largest = other
		}
	}
	if largest.connectionCount <= guaranteedConnectionCount {
		return nil
	}
	for l := range b.leases {
		switch {
		case l.source != largest || l.isEvicted:
		case l.requestBytes.Load() == 0:
			return l
		case largest != newcomer:
			victim = l
		}
	}
	return victim
}
