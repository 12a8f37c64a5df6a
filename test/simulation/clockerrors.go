package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

const (
	// One seed in clockErrorSeedInterval ends with a clock error, which takes minutes of virtual time.
	clockErrorSeedInterval = 20
	replayCount            = 10
)

// clockError sets some clocks wrong across the expiry of request records, and then corrects them.
type clockError struct {
	*Cluster
	workload *workload
	offset   time.Duration
	// nodes and clients have the wrong clocks.
	nodes   []*Node
	clients []*Client
}

// runClockError requires that writes succeed within the retry window of the correction, and again
// when the clocks reach the dates of the wrong ones. The history must show no second application.
func runClockError(c *Cluster) error {
	random := c.Rand()
	e := &clockError{Cluster: c, workload: newWorkload(c)}
	// A LIST also returns the keys of an earlier workload.
	for index := len(e.workload.keys); index < maxKeyCount; index++ {
		e.workload.keys = append(e.workload.keys, fmt.Sprint("key", index))
	}
	e.workload.thinkTime.Max, e.workload.burstPercent, e.workload.writePercent = 3*time.Second, 0, 80
	e.offset = pick(random, 20*time.Second, 50*time.Second, 3*time.Minute, 8*time.Hour)
	e.offset = pick(random, e.offset, e.offset, -e.offset)
	e.nodes = pick(random, c.Nodes, c.Nodes, c.GetNodes(0, RoleStore), sample(random, c.Nodes, len(c.Nodes)/2), nil)
	e.clients = pick(random, e.workload.clients, e.workload.clients, e.workload.clients[:1])
	duration := pick(random, time.Second, 45*time.Second)
	c.logger.Info("fault: clock error", "offset", e.offset, "duration", duration, "node_count", len(e.nodes), "client_count", len(e.clients))

	c.RunFor(2 * time.Second)
	jumpClocks(e.nodes, e.clients, e.offset)
	c.RunFor(duration)
	jumpClocks(e.nodes, e.clients, -e.offset)
	correctedAt := c.Now()
	if isChosen(random, 50) {
		e.restartStores()
	}
	if err := e.workload.stopAndCheckProgress(); err != nil {
		return err
	}
	if elapsed := c.Now() - correctedAt; elapsed > dedup.Window {
		return fmt.Errorf("writes succeeded only %v after the clocks were corrected", elapsed)
	}
	c.RunFor(dedup.MinRetention + 3*time.Second)
	if err := e.replaceStore(); err != nil {
		return err
	}
	return e.replayWrites()
}

func jumpClocks(nodes []*Node, clients []*Client, offset time.Duration) {
	for _, node := range nodes {
		if !slices.Contains(nodes, node.host) { // The two have one clock.
			node.Process.JumpWallClock(offset)
		}
	}
	for _, client := range clients {
		client.Process.JumpWallClock(offset)
	}
}

func (e *clockError) restartStores() {
	for _, node := range e.GetNodes(0, RoleStore) {
		pick(e.Rand(), node.Kill, node.CutPower)()
		node.Start()
	}
}

// replaceStore makes one store learn of the expired writes from snapshots alone.
func (e *clockError) replaceStore() error {
	if err := e.WaitUntilConsistent(); err != nil {
		return err
	}
	if node := pick(e.Rand(), e.GetNodes(0, RoleStore)...); e.losses.checkLossBudget() {
		e.losses.recordLoss(node.GetID())
		node.Wipe()
		node.Start()
	}
	return e.WaitUntilConsistent()
}

// replayWrites sets all clocks to the first-sent times of earlier writes, and sends these again. A
// time in the future is one that correct clocks reach, so new writes must succeed then.
func (e *clockError) replayWrites() error {
	writes, clients := e.workload.writes, e.workload.clients
	for _, write := range sample(e.Rand(), writes, min(len(writes), replayCount)) {
		client := pick(e.Rand(), clients...)
		offset := write.getFirstSentAt().Sub(client.Process.WallTime())
		jumpClocks(e.Nodes, clients, offset)
		isDone := false
		client.AttemptWrite(write, func(*wire.Error) { isDone = true })
		e.RunUntil(func() bool { return isDone }, recoveryTimeout)
		if offset > 0 {
			fresh := client.NewWrite(Operation{Key: write.Key, Value: e.History.NewValue()})
			if err := client.waitForSuccess("a Put at the date of the wrong clock", func(done func(*wire.Error)) { client.AttemptWrite(fresh, done) }); err != nil {
				return err
			}
		}
		jumpClocks(e.Nodes, clients, -offset)
	}
	return e.Err()
}

func (w *Write) getFirstSentAt() time.Time {
	return cmp.Or(w.request.GetPut().GetFirstSentAt(), w.request.GetDelete().GetFirstSentAt()).AsTime()
}
