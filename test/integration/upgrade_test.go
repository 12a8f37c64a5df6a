package integration

import (
	"bufio"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/test/release"
)

// releasedClient is a running testdata/releasedclient.
type releasedClient struct {
	t          *testing.T
	roundCount atomic.Int64
	hasExited  atomic.Bool
}

func startReleasedClient(c *testCluster, path string) *releasedClient {
	command := exec.Command(path, append([]string{c.CertificateDirectory()}, c.Endpoints()...)...)
	var stderr strings.Builder
	command.Stderr = &stderr
	stdin, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	require.NoError(c.t, errors.Join(stdinErr, stdoutErr, command.Start()))
	released, exitErrors := &releasedClient{t: c.t}, make(chan error, 1)
	go func() {
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			released.roundCount.Add(1)
		}
		released.hasExited.Store(true)
		exitErrors <- command.Wait()
	}()
	c.t.Cleanup(func() {
		_ = stdin.Close()
		require.NoError(c.t, <-exitErrors, &stderr)
		c.t.Logf("the released client has finished %d rounds", released.roundCount.Load())
	})
	return released
}

func (r *releasedClient) waitForProgress() {
	target := r.roundCount.Load() + 3
	waitUntil(r.t, "the released client makes progress", func() error {
		require.False(r.t, r.hasExited.Load(), "the released client has failed")
		if roundCount := r.roundCount.Load(); roundCount < target {
			return fmt.Errorf("it has finished %d of %d rounds", roundCount, target)
		}
		return nil
	})
}

// groupIntoMachines puts the first store, witness and cache of each cell on one machine, and so on.
func (c *testCluster) groupIntoMachines() (machines [][]string) {
	const machinesPerCell = 3
	counts := map[string]int{}
	for _, node := range c.Nodes() {
		group := fmt.Sprint(node.Cell, node.Role)
		index := (node.Cell-1)*machinesPerCell + counts[group]
		counts[group]++
		for len(machines) <= index {
			machines = append(machines, nil)
		}
		machines[index] = append(machines[index], node.Name)
	}
	return machines
}

// installBinary follows the runbook for one machine.
func (c *testCluster) installBinary(machine []string, path string) {
	c.t.Helper()
	for _, name := range machine {
		require.NoError(c.t, errors.Join(c.Terminate(name), c.SetBinary(name, path)))
	}
	for _, name := range machine {
		c.restartNode(name)
	}
	waitUntil(c.t, "every node is live and no range is degraded", func() error {
		response, err := c.admin.GetStatus(newContext(c.t), connect.NewRequest(&zephyrv1.GetStatusRequest{}))
		if err != nil {
			return err
		}
		for _, cell := range response.Msg.Cells {
			isHealthy := cell.Error == "" && cell.UnderReplicatedRangeCount+cell.UnderWitnessedRangeCount+cell.LeaderlessRangeCount == 0
			for _, node := range cell.Nodes {
				isHealthy = isHealthy && node.State == "live"
			}
			if !isHealthy {
				return fmt.Errorf("the status is %v", cell)
			}
		}
		return nil
	})
}

func TestRollingUpgradeWithRollbacksFailsNoCall(t *testing.T) {
	t.Parallel()
	for version := clusterversion.Oldest; version < clusterversion.Latest; version++ {
		t.Run(fmt.Sprint("from-", version), func(t *testing.T) { checkRollingUpgrade(t, version) })
	}
}

func checkRollingUpgrade(t *testing.T, previous clusterversion.Version) {
	const latest = clusterversion.Latest
	t.Parallel()
	releaseDirectory := t.TempDir()
	previousPath, err := release.Build(t.Context(), previous, releaseDirectory)
	require.NoError(t, err)
	clientSource, err := filepath.Abs("testdata/releasedclient/main.go")
	require.NoError(t, err)
	clientPath, err := release.BuildProgram(t.Context(), releaseDirectory, clientSource)
	require.NoError(t, err)

	c := startCluster(t, localcluster.Options{Binary: previousPath, Cells: 2, Caches: 3, TLS: true})
	c.runClientCommand("split", loadBucket+"/"+formatLoadKey(loadKeyCount/2), "--cell", "2").requireSuccess(t)
	released := startReleasedClient(c, clientPath)
	l := startLoad(t, []executor{newClientExecutor(c.dialClient()), newClientExecutor(c.dialClient()), newHTTPExecutor(c, 0), newHTTPExecutor(c, 1)})
	installBinary := func(machine []string, path string) {
		c.installBinary(machine, path)
		l.waitForProgress()
		released.waitForProgress()
	}
	machines := c.groupIntoMachines()
	if previous == clusterversion.V4 {
		c.runClientCommand("upgrade", "status").requireFailure(t, 1, "a cache that runs this release")
		c.runClientCommand("put", "relocated/key", "--if-exists").requireFailure(t, 2, "ifExists")
		_, err = c.dialClient().Put(newContext(t), client.PutRequest{Bucket: "relocated", Key: "key", IfExists: true})
		require.ErrorContains(t, err, "needs cluster version 5")
		c.runClientCommand("get", "relocated/key").requireFailure(t, 3, "does not exist")
	}

	installBinary(machines[0], binaryPath)
	status := c.runClientCommand("upgrade", "status").requireSuccess(t)
	require.Contains(t, status, fmt.Sprintf("cluster version %d, not ready for version %d", previous, latest))
	require.Regexp(t, fmt.Sprintf(`%s +store +\S+ +%d `, machines[0][0], latest), status)
	require.Regexp(t, fmt.Sprintf(`%s +store +\S+ +%d +%d `, machines[1][0], previous, previous), status)
	c.runClientCommand("upgrade", "finalize").requireFailure(t, 4, fmt.Sprintf("%s runs a release of version %d", machines[1][0], previous))
	if previous == clusterversion.V4 {
		c.runClientCommand("settings", "set", "dead-timeout", "1m").requireFailure(t, 2, `run "zephyr upgrade finalize"`)
	}

	requireRefusalOfVersion6(c)

	// Every machine of cell 1 has run the new release, and written with it, when the whole cell rolls back.
	installBinary(machines[1], binaryPath)
	installBinary(machines[2], binaryPath)
	c.splitRange(loadBucket, formatLoadKey(1))
	for _, machine := range machines[:3] {
		installBinary(machine, previousPath)
	}
	c.waitUntilVerified()
	for _, machine := range machines {
		installBinary(machine, binaryPath)
	}
	require.Contains(t, c.runClientCommand("upgrade", "status").requireSuccess(t), fmt.Sprintf("cluster version %d, ready for version %d", previous, latest))
	requireRefusalOfVersion6(c)
	require.Regexp(t, fmt.Sprintf(`(?m)^%s .* %d +-$`, machines[0][0], latest), c.runClientCommand("status").requireSuccess(t))

	stoppedName := machines[5][0]
	require.NoError(t, c.Terminate(stoppedName))
	c.runClientCommand("upgrade", "finalize").requireFailure(t, 4, stoppedName+" does not answer")
	c.restartNode(stoppedName)
	c.runClientCommand("upgrade", "finalize").requireSuccess(t)
	require.Contains(t, c.runClientCommand("upgrade", "status").requireSuccess(t), fmt.Sprintf("cluster version %d, finalized", latest))
	c.runClientCommand("settings", "set", "dead-timeout", "1m").requireSuccess(t)
	c.runClientCommand("put", "relocated/key", "--size", "5", "--location", "first", "--attributes", "cold").requireSuccess(t)
	for _, location := range []string{"second", "third"} {
		c.runClientCommand("update", "relocated/key", "--location", location, "--enqueue-previous").requireSuccess(t)
	}
	_, err = c.dialClient().Put(newContext(t), client.PutRequest{Bucket: "relocated", Key: "other", IfLatestVersion: new(uint64(1))})
	require.ErrorIs(t, err, client.ErrFailedPrecondition)
	released.waitForProgress()
	require.Empty(t, listAllGarbage(t, c.dialClient(), client.ListGarbageRequest{Bucket: "relocated"}))
	requireNoRollback(c, machines[1], previousPath)
	for _, machine := range machines[1:3] { // The released client has to connect anew.
		installBinary(machine, binaryPath)
	}
	l.stopAndRequireLinearizable()
	require.NoError(t, l.getFirstError())
	c.waitUntilVerified()
}

// requireRefusalOfVersion6 uses enough keys to reach the caches of both releases.
func requireRefusalOfVersion6(c *testCluster) {
	native := c.dialClient()
	for index := range 12 {
		_, err := native.Put(newContext(c.t), client.PutRequest{Bucket: "relocated", Key: fmt.Sprint(index), IfLatestVersion: new(uint64(0))})
		require.ErrorContains(c.t, err, "needs cluster version 6")
	}
}

func requireNoRollback(c *testCluster, machine []string, previousPath string) {
	for _, name := range machine {
		node := c.getNode(name)
		require.NoError(c.t, c.Terminate(name))
		if node.Role == localcluster.RoleCache {
			require.NoError(c.t, errors.Join(c.SetBinary(name, previousPath), c.Restart(newContext(c.t), name)))
			waitUntilLogged(c.t, c.GetLogPath(name), "the peer uses wire format version 6, expected 4")
			continue
		}
		output, err := exec.CommandContext(newContext(c.t), previousPath, node.Command[1:]...).CombinedOutput()
		require.Error(c.t, err)
		require.Contains(c.t, string(output), "unknown format version 6")
	}
}
