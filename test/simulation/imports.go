package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const (
	// One seed in importSeedInterval has an importWorkload.
	importSeedInterval = 7
	importBucket       = "imported"
	importKeyCount     = 1500
	// minRandomUploadBytes is above the size of the smallest set.
	minRandomUploadBytes = 512
)

// importWorkload loads random, overlapping sets of keys during the faults, one set after another. They
// share a range with the clients' last key, until the workload's own splits separate them.
type importWorkload struct {
	*Importer
	// bodies has, by key number, the body from the first set with that key.
	bodies    [importKeyCount][]byte
	setCount  uint64
	isStopped bool
	faults    *injector
}

func formatImportedKey(number int) []byte {
	return keys.Encode(importBucket, fmt.Sprintf("%04d", number))
}

// startImports returns nil if the cluster has no importer.
func startImports(faults *injector) *importWorkload {
	c := faults.Cluster
	if c.importer == nil {
		return nil
	}
	w := &importWorkload{Importer: c.importer, faults: faults}
	w.Start(func(ctx context.Context) (err error) {
		for !w.isStopped && err == nil {
			w.Sleep(c.Draw(simloop.Interval{Max: 100 * time.Millisecond}))
			err = w.loadRandomKeys(ctx)
		}
		return err
	})
	return w
}

func (w *importWorkload) loadRandomKeys(ctx context.Context) error {
	c, random := w.cluster, w.process.Rand()
	first := random.IntN(importKeyCount)
	bodies := make([][]byte, min(pick(random, 2, 8, 8, 8, 8, 8, 8, 8, 8, 30, 100), importKeyCount-first))
	for index := range bodies {
		location := make([]byte, max(100, 10*len(bodies))) // The largest set has several chunks.
		for offset := range location {
			location[offset] = byte(random.Uint32())
		}
		if bodies[index] = keys.AppendBody(nil, &zephyrv1.PutRequest{Location: location}); w.bodies[first+index] == nil {
			w.bodies[first+index] = bodies[index]
		}
	}
	if splitKey := formatImportedKey(first + len(bodies)/2); isChosen(random, 10) && c.Ranges.Find(splitKey) != nil {
		c.Operator.Split(c.Ranges.Find(splitKey), [][]byte{splitKey}, func(*wire.Message) {})
	}
	if isChosen(random, 10) {
		w.scheduleRestart(formatImportedKey(first))
	}
	c.logger.Info("import", "first", first, "count", len(bodies))
	w.setCount++
	run := &wire.ImportRun{InputId: fmt.Append(nil, w.setCount), Sequence: w.setCount}
	return w.Loader.Load(ctx, importer.Stream{Run: run, Source: func(_ []byte, visit func(key, value []byte) error) (err error) {
		for index := 0; index < len(bodies) && err == nil; index++ {
			err = visit(formatImportedKey(first+index), keys.AppendValue(nil, 1, 0, bodies[index]))
		}
		return err
	}})
}

// scheduleRestart starts a range at key, and restarts the running stores at about the time of its first
// import entry. They then have staged files for a range that only their slow replay creates.
func (w *importWorkload) scheduleRestart(key []byte) {
	c := w.cluster
	if route := c.Ranges.Find(key); route != nil {
		c.Operator.Split(route, [][]byte{key}, func(*wire.Message) {})
		w.Sleep(100 * time.Millisecond)
	}
	w.onImportFiles = func() {
		w.onImportFiles = nil
		c.After(c.Draw(simloop.Interval{Max: pick(c.Rand(), 3*time.Millisecond, 10*time.Millisecond)}), func() {
			c.logger.Info("fault: restart the stores during an import")
			for _, store := range c.GetNodes(0, RoleStore) {
				if store.IsRunning() && !store.Process.IsPaused() && !w.faults.isStopped {
					store.Kill()
					store.Start()
					process := store.Process
					process.SetWorkDelay(simloop.Interval{Max: 100 * time.Millisecond})
					w.faults.scheduleRepairAfter(300*time.Millisecond, func() { process.SetWorkDelay(simloop.DefaultWorkDelay) })
				}
			}
		})
	}
}

// stopAndCheck waits for the current set, and compares the leaders' records with the loaded ones.
func (w *importWorkload) stopAndCheck() error {
	if w == nil {
		return nil
	}
	if w.isStopped = true; !w.cluster.RunUntil(func() bool { return !w.IsRunning }, recoveryTimeout) || w.Err != nil {
		return errors.Join(errors.New("the import did not succeed"), w.Err)
	}
	stored := map[string][]byte{}
	for key := formatImportedKey(0); string(key) != keys.UserEnd; {
		if err := w.cluster.WaitUntil("the imported records", func() error { return w.readRecords(&key, stored) }); err != nil {
			return err
		}
	}
	for number, body := range w.bodies {
		if value := stored[string(formatImportedKey(number))]; (value == nil) != (body == nil) || !bytes.HasSuffix(value, body) {
			return fmt.Errorf("the imported key %d has the value %.20x, expected the body %.20x", number, value, body)
		}
	}
	return nil
}

// readRecords adds some records from *start on to stored, and advances *start.
func (w *importWorkload) readRecords(start *[]byte, stored map[string][]byte) error {
	c, route := w.cluster, w.cluster.Ranges.Find(*start)
	if route == nil {
		return fmt.Errorf("no range has %s", keys.Format(*start))
	}
	prepare := &wire.PrepareImport{Key: *start, ReadBounds: [][]byte{*start, []byte(keys.UserEnd)}}
	reply := c.Call(func(done func(*wire.Message)) {
		c.Operator.callLeader(route, &wire.StoreRequest{Operation: &wire.StoreRequest_PrepareImport{PrepareImport: prepare}}, done)
	})
	if reply.GetImportTarget() == nil {
		return errors.New(reply.GetError().GetMessage())
	}
	*start = reply.GetImportTarget().ReadEnd
	return apply.VisitImportedRecords(reply.GetImportTarget().ReadRecords, func(key, value []byte) { stored[string(key)] = value })
}
