package rpc

import (
	"maps"
	"slices"

	"github.com/zephyrline/zephyr/internal/base/event"
)

// Pool holds one peer per address. It belongs to one loop.
type Pool struct {
	loop  event.Loop
	peers map[string]*Peer
}

// NewPool returns an empty pool.
func NewPool(loop event.Loop) *Pool {
	return &Pool{loop: loop, peers: map[string]*Peer{}}
}

// Get returns the peer for address, and creates it if needed.
func (p *Pool) Get(address string) *Peer {
	peer := p.peers[address]
	if peer == nil {
		peer = NewPeer(p.loop, address)
		p.peers[address] = peer
	}
	return peer
}

// Close closes the connection of every peer.
func (p *Pool) Close() {
	for _, address := range slices.Sorted(maps.Keys(p.peers)) {
		p.peers[address].Close()
	}
}
