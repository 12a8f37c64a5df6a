package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/test/lossyfs"
)

const (
	// progressTimeout only turns a hang into a finding. Nothing here asserts on speed.
	progressTimeout = 90 * time.Second
	pollInterval    = 100 * time.Millisecond
	deadTimeout     = 4 * time.Second
	cellCount       = 2
	nativeCount     = 2
)

// A layout says where the caches run: in the stores' processes, in two further processes per cell, or in both.
const (
	layoutColocated = "colocated"
	layoutSeparate  = "separate"
	layoutMixed     = "mixed"
)

// nodeArguments shorten the controllers' delays, let ranges merge while they are in use, give
// stores small ranges and the smallest memtables, and make caches evict and shed.
var nodeArguments = map[string][]string{
	localcluster.RoleStore: {
		"--dead-timeout=" + deadTimeout.String(), "--witness-lease=1500ms",
		"--merge-delay=1s", "--merge-max-rate=100000", "--split-pin=5s", "--max-range-size=2MiB",
	},
	localcluster.RoleWitness: {"--memory=32MiB"},
	localcluster.RoleCache:   {"--memory=64MiB", "--threads=2", "--max-entries=500", "--max-in-flight=100"},
}

// listNodeArguments gives each store and each cache 64 MiB.
func listNodeArguments(colocatesCaches bool) map[string][]string {
	arguments, storeMemory := maps.Clone(nodeArguments), "--memory=64MiB"
	if colocatesCaches {
		storeMemory = "--memory=128MiB"
	}
	arguments[localcluster.RoleStore] = append([]string{storeMemory}, arguments[localcluster.RoleStore]...)
	return arguments
}

// environment is a running cluster, its clients and the records that they share.
type environment struct {
	binaryPath                     string
	cluster                        *localcluster.Cluster
	report                         *report
	httpClients                    httpClients
	layout                         string
	nativeClients                  []*client.Client
	nativeEndpoints, httpEndpoints []endpoint
	// disks is nil unless the run has lossy disks.
	disks *lossyfs.FileSystem
	// changes and proxy are nil in a run that starts with the previous release.
	changes        *changeModel
	proxy          *localcluster.Proxy
	proxyEndpoint  httpEndpoint
	proxyArguments []string
	admins         []zephyrv1connect.AdminServiceClient
	// colocatedEndpoints are the caches in stores' processes of layoutMixed. httpEndpoints and admins have all other caches.
	colocatedEndpoints []endpoint

	// Imported keys have their own ledger, because they outnumber those of the lanes.
	ledger, importLedger ledger
	timeline             *timeline
	replayer             *replayer
	lastWriteID          atomic.Uint64
	versions             *versionLane
	// clusterVersion is the version whose calls and fields all caches accept.
	clusterVersion atomic.Uint32
	// previousVersion is that of the release with which the run has started, or 0.
	previousVersion clusterversion.Version
}

func (e *environment) hasVersion(version clusterversion.Version) bool {
	return e.clusterVersion.Load() >= uint32(version)
}

// startEnvironment starts cells that have spare stores and a spare witness, for repairs and drains.
// Without TLS the native clients would send no datagrams.
func startEnvironment(ctx context.Context, config runConfig, runReport *report) (_ *environment, err error) {
	e := &environment{binaryPath: config.binaryPath, layout: config.layout, timeline: newTimeline(), report: runReport, previousVersion: config.previousVersion}
	e.clusterVersion.Store(uint32(cmp.Or(config.previousVersion, clusterversion.Latest)))
	options := localcluster.Options{
		Binary: cmp.Or(config.previousBinaryPath, config.binaryPath), Directory: filepath.Join(runReport.directory, "cluster"),
		Cells: cellCount, Stores: cmp.Or(config.storeCount, 5), Witnesses: 4, Caches: 2, TLS: true, EnableFaults: true,
		ColocatesCaches: e.layout != layoutSeparate, ExtraArguments: listNodeArguments(e.layout != layoutSeparate), OnExit: runReport.addCrash,
	}
	if e.layout == layoutColocated {
		options.Caches = 0
	}
	if config.containment != nil {
		options.ExtraArguments, e.proxyArguments = containmentArguments, []string{containmentProxyMemory}
	}
	if config.hasLossyDisks {
		if e.disks, err = mountDisks(options.Directory); err != nil {
			return nil, err
		}
	}
	if e.cluster, err = localcluster.Start(ctx, options); err != nil {
		return nil, errors.Join(err, e.unmountDisks())
	}
	// The release of version 4 has no proxy.
	if err := e.connectClients(ctx, e.hasVersion(clusterversion.V5)); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	return e, nil
}

func (e *environment) connectClients(ctx context.Context, hasProxy bool) error {
	credentials, err := certs.Load(e.cluster.CertificateDirectory(), certs.RoleAdmin)
	if err != nil {
		return err
	}
	e.httpClients = newHTTPClients(credentials.ClientConfig())
	for _, node := range e.cluster.Nodes() {
		target := httpEndpoint{name: node.Name, address: node.HTTPAddress, clients: e.httpClients}
		if node.Host != "" && e.layout == layoutMixed {
			e.colocatedEndpoints = append(e.colocatedEndpoints, target)
		} else if node.Role == localcluster.RoleCache {
			e.httpEndpoints = append(e.httpEndpoints, target)
			e.admins = append(e.admins, zephyrv1connect.NewAdminServiceClient(e.httpClients.http1, "https://"+node.HTTPAddress))
		}
	}
	proxyAddresses := slices.Repeat([]string{""}, nativeCount)
	if hasProxy {
		if err := e.startProxy(ctx); err != nil {
			return err
		}
		proxyAddresses = append(proxyAddresses, e.proxy.Address)
	}
	for _, proxyAddress := range proxyAddresses {
		native, err := dialCluster(ctx, e.cluster, proxyAddress)
		if err != nil {
			return err
		}
		e.nativeClients, e.nativeEndpoints = append(e.nativeClients, native), append(e.nativeEndpoints, nativeEndpoint{native})
	}
	return nil
}

// dialCluster returns a client that uses the proxy at proxyAddress, unless that is empty.
func dialCluster(ctx context.Context, cluster *localcluster.Cluster, proxyAddress string) (*client.Client, error) {
	return client.Dial(ctx, client.Config{
		Endpoints: cluster.Endpoints(), Proxy: proxyAddress, CertificateDirectory: cluster.CertificateDirectory(), Logger: slog.New(slog.DiscardHandler),
	})
}

// Close stops the clients, the proxy and the cluster.
func (e *environment) Close() (err error) {
	for _, native := range e.nativeClients {
		err = errors.Join(err, native.Close())
	}
	if e.proxy != nil {
		err = errors.Join(err, e.proxy.Stop())
	}
	return errors.Join(err, e.cluster.Stop(), e.unmountDisks())
}

// pickHTTPEndpoint gives the proxy a sixth of the calls, and picks both kinds of caches equally often.
func (e *environment) pickHTTPEndpoint(random *rand.Rand) endpoint {
	switch {
	case e.proxy != nil && random.IntN(6) == 0:
		return e.proxyEndpoint
	case len(e.colocatedEndpoints) > 0 && random.IntN(2) == 0:
		return pickElement(random, e.colocatedEndpoints)
	default:
		return pickElement(random, e.httpEndpoints)
	}
}

// listEndpointsBeside returns those of httpEndpoints that are not in the processes of the named nodes.
func (e *environment) listEndpointsBeside(names []string) []endpoint {
	return slices.DeleteFunc(slices.Clone(e.httpEndpoints), func(target endpoint) bool {
		return slices.Contains(names, e.findNode(target.(httpEndpoint).name).GetProcessName())
	})
}

// findNode requires that the cluster has name.
func (e *environment) findNode(name string) localcluster.Node {
	nodes := e.cluster.Nodes()
	return nodes[slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.Name == name })]
}

// listProcessNames returns the name of one node of each process.
func (e *environment) listProcessNames() (names []string) {
	for _, node := range e.cluster.Nodes() {
		if node.Host == "" {
			names = append(names, node.Name)
		}
	}
	return names
}

// pickAdmin uses an unseeded generator, because the number of polls depends on timing.
func (e *environment) pickAdmin() zephyrv1connect.AdminServiceClient {
	return e.admins[rand.IntN(len(e.admins))]
}

// getWithRetries returns a retryable error only after progressTimeout.
func (e *environment) getWithRetries(bucket, key string) (last call) {
	_ = waitUntil(progressTimeout, func() error {
		if last = callGet(e.nativeEndpoints[0], writeTimeout, bucket, key); last.code.isRetryable() {
			return errors.New(last.message)
		}
		return nil
	})
	return last
}

// waitUntil repeats check until it succeeds, and returns its last error after timeout.
func waitUntil(timeout time.Duration, check func() error) error {
	for deadline := readClock() + timeout; ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return nil
		}
		if readClock() > deadline {
			return fmt.Errorf("after %v: %w", timeout, err)
		}
	}
}
