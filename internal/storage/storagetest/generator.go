package storagetest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// generator draws keys, values and batches from a seed. No key is a marker.
type generator struct {
	*rand.Rand
	// keys is sorted and has no duplicates.
	keys [][]byte
}

func newGenerator(seed uint64) *generator { return &generator{Rand: rand.New(rand.NewPCG(seed, 0))} }

// drawKeys fixes the keys of all later draws: local, system and user keys of every shape.
func (g *generator) drawKeys(count int) {
	for index := range count {
		var key []byte
		switch g.IntN(10) {
		case 0:
			key = fmt.Appendf(nil, "%cq%s", g.IntN(2), g.drawBytes(8))
		case 1:
			key = append([]byte("binary\x00"), g.drawBytes(g.IntN(20))...)
		case 2:
			key = fmt.Appendf(nil, "long\x00%s%d", bytes.Repeat([]byte("directory/"), g.IntN(120)), index)
		case 3: // Some keys are prefixes of their successors.
			key = append([]byte("nested\x00"), bytes.Repeat([]byte{byte(0xff * g.IntN(2))}, g.IntN(12))...)
		default:
			key = fmt.Appendf(nil, "tenant-%d\x00media/%02d/%016x.jpg", g.IntN(5), g.IntN(8), g.Uint64())
		}
		g.keys = append(g.keys, key)
	}
	slices.SortFunc(g.keys, bytes.Compare)
	g.keys = slices.CompactFunc(g.keys, bytes.Equal)
}

func (g *generator) drawBytes(count int) []byte {
	data := make([]byte, count)
	for index := range data {
		data[index] = byte(g.Uint32())
	}
	return data
}

func (g *generator) drawKey() []byte { return g.keys[g.IntN(len(g.keys))] }

// drawValue mostly returns an encoded object. Some values are empty, and some exceed a page or a
// small memtable.
func (g *generator) drawValue() []byte {
	switch choice := g.IntN(1000); {
	case choice < 50:
		return nil
	case choice < 250:
		return g.drawBytes(g.IntN(100))
	case choice < 260:
		return g.drawBytes(g.IntN(10 << 10))
	case choice < 261:
		return g.drawBytes(100 << 10)
	default:
		body := protowire.AppendBytes(protowire.AppendTag(nil, 5, protowire.BytesType), fmt.Appendf(nil, "volume-%d/%x", g.IntN(9), g.drawBytes(16)))
		return keys.AppendValue(nil, 1+g.Uint64N(1<<20), 1.8e18+g.Int64N(1e15), body)
	}
}

// drawSpan returns a span that is not empty. Its bounds may be keys or lie between keys.
func (g *generator) drawSpan() storage.Span {
	first := g.IntN(len(g.keys) - 1)
	last := min(first+1+g.IntN(1+len(g.keys)>>g.IntN(6)), len(g.keys)-1)
	span := storage.Span{Start: g.keys[first], End: g.keys[last]}
	if g.IntN(3) == 0 {
		span.End = slices.Concat(span.End, []byte{0})
		span.Start = slices.Concat(span.Start, []byte{0})
	}
	return span
}

// drawBatch may write a key twice, and into a span that it deletes.
func (g *generator) drawBatch() (batch storage.Batch) {
	for g.IntN(15) == 0 {
		batch.DeletedSpans = append(batch.DeletedSpans, g.drawSpan())
	}
	deletePercent, first, isRun := []int{0, 20, 90}[g.IntN(3)], g.IntN(len(g.keys)), g.IntN(3) == 0
	for index := range g.IntN(1 << g.IntN(9)) {
		key := g.drawKey()
		if isRun {
			key = g.keys[(first+index)%len(g.keys)]
		}
		if g.IntN(100) < deletePercent {
			batch.Delete(key)
		} else {
			batch.Set(key, g.drawValue())
		}
	}
	return batch
}

// drawRecords returns writes of distinct keys of span, in order.
func (g *generator) drawRecords(span storage.Span) (writes []storage.Write) {
	keptPercent := 50 * g.IntN(3)
	for _, key := range g.keys {
		if span.Contains(key) && g.IntN(100) < keptPercent {
			writes = append(writes, storage.Write{Key: key, Value: g.drawValue()})
		}
	}
	return writes
}
