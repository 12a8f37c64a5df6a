package node

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestPortBindingsAreOrderedOnlyForOnePort(t *testing.T) {
	describeBinding := func(port int, advertisedAddress string) *wire.PortBinding {
		binding, err := describePortBinding(&net.TCPAddr{Port: port}, advertisedAddress)
		require.NoError(t, err)
		return binding
	}
	first, second := describeBinding(7300, "cache:7300"), describeBinding(7300, "cache:7300")
	require.Equal(t, first.PortId, second.PortId)
	require.Less(t, first.SinceBootNanoseconds, second.SinceBootNanoseconds)
	require.NotEqual(t, first.PortId, describeBinding(7301, "cache:7300").PortId)
	require.NotEqual(t, first.PortId, describeBinding(7300, "other:7300").PortId)
}
