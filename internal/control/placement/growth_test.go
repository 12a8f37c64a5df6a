package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	stepInterval       = 500 * time.Millisecond
	copyBytesPerSecond = 50 * mebibyte
	// measurementNoise is the standard deviation of a reported figure, as a fraction of it.
	measurementNoise = 0.03
)

// timedCell is a cell whose actions take time, whose figures are noisy, and whose ranges consist of
// unequal slices of keys, so that the halves of a range differ.
type timedCell struct {
	*modelCell
	random *rand.Rand
	states map[*Range]*timedRange
}

type timedRange struct {
	keySlices []Load
	// The running operation ends at doneAt, and its cooldown a second later.
	doneAt, steadyAt time.Duration
}

// newTimedCell returns 3 stores with five tenants, whose ratios of reads, writes and bytes differ.
func newTimedCell(seed uint64, rangeCount int) *timedCell {
	c := &timedCell{
		modelCell: newModelCell(1, 3, 1), random: rand.New(rand.NewPCG(seed, 0)),
		states: map[*Range]*timedRange{},
	}
	const slicesPerTenant = 100
	var keySlices []Load
	for _, tenant := range []Load{{Reads: 4000, Writes: 240, SizeBytes: 380}, {Reads: 8000, Writes: 1200, SizeBytes: 170}, {Reads: 3200, Writes: 3400, SizeBytes: 80}, {Reads: 2000, Writes: 760, SizeBytes: 10}, {Reads: 7200, Writes: 1040, SizeBytes: 360}} {
		for range slicesPerTenant {
			weight := math.Exp(c.random.NormFloat64()-0.5) / slicesPerTenant
			keySlices = append(keySlices, Load{Reads: tenant.Reads * weight, Writes: tenant.Writes * weight, SizeBytes: uint64(float64(tenant.SizeBytes*mebibyte) * weight)})
		}
	}
	for part := range slices.Chunk(keySlices, (len(keySlices)+rangeCount-1)/rangeCount) {
		c.states[c.addRange(Load{}, 1, 2, 3)] = &timedRange{keySlices: part}
	}
	return c
}

func (c *timedCell) runFor(duration time.Duration) {
	for end := c.Now + duration; c.Now < end; c.Now += stepInterval {
		for _, r := range c.Ranges {
			c.updateRange(r, c.states[r])
		}
		for _, action := range c.getPlan() {
			c.startAction(action)
		}
	}
}

func (c *timedCell) updateRange(r *Range, state *timedRange) {
	r.Load, r.IsFluctuating = Load{}, c.Now < state.steadyAt
	for _, load := range state.keySlices {
		r.Load = Load{Reads: r.Reads + load.Reads, Writes: r.Writes + load.Writes, SizeBytes: r.SizeBytes + load.SizeBytes}
	}
	addNoise := func(value float64) float64 { return value * (1 + measurementNoise*c.random.NormFloat64()) }
	r.Load = Load{Reads: addNoise(r.Reads), Writes: addNoise(r.Writes), SizeBytes: uint64(addNoise(float64(r.SizeBytes)))}
	if r.Target != nil && c.Now >= state.doneAt {
		r.Placement, r.IsCopying = *r.Target, false
	}
	if c.Now >= state.doneAt+time.Second {
		r.Target, r.IsBusy = nil, false
	}
}

func (c *timedCell) startAction(action Action) {
	r, state := action.Range, c.states[action.Range]
	r.IsBusy, r.Target, r.IsCopying, state.doneAt = true, &action.Target, action.Kind == Move, c.Now
	switch action.Kind {
	case Move:
		state.doneAt += time.Duration(r.SizeBytes) * time.Second / copyBytesPerSecond
	case Split:
		c.halveRange(r, state, action.Reason == ForLoad)
	default:
	}
}

func (c *timedCell) halveRange(r *Range, state *timedRange, isByLoad bool) {
	if len(state.keySlices) == 1 {
		return
	}
	sums := []float64{0}
	for index, load := range state.keySlices {
		weight := float64(load.SizeBytes)
		if isByLoad {
			weight = load.Reads + 2*load.Writes
		}
		sums = append(sums, sums[index]+weight)
	}
	middle, _ := slices.BinarySearch(sums, sums[len(sums)-1]/2)
	middle = min(middle, len(state.keySlices)-1)
	right := c.addRange(Load{}, r.Stores...)
	right.Leader, state.steadyAt = r.Leader, c.Now+5*time.Second
	c.states[right] = &timedRange{keySlices: state.keySlices[middle:], steadyAt: state.steadyAt}
	state.keySlices = state.keySlices[:middle]
}

func TestDoublingEvensOutCoarseRangesAndStops(t *testing.T) {
	lateActionCount, deviationSum := 0, 0.0
	for seed := range uint64(200) {
		c := newTimedCell(seed, 3+int(seed%5))
		c.runFor(30 * time.Second)
		require.LessOrEqual(t, len(c.Ranges), 15, "seed %d", seed)
		c.Stores = newModelCell(1, 6, 1).Stores
		c.runFor(75 * time.Second)
		c.requireNoEmptyStore(t, nearlyEmptyFraction) // Five minutes of these writes would be a third of the data.
		deviationSum += c.getDeviation()
		clear(c.actionCounts)
		c.runFor(time.Minute)
		lateActionCount += c.actionCounts[Move] + c.actionCounts[Split]
	}
	t.Logf("mean deviation %.3f, %d late actions", deviationSum/200, lateActionCount)
	require.Less(t, deviationSum/200, 0.12)
	// A store can come to rest so close to underfilledFraction that the noise of a later report takes it below.
	require.LessOrEqual(t, lateActionCount, 50) // The mean is 32.
}
