package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
)

func TestMissingGateFailsTheRun(t *testing.T) {
	t.Parallel()
	c := NewCluster(1, Options{InitialVersion: clusterversion.Oldest})
	defer c.Close()
	require.NoError(t, c.Bootstrap())
	c.startFinalization()
	c.Operator.hasSentFinalization = false
	require.ErrorContains(t, c.WaitUntil("the end of the upgrade", c.CheckUpgrade), "the previous release lacks zephyr.wire.v1.Descriptor.state_machine_version")
}

func TestOnlyIgnorableFieldsNeedNoGate(t *testing.T) {
	wrap := func(control *wire.Control) *wire.Message {
		return &wire.Message{Body: &wire.Message_Control{Control: control}}
	}
	require.NoError(t, findUngatedField(clusterversion.V4, wrap(&wire.Control{Body: &wire.Control_Heartbeat{Heartbeat: &wire.Heartbeat{SettingsRevision: 1}}})))
	require.ErrorContains(t, findUngatedField(clusterversion.V4, wrap(&wire.Control{Body: &wire.Control_GetSettings{GetSettings: &wire.GetSettings{}}})), "Control.get_settings")
}
