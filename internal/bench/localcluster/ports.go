package localcluster

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strconv"
)

const (
	portsPerBlock = 16
	firstBlock    = 10240 / portsPerBlock
	blockCount    = (math.MaxUint16+1)/portsPerBlock - firstBlock
)

// portAllocator hands out loopback ports that stay available while their node is down.
//
// A port in the kernel's ephemeral range can become the source port of any connection, so the
// allocator avoids that range. Other clusters on the machine are kept out by a lock on each block
// of ports: an abstract Unix socket, which the kernel releases when the process ends.
type portAllocator struct {
	locks []net.Listener
	// freePorts are the ports of locked blocks that no node has.
	freePorts []int
}

// reserve locks the block of a resumed node's address. The block may be locked already: a real
// conflict shows when the node listens.
func (a *portAllocator) reserve(address string) {
	if parsed, err := netip.ParseAddrPort(address); err == nil {
		a.tryLock(int(parsed.Port()) / portsPerBlock)
	}
}

// allocate returns an address that nothing listens on.
func (a *portAllocator) allocate() (string, error) {
	for {
		if len(a.freePorts) == 0 && !a.addBlock(readEphemeralRange()) && !a.addBlock(0, 0) {
			return "", errors.New("no loopback port is free")
		}
		address := formatAddress(a.freePorts[0])
		a.freePorts = a.freePorts[1:]
		if isFree(address) {
			return address, nil
		}
	}
}

// isFree checks UDP too, which a cache or witness binds beside TCP.
func isFree(address string) bool {
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		return false
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", address)
	return err == nil && udp.Close() == nil
}

// addBlock locks a random block that has no port from lowestExcluded to highestExcluded.
func (a *portAllocator) addBlock(lowestExcluded, highestExcluded int) bool {
	for _, index := range rand.Perm(blockCount) {
		start := (firstBlock + index) * portsPerBlock
		if (start+portsPerBlock <= lowestExcluded || start > highestExcluded) && a.tryLock(firstBlock+index) {
			for offset := range portsPerBlock {
				a.freePorts = append(a.freePorts, start+offset)
			}
			return true
		}
	}
	return false
}

func (a *portAllocator) tryLock(block int) bool {
	lock, err := net.Listen("unix", "@zephyr-port-block-"+strconv.Itoa(block))
	if err == nil {
		a.locks = append(a.locks, lock)
	}
	return err == nil
}

func (a *portAllocator) close() {
	for _, lock := range a.locks {
		lock.Close()
	}
}

func readEphemeralRange() (lowest, highest int) {
	content, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(content), &lowest, &highest); err != nil {
		return 32768, 60999 // The kernel's default.
	}
	return lowest, highest
}

func formatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
