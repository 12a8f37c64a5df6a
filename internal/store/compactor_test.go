package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/layout"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func TestCompactionFreesAcknowledgedGarbage(t *testing.T) {
	engine, err := lsm.Open(storage.Options{Zones: layout.Zones, FS: vfs.NewMem(), Directory: "state", IsDeterministic: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	machine, err := apply.New(engine)
	require.NoError(t, err)
	for _, isDelete := range []bool{false, true} {
		var batch storage.Batch
		for version := range uint64(minDeleteCount) {
			batch.Writes = append(batch.Writes, storage.Write{Key: keys.AppendGarbageKey(nil, keys.Encode("bucket", "key"), version), IsDelete: isDelete})
		}
		require.NoError(t, engine.Flush(storage.Urgent)) // The deletes stay in the memtable.
		require.NoError(t, engine.Commit(batch))
	}
	d := &wire.Descriptor{StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}
	estimateSize := func() uint64 {
		byteCount, err := machine.EstimateSize(d)
		require.NoError(t, err)
		return byteCount
	}
	require.Positive(t, estimateSize())
	require.NoError(t, compaction{span: d, maxKeyCount: minDeleteCount}.run(engine, machine))
	require.Zero(t, estimateSize())
}

func TestBusyStoreCompactsOnlyOnAFullDisk(t *testing.T) {
	for _, test := range []struct{ isBusy, isFull, isCompacted bool }{{true, false, false}, {true, true, true}, {false, false, true}} {
		c := &compactor{resources: &resources{}, disk: &diskMonitor{isFull: test.isFull}, isBusy: func() bool { return test.isBusy }, isCompacting: true}
		r := &localReplica{}
		loop, d := simloop.NewWorld(1).StartProcess("store"), &wire.Descriptor{Replicas: []*wire.Replica{{Id: 1, Store: &wire.Member{Id: 1}}}}
		r.Start(&replica.Environment{Clock: loop, Random: loop.Rand(), Peers: downPeers{}}, 1, &wire.RangeState{Range: d}, nil, recovery.VoteConstraint{})
		c.countDeletes(r, minDeleteCount, 0)
		c.tick()
		c.tick()
		require.Equal(t, test.isCompacted, len(c.compactions) > 0, "%+v", test)
	}
}
