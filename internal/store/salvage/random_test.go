package salvage

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

var historySeedCount = flag.Uint64("history-seeds", 60, "the number of random histories")

// addRandomEvent adds a write, an import, a split, a merge or a move, unless that is impossible for the key that it draws.
func (h *history) addRandomEvent(random *rand.Rand) {
	name, number := string(rune('a'+random.IntN(4))), uint64(h.getEnd())
	d := h.findRange(encodeKey(name))
	switch kind := random.IntN(20); {
	case d == nil:
	case kind < 3 && !bytes.Equal(d.StartKey, encodeKey(name)):
		h.splitRange(name)
	case kind < 4 && h.findRange(d.EndKey) != nil:
		h.mergeRanges(name)
	case kind == 4 && len(h.current.ranges) > 2:
		h.removeReplica(name)
	case kind < 9:
		h.markImport(newImportRun(number), importhistory.Open, name)
		h.importRecords(newImportRun(number), name)
	default:
		write := newPut(name, 100+number)
		if random.IntN(2) == 0 {
			write = newDelete(name)
		}
		if write.EnqueuePrevious = random.IntN(2) == 0; random.IntN(3) == 0 {
			write.IfVersion = h.getVersion(name)
			write.IfAbsent = write.IfVersion == 0 && !write.IsDelete
		}
		h.addWrites(write)
	}
}

func TestOlderDamagedDisksChangeNoObjectOfAnIntactOne(t *testing.T) {
	kindSets := []string{"a", "d", "ad", "at", "dt", "adt", "ao", "do", "ado", "adto"}
	for seed := range *historySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h, random := newHistory(t), rand.New(rand.NewPCG(seed, 0))
			for range 30 {
				h.addRandomEvent(random)
			}
			newLayout := func(logEnd int, kinds string) diskLayout {
				stateEnd := random.IntN(logEnd + 1)
				return diskLayout{random.IntN(stateEnd + 1), stateEnd, logEnd, kinds}
			}
			intact := newLayout(h.getEnd(), "")
			expected := h.salvageDisks(intact)
			for _, kinds := range kindSets {
				older := newLayout(random.IntN(h.getEnd()+1), kinds)
				all := []diskLayout{intact, older, newLayout(random.IntN(h.getEnd()+1), kindSets[random.IntN(len(kindSets))])}
				random.Shuffle(len(all), func(a, b int) { all[a], all[b] = all[b], all[a] })
				for _, layouts := range [][]diskLayout{{intact, older}, {older, intact}, all} {
					require.Subset(t, h.salvageDisks(layouts...), expected, "%+v", layouts)
				}
			}
		})
	}
}
