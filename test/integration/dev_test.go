package integration

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

// devProcess is a running `zephyr dev`.
type devProcess struct {
	*exec.Cmd
	nodes    []localcluster.Node
	endpoint string
}

func startProcess(t *testing.T, command *exec.Cmd) {
	t.Helper()
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		// Both fail if the test has ended the process itself.
		_ = command.Process.Kill()
		_ = command.Wait()
	})
}

func startDev(t *testing.T, directory string, arguments ...string) *devProcess {
	t.Helper()
	dev := &devProcess{Cmd: exec.CommandContext(t.Context(), binaryPath, append([]string{"dev", "--dir", directory, "--port", "0"}, arguments...)...)}
	dev.Stderr = t.Output()
	stdout, err := dev.StdoutPipe()
	require.NoError(t, err)
	startProcess(t, dev.Cmd)
	line, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(line, "ready"), line)

	content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	require.NoError(t, err)
	var manifest struct{ Nodes []localcluster.Node }
	require.NoError(t, json.Unmarshal(content, &manifest))
	dev.nodes = manifest.Nodes
	for _, node := range dev.nodes {
		if node.Name == "cache-1" {
			dev.endpoint = node.HTTPAddress
		}
	}
	require.Contains(t, line, dev.endpoint)
	return dev
}

func (d *devProcess) runClientCommand(t *testing.T, arguments ...string) commandResult {
	t.Helper()
	return runZephyr(t, append(arguments, "--endpoint", d.endpoint)...)
}

// waitUntilExited also accepts a zombie, because not every container reaps orphans.
func waitUntilExited(t *testing.T, nodes ...localcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		waitUntil(t, node.Name+" has exited", func() error {
			status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
			if err != nil || strings.Contains(string(status), "(zombie)") && strings.Contains(string(status), "Threads:\t1\n") {
				return nil
			}
			return fmt.Errorf("process %d runs", node.PID)
		})
	}
}

func TestDevStopsItsNodesAndResumes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	t.Cleanup(func() { printLogsOnFailure(t, directory) })
	dev := startDev(t, directory)
	require.Len(t, dev.nodes, 9)
	written := dev.runClientCommand(t, "put", "clips/a.mp4", "--size", "7").requireSuccess(t)
	runZephyr(t, "dev", "--dir", directory, "--port", "0").requireFailure(t, 1, "locked by another running cluster")
	_, port, err := net.SplitHostPort(dev.endpoint)
	require.NoError(t, err)
	runZephyr(t, "dev", "--dir", t.TempDir(), "--port", port).requireFailure(t, 1, "address already in use")

	for _, node := range dev.nodes {
		status, content, err := sendHTTP(t, nil, http.MethodGet, node.HTTPAddress, adminclient.MetricsPath, "")
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, status, content)
		require.Equal(t, node.Host == "", strings.Contains(content, "\nzephyr_process_cpu_seconds_total "), node.Name)
		for line := range strings.Lines(content) {
			require.Regexp(t, "^(#|zephyr_)", line)
		}
	}

	require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
	require.NoError(t, dev.Wait())
	waitUntilExited(t, dev.nodes...)

	dev = startDev(t, directory, "--caches", "1")
	require.Len(t, dev.nodes, 10)
	require.Equal(t, written, dev.runClientCommand(t, "get", "clips/a.mp4").requireSuccess(t))
	require.NoError(t, dev.Process.Kill())
	waitUntilExited(t, dev.nodes...)
}

func TestCommandInClusterJSONRestartsNodeOnEmptiedDirectory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	t.Cleanup(func() { printLogsOnFailure(t, directory) })
	dev := startDev(t, directory)
	written := dev.runClientCommand(t, "put", "clips/a.mp4").requireSuccess(t)
	for _, node := range dev.nodes {
		if !strings.HasSuffix(node.Name, "-1") || node.Host != "" {
			continue
		}
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		waitUntilExited(t, node)
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		startProcess(t, exec.Command(node.Command[0], node.Command[1:]...))
		waitUntil(t, node.Name+" is ready", func() error {
			status, content, err := sendHTTP(t, nil, http.MethodGet, node.HTTPAddress, adminclient.ReadinessPath, "")
			if err == nil && status != http.StatusOK {
				err = fmt.Errorf("status %d: %s", status, content)
			}
			return err
		})
	}
	require.Equal(t, written, dev.runClientCommand(t, "get", "clips/a.mp4").requireSuccess(t))
	require.NoError(t, dev.Process.Signal(syscall.SIGINT))
	require.NoError(t, dev.Wait())
}
