package transport

import (
	"slices"
	"sync"
)

// AllPeers in a Partition matches every peer, including clients, which advertise no address.
const AllPeers = "*"

// Partition lists the peers, by advertised address, whose traffic is dropped in each direction.
// The zero value drops nothing.
type Partition struct {
	DropInbound  []string `json:"drop_inbound"`
	DropOutbound []string `json:"drop_outbound"`
}

type blockedDirections struct{ inbound, outbound bool }

func (p Partition) getBlockedDirections(peerAddress string) blockedDirections {
	isMatch := func(address string) bool { return address == AllPeers || address == peerAddress }
	return blockedDirections{slices.ContainsFunc(p.DropInbound, isMatch), slices.ContainsFunc(p.DropOutbound, isMatch)}
}

// Faults injects a network partition into the loops of one process. It needs no privileges.
//
// The effect is that of dropped packets under TCP: a blocked direction is silent, closing
// included, and when the partition ends the bytes of the connections that are still open arrive
// late and in order. A connection never loses a message from the middle of its stream, only datagrams.
// Handshakes are not blocked, so a one-way partition stays one-way after a reconnection.
type Faults struct {
	mutex     sync.Mutex
	partition Partition
	loops     []*Loop
}

// NewFaults returns a Faults without a partition.
func NewFaults() *Faults { return &Faults{} }

// Set replaces the partition, with effect from the next iteration of each loop.
// It is safe for concurrent use.
func (f *Faults) Set(partition Partition) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.partition = Partition{slices.Clone(partition.DropInbound), slices.Clone(partition.DropOutbound)}
	for _, loop := range f.loops {
		f.notifyLoop(loop)
	}
}

func (f *Faults) notifyLoop(loop *Loop) {
	partition := f.partition
	loop.Post(func() { loop.conns.setPartition(partition) })
}

func (f *Faults) subscribe(loop *Loop) {
	if f == nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.loops = append(f.loops, loop)
	f.notifyLoop(loop)
}

func (f *Faults) unsubscribe(loop *Loop) {
	if f == nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.loops = slices.DeleteFunc(f.loops, func(other *Loop) bool { return other == loop })
}
