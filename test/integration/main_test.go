// Package integration tests the zephyr binary as its users run it: real processes, sockets and
// disks, through the public interfaces.
package integration

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/test/mutation"
)

const (
	// waitTimeout only turns a hang into a failure. No test asserts on speed.
	waitTimeout  = 90 * time.Second
	pollInterval = 50 * time.Millisecond
	logTailLines = 25
)

// binaryPath is the zephyr binary that all tests share.
var binaryPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "zephyr-integration-")
	if err == nil {
		binaryPath = filepath.Join(directory, "zephyr")
		err = mutation.BuildBinary(context.Background(), binaryPath)
	}
	exitCode := 1
	if err == nil {
		exitCode = m.Run()
	} else {
		fmt.Fprintln(os.Stderr, err)
	}
	os.RemoveAll(directory)
	os.Exit(exitCode)
}

// testCluster is a local cluster whose methods fail the test instead of returning an error.
type testCluster struct {
	*localcluster.Cluster
	t     *testing.T
	admin zephyrv1connect.AdminServiceClient
}

// startCluster starts a cluster that lasts until the test ends. A node that crashes fails the test. Unless
// options.ColocatesCaches is set, the caches have their own processes, so that a fault hits one node.
func startCluster(t *testing.T, options localcluster.Options) *testCluster {
	t.Helper()
	if !options.ColocatesCaches {
		options.Caches = cmp.Or(options.Caches, 2)
	}
	if options.Binary == "" {
		options.Binary = binaryPath
	}
	options.Directory = t.TempDir()
	options.OnExit = func(_ localcluster.Node, err error) { t.Error(err) }
	if options.ExtraArguments == nil {
		options.ExtraArguments = map[string][]string{}
	}
	for _, role := range []string{localcluster.RoleStore, localcluster.RoleWitness, localcluster.RoleCache} {
		if role != localcluster.RoleCache || !options.ColocatesCaches {
			options.ExtraArguments[role] = append([]string{"--memory=256MiB"}, options.ExtraArguments[role]...)
		}
	}
	options.ExtraArguments[localcluster.RoleCache] = append(options.ExtraArguments[localcluster.RoleCache], "--threads=2")
	t.Cleanup(func() { printLogsOnFailure(t, options.Directory) })
	cluster, err := localcluster.Start(newContext(t), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	admin, err := adminclient.New(cluster.Endpoints()[0], cluster.CertificateDirectory())
	require.NoError(t, err)
	return &testCluster{Cluster: cluster, t: t, admin: admin}
}

func printLogsOnFailure(t *testing.T, clusterDirectory string) {
	if !t.Failed() {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(clusterDirectory, "logs", "*.log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		if index := bytes.Index(content, []byte("\npanic: ")); index >= 0 {
			t.Logf("%s:%s", filepath.Base(path), content[index:min(index+4096, len(content))])
			continue
		}
		lines := strings.Split(string(content), "\n")
		t.Logf("end of %s:\n%s", filepath.Base(path), strings.Join(lines[max(0, len(lines)-logTailLines):], "\n"))
	}
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// waitUntil repeats check until it returns nil.
func waitUntil(t *testing.T, description string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s: %v", description, err)
		time.Sleep(pollInterval)
	}
}

func (c *testCluster) dialClient() *client.Client {
	c.t.Helper()
	dialed, err := client.Dial(newContext(c.t), client.Config{
		Endpoints: c.Endpoints(), CertificateDirectory: c.CertificateDirectory(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { dialed.Close() })
	return dialed
}

func (c *testCluster) getNode(name string) localcluster.Node {
	c.t.Helper()
	for _, node := range c.Nodes() {
		if node.Name == name {
			return node
		}
	}
	require.FailNow(c.t, "no node is named "+name)
	return localcluster.Node{}
}

// restartNode kills the node if it runs, starts it again and waits until it is ready.
func (c *testCluster) restartNode(name string) {
	c.t.Helper()
	require.NoError(c.t, c.Restart(newContext(c.t), name))
	require.NoError(c.t, c.WaitUntilReady(newContext(c.t), name))
}

func (c *testCluster) splitRange(bucket, key string) {
	c.t.Helper()
	waitUntil(c.t, "the range is split", func() error {
		_, err := c.admin.Split(newContext(c.t), connect.NewRequest(&zephyrv1.SplitRequest{Bucket: bucket, Key: key}))
		return err
	})
}

// findRange waits until the range that holds key has a leader, and returns it.
func (c *testCluster) findRange(bucket, key string) (found *zephyrv1.RangeStatus) {
	c.t.Helper()
	storageKey := bucket + "\x00" + key
	waitUntil(c.t, "the range has a leader", func() error {
		response, err := c.admin.ListRanges(newContext(c.t), connect.NewRequest(&zephyrv1.ListRangesRequest{}))
		if err != nil {
			return err
		}
		for _, found = range response.Msg.Ranges {
			if string(found.StartKey) <= storageKey && storageKey < string(found.EndKey) && found.Leader != "" {
				return nil
			}
		}
		return fmt.Errorf("the ranges are %v", response.Msg.Ranges)
	})
	return found
}

// runClientCommand runs a zephyr command against the cluster's first cache.
func (c *testCluster) runClientCommand(arguments ...string) commandResult {
	c.t.Helper()
	return runZephyr(c.t, append(arguments, "--endpoint", c.Endpoints()[0], "--certs-dir", c.CertificateDirectory())...)
}

// waitUntilVerified waits until `zephyr verify` finds every replica present and equal.
func (c *testCluster) waitUntilVerified() {
	c.t.Helper()
	waitUntil(c.t, "all replicas are verified", func() error {
		result := c.runClientCommand("verify")
		require.NotContains(c.t, result.stdout, "is inconsistent")
		if result.exitCode != 0 {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
}

type commandResult struct {
	stdout, stderr string
	exitCode       int
}

var progressLine = regexp.MustCompile(`(?m)^(\w+) (\d+) (?:of \d+ )?objects, `)

// progressWatchdog collects a command's standard error. Under the race detector, it restarts timer whenever a
// phase of the command reports more objects than before, so a repeated upload is no progress.
type progressWatchdog struct {
	output    strings.Builder
	timer     *time.Timer
	maxCounts map[string]int
}

func (w *progressWatchdog) Write(data []byte) (int, error) {
	for _, match := range progressLine.FindAllStringSubmatch(string(data), -1) {
		if count, err := strconv.Atoi(match[2]); err == nil && count > w.maxCounts[match[1]] && hasRaceDetector() {
			w.maxCounts[match[1]] = count
			w.timer.Reset(waitTimeout)
		}
	}
	return w.output.Write(data)
}

// runZephyr kills a command after waitTimeout, which under the race detector counts from its last progress.
func runZephyr(t *testing.T, arguments ...string) commandResult {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var stdout strings.Builder
	stderr := progressWatchdog{timer: time.AfterFunc(waitTimeout, cancel), maxCounts: map[string]int{}}
	defer stderr.timer.Stop()
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		require.NoError(t, err)
	}
	return commandResult{stdout.String(), stderr.output.String(), command.ProcessState.ExitCode()}
}

// requireSuccess returns the standard output.
func (r commandResult) requireSuccess(t *testing.T) string {
	t.Helper()
	require.Zero(t, r.exitCode, "%+v", r)
	return r.stdout
}

func (r commandResult) requireFailure(t *testing.T, expectedExitCode int, expectedMessage string) {
	t.Helper()
	require.Equal(t, expectedExitCode, r.exitCode, "%+v", r)
	require.Contains(t, r.stderr, expectedMessage)
}

// waitUntilReplicated waits until every range, system ranges included, has 3 equal replicas.
func (c *testCluster) waitUntilReplicated() {
	c.t.Helper()
	waitUntil(c.t, "every range is fully replicated", func() error {
		response, err := c.admin.GetStatus(newContext(c.t), connect.NewRequest(&zephyrv1.GetStatusRequest{}))
		if err != nil {
			return err
		}
		for _, cell := range response.Msg.Cells {
			if cell.Error != "" || cell.UnderReplicatedRangeCount+cell.MovesInProgress > 0 {
				return fmt.Errorf("the status is %v", cell)
			}
		}
		return nil
	})
	c.waitUntilVerified()
}

func waitUntilLogged(t *testing.T, logPath, expected string) {
	t.Helper()
	waitUntil(t, "the message is logged", func() error {
		if content, _ := os.ReadFile(logPath); !strings.Contains(string(content), expected) {
			return fmt.Errorf("%s lacks %q:\n%s", logPath, expected, content)
		}
		return nil
	})
}
