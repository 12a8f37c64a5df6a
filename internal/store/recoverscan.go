package store

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const (
	// survivorScanWait is below the timeout of a dry run, which the controller repeats until the scan has ended.
	survivorScanWait       = time.Second
	survivorScanChunkBytes = 256 << 10
)

// survivorScan reads all that a snapshot of a replica would contain. A range that is recovered from a
// replica which cannot send one never gets a majority, and supersedes all intact copies.
type survivorScan struct {
	// isFinal means that the scan has started after the operator's confirmation.
	isFinal  bool
	hasEnded bool
	err      error
	// damagedSpanCount is the engine's at the end of the scan. The result holds until that changes.
	damagedSpanCount int
}

// requireReadable calls done if r can send a snapshot, or fails c: with NOT_FOUND if it cannot, and with
// RESOURCE_EXHAUSTED while that is unknown. With isFinal, the scan for a plan does not count, because it can have any age.
func (m *rangeRecoverer) requireReadable(c call, r *localReplica, isFinal bool, done func()) {
	if scan := r.survivorScan; scan == nil || isFinal && !scan.isFinal ||
		scan.hasEnded && scan.damagedSpanCount != len(m.engine.GetStatus().DamagedSpans) {
		m.startSurvivorScan(r, isFinal)
	}
	scan := r.survivorScan
	m.replicas.changed.Wait(m.loop.Now()+survivorScanWait, func() bool { return scan.hasEnded }, func(hasEnded bool) {
		switch {
		case r.IsStopped():
			c.Fail(wire.Code_CODE_UNAVAILABLE, "the replica of range %d has stopped", r.GetRangeID())
		case !hasEnded:
			c.Fail(wire.Code_CODE_RESOURCE_EXHAUSTED, "the store is still checking the replica's files; repeat the command")
		case scan.err != nil:
			c.Fail(wire.Code_CODE_NOT_FOUND, "%v", scan.err)
		default:
			done()
		}
	})
}

func (m *rangeRecoverer) startSurvivorScan(r *localReplica, isFinal bool) {
	scan, rangeID := &survivorScan{isFinal: isFinal}, r.GetRangeID()
	r.survivorScan = scan
	m.workers.Run(func() error {
		snapshot, err := m.machine.NewSnapshot(rangeID)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		for {
			if chunk, err := snapshot.NextChunk(survivorScanChunkBytes); err != nil || chunk.IsLast {
				return err
			}
		}
	}, func(err error) {
		scan.hasEnded, scan.err, scan.damagedSpanCount = true, err, len(m.engine.GetStatus().DamagedSpans)
		m.replicas.changed.Signal()
	})
}
