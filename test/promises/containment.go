package promises

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

// This file is the containment mode: one range or a whole cell is down while one account floods many ranges.
// A request's account is its bucket.

const (
	// failingCell has the range of the buckets with strandedPrefix. Both cells have ranges of floodBucket, and quiet buckets.
	failingCell                 = 2
	strandedPrefix, floodBucket = "down-", "flood"
	floodRangeCount             = 24
	quietBucketCount            = 8
	// sharedClientLimit is client.Config.MaxOutstanding, except behind the proxy, where the manual asks for the default.
	sharedClientLimit = 600
	// spanKeyBytes leaves room for the suffix of a probe.
	spanKeyBytes = keys.MaxKeyBytes - 24
)

// containmentArguments make every memory budget small, so that few callers exhaust it.
var containmentArguments = map[string][]string{
	localcluster.RoleStore:   {"--memory=128MiB", "--no-load-splits", "--dead-timeout=10m"},
	localcluster.RoleWitness: {"--memory=32MiB"},
	localcluster.RoleCache:   {"--memory=128MiB", "--threads=2"},
}

const containmentProxyMemory = "--memory=128MiB"

// containmentConfig configures that mode.
type containmentConfig struct {
	// isStrict makes every failure of a quiet call a finding, which needs a machine that is fast enough.
	isStrict bool
	// hasLargeSpanMap adds so many spans that no node sends them all. That takes hundreds of migrations.
	hasLargeSpanMap bool
}

// containmentFault selects the processes of failingCell that stop, given the range of the stranded buckets.
type containmentFault struct {
	name      string
	pickNames func(i *injector, stranded *zephyrv1.RangeStatus) []string
}

var containmentFaults = []containmentFault{
	{"range outage", (*injector).pickVotersBesideController},
	{"cell outage", func(i *injector, _ *zephyrv1.RangeStatus) []string {
		names := i.pickNodes(failingCell, localcluster.RoleStore)
		if i.random.IntN(2) == 0 {
			names = slices.Concat(names, i.pickNodes(failingCell, localcluster.RoleWitness), i.pickNodes(failingCell, localcluster.RoleCache))
		}
		return names
	}},
}

// pickVotersBesideController returns two voters of stranded, if possible without the majority of the cell's system range.
func (i *injector) pickVotersBesideController(stranded *zephyrv1.RangeStatus) (names []string) {
	for index := range stranded.Voters {
		names = slices.Delete(slices.Clone(stranded.Voters), index, index+1)
		if (&outage{before: i.ranges, stoppedNames: names}).hasController(failingCell) {
			break
		}
	}
	return names
}

// accessPath is one way into the cluster, which all accounts share.
type accessPath struct {
	name string
	batchEndpoint
	// strandedCallerCount is about 1.5 times the calls that the path's smallest budget has room for.
	strandedCallerCount int
}

// runContainmentCheck runs containmentFaults, each at least once, and adds what it finds to runReport.
func runContainmentCheck(ctx context.Context, config runConfig, runReport *report) error {
	config.layout, config.hasLossyDisks, config.maxHoldTime = layoutSeparate, false, 2*time.Second
	e, err := startEnvironment(ctx, config, runReport)
	if err != nil {
		return err
	}
	i := &injector{environment: e, random: rand.New(rand.NewPCG(config.seed, 0)), maxHoldTime: config.maxHoldTime}
	if err := i.runContainmentFaults(ctx, config); err != nil {
		runReport.addFindings(finding{promise: promiseProgress, summary: err.Error(), details: e.describeCluster()})
	}
	return e.Close()
}

func (i *injector) runContainmentFaults(ctx context.Context, config runConfig) error {
	if err := i.createContainmentRanges(config.containment.hasLargeSpanMap); err != nil {
		return err
	}
	paths, err := i.connectAccessPaths(ctx)
	if err != nil {
		return err
	}
	for round, start := 0, readClock(); len(i.report.getFindings()) == 0 && (round < len(containmentFaults) || readClock()-start < config.duration); round++ {
		selected := containmentFaults[round%len(containmentFaults)]
		load := &containmentLoad{environment: i.environment, paths: paths, isStrict: config.containment.isStrict, round: round, outcomes: map[uint64]call{}}
		if err := i.runFault(fault{selected.name, func(*injector) error { return i.stopNodesInFlood(ctx, selected, load) }}); err != nil {
			return fmt.Errorf("fault %q: %w", selected.name, err)
		}
		if err := load.auditFlood(); err != nil {
			return err
		}
	}
	return nil
}

func getQuietBucket(index int) string { return fmt.Sprint("quiet-", index) }

func getFloodPrefix(rangeIndex int) string { return fmt.Sprintf("%02d/", rangeIndex) }

func (i *injector) createContainmentRanges(hasLargeSpanMap bool) error {
	requests := []*zephyrv1.SplitRequest{{Bucket: strandedPrefix + "0", Cell: failingCell}}
	for index := range floodRangeCount {
		requests = append(requests, &zephyrv1.SplitRequest{Bucket: floodBucket, Key: getFloodPrefix(index), Cell: uint32(1 + index%cellCount)})
	}
	for index := range quietBucketCount {
		requests = append(requests, &zephyrv1.SplitRequest{Bucket: getQuietBucket(index), Cell: uint32(1 + index%cellCount)})
	}
	// Each span has two bounds, and only the ranges in alternating cells are sure to be spans.
	for index := 0; hasLargeSpanMap && index <= routing.MaxSnapshotBytes/(2*spanKeyBytes); index++ {
		key := fmt.Sprintf("%04d", index)
		requests = append(requests, &zephyrv1.SplitRequest{Bucket: "spans", Key: key + strings.Repeat("x", spanKeyBytes), Cell: uint32(1 + index%cellCount)})
	}
	i.logAction("create %d ranges", len(requests))
	split := func(request *zephyrv1.SplitRequest) error {
		return waitUntil(progressTimeout, func() error {
			_, err := callAdmin(i.pickAdmin().Split, request)
			return err
		})
	}
	for _, request := range requests {
		if err := split(&zephyrv1.SplitRequest{Bucket: request.Bucket, Key: request.Key}); err != nil {
			return err
		}
	}
	var migrations errgroup.Group
	migrations.SetLimit(8)
	for _, request := range requests {
		migrations.Go(func() error { return split(request) })
	}
	if err := migrations.Wait(); err != nil {
		return err
	}
	return waitUntil(progressTimeout, i.checkReplication)
}

// connectAccessPaths uses only HTTP/2, so that the accounts share its connections, and a cache that never stops.
func (e *environment) connectAccessPaths(ctx context.Context) (paths []accessPath, _ error) {
	for _, config := range []client.Config{{MaxOutstanding: sharedClientLimit}, {Proxy: e.proxy.Address}} {
		config.Endpoints, config.CertificateDirectory, config.Logger = e.cluster.Endpoints(), e.cluster.CertificateDirectory(), slog.New(slog.DiscardHandler)
		native, err := client.Dial(ctx, config)
		if err != nil {
			return nil, err
		}
		path := accessPath{"a Go client", nativeEndpoint{native}, 1100}
		if config.Proxy != "" {
			path.name += " of the proxy"
		}
		e.nativeClients, paths = append(e.nativeClients, native), append(paths, path)
	}
	cacheIndex := slices.IndexFunc(e.httpEndpoints, func(target endpoint) bool { return e.findNode(target.(httpEndpoint).name).Cell != failingCell })
	for _, target := range []httpEndpoint{e.proxyEndpoint, e.httpEndpoints[cacheIndex].(httpEndpoint)} {
		target.clients.http1 = target.clients.http2
		paths = append(paths, accessPath{"HTTP/2 at " + target.name, target, 500})
	}
	return paths, nil
}

func findRangeOfBucket(ranges []*zephyrv1.RangeStatus, bucket string) *zephyrv1.RangeStatus {
	key := string(keys.Encode(bucket, "key"))
	index := slices.IndexFunc(ranges, func(r *zephyrv1.RangeStatus) bool { return string(r.StartKey) <= key && key < string(r.EndKey) })
	if index < 0 {
		return nil
	}
	return ranges[index]
}

// listUnaffectedBuckets returns the quiet buckets whose ranges serve through o without an election.
func (o *outage) listUnaffectedBuckets() (buckets []string) {
	for index := range quietBucketCount {
		r := findRangeOfBucket(o.before, getQuietBucket(index))
		if r != nil && (r.Cell != failingCell || !isMoving(r) && o.hasMajority(r) && r.Leader != "" && !slices.Contains(o.stoppedNames, r.Leader)) {
			buckets = append(buckets, getQuietBucket(index))
		}
	}
	return buckets
}

// planOutage lists the ranges again, because the controllers keep moving them.
func (i *injector) planOutage(selected containmentFault) (o *outage, err error) {
	err = waitUntil(progressTimeout, func() error {
		if err := i.refreshRanges(); err != nil {
			return err
		}
		stranded := findRangeOfBucket(i.ranges, strandedPrefix+"0")
		if stranded == nil || isMoving(stranded) {
			return fmt.Errorf("the range of the buckets %s* is %v", strandedPrefix, stranded)
		}
		if o = (&outage{before: i.ranges, stoppedNames: selected.pickNames(i, stranded)}); len(o.listUnaffectedBuckets()) == 0 {
			return fmt.Errorf("no quiet bucket has a range beside %v", o.stoppedNames)
		}
		return nil
	})
	return o, err
}

// stopNodesInFlood stops the nodes once the flood has reached its rate, so that it has writes in flight at their leaders.
func (i *injector) stopNodesInFlood(ctx context.Context, selected containmentFault, load *containmentLoad) error {
	ctx, cancel := context.WithCancel(ctx)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	load.quietBuckets.Store(&[]string{getQuietBucket(0)}) // It is not in failingCell.
	load.startFloodAndQuietCallers(ctx, &callers, i.random)
	time.Sleep(i.maxHoldTime / 2)
	o, err := i.planOutage(selected)
	if err != nil {
		return err
	}
	undo, err := i.startDisturbances(o.stoppedNames, pickElement(i.random, []disturbance{i.killNode, i.pauseNode}))
	load.quietBuckets.Store(new(o.listUnaffectedBuckets()))
	load.startStrandedCallers(ctx, &callers, i.random)
	time.Sleep(strandedStartPeriod)
	load.waitForQuietService(i.maxHoldTime)
	if callWrite(i.nativeEndpoints[0], readTimeout, &writeRequest{bucket: strandedPrefix + "0", key: "key", isDelete: true}).code != codeOK {
		i.report.addCount(groupProbes, "refused in a "+selected.name, 1)
	}
	// The load outlasts the outage, because a write whose outcome it has left uncertain may be shed only afterwards.
	err = errors.Join(err, undo())
	time.Sleep(i.maxHoldTime / 4)
	return err
}
