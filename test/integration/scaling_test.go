package integration

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

// The tests of this file are the measurements of benchmarks/README.md. They need a quiet machine.
var (
	isFullScale    = flag.Bool("full-scale", false, "run the measurements of benchmarks/README.md, which take minutes")
	idleRangeCount = flag.Int("idle-ranges", 10_000, "the number of ranges in TestScaleIdleReplicas")
)

func skipUnlessFullScale(t *testing.T) {
	if !*isFullScale {
		t.Skip("a measurement; it needs -full-scale")
	}
}

func TestScaleDoubleDrainAndDestroyStores(t *testing.T) {
	skipUnlessFullScale(t)
	cluster := startCluster(t, localcluster.Options{
		TLS: true, ExtraArguments: map[string][]string{localcluster.RoleStore: {"--memory=1GiB", "--dead-timeout=10s"}},
	})
	benchArguments := []string{
		"bench", "--endpoint", cluster.Endpoints()[0], "--certs-dir", cluster.CertificateDirectory(),
		"--workload", "../../workloads/main.json", "--key-scale=0.25", "--rate=40000", "--clients=32", "--settle-timeout=1s",
	}
	runZephyr(t, append(benchArguments, "--preload-only")...).requireSuccess(t)
	var output strings.Builder
	bench := exec.CommandContext(t.Context(), binaryPath, append(benchArguments, "--skip-preload", "--warmup=5s", "--duration=120s")...)
	bench.Stdout = &output
	require.NoError(t, bench.Start())
	time.Sleep(10 * time.Second)

	cluster.addStores(3)
	for addedAt := time.Now(); time.Since(addedAt) < 85*time.Second; time.Sleep(5 * time.Second) {
		t.Logf("%3.0f s: %s", time.Since(addedAt).Seconds(), cluster.describeBalance())
	}
	t.Log(cluster.runClientCommand("status", "--events").requireSuccess(t))

	startedAt := time.Now()
	cluster.runClientCommand("drain", "store-2").requireSuccess(t)
	t.Logf("drained in %v", time.Since(startedAt))
	require.NoError(t, cluster.Wipe("store-2"))
	require.NoError(t, cluster.Wipe("store-4"))
	startedAt = time.Now()
	waitUntil(t, "store-4 is replaced", func() error {
		if ranges := cluster.listRanges(); slices.ContainsFunc(ranges, func(r *zephyrv1.RangeStatus) bool { return slices.Contains(r.Voters, "store-4") }) {
			return fmt.Errorf("the ranges are %v", ranges)
		}
		return nil
	})
	t.Logf("repaired in %v", time.Since(startedAt))
	err := bench.Wait()
	t.Log(output.String())
	require.NoError(t, err)
	cluster.waitUntilReplicated()
	for _, r := range cluster.listRanges() {
		require.Len(t, r.Voters, 3)
	}
}

func (c *testCluster) describeBalance() string {
	stores := c.getStoreStatuses()
	var snapshotCount float64
	for _, store := range stores {
		snapshotCount += c.readMetric(store.Name, "zephyr_store_snapshots_installed_total")
	}
	return fmt.Sprintf("imbalance of bytes %.2f, of reads %.2f, of writes %.2f; %d ranges, %.0f snapshots",
		computeImbalance(stores, func(s *zephyrv1.NodeStatus) float64 { return float64(s.StoredBytes) }),
		computeImbalance(stores, (*zephyrv1.NodeStatus).GetReadsPerSecond),
		computeImbalance(stores, (*zephyrv1.NodeStatus).GetWritesPerSecond), len(c.listRanges()), snapshotCount)
}

func TestScaleIdleReplicas(t *testing.T) {
	skipUnlessFullScale(t)
	cluster := startCluster(t, localcluster.Options{
		TLS: true, ExtraArguments: map[string][]string{localcluster.RoleStore: {"--dead-timeout=12s"}},
	})
	cluster.logIdleUsage("1 range")
	// Each round halves every range, so no two splits wait for each other.
	for step := 1 << 15; step > 0; step /= 2 {
		runConcurrently(t, (*idleRangeCount-1+step)/(2*step), func(ctx context.Context, index int) error {
			request := &zephyrv1.SplitRequest{Bucket: "idle", Key: fmt.Sprintf("%05d", (2*index+1)*step)}
			_, err := cluster.admin.Split(ctx, connect.NewRequest(request))
			return err
		})
	}
	time.Sleep(25 * time.Second) // for the leader transfers and size estimates
	cluster.logIdleUsage(fmt.Sprintf("%d ranges", len(cluster.listRanges())))

	status := cluster.getCellStatus()
	stores := slices.DeleteFunc(cluster.getStoreStatuses(), func(s *zephyrv1.NodeStatus) bool { return s.Name == status.Controller })
	countElections := func() float64 {
		return cluster.readMetric(stores[1].Name, "zephyr_store_elections_total") + cluster.readMetric(status.Controller, "zephyr_store_elections_total")
	}
	expectedCount, startedAt := countElections()+float64(stores[0].LeaderCount), time.Now()
	require.NoError(t, cluster.Kill(stores[0].Name))
	waitUntil(t, "every range has a leader", func() error {
		if missingCount := expectedCount - countElections(); missingCount > 0 {
			return fmt.Errorf("%.0f elections are missing", missingCount)
		}
		return nil
	})
	t.Logf("%d elections in %v", stores[0].LeaderCount, time.Since(startedAt))

	cluster.addStores(1)
	time.Sleep(20 * time.Second)
	before := cluster.readMetric("store-4", "zephyr_store_snapshots_installed_total")
	time.Sleep(5 * time.Second)
	after := cluster.readMetric("store-4", "zephyr_store_snapshots_installed_total")
	t.Logf("repair: %.0f ranges per second, %.0f so far", (after-before)/5, after)
}

func (c *testCluster) logIdleUsage(description string) {
	const interval = 10 * time.Second
	controller, stores := c.getCellStatus().Controller, c.getStoreStatuses()
	startTimes := map[string]time.Duration{}
	for _, store := range stores {
		startTimes[store.Name] = c.readCPUTime(store.Name)
	}
	time.Sleep(interval)
	for _, store := range stores {
		share := (c.readCPUTime(store.Name) - startTimes[store.Name]).Seconds() / interval.Seconds()
		c.t.Logf("%s: %s (controller: %t) uses %.2f%% of a core and %.0f MB", description, store.Name, store.Name == controller,
			100*share, c.readMetric(store.Name, "process_resident_memory_bytes")/1e6)
	}
}

// readCPUTime sums the scheduler's run time of a node's threads, which is finer than clock ticks.
func (c *testCluster) readCPUTime(name string) (total time.Duration) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", c.getNode(name).PID))
	require.NotEmpty(c.t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		nanoseconds, err := strconv.ParseInt(strings.Fields(string(content))[0], 10, 64)
		require.NoError(c.t, err)
		total += time.Duration(nanoseconds)
	}
	return total
}

func (c *testCluster) readMetric(nodeName, metricName string) float64 {
	httpClient, err := adminclient.NewHTTPClient(c.CertificateDirectory())
	require.NoError(c.t, err)
	defer httpClient.CloseIdleConnections()
	response, err := httpClient.Get(adminclient.GetBaseURL(c.getNode(nodeName).HTTPAddress, c.CertificateDirectory()) + adminclient.MetricsPath)
	require.NoError(c.t, err)
	defer response.Body.Close()
	require.Equal(c.t, http.StatusOK, response.StatusCode)
	metrics, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	match := regexp.MustCompile(`\n\w*` + metricName + ` (\S+)`).FindSubmatch(metrics)
	require.NotNil(c.t, match, "%s has no metric %s", nodeName, metricName)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(c.t, err)
	return value
}
