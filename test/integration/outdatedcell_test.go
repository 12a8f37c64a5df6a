package integration

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/net/transport"
	"github.com/zephyrline/zephyr/test/release"
)

// startClusterWithOutdatedCell returns a finalized cluster whose cell 2 was lost with the binary of version, and has been
// replaced. Only the stores of that cell are down. They have the key "z", which the cluster lacks.
func startClusterWithOutdatedCell(t *testing.T, version clusterversion.Version) *testCluster {
	previousPath, err := release.Build(t.Context(), version, t.TempDir())
	require.NoError(t, err)
	c := startCluster(t, localcluster.Options{Binary: previousPath, Cells: 2, Caches: 1, EnableFaults: true, ExtraArguments: map[string][]string{
		localcluster.RoleStore: {"--witness-lease=2s"},
	}})
	c.runClientCommand("split", backupBucket+"/m", "--cell", "2").requireSuccess(t)
	c.putObject("z")
	for _, machine := range c.groupIntoMachines()[:3] {
		c.installBinary(machine, binaryPath)
	}
	c.loseCell(2)
	replaceCell := func() {
		c.runClientCommand("restore", "--cell", "2", "--empty", "--confirm-stopped").requireSuccess(t)
	}
	if version > clusterversion.V4 {
		c.runClientCommand("upgrade", "finalize").requireFailure(t, 4, `first run "zephyr restore --cell 2"`)
		replaceCell()
	}
	waitUntil(t, "the upgrade is finalized", func() error {
		if result := c.runClientCommand("upgrade", "finalize"); result.exitCode != 0 {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	if version == clusterversion.V4 {
		replaceCell()
	}
	c.runClientCommand("get", backupBucket+"/z").requireFailure(t, 3, "does not exist")
	return c
}

func (c *testCluster) bootOutdatedCell() {
	for _, name := range c.listStoreNames(2) {
		require.NoError(c.t, c.Restart(newContext(c.t), name))
	}
}

func (c *testCluster) callOutdatedCell(command string) commandResult {
	return runZephyr(c.t, command, backupBucket+"/z", "--timeout", "1s", "--endpoint", c.Endpoints()[1])
}

// requireOutdatedCellServesNothing repeats its calls for longer than a controller waits before it removes a replica.
func (c *testCluster) requireOutdatedCellServesNothing() {
	for start := time.Now(); time.Since(start) < 4*time.Second; {
		for _, command := range []string{"get", "put"} {
			result := c.callOutdatedCell(command)
			require.Equal(c.t, 1, result.exitCode, "%s: %+v", command, result)
		}
	}
}

func TestReplacedCellOfVersion5ServesNothingAfterTheFinalization(t *testing.T) {
	t.Parallel()
	c := startClusterWithOutdatedCell(t, clusterversion.V5)
	c.bootOutdatedCell()
	loop, err := transport.NewLoop(transport.LoopConfig{})
	require.NoError(t, err)
	defer loop.Close()
	waitUntil(t, "the cell's controller knows of the replacement", func() (failures error) {
		for _, name := range c.listStoreNames(2) {
			query := &wire.Control{Cell: 2, Body: &wire.Control_GetStatus{GetStatus: &zephyrv1.GetStatusRequest{}}}
			reply, err := transport.Call(newShortContext(t), loop, c.getNode(name).Address, &wire.Message{Body: &wire.Message_Control{Control: query}})
			if reply.GetError().GetIsCellReplaced() {
				return nil
			}
			failures = errors.Join(failures, err, fmt.Errorf("%s has answered %v", name, reply))
		}
		return failures
	})
	c.requireOutdatedCellServesNothing()
}

// A cell of version 4 asks no other before it serves. It must stop once it has reported to the root, and keep its data.
func TestKnownBugReplacedCellOfVersion4ServesUntilItReachesTheRoot(t *testing.T) {
	t.Parallel()
	c := startClusterWithOutdatedCell(t, clusterversion.V4)
	c.bootOutdatedCell()
	waitUntil(t, "the cache has a route that leaves its cell", func() error {
		if result := c.callOutdatedCell("get"); !strings.Contains(result.stderr, "the peer uses wire format version 6") {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	c.requireOutdatedCellServesNothing()

	for _, name := range c.listStoreNames(1) {
		require.NoError(t, c.Pause(name))
	}
	for _, name := range c.listStoreNames(2) {
		require.NoError(t, c.Kill(name))
	}
	for _, node := range c.Nodes() {
		if node.Cell == 2 && node.Role == localcluster.RoleCache {
			require.NoError(t, c.Kill(node.Name))
			require.NoError(t, c.Restart(newContext(t), node.Name))
		}
	}
	c.bootOutdatedCell()
	waitUntil(t, "the replaced cell serves its object", func() error {
		if result := c.callOutdatedCell("get"); result.exitCode != 0 {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	for _, name := range c.listStoreNames(1) {
		require.NoError(t, c.Resume(name))
	}
}
