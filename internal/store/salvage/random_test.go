package salvage

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

var historySeedCount = flag.Uint64("history-seeds", 60, "the number of random histories")

var randomKeys = []string{"a", "b", "c", "d"}

// addRandomEvent adds a write, an import, a split, a merge or a move, unless that is impossible for the key that it draws.
func (h *history) addRandomEvent(random *rand.Rand) {
	name, number := randomKeys[random.IntN(len(randomKeys))], uint64(h.getEnd())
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

// listRemovedKeys returns the keys whose range has left the store before the event with index end.
func (h *history) listRemovedKeys(end int) map[string]bool {
	prefix, isRemoved := newHistory(h.t), map[string]bool{}
	for _, event := range h.events[:end] {
		prefix.current.applyEvent(h.t, event)
	}
	for _, name := range randomKeys {
		isRemoved[name] = prefix.findRange(encodeKey(name)) == nil
	}
	return isRemoved
}

func TestOlderDamagedDisksChangeNoObjectOfAnIntactOne(t *testing.T) {
	kindSets := []string{"a", "d", "ad", "at", "dt", "adt", "ao", "do", "ado", "adto"}
	for seed := range *historySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runWithEachLogFormat(t, func(t *testing.T, h *history) {
				random := rand.New(rand.NewPCG(seed, 0))
				h.maxUnappliedCount = seed % 3
				for range 30 {
					h.addRandomEvent(random)
				}
				newLayout := func(logEnd int, kinds string) diskLayout {
					stateEnd := random.IntN(logEnd + 1)
					return diskLayout{random.IntN(stateEnd + 1), stateEnd, logEnd, kinds}
				}
				intact := newLayout(h.getEnd(), "")
				expected, isOnlyOnOlderDisks := h.salvageDisks(intact), h.listRemovedKeys(intact.stateEnd)
				for _, kinds := range kindSets {
					older := newLayout(random.IntN(h.getEnd()+1), kinds)
					all := []diskLayout{intact, older, newLayout(random.IntN(h.getEnd()+1), kindSets[random.IntN(len(kindSets))])}
					random.Shuffle(len(all), func(a, b int) { all[a], all[b] = all[b], all[a] })
					for _, layouts := range [][]diskLayout{{intact, older}, {older, intact}, all} {
						sizes := h.salvageDisks(layouts...)
						maps.DeleteFunc(sizes, func(name string, _ uint64) bool { return isOnlyOnOlderDisks[name] })
						require.Equal(t, expected, sizes, "%+v", layouts)
					}
				}
			})
		})
	}
}
