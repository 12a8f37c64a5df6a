package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

const (
	// progressTimeout only turns a hang into a finding. Nothing here asserts on speed.
	progressTimeout = 90 * time.Second
	pollInterval    = 100 * time.Millisecond
	deadTimeout     = 4 * time.Second
	cellCount       = 2
	nativeCount     = 2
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
	httpClient                     *http.Client
	nativeClients                  []*client.Client
	nativeEndpoints, httpEndpoints []endpoint
	// changes is nil in a run that starts with the previous release.
	changes *changeModel
	admins  []zephyrv1connect.AdminServiceClient
	// colocatedEndpoints are the caches in stores' processes, which fail with their stores. httpEndpoints and admins have the others.
	colocatedEndpoints []endpoint

	// Imported keys have their own ledger, because they outnumber those of the lanes.
	ledger, importLedger ledger
	timeline             *timeline
	replayer             *replayer
	lastWriteID          atomic.Uint64
	versions             *versionLane
	// isFinalized is set once all caches accept the calls and fields of this release.
	isFinalized atomic.Bool
}

// startEnvironment starts cells that have spare stores and a spare witness, for repairs and drains.
// Without TLS the native clients would send no datagrams.
func startEnvironment(ctx context.Context, config runConfig, runReport *report) (*environment, error) {
	colocatesCaches := config.previousBinaryPath == "" // The previous release has only separate caches.
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Binary: cmp.Or(config.previousBinaryPath, config.binaryPath), Directory: filepath.Join(runReport.directory, "cluster"),
		Cells: cellCount, Stores: cmp.Or(config.storeCount, 5), Witnesses: 4, Caches: 2, TLS: true, EnableFaults: true,
		ColocatesCaches: colocatesCaches, ExtraArguments: listNodeArguments(colocatesCaches), OnExit: runReport.addCrash,
	})
	if err != nil {
		return nil, err
	}
	credentials, err := certs.Load(cluster.CertificateDirectory(), certs.RoleAdmin)
	if err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	e := &environment{binaryPath: config.binaryPath, timeline: newTimeline(), cluster: cluster, report: runReport, httpClient: &http.Client{
		Transport: &http.Transport{TLSClientConfig: credentials.ClientConfig(), MaxIdleConnsPerHost: 256},
	}}
	for _, node := range cluster.Nodes() {
		if target := (httpEndpoint{name: node.Name, address: node.HTTPAddress, client: e.httpClient}); node.Host != "" {
			e.colocatedEndpoints = append(e.colocatedEndpoints, target)
		} else if node.Role == localcluster.RoleCache {
			e.httpEndpoints = append(e.httpEndpoints, target)
			e.admins = append(e.admins, zephyrv1connect.NewAdminServiceClient(e.httpClient, "https://"+node.HTTPAddress))
		}
	}
	for range nativeCount {
		native, err := dialCluster(ctx, cluster)
		if err != nil {
			return nil, errors.Join(err, e.Close())
		}
		e.nativeClients, e.nativeEndpoints = append(e.nativeClients, native), append(e.nativeEndpoints, nativeEndpoint{native})
	}
	return e, nil
}

func dialCluster(ctx context.Context, cluster *localcluster.Cluster) (*client.Client, error) {
	return client.Dial(ctx, client.Config{
		Endpoints: cluster.Endpoints(), CertificateDirectory: cluster.CertificateDirectory(), Logger: slog.New(slog.DiscardHandler),
	})
}

// Close stops the clients and the cluster.
func (e *environment) Close() (err error) {
	for _, native := range e.nativeClients {
		err = errors.Join(err, native.Close())
	}
	e.httpClient.CloseIdleConnections()
	return errors.Join(err, e.cluster.Stop())
}

// pickHTTPEndpoint picks both kinds of caches equally often.
func (e *environment) pickHTTPEndpoint(random *rand.Rand) endpoint {
	if len(e.colocatedEndpoints) > 0 && random.IntN(2) == 0 {
		return pickElement(random, e.colocatedEndpoints)
	}
	return pickElement(random, e.httpEndpoints)
}

// listProcessOwners returns one node of each process.
func (e *environment) listProcessOwners() []localcluster.Node {
	return slices.DeleteFunc(e.cluster.Nodes(), func(node localcluster.Node) bool { return node.Host != "" })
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
