package rpc

import (
	"strings"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// Pool holds one peer per address and node ID. It belongs to one loop.
type Pool struct {
	loop  event.Loop
	peers map[peerKey]*Peer
	// ordered holds the values of peers in order of creation.
	ordered []*Peer
}

type peerKey struct {
	address string
	nodeID  uint32
}

// NewPool returns an empty pool.
func NewPool(loop event.Loop) *Pool {
	return &Pool{loop: loop, peers: map[peerKey]*Peer{}}
}

// Get returns the peer for any node at address, and creates it if needed.
func (p *Pool) Get(address string) *Peer { return p.getPeer(peerKey{address, event.AnyNode}) }

// GetMember returns the peer for member, and creates it if needed. See NewMemberPeer.
func (p *Pool) GetMember(member *wire.Member) *Peer {
	return p.getPeer(peerKey{member.GetAddress(), member.GetId()})
}

func (p *Pool) getPeer(key peerKey) *Peer {
	peer := p.peers[key]
	if peer == nil {
		key.address = strings.Clone(key.address) // It may alias a received frame.
		peer = newPeer(p.loop, key.address, key.nodeID)
		p.peers[key], p.ordered = peer, append(p.ordered, peer)
	}
	return peer
}

// Close closes the connection of every peer.
func (p *Pool) Close() {
	for _, peer := range p.ordered {
		peer.Close()
	}
}
