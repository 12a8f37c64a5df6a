package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// describePortBinding requires that the process listens at listenAddress, without SO_REUSEPORT.
func describePortBinding(listenAddress net.Addr, advertisedAddress string) (*wire.PortBinding, error) {
	bootID, bootIDError := os.ReadFile("/proc/sys/kernel/random/boot_id")
	// The kernel reuses the number of a namespace only after its last socket has closed.
	namespace, namespaceError := os.Readlink("/proc/self/ns/net")
	// Only processes with the same offsets have comparable clocks. A kernel without time namespaces lacks the file.
	clockOffsets, _ := os.ReadFile("/proc/self/timens_offsets")
	var sinceBoot unix.Timespec
	if err := errors.Join(bootIDError, namespaceError, unix.ClockGettime(unix.CLOCK_BOOTTIME, &sinceBoot)); err != nil {
		return nil, fmt.Errorf("identify the kernel and the network namespace: %w", err)
	}
	portID := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %q", bootID, namespace, clockOffsets, listenAddress, advertisedAddress))
	return &wire.PortBinding{PortId: portID[:], SinceBootNanoseconds: sinceBoot.Nano()}, nil
}
