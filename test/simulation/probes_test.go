package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// controlTimeoutFactor extends a client's timeout for the search for a controller, and for the commits that precede its own.
const controlTimeoutFactor = 3

// probe is a write to one range. Either key is set, or it writes to the system range of cell, where 0 means the root range.
type probe struct {
	key  string
	cell uint32
}

// newProbe returns a write to the range with the given bounds. It avoids the keys of the workload where it can, because
// many writes of unknown outcome would make their histories too costly to check.
func newProbe(startKey, endKey []byte) probe {
	if keys.IsSystem(startKey) {
		return probe{cell: keys.GetSystemCell(startKey)}
	}
	switch bucket, key := keys.Decode(startKey); {
	case string(bucket) != Bucket || len(key) == 0:
		return probe{key: "a"} // It precedes all keys of the workload.
	case string(startKey)+"!" < string(endKey):
		return probe{key: string(key) + "!"}
	default:
		return probe{key: string(key)}
	}
}

func (p probe) getStorageKey() []byte {
	if p.key != "" {
		return keys.Encode(Bucket, p.key)
	}
	start, _ := keys.GetSystemSpan(p.cell)
	return start
}

func (c *Cluster) listProbes() (probes []probe) {
	for _, route := range c.ListRoutes() {
		probes = append(probes, newProbe(route.Range.StartKey, route.Range.EndKey))
	}
	return probes
}

// attemptProbeWrite deletes a key, which leaves none that a LIST of the workload does not expect.
// In a system range it makes the controller commit a record.
func (c *Client) attemptProbeWrite(p probe, done func(*wire.Error)) {
	if p.key != "" {
		c.AttemptWrite(c.NewWrite(Operation{Key: p.key}), done)
		return
	}
	value, finish := c.cluster.History.NewValue(), func(reply *wire.Message) { done(reply.GetError()) }
	if p.cell != 0 {
		c.callController(&wire.Control{Cell: p.cell, Body: &wire.Control_RaiseRestoreVersion{RaiseRestoreVersion: uint64(value)}}, finish)
		return
	}
	c.callController(&wire.Control{Body: &wire.Control_GetSettings{GetSettings: &wire.GetSettings{}}}, func(reply *wire.Message) {
		if reply.GetError() != nil {
			finish(reply)
			return
		}
		c.callController(&wire.Control{Body: &wire.Control_ChangeSetting{ChangeSetting: &zephyrv1.ChangeSettingRequest{
			Name: "slow-request", Value: new(fmt.Sprint(time.Second + time.Duration(value)*time.Millisecond)), IfRevision: new(reply.GetControlResponse().GetSettings().GetRevision()),
		}}}, finish)
	})
}

// callController is Operator.CallController with the client's timeout.
func (c *Client) callController(control *wire.Control, done func(reply *wire.Message)) {
	c.cluster.Operator.controllers.Call(control, controlTimeoutFactor*c.Timeout, func(reply *wire.Message) { done(reply.CloneVT()) })
}

// awaitController waits for the reply of callController.
func (c *Client) awaitController(control *wire.Control) *wire.Message {
	return c.cluster.Call(func(done func(*wire.Message)) { c.callController(control, done) })
}

// runProbes repeats the write of each probe until it succeeds, and then a read of its key. It returns the last error of
// those that are unfinished after timeout.
func (c *Client) runProbes(probes []probe, timeout time.Duration) map[probe]error {
	failures, isOver := map[probe]error{}, false
	var attempt func(p probe, isWrite bool)
	attempt = func(p probe, isWrite bool) {
		finish := func(failure *wire.Error) {
			switch {
			case isOver:
			case failure != nil:
				failures[p] = fmt.Errorf("%v (is_write=%t): %s", failure.Code, isWrite, failure.Message)
				c.Process.After(retryDelay, func() { attempt(p, isWrite) })
			case isWrite && p.key != "":
				attempt(p, false)
			default:
				delete(failures, p)
			}
		}
		if isWrite {
			c.attemptProbeWrite(p, finish)
		} else {
			c.Get(p.key, func(_ Value, failure *wire.Error) { finish(failure) })
		}
	}
	for _, p := range probes {
		failures[p] = errors.New("no answer")
		attempt(p, true)
	}
	c.cluster.RunUntil(func() bool { return len(failures) == 0 || c.cluster.Err() != nil }, timeout)
	isOver = true
	return failures
}

// requireProbes returns an error unless each probe succeeds within timeout, or isExempt holds for it afterwards.
func (c *Client) requireProbes(probes []probe, timeout time.Duration, isExempt func(probe) bool) error {
	failures := c.runProbes(slices.DeleteFunc(slices.Clone(probes), isExempt), timeout)
	for _, p := range probes {
		if failures[p] != nil && c.cluster.Err() == nil && !isExempt(p) {
			return fmt.Errorf("at %v, %s has had no write and read of %s for %v: %w", c.cluster.Now(), c.Process.Address(),
				formatDescriptor(c.cluster.Ranges.Find(p.getStorageKey()).Range), timeout, failures[p])
		}
	}
	return c.cluster.Err()
}

// assessment is what the controller of one cell says about its ranges.
type assessment struct {
	ranges []*zephyrv1.RangeStatus
	// status has the counts behind the alerts.
	status *zephyrv1.CellStatus
}

// listAssessments omits the controllers that do not answer.
func (c *Client) listAssessments(cells []uint32) (assessments []assessment) {
	for _, cell := range cells {
		listing := c.awaitController(&wire.Control{Cell: cell, Body: &wire.Control_ListRanges{ListRanges: &wire.ListRanges{}}}).GetControlResponse().GetListRanges()
		if listing == nil {
			continue
		}
		reply := c.awaitController(&wire.Control{Cell: cell, Body: &wire.Control_GetStatus{GetStatus: &zephyrv1.GetStatusRequest{}}})
		for _, status := range reply.GetControlResponse().GetGetStatus().GetCells() {
			assessments = append(assessments, assessment{listing.Ranges, status})
		}
	}
	return assessments
}

// findContradiction returns an error unless the states and counts of a agree with the outcomes of the probes.
func (c *Cluster) findContradiction(a assessment, failures map[probe]error, isExempt func(probe) bool) error {
	var failedCount, excusedCount uint32
	for _, listed := range a.ranges {
		p := newProbe(listed.StartKey, listed.EndKey)
		failure := failures[p]
		isListedAsServing := listed.State != "unavailable" && listed.State != "leaderless"
		// A range that waits for a voter keeps its state, because it may be readable. Only the count includes it.
		mayWaitForVoter := listed.State == "under-replicated" && a.status.UnavailableRangeCount > 0
		switch {
		case failure == nil && c.needsHiddenStore(listed, a.status.Nodes), failure != nil && isExempt(p):
			excusedCount++
		case failure == nil && !isListedAsServing:
			return fmt.Errorf("range %d is listed as %s, with %v down, but its probe succeeds", listed.Id, listed.State, listed.DownNodes)
		case failure != nil && isListedAsServing && !mayWaitForVoter:
			return fmt.Errorf("range %d is listed as %s, with %v down, but its probe fails: %w", listed.Id, listed.State, listed.DownNodes, failure)
		case failure != nil:
			failedCount++
		}
	}
	if unavailableCount := a.status.UnavailableRangeCount; unavailableCount > failedCount+excusedCount || unavailableCount+a.status.LeaderlessRangeCount < failedCount {
		return fmt.Errorf("cell %d counts %d unavailable and %d leaderless ranges, but %d probes fail: %v",
			a.status.Cell, unavailableCount, a.status.LeaderlessRangeCount, failedCount, failures)
	}
	return nil
}

// compareAssessments returns an error if the controllers of cells contradict the probes of their ranges in every round for
// timeout. A probe for which isExempt holds may fail in any state. Otherwise it returns the probes that have succeeded in the last round.
func (c *Client) compareAssessments(cells []uint32, timeout time.Duration, isExempt func(probe) bool) (served []probe, err error) {
	for deadline := c.cluster.Now() + timeout; c.cluster.Err() == nil; c.cluster.RunFor(retryDelay) {
		assessments, probes := c.listAssessments(cells), c.cluster.listProbes()
		for _, a := range assessments {
			for _, listed := range a.ranges {
				if p := newProbe(listed.StartKey, listed.EndKey); !slices.Contains(probes, p) {
					probes = append(probes, p)
				}
			}
		}
		failures, err := c.runProbes(probes, controlTimeoutFactor*c.Timeout), error(nil)
		for _, a := range assessments {
			err = cmp.Or(err, c.cluster.findContradiction(a, failures, isExempt))
		}
		if err == nil {
			return slices.DeleteFunc(probes, func(p probe) bool { return failures[p] != nil }), nil
		}
		if c.cluster.Now() >= deadline {
			return nil, fmt.Errorf("at %v, after %v of contradictions: %w", c.cluster.Now(), timeout, err)
		}
	}
	return nil, c.cluster.Err()
}

// needsHiddenStore reports whether a voter of listed, or a position holder of one, runs and is listed as down. That the
// controller may then call the range unavailable is a known issue.
func (c *Cluster) needsHiddenStore(listed *zephyrv1.RangeStatus, nodes []*zephyrv1.NodeStatus) bool {
	needed := slices.Clone(listed.Voters)
	for _, status := range nodes {
		if slices.Contains(listed.Voters, status.Name) {
			needed = append(needed, status.PositionHolders...)
		}
	}
	return slices.ContainsFunc(c.Nodes, func(n *Node) bool {
		isListedAsUp := slices.ContainsFunc(nodes, func(status *zephyrv1.NodeStatus) bool { return status.Name == n.Name && status.IsUp })
		return slices.Contains(needed, n.Name) && n.IsRunning() && !n.Process.IsPaused() && !isListedAsUp
	})
}

// findAppliedDescriptor returns the newest descriptor for the key of p in the memory of any store.
func (c *Cluster) findAppliedDescriptor(p probe) *wire.Descriptor {
	for _, node := range c.Nodes {
		c.losses.recordAppliedState(node)
	}
	return c.losses.ranges.Find(p.getStorageKey()).GetRange()
}
