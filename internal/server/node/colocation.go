package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"strings"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/member"
)

// The cache's default part of the process's memory is cacheMemoryEighths/8.
const cacheMemoryEighths = 3

// ColocatedCacheConfig describes the cache in a store's process. Its other settings are Config.Cache and those of
// the store. There is none if ListenAddress is empty.
type ColocatedCacheConfig struct {
	ListenAddress, HTTPListenAddress string
	// AdvertisedAddress defaults to ListenAddress, with the store's advertised host for its listening host or a wildcard.
	AdvertisedAddress string
	// Name defaults to cache@ADDRESS.
	Name string
	// MemoryBytes is the cache's part of Config.MemoryBytes.
	MemoryBytes int64
}

func (c *Config) hasColocatedCache() bool { return c.ColocatedCache.ListenAddress != "" }

// deriveCacheConfig returns the configuration of the cache in the process of the store c.
func (c *Config) deriveCacheConfig() *Config {
	derived, own := *c, c.ColocatedCache
	derived.Role, derived.DataDirectory, derived.ColocatedCache, derived.isGuest = wire.NodeRole_NODE_ROLE_CACHE, "", ColocatedCacheConfig{}, true
	derived.ListenAddress, derived.HTTPListenAddress, derived.AdvertisedAddress = own.ListenAddress, own.HTTPListenAddress, own.AdvertisedAddress
	host, port, _ := net.SplitHostPort(own.ListenAddress)
	storeHost, _, _ := net.SplitHostPort(c.ListenAddress)
	if own.AdvertisedAddress == "" && (host == storeHost || isWildcard(host)) {
		advertisedHost, _, _ := net.SplitHostPort(c.getAdvertisedAddress())
		derived.AdvertisedAddress = net.JoinHostPort(advertisedHost, port)
	}
	derived.Name = cmp.Or(own.Name, member.FormatRole(derived.Role)+"@"+derived.getAdvertisedAddress())
	derived.MemoryBytes = cmp.Or(own.MemoryBytes, c.MemoryBytes/8*cacheMemoryEighths)
	if len(c.JoinAddresses) == 0 {
		derived.JoinAddresses = []string{c.getAdvertisedAddress()}
	}
	return &derived
}

func (c *Config) validateColocatedCache() error {
	own := c.ColocatedCache
	switch {
	case c.Role != wire.NodeRole_NODE_ROLE_STORE:
		return nil
	case !c.hasColocatedCache() && (own != ColocatedCacheConfig{} || c.Cache != CacheConfig{}):
		return errors.New("the flags that start with --cache- require --cache-listen")
	case !c.hasColocatedCache():
		return nil
	case own.HTTPListenAddress == "":
		return errors.New("--cache-listen requires --cache-http-listen")
	case c.MemoryBytes != 0 && c.MemoryBytes < minColocatedMemoryBytes:
		return fmt.Errorf("--memory is %d bytes, expected at least %d MiB for a store with a cache", c.MemoryBytes, minColocatedMemoryBytes>>20)
	case c.MemoryBytes != 0 && own.MemoryBytes > c.MemoryBytes-minMemoryBytes:
		return fmt.Errorf("--cache-memory is %d bytes, which leaves the store less than %d MiB of the %d bytes of --memory",
			own.MemoryBytes, minMemoryBytes>>20, c.MemoryBytes)
	case own.Name != "" && own.Name == c.Name:
		return fmt.Errorf("--cache-name and --name are both %q, expected two names", c.Name)
	}
	return c.deriveCacheConfig().Validate()
}

// getFlagName returns the name under which an operator sets what "zephyr cache" calls flag.
func (c *Config) getFlagName(flag string) string {
	if c.isGuest {
		return "--cache-" + strings.TrimPrefix(flag, "--")
	}
	return flag
}

// listNodeConfigs divides the process's memory among its nodes. It requires applyDefaults.
func (c *Config) listNodeConfigs() []*Config {
	if !c.hasColocatedCache() {
		return []*Config{c}
	}
	host, guest := *c, c.deriveCacheConfig()
	host.MemoryBytes -= guest.MemoryBytes
	return []*Config{&host, guest}
}
