package controller_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/test/simulation"
)

var (
	scatterCellCount  = flag.Int("scatter-cells", 6, "cells of TestScatterProceedsInAllCellsAtOnce")
	scatterRangeCount = flag.Int("scatter-ranges", 120, "ranges of TestScatterProceedsInAllCellsAtOnce")
)

// scatterDriver sends the calls of adminclient.Scatter and of the admin service's Split, which need real time.
type scatterDriver struct {
	*fixture
	freeSlotCount, placedCount int
	// waiting has the spans of boundary indexes that have no slot yet.
	waiting [][2]int
}

func getScatterCell(index int) uint32 { return uint32(1 + index%*scatterCellCount) }

func getScatterKey(index int) []byte {
	return keys.Encode(fmt.Sprintf("account-%07d", index), "photos/2027/")
}

func (d *scatterDriver) scatterSpans(spans ...[2]int) {
	for d.waiting = append(d.waiting, spans...); len(d.waiting) > 0 && d.freeSlotCount > 0; d.waiting = d.waiting[1:] {
		if start, end := d.waiting[0][0], d.waiting[0][1]; start < end {
			middle := (start + end) / 2
			d.freeSlotCount--
			d.split(&zephyrv1.SplitRequest{StartKey: getScatterKey(middle), Cell: getScatterCell(middle)}, func() {
				d.freeSlotCount++
				d.placedCount++
				d.scatterSpans([2]int{start, middle}, [2]int{middle + 1, end})
			})
		}
	}
}

func (d *scatterDriver) split(request *zephyrv1.SplitRequest, done func()) {
	const timeout, retryDelay = 10 * time.Second, 50 * time.Millisecond
	lookup := &wire.ListCells{Key: request.StartKey, BriefForCell: &request.Cell}
	d.caller.Call(&wire.Control{Cell: 1, Body: &wire.Control_ListCells{ListCells: lookup}}, timeout, func(reply *wire.Message) {
		require.Nil(d.t, reply.GetError())
		control := &wire.Control{Cell: reply.GetControlResponse().GetListCells().CellOfKey, Body: &wire.Control_Split{Split: request}}
		d.caller.Call(control, timeout, func(reply *wire.Message) {
			if reply.GetError() == nil {
				done()
				return
			}
			require.Equal(d.t, wire.Code_CODE_RANGE_MISMATCH, reply.GetError().Code, reply.GetError().Message)
			d.client.Process.After(retryDelay, func() { d.split(request, done) })
		})
	})
}

// The simulation charges nothing for CPU, so this shows only that no step of the protocol is serial.
func TestScatterProceedsInAllCellsAtOnce(t *testing.T) {
	const slotsPerCell, maxSlotCount = 16, 1024
	f := newFixture(t, simulation.Options{CellCount: *scatterCellCount, CacheCount: 1})
	f.caller = member.NewCaller(f.client.Process, func(cell uint32) (addresses []string) {
		for _, store := range f.GetNodes(max(cell, 1), simulation.RoleStore) {
			addresses = append(addresses, store.Address)
		}
		return addresses
	})
	f.waitUntil("the root knows all cells", func() bool { return len(f.listCells()) == *scatterCellCount })
	slotCount := min(slotsPerCell**scatterCellCount, maxSlotCount)
	d, startedAt := &scatterDriver{fixture: f, freeSlotCount: slotCount}, f.Now()
	d.scatterSpans([2]int{0, *scatterRangeCount})
	// The first seconds double the calls in flight. After that, each slot must place a range per second.
	timeout := 10*time.Second + time.Duration(*scatterRangeCount/slotCount)*time.Second
	for d.placedCount < *scatterRangeCount {
		require.Less(t, f.Now()-startedAt, timeout)
		f.RunFor(time.Second)
		t.Logf("%v: %d ranges", f.Now()-startedAt, d.placedCount)
	}
	for index := range *scatterRangeCount {
		d := f.Ranges.Find(getScatterKey(index)).GetRange()
		require.Equal(t, getScatterKey(index), d.StartKey)
		require.Equal(t, getScatterCell(index), d.Cell)
	}
}
