package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/zephyrline/zephyr/internal/base/cpuset"
	"github.com/zephyrline/zephyr/internal/bench/driver"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/bench/monitor"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"golang.org/x/sync/errgroup"
)

const restartTimeout, importTimeout = time.Minute, 2 * time.Minute

// cluster is the system under test.
type cluster struct {
	// target carries the measured load, and preloadTarget the preload.
	target, preloadTarget target.Target
	// getCPUTime returns the kernel's figure for all servers. It is nil if they run elsewhere.
	getCPUTime func() time.Duration
	// admin and monitor are nil if this process does not observe the servers.
	admin   *monitor.Admin
	monitor *monitor.Monitor
	// importClients is nil unless the preload is an import.
	importClients *driver.ImportClients
	// local is nil unless this process started the cluster.
	local *localcluster.Cluster
	// proxy is nil without Options.UsesProxy.
	proxy             *localcluster.Proxy
	proxyLogDirectory string
	// temporaryDirectory, if set, is removed by close.
	temporaryDirectory string

	mutex sync.Mutex
	// crashes describes the local nodes that exited by themselves.
	crashes []string
}

// open starts the local cluster or connects to the remote one. The caller must call close, also
// after an error.
func (c *cluster) open(ctx context.Context, options *Options) (err error) {
	endpoints, certificateDirectory := options.Endpoints, options.CertificateDirectory
	if options.Local != nil {
		if err := c.startLocal(ctx, options); err != nil {
			return err
		}
		endpoints, certificateDirectory = c.local.Endpoints(), c.local.CertificateDirectory()
		c.getCPUTime = c.local.GetCPUTime
	}
	if options.Target != nil {
		c.target, c.preloadTarget, c.getCPUTime = options.Target, options.Target, options.GetTargetCPUTime
		return nil
	}
	if c.preloadTarget, err = target.NewNative(ctx, endpoints, certificateDirectory); err != nil {
		return err
	}
	if options.ImportsPreload {
		if err := c.openImportClients(endpoints[options.Share.Index%len(endpoints)], certificateDirectory); err != nil {
			return err
		}
	}
	newTarget := target.Interfaces[options.Interface]
	if c.target, err = newTarget(ctx, endpoints, certificateDirectory); err == nil && options.UsesProxy {
		err = c.startProxy(ctx, endpoints, certificateDirectory)
	}
	if err != nil || options.Share.Index > 0 {
		return err
	}
	if err := c.openMonitor(ctx, endpoints, certificateDirectory); err != nil {
		if c.local != nil || options.RangeCount > 0 {
			return err
		}
		fmt.Fprintf(options.Progress, "the result will have no server figures: %v\n", err)
	}
	return nil
}

func (c *cluster) openImportClients(endpoint, certificateDirectory string) error {
	admin, err := adminclient.New(endpoint, certificateDirectory)
	if err != nil {
		return err
	}
	loader, err := importer.Connect(admin, certificateDirectory, importTimeout)
	if err == nil {
		c.importClients = &driver.ImportClients{Admin: admin, Loader: loader}
	}
	return err
}

func (c *cluster) openMonitor(ctx context.Context, endpoints []string, certificateDirectory string) (err error) {
	if c.admin, err = monitor.NewAdmin(endpoints, certificateDirectory); err != nil {
		return err
	}
	var nodes []monitor.Node
	if c.local != nil {
		for _, node := range c.local.Nodes() {
			nodes = append(nodes, monitor.Node{Role: node.Role, HTTPAddress: node.HTTPAddress, Cell: node.Cell})
		}
	} else if nodes, err = c.admin.ListNodes(ctx); err != nil {
		return err
	}
	c.monitor, err = monitor.New(c.admin, nodes, certificateDirectory)
	return err
}

func (c *cluster) startLocal(ctx context.Context, options *Options) (err error) {
	local := *options.Local
	if local.Directory == "" {
		if local.Directory, err = os.MkdirTemp("", "zephyr-bench-"); err != nil {
			return err
		}
		c.temporaryDirectory = local.Directory
	}
	if options.TemplateDirectory != "" {
		if err := copyDirectory(local.Directory, options.TemplateDirectory); err != nil {
			return fmt.Errorf("copy %s: %w", options.TemplateDirectory, err)
		}
	}
	if local.ServerMemoryBytes > 0 {
		if err := evictFromPageCache(local.Directory); err != nil {
			return fmt.Errorf("evict %s from the page cache: %w", local.Directory, err)
		}
	}
	local.TLS, local.EnableFaults = true, len(options.Workload.Faults) > 0
	if local.CacheEntries == 0 {
		local.CacheEntries = options.Workload.CountPreloadedKeys() / 2
	}
	local.OnExit = func(node localcluster.Node, err error) {
		crash := fmt.Sprintf("%s exited by itself: %v", node.Name, err)
		fmt.Fprintln(options.Progress, crash)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.crashes = append(c.crashes, crash)
	}
	fmt.Fprintf(options.Progress, "starting a cluster in %s\n", local.Directory)
	if c.local, err = localcluster.Start(ctx, local); err != nil || len(local.ServerCPUs) == 0 {
		return err
	}
	if err := cpuset.Exclude(local.ServerCPUs); err != nil {
		return fmt.Errorf("move the load generator off the server CPUs: %w", err)
	}
	return nil
}

// emptyCaches restarts the caches of the local cluster, and so the stores in their processes.
func (c *cluster) emptyCaches(ctx context.Context) error {
	var group errgroup.Group
	for _, node := range c.local.Nodes() {
		if node.Role == localcluster.RoleCache {
			group.Go(func() error { return c.local.Restart(ctx, node.Name) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	return c.local.WaitUntilServing(ctx)
}

func (c *cluster) getCrashes() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.crashes)
}

func (c *cluster) close() (err error) {
	if c.importClients != nil {
		c.importClients.Loader.Close()
	}
	err = c.stopProxy()
	if c.local != nil {
		err = errors.Join(err, c.local.Stop())
	}
	if c.temporaryDirectory != "" {
		err = errors.Join(err, os.RemoveAll(c.temporaryDirectory))
	}
	return err
}
