package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func newValidConfig() Config {
	return Config{
		Role: wire.NodeRole_NODE_ROLE_WITNESS, Cell: 1, DataDirectory: "data",
		ListenAddress: "127.0.0.1:1", HTTPListenAddress: "[::1]:2", JoinAddresses: []string{"localhost:3"},
	}
}

func TestPlaintextIsLimitedToLoopback(t *testing.T) {
	for flag, modify := range map[string]func(*Config){
		"--listen":      func(c *Config) { c.ListenAddress, c.AdvertisedAddress = ":1", "127.0.0.1:1" },
		"--http-listen": func(c *Config) { c.HTTPListenAddress = "0.0.0.0:2" },
		"--advertise":   func(c *Config) { c.AdvertisedAddress = "192.0.2.1:1" },
		"--join":        func(c *Config) { c.JoinAddresses = append(c.JoinAddresses, "localhost.test:3") },
	} {
		config := newValidConfig()
		require.NoError(t, config.Validate())
		modify(&config)
		require.Regexp(t, "^"+flag+" .* is not a loopback address", config.Validate())
		config.IsInsecure = true
		require.NoError(t, config.Validate())
		config.IsInsecure, config.CertificateDirectory = false, "certs"
		require.NoError(t, config.Validate())
	}
}

func TestWildcardListenerNeedsAdvertisedAddress(t *testing.T) {
	config := newValidConfig()
	config.ListenAddress, config.HTTPListenAddress, config.IsInsecure = "0.0.0.0:1", ":2", true
	require.ErrorContains(t, config.Validate(), "set --advertise")
	config.AdvertisedAddress = "node.test:1"
	require.NoError(t, config.Validate())
	require.Equal(t, "node.test:2", config.describeNode().HttpAddress)
}

func TestWitnessLeaseIsSettableOnlyForTests(t *testing.T) {
	config := newValidConfig()
	config.Store.WitnessLease = 2 * time.Second
	require.ErrorContains(t, config.Validate(), "requires --enable-fault-injection")
	config.EnableFaultInjection = true
	require.NoError(t, config.Validate())
}

func TestValidateRefusesAZoneThatIsNotUTF8(t *testing.T) {
	config := Config{Role: wire.NodeRole_NODE_ROLE_STORE, Cell: 1, DataDirectory: "data", Zone: "z\xfcrich"}
	require.ErrorContains(t, config.Validate(), "must be valid UTF-8")
}
