package listing

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockListsKeepTheirBytesWhileOthersChange(t *testing.T) {
	const maxBytes = 4 * blocksPerSegment * blockBytes
	store, source := newBlockStore(maxBytes), rand.NewChaCha8([32]byte{})
	random, refusalCount := rand.New(source), 0
	var lists [5]blockList
	var expected [len(lists)][]byte
	for range 2000 {
		index, added := random.IntN(len(lists)), make([]byte, random.IntN(maxBytes/3))
		_, _ = source.Read(added)
		list := &lists[index]
		list.length = random.IntN(list.length + 1)
		if expected[index] = expected[index][:list.length]; store.tryResize(list, list.length+len(added)) {
			store.extendList(list, added)
			expected[index] = append(expected[index], added...)
		} else {
			refusalCount++
		}
		checked := random.IntN(len(lists))
		start := random.IntN(len(expected[checked]) + 1)
		require.Equal(t, string(expected[checked][start:]), string(store.appendBytes(nil, &lists[checked], start, lists[checked].length)))
	}
	require.Positive(t, refusalCount)
}
