package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestReplicasLeaveAStoreAtItsDiskReserveAndDoNotReturn(t *testing.T) {
	f, stores := newFixtureWithStores(t, 4)
	f.split(1, 7)
	f.RunFor(10 * time.Second)
	full, availableBytes := stores[0], uint64(60<<20)
	require.Greater(t, f.countRanges(full.GetID()), 2)
	f.Filter = func(packet *simloop.Packet) bool {
		if report := packet.Message.GetControl().GetHeartbeat().GetStore(); report != nil {
			report.DiskCapacityBytes, report.DiskAvailableBytes, report.DiskReserveBytes = 800<<20, 700<<20, 100<<20
			if packet.From == full.Address {
				report.DiskAvailableBytes, report.IsDiskFull = availableBytes, availableBytes < report.DiskReserveBytes
			}
		}
		return true
	}
	f.waitUntil("the moves", func() bool { return f.countRanges(full.GetID()) == 0 })
	availableBytes = 101 << 20
	f.RunFor(20 * time.Second)
	require.Zero(t, f.countRanges(full.GetID()))
}

func TestStatusNamesAStoreWithAFullDisk(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	full := f.GetNodes(1, simulation.RoleStore)[2]
	f.Filter = func(packet *simloop.Packet) bool {
		if report := packet.Message.GetControl().GetHeartbeat().GetStore(); report != nil {
			report.IsDiskFull = packet.From == full.Address
		}
		return true
	}
	f.RunFor(2 * time.Second)
	faults := f.getStatus(1).StoreFaults
	require.Len(t, faults, 1)
	require.Contains(t, faults[0], full.Name+" is full")

	f.Filter = nil
	f.RunFor(2 * time.Second)
	require.Empty(t, f.getStatus(1).StoreFaults)
}
