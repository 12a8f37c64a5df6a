package raftlog

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

// The power fails during the write after each frame, and destroys the first block of that write.
func TestLossOfTheBlockInFlightSparesPaddedFrames(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	log, _ := openLog(t, fs)
	writeBatch(t, log, false, func(b *Batch) { b.Reset(testGroup, routing.InitialPosition) })
	entryCount := 0
	for range 100 {
		addedCount := 1 + random.IntN(3)
		position := writeBatch(t, log, false, func(b *Batch) {
			b.Append(testGroup, newEntries(2, uint64(2+entryCount), addedCount))
			b.EndsBlock = true
		})
		entryCount += addedCount
		switch random.IntN(4) {
		case 0:
			writeBatch(t, log, false, func(b *Batch) { b.SetRangeIDEpoch(1) })
		case 1:
			require.NoError(t, log.Close())
			log, _ = openLog(t, fs)
			var err error
			position, err = log.BeginEpoch(time.Unix(1, 0))
			require.NoError(t, err)
		}
		image := fs.CrashClone(vfs.CrashCloneCfg{})
		modifyFile(t, image, listFiles(t, image, ".v1")[0], func(content []byte) []byte {
			clear(content[log.writer.bufferOffset:min(log.writer.bufferOffset+blockBytes, int64(len(content)))])
			return content
		})
		recovered, groups := openLog(t, image)
		require.True(t, recovered.HasReached(position))
		require.Equal(t, newEntries(2, 2, entryCount), groups[testGroup].Entries)
	}
}
