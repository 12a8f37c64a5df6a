package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strconv"
	"time"
	"unicode/utf8"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/cgroup"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/control/member"
)

// usableCPUCount reflects the affinity and the CPU quota. It is read before a node raises GOMAXPROCS.
var usableCPUCount = runtime.GOMAXPROCS(0)

const (
	minMemoryBytes = 16 << 20
	// minColocatedMemoryBytes leaves a store and its cache minMemoryBytes each.
	minColocatedMemoryBytes = 3 * minMemoryBytes
	maxThreadCount          = 256
)

// Config configures a node. A zero value means the default, unless the field is required.
type Config struct {
	// Role, Cell, ListenAddress and HTTPListenAddress are required.
	Role              wire.NodeRole
	Cell              uint32
	ListenAddress     string
	HTTPListenAddress string
	// AdvertisedAddress is how other nodes reach ListenAddress. It defaults to ListenAddress.
	AdvertisedAddress string
	// Name defaults to ROLE@ADDRESS, and Machine to the host name.
	Name, Zone, Machine string
	// JoinAddresses are native addresses of any stores. Only a founding store can do without.
	JoinAddresses []string
	// ClusterID, unless it is 0, is the only cluster that the node may belong to.
	ClusterID uint64
	// DataDirectory is required for a store and a witness.
	DataDirectory string
	// CertificateDirectory holds ca.crt, node.crt and node.key, or for a proxy proxy.crt and proxy.key. If it is
	// empty, the node uses plaintext, and only on loopback unless IsInsecure is set.
	CertificateDirectory string
	IsInsecure           bool
	// MemoryBytes bounds the memory of the process. It defaults to half of the usable memory.
	MemoryBytes int64
	// EnableFaultInjection lets an admin partition the node through its HTTP port.
	EnableFaultInjection bool

	Store   StoreConfig
	Witness WitnessConfig
	Cache   CacheConfig
	Proxy   ProxyConfig
	// ColocatedCache adds a cache to the process of a store.
	ColocatedCache ColocatedCacheConfig

	// Logger is required.
	Logger *slog.Logger

	// isGuest marks the cache in the process of a store.
	isGuest bool
}

// StoreConfig holds the settings of a store, and of the controllers while it runs them.
type StoreConfig struct {
	MaxRangeBytes     int64
	DisableLoadSplits bool
	// DeadTimeout is how long a store may be silent before its replicas are rebuilt elsewhere.
	DeadTimeout time.Duration
	// Neighbours merge after MergeDelay at no more than MergeMaxRate operations per second each.
	MergeDelay   time.Duration
	MergeMaxRate int
	// SplitPinDuration is how long a manual split is exempt from merges.
	SplitPinDuration time.Duration
	// WitnessLease needs EnableFaultInjection: a controller with a shorter lease than its
	// predecessor's would revoke a witness that still answers.
	WitnessLease time.Duration
}

// WitnessConfig holds the settings of a witness.
type WitnessConfig struct {
	// MaxSlotsPerRange limits the table of each range. With 1, any write invalidates the range.
	MaxSlotsPerRange int
}

// CacheConfig holds the settings of a cache.
type CacheConfig struct {
	// ThreadCount is the number of event loops.
	ThreadCount int
	// MaxEntries is 0 for no limit besides memory, and negative to turn caching off.
	MaxEntries int64
	// MaxInFlightCost bounds the admitted requests of each loop. A Get costs 1.
	MaxInFlightCost int
	// DisableDatagrams keeps all traffic of the cache on TCP.
	DisableDatagrams bool
}

// Validate returns an error that names the flag of the first invalid field.
func (c *Config) Validate() error {
	switch {
	case c.isProxy() && len(c.Proxy.Endpoints) == 0:
		return errors.New("--endpoints is required")
	case c.Proxy.ThreadCount < 0 || c.Proxy.ThreadCount > maxThreadCount:
		return fmt.Errorf("--threads is %d, expected 1 to %d", c.Proxy.ThreadCount, maxThreadCount)
	case c.Cell < 1 || c.Cell > routing.MaxCell:
		return fmt.Errorf("--cell is %d, expected 1 to %d", c.Cell, routing.MaxCell)
	case c.DataDirectory == "" && !c.servesClients():
		return errors.New("--data-dir is required")
	case len(c.JoinAddresses) == 0 && c.Role != wire.NodeRole_NODE_ROLE_STORE && !c.isProxy():
		return errors.New("--join is required")
	case c.IsInsecure && c.CertificateDirectory != "":
		return errors.New("--insecure and --certs-dir are mutually exclusive")
	case c.MemoryBytes != 0 && c.MemoryBytes < minMemoryBytes:
		return fmt.Errorf("%s is %d bytes, expected at least %d MiB", c.getFlagName("--memory"), c.MemoryBytes, minMemoryBytes>>20)
	case c.Store.DeadTimeout != 0 && c.Store.DeadTimeout < controller.MinDeadTimeout:
		return fmt.Errorf("--dead-timeout is %v, expected at least %v: a shorter one revokes healthy witnesses",
			c.Store.DeadTimeout, controller.MinDeadTimeout)
	case c.Store.MergeDelay < 0:
		return fmt.Errorf("--merge-delay is %v, expected a positive duration", c.Store.MergeDelay)
	case c.Store.SplitPinDuration < 0:
		return fmt.Errorf("--split-pin is %v, expected a positive duration", c.Store.SplitPinDuration)
	case c.Store.WitnessLease != 0 && !c.EnableFaultInjection:
		return errors.New("--witness-lease is for tests and requires --enable-fault-injection")
	case c.Store.WitnessLease != 0 && c.Store.WitnessLease < time.Second:
		return fmt.Errorf("--witness-lease is %v, expected at least 1s", c.Store.WitnessLease)
	case c.Witness.MaxSlotsPerRange < 0:
		return fmt.Errorf("--slots-per-range is %d, expected a positive number", c.Witness.MaxSlotsPerRange)
	case c.servesClients() && (c.Cache.ThreadCount < 0 || c.Cache.ThreadCount > maxThreadCount):
		return fmt.Errorf("%s is %d, expected 1 to %d", c.getFlagName("--threads"), c.Cache.ThreadCount, maxThreadCount)
	}
	for _, text := range append([]string{c.Name, c.Zone, c.Machine, c.getAdvertisedAddress()}, c.JoinAddresses...) {
		if !utf8.ValidString(text) {
			return fmt.Errorf("--name, --zone, --machine and addresses must be valid UTF-8, got %q", text)
		}
	}
	err := cmp.Or(
		c.validateAddress(c.getFlagName("--listen"), c.ListenAddress),
		c.validateAddress(c.getFlagName("--http-listen"), c.HTTPListenAddress),
		c.validateAddress(c.getFlagName("--advertise"), c.getAdvertisedAddress()),
	)
	for _, address := range c.JoinAddresses {
		err = cmp.Or(err, c.validateAddress("--join", address))
	}
	for _, address := range c.Proxy.Endpoints {
		err = cmp.Or(err, c.validateAddress("--endpoints", address))
	}
	if host, _, _ := net.SplitHostPort(c.getAdvertisedAddress()); err == nil && isWildcard(host) {
		return fmt.Errorf("other nodes cannot connect to %s; set %s to this machine's HOST:PORT", c.getAdvertisedAddress(), c.getFlagName("--advertise"))
	}
	return cmp.Or(err, c.validateColocatedCache())
}

func (c *Config) validateAddress(flag, address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%s is %q, expected HOST:PORT", flag, address)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("%s is %q, expected a port from 1 to 65535", flag, address)
	}
	if c.isLoopbackOnly() && !isLoopback(host) {
		return fmt.Errorf("%s %s is not a loopback address; use TLS with --certs-dir, or allow plaintext with --insecure", flag, address)
	}
	return nil
}

func (c *Config) applyDefaults() (err error) {
	c.Name = cmp.Or(c.Name, member.FormatRole(c.Role)+"@"+c.getAdvertisedAddress())
	if c.Machine == "" {
		if c.Machine, err = os.Hostname(); err != nil {
			return fmt.Errorf("read the host name for --machine: %w", err)
		}
	}
	if c.MemoryBytes == 0 {
		usableBytes, err := cgroup.GetUsableMemory()
		if err != nil {
			return err
		}
		c.MemoryBytes = max(usableBytes/2, minMemoryBytes)
		if c.isProxy() {
			c.MemoryBytes = min(c.MemoryBytes, maxDefaultProxyMemoryBytes)
		}
	}
	return c.validateColocatedCache() // The cache's part may exceed the default.
}

// describeNode returns what the node tells its controller about itself.
func (c *Config) describeNode() *wire.Node {
	httpHost, httpPort, _ := net.SplitHostPort(c.HTTPListenAddress)
	if isWildcard(httpHost) {
		httpHost, _, _ = net.SplitHostPort(c.getAdvertisedAddress())
	}
	return &wire.Node{
		Role: c.Role, Cell: c.Cell, Name: c.Name, Zone: c.Zone, Machine: c.Machine,
		Address: c.getAdvertisedAddress(), HttpAddress: net.JoinHostPort(httpHost, httpPort),
	}
}

func (c *Config) getAdvertisedAddress() string { return cmp.Or(c.AdvertisedAddress, c.ListenAddress) }

func (c *Config) isLoopbackOnly() bool { return c.CertificateDirectory == "" && !c.IsInsecure }

// isLoopback resolves no names, because what a name resolves to can change.
func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

func isWildcard(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "" || err == nil && address.IsUnspecified()
}
