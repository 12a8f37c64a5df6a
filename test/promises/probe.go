package promises

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

const (
	voterCount  = 3
	rootRangeID = 1
	// verdictInconclusiveFailure is that of a range that failed although its listed voters had a majority.
	// A move or freeze may have made it depend on other stores.
	verdictInconclusiveFailure = "inconclusive: failed after a change of the range"
	// verdictInconclusiveWrite is that of a write that was acknowledged although the listed voters had no
	// majority. The range has moved or merged, so other voters may have committed the write.
	verdictInconclusiveWrite = "inconclusive: acknowledged after a move or merge"
	// outageProbeDuration is how long a range without a majority is offered writes.
	outageProbeDuration = 1500 * time.Millisecond
	// containmentTimeout is how long a range with a majority may fail while other ranges are down.
	containmentTimeout = 30 * time.Second
)

// probe tests whether one range serves. It deletes a key that never exists, which takes the whole
// write path and changes no lane's keys, and then reads it.
type probe struct {
	target      *zephyrv1.RangeStatus
	bucket, key string
	// isAcknowledged is set once a write succeeded. failure is nil if a read then succeeded too.
	isAcknowledged bool
	failure        error
}

// buildProbes returns a probe for each user range that has room for its key.
func buildProbes(ranges []*zephyrv1.RangeStatus) (probes []*probe) {
	for _, r := range ranges {
		bucket, key, hasBucket := strings.Cut(string(r.StartKey), "\x00")
		if !hasBucket || bucket == "" {
			// The boundary is between buckets. "\x01" ends one, "\x02" precedes all, and no name sorts below "-".
			bucket, key = strings.TrimRight(bucket, "\x01\x02")+"-", ""
		}
		if key += "\x00\x00probe"; !r.IsSystem && bucket+"\x00"+key < string(r.EndKey) {
			probes = append(probes, &probe{target: r, bucket: bucket, key: key})
		}
	}
	return probes
}

// runProbes runs the probes concurrently, each until it succeeds or its timeout has passed.
func (e *environment) runProbes(probes []*probe, targets []endpoint, getTimeout func(*probe) time.Duration) {
	var group sync.WaitGroup
	for index, p := range probes {
		target := targets[index%len(targets)]
		group.Go(func() { p.failure = waitUntil(getTimeout(p), func() error { return e.attemptProbe(p, target) }) })
	}
	group.Wait()
}

func (e *environment) attemptProbe(p *probe, target endpoint) error {
	attempt, expected := callWrite(target, writeTimeout, &writeRequest{bucket: p.bucket, key: p.key, isDelete: true}), codeOK
	if attempt.code == codeOK {
		p.isAcknowledged = true
		attempt, expected = callGet(target, writeTimeout, p.bucket, p.key), codeNotFound
	}
	if attempt.code == expected {
		return nil
	}
	if !attempt.code.isRetryable() {
		e.report.addFindings(newFinding(promiseRetryableErrors, "probe of range %d: %v", p.target.Id, attempt))
	}
	return fmt.Errorf("range %d (%s/%q): %v", p.target.Id, p.bucket, p.key, attempt)
}

// checkProgress returns an error unless every range serves writes and reads.
func (e *environment) checkProgress(ranges []*zephyrv1.RangeStatus) (err error) {
	probes := buildProbes(ranges)
	e.runProbes(probes, e.httpEndpoints, func(*probe) time.Duration { return progressTimeout })
	e.report.addCount(groupProbes, "progress", len(probes))
	for _, p := range probes {
		err = errors.Join(err, p.failure)
	}
	return err
}

// outage is a period in which some stores are down.
type outage struct {
	stoppedNames []string
	// before was listed just before the stores stopped, and after just after they returned.
	before, after []*zephyrv1.RangeStatus
}

func (o *outage) hasMajority(r *zephyrv1.RangeStatus) bool {
	running := slices.DeleteFunc(slices.Clone(r.Voters), func(name string) bool { return slices.Contains(o.stoppedNames, name) })
	return len(running) > len(r.Voters)/2
}

// hasController reports whether the system range of cell kept its majority.
func (o *outage) hasController(cell uint32) bool {
	return slices.ContainsFunc(o.before, func(r *zephyrv1.RangeStatus) bool {
		return r.IsSystem && r.Id != rootRangeID && r.Cell == cell && o.hasMajority(r)
	})
}

func isMoving(r *zephyrv1.RangeStatus) bool {
	return len(r.Learners) > 0 || len(r.Voters) != voterCount
}

func hasSameVoters(a, b *zephyrv1.RangeStatus) bool {
	return slices.Equal(slices.Sorted(slices.Values(a.Voters)), slices.Sorted(slices.Values(b.Voters)))
}

// isConclusive reports whether an unexpected result of p cannot be due to a move or merge that
// began just after the ranges were listed.
func (o *outage) isConclusive(p *probe) bool {
	index := slices.IndexFunc(o.after, func(r *zephyrv1.RangeStatus) bool { return r.Id == p.target.Id })
	if index < 0 || isMoving(o.after[index]) || !hasSameVoters(o.after[index], p.target) {
		return false
	}
	// The list does not show a freeze, which changes the generation. Its end needs the controller only
	// if the left neighbour has other stores.
	return p.isAcknowledged || o.hasController(p.target.Cell) || o.after[index].Generation == p.target.Generation ||
		hasColocatedLeftNeighbour(o.before, p.target) && hasColocatedLeftNeighbour(o.after, p.target)
}

func hasColocatedLeftNeighbour(ranges []*zephyrv1.RangeStatus, right *zephyrv1.RangeStatus) bool {
	return slices.ContainsFunc(ranges, func(left *zephyrv1.RangeStatus) bool {
		return slices.Equal(left.EndKey, right.StartKey) && !isMoving(left) && hasSameVoters(left, right)
	})
}

// classifyProbe returns the name under which to count p, and its findings.
func (o *outage) classifyProbe(p *probe) (verdict string, findings []finding) {
	switch hasMajority := o.hasMajority(p.target); {
	case hasMajority && p.failure == nil:
		return fmt.Sprintf("served by cell %d during an outage", p.target.Cell), nil
	case !hasMajority && !p.isAcknowledged:
		return "refused without a majority", nil
	case hasMajority && !o.isConclusive(p):
		return verdictInconclusiveFailure, nil
	case !o.isConclusive(p):
		return verdictInconclusiveWrite, nil
	case hasMajority:
		return "violated", []finding{
			newFinding(promiseContainment, "with %v stopped and the voters %v: %v", o.stoppedNames, p.target.Voters, p.failure),
		}
	default:
		return "violated", []finding{newFinding(promiseMajority, "with %v stopped, range %d with the voters %v acknowledged a write", o.stoppedNames, p.target.Id, p.target.Voters)}
	}
}
