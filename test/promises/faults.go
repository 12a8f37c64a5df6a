package promises

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

// fault injects a failure into a healthy cluster, and returns once it has undone it.
type fault struct {
	name   string
	inject func(*injector) error
}

var faults = []fault{
	{"kill", func(i *injector) error { return i.disturbNodes(i.killNode) }},
	{"pause", func(i *injector) error { return i.disturbNodes(i.pauseNode) }},
	{"isolate", func(i *injector) error { return i.disturbNodes(i.isolateNode) }},
	{"one-way partition", func(i *injector) error { return i.disturbNodes(i.partitionNode) }},
	{"mixed", func(i *injector) error {
		return i.disturbNodes(i.crashNode, i.pauseNode, i.isolateNode, i.partitionNode, i.terminateNode)
	}},
	{"crash loop", (*injector).crashStoresRepeatedly},
	{"wipe", (*injector).wipeStore},
	{"rollback", (*injector).rollBackStore},
	{"rollback with peers away", (*injector).rollBackStoreWithPeersAway},
	{"file damage with peers away", (*injector).damageFileWithPeersAway},
	{"kill all", (*injector).killAllNodes},
	{"majority loss", func(i *injector) error { return i.stopMajority(i.pickUserRange()) }},
	{"root loss", func(i *injector) error { return i.stopMajority(i.ranges[0]) }},
	{"witness loss", (*injector).loseWitnesses},
	{"witness revocation", (*injector).revokeReachableWitnesses},
	{"witness revocation with a killed cache", (*injector).revokeWitnessesWithKilledCache},
	{"drain", (*injector).drainNode},
}

// injector runs one fault at a time.
type injector struct {
	*environment
	random *rand.Rand
	// maxHoldTime bounds how long a kill, pause or partition lasts.
	maxHoldTime time.Duration
	// ranges was listed just before the current fault. It starts with the root range, and has a
	// settled user range.
	ranges []*zephyrv1.RangeStatus
}

// runFault injects f, and then requires that every range serves and is fully replicated again.
func (i *injector) runFault(f fault) error {
	if err := waitUntil(progressTimeout, i.refreshRanges); err != nil {
		return err
	}
	i.logAction("fault %q with %d ranges", f.name, len(i.ranges))
	i.report.addCount(groupFaults, f.name, 1)
	if err := f.inject(i); err != nil {
		return err
	}
	i.logAction("healed")
	return i.waitForRecovery()
}

func (i *injector) waitForRecovery() error {
	if err := i.checkProgress(i.ranges); err != nil {
		return err
	}
	return waitUntil(progressTimeout, i.checkReplication)
}

func (i *injector) refreshRanges() (err error) {
	if i.ranges, err = i.listRanges(); err == nil && (len(i.buildSettledProbes()) == 0 || i.ranges[0].Id != rootRangeID) {
		return fmt.Errorf("the list lacks the root range or a settled user range: %v", i.ranges)
	}
	return err
}

// buildSettledProbes leaves out moving ranges, which need a majority of both their old and their
// new voters, and ranges with a revoked witness, which is listed by its address.
func (i *injector) buildSettledProbes() []*probe {
	return buildProbes(slices.DeleteFunc(slices.Clone(i.ranges), func(r *zephyrv1.RangeStatus) bool {
		return isMoving(r) || slices.ContainsFunc(slices.Concat(r.Voters, r.Witnesses), i.isUnknownName)
	}))
}

func (i *injector) isUnknownName(name string) bool {
	return !slices.ContainsFunc(i.cluster.Nodes(), func(node localcluster.Node) bool { return node.Name == name })
}

// logAction prints both clocks, to relate histories to the nodes' logs.
func (i *injector) logAction(format string, arguments ...any) {
	i.report.logf("%s %8.3fs %s", time.Now().Format("15:04:05.000"), readClock().Seconds(), fmt.Sprintf(format, arguments...))
}

func (i *injector) pickUserRange() *zephyrv1.RangeStatus {
	return pickElement(i.random, i.buildSettledProbes()).target
}

// pickNodes returns the names of the nodes of a cell that have role, in random order. A cache in a store's process counts
// only if there are no others.
func (i *injector) pickNodes(cell uint32, role string) (names []string) {
	for _, node := range shuffleCopy(i.random, i.cluster.Nodes()) {
		if node.Cell == int(cell) && node.Role == role && (node.Host == "" || i.layout == layoutColocated) {
			names = append(names, node.Name)
		}
	}
	return names
}

// pickTargets returns 1 to 3 nodes that matter to one range, most often its leader.
func (i *injector) pickTargets() []string {
	r := pickElement(i.random, []*zephyrv1.RangeStatus{i.pickUserRange(), pickElement(i.random, i.ranges)})
	names := shuffleCopy(i.random, slices.Concat(r.Voters, r.Witnesses, i.pickNodes(r.Cell, localcluster.RoleCache)))
	if index := slices.Index(names, r.Leader); index >= 0 && i.random.IntN(3) > 0 {
		names[0], names[index] = names[index], names[0]
	}
	// A range that moves between cells lists the other cell's nodes by address.
	names = slices.DeleteFunc(names, i.isUnknownName)
	names = names[:1+i.random.IntN(min(3, len(names)))]
	// Two disturbances of one process would undo each other.
	getProcessName := func(name string) string { return i.findNode(name).GetProcessName() }
	slices.SortStableFunc(names, func(a, b string) int { return strings.Compare(getProcessName(a), getProcessName(b)) })
	return slices.CompactFunc(names, func(a, b string) bool { return getProcessName(a) == getProcessName(b) })
}

// disturbNodes starts overlapping failures of random kinds, and ends them in random order.
func (i *injector) disturbNodes(kinds ...disturbance) (err error) {
	var undoSteps []func() error
	for _, name := range shuffleCopy(i.random, i.pickTargets()) {
		undo, err := pickElement(i.random, kinds)(name)
		if err != nil {
			return err
		}
		undoSteps = append(undoSteps, undo)
		time.Sleep(pickDuration(i.random, i.maxHoldTime/8))
	}
	time.Sleep(pickDuration(i.random, i.maxHoldTime))
	for _, undo := range shuffleCopy(i.random, undoSteps) {
		err = errors.Join(err, undo())
		time.Sleep(pickDuration(i.random, i.maxHoldTime/8))
	}
	return err
}

// crashStoresRepeatedly restarts stores while the cell is still recovering from the last restart,
// so that crashes hit log replay, snapshots and half-finished changes.
func (i *injector) crashStoresRepeatedly() (err error) {
	cell := i.pickUserRange().Cell
	for end := readClock() + i.maxHoldTime; err == nil && readClock() < end; time.Sleep(pickDuration(i.random, 5*pollInterval)) {
		name := i.pickNodes(cell, localcluster.RoleStore)[0]
		restart, crashError := i.crashNode(name)
		err = errors.Join(crashError, restart())
	}
	return err
}

func (i *injector) killAllNodes() error {
	names := shuffleCopy(i.random, i.listProcessNames())
	return errors.Join(runOnAll(names, i.cluster.Kill), runOnAll(names, i.restartNode))
}

// runOnAll calls run concurrently for each of names.
func runOnAll(names []string, run func(name string) error) error {
	var group errgroup.Group
	for _, name := range names {
		group.Go(func() error { return run(name) })
	}
	return group.Wait()
}

// stopMajority stops two voters of target, and probes the ranges.
func (i *injector) stopMajority(target *zephyrv1.RangeStatus) error {
	o := &outage{before: i.ranges, stoppedNames: shuffleCopy(i.random, target.Voters)[:2]}
	undo, err := i.startDisturbances(o.stoppedNames, i.crashNode, i.pauseNode, i.isolateNode)
	// A pause or partition takes effect shortly after its call returns.
	time.Sleep(3 * pollInterval)
	probes := i.buildSettledProbes()
	i.runProbes(probes, i.listEndpointsBeside(o.stoppedNames), func(p *probe) time.Duration {
		if o.hasMajority(p.target) {
			return containmentTimeout
		}
		return outageProbeDuration
	})
	if err = errors.Join(err, undo()); err != nil {
		return err
	}
	if err := waitUntil(progressTimeout, i.checkReplication); err != nil {
		return err
	}
	if o.after, err = i.listRanges(); err != nil {
		return err
	}
	for _, p := range probes {
		verdict, findings := o.classifyProbe(p)
		if i.report.addCount(groupProbes, verdict, 1); verdict == verdictInconclusiveFailure || verdict == verdictInconclusiveWrite {
			after := slices.DeleteFunc(slices.Clone(o.after), func(r *zephyrv1.RangeStatus) bool { return r.Id != p.target.Id })
			i.logAction("%s: probe of %v, afterwards %v, with controller %t: %v",
				verdict, p.target, after, o.hasController(p.target.Cell), p.failure)
		}
		i.report.addFindings(findings...)
	}
	return nil
}

// loseWitnesses stops two witnesses of a range until every range serves without them, which takes
// their revocation. A killed one is replaced by an empty one. The others return with revoked IDs.
func (i *injector) loseWitnesses() error {
	names := shuffleCopy(i.random, i.pickUserRange().Witnesses)[:2]
	undo, err := i.startDisturbances(names, i.destroyNode, i.destroyNode, i.pauseNode, i.partitionFromStores)
	err = errors.Join(err, i.checkProgress(i.ranges))
	time.Sleep(pickDuration(i.random, i.maxHoldTime/2))
	return errors.Join(err, undo())
}

// revokeReachableWitnesses cuts two witnesses of a range off from the stores until the range accepts
// writes without them. They still answer caches, so a cache that asks them too long reads stale
// values. Either all caches confirm the revocation, or one is silent. Then an operator removes the
// witness that the status names, and the leases must still expire.
func (i *injector) revokeReachableWitnesses() error {
	p := pickElement(i.random, i.buildSettledProbes())
	caches := i.pickNodes(p.target.Cell, localcluster.RoleCache)
	undo, err := i.startDisturbances(shuffleCopy(i.random, p.target.Witnesses)[:2], i.partitionFromStores)
	silentCaches := caches[1 : 1+i.random.IntN(2)]
	undoCache, cacheError := i.startDisturbances(silentCaches, i.partitionFromStores, i.pauseNode)
	connectedIndex := i.findCacheIndex(caches[0])
	err = errors.Join(err, cacheError, waitUntil(progressTimeout, func() error {
		probeError := i.attemptProbe(p, i.httpEndpoints[connectedIndex])
		if probeError == nil || len(silentCaches) == 0 {
			return probeError
		}
		return errors.Join(probeError, removeBlockingWitnesses(i.admins[connectedIndex]))
	}))
	i.logAction("range %d accepts writes", p.target.Id)
	time.Sleep(pickDuration(i.random, i.maxHoldTime/2))
	return errors.Join(err, undoCache(), undo())
}

// revokeWitnessesWithKilledCache is like revokeReachableWitnesses, but the silent cache has been killed.
// Its address refuses connections, so the range must accept writes again without an operator.
func (i *injector) revokeWitnessesWithKilledCache() error {
	p := pickElement(i.random, i.buildSettledProbes())
	caches := i.pickNodes(p.target.Cell, localcluster.RoleCache)
	undoCache, cacheError := i.killNode(caches[1])
	undo, err := i.startDisturbances(shuffleCopy(i.random, p.target.Witnesses)[:2], i.partitionFromStores)
	// A write that precedes the partition would prove nothing.
	time.Sleep(3 * pollInterval)
	connected := i.httpEndpoints[i.findCacheIndex(caches[0])]
	err = errors.Join(err, cacheError, waitUntil(progressTimeout, func() error { return i.attemptProbe(p, connected) }))
	i.logAction("range %d accepts writes", p.target.Id)
	time.Sleep(pickDuration(i.random, i.maxHoldTime/2))
	return errors.Join(err, undoCache(), undo())
}

// findCacheIndex returns the index of the named cache in httpEndpoints and admins.
func (i *injector) findCacheIndex(name string) int {
	return slices.IndexFunc(i.httpEndpoints, func(e endpoint) bool { return e.(httpEndpoint).name == name })
}

// drainNode empties a store or witness, and returns it to service.
func (i *injector) drainNode() error {
	r := i.pickUserRange()
	name := pickElement(i.random, slices.Concat(r.Voters, r.Witnesses))
	i.logAction("drain %s", name)
	sendDrain := func(request *zephyrv1.DrainRequest) error {
		return waitUntil(progressTimeout, func() error {
			response, err := callAdmin(i.pickAdmin().Drain, request)
			if err == nil && !request.Cancel && response.RemainingRangeCount > 0 {
				return fmt.Errorf("%s still has %d ranges", name, response.RemainingRangeCount)
			}
			return err
		})
	}
	return errors.Join(sendDrain(&zephyrv1.DrainRequest{Node: name}), sendDrain(&zephyrv1.DrainRequest{Node: name, Cancel: true}))
}
