package dedup

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// clockedTable is a table under steady load, with a wall clock that can be wrong.
type clockedTable struct {
	testTable
	t                *testing.T
	now, clockOffset time.Duration
	// firstSentTimes has the first-sent time of each applied write, by its number.
	firstSentTimes []time.Time
}

func (c *clockedTable) getWallTime() time.Time { return startTime.Add(c.now + c.clockOffset) }

// applyWrites applies one batch with a write for each of firstSentTimes.
func (c *clockedTable) applyWrites(firstSentTimes ...time.Time) {
	var builder SectionBuilder
	for _, firstSent := range firstSentTimes {
		builder.Add(newWrite(uint64(len(c.firstSentTimes)), firstSent), newResult(2))
		c.firstSentTimes = append(c.firstSentTimes, firstSent)
	}
	require.NoError(c.t, c.Insert(builder.Finish(nil)))
}

func (c *clockedTable) advanceOneSecond() {
	c.now += time.Second
	c.expire(c.t, c.now, c.getWallTime())
}

// runLoad requires that each new write is admitted.
func (c *clockedTable) runLoad(duration time.Duration, writesPerSecond int) {
	for range duration / time.Second {
		wallTime := c.getWallTime()
		require.Nil(c.t, c.Lookup(newWrite(uint64(len(c.firstSentTimes)), wallTime), wallTime), "at %v", c.now)
		c.applyWrites(slices.Repeat([]time.Time{wallTime}, writesPerSecond)...)
		c.advanceOneSecond()
	}
}

// requireNoSecondApplication retries each write with a clock that puts it inside the window.
func (c *clockedTable) requireNoSecondApplication() {
	for number, firstSent := range c.firstSentTimes {
		if c.Lookup(newWrite(uint64(number), firstSent), firstSent) == nil {
			c.t.Fatalf("write %d, first sent at %v, was admitted again", number, firstSent.Sub(startTime))
		}
	}
}

// newLoadedTable returns a table whose history is one span.
func newLoadedTable(t *testing.T) *clockedTable {
	c := &clockedTable{t: t}
	c.runLoad(2*time.Minute, 1000)
	require.Len(t, c.GetHistory().spans, 1)
	require.Empty(t, c.GetHistory().writes)
	return c
}

func TestClockThatWasAheadRefusesNoLaterWrite(t *testing.T) {
	for _, offset := range []time.Duration{20 * time.Second, 45 * time.Second, 5 * time.Minute} {
		for _, duration := range []time.Duration{time.Second, 100 * time.Second} {
			c := newLoadedTable(t)
			c.clockOffset = offset
			c.runLoad(duration, 100)
			c.clockOffset = 0
			c.runLoad(offset+2*time.Minute, 10) // passes the dates of the wrong clock
			c.requireNoSecondApplication()
		}
	}
}

func TestFutureWriteInABatchPinsNoMemoryAndRefusesNoOther(t *testing.T) {
	const writesPerSecond = 10
	c := newLoadedTable(t)
	c.applyWrites(c.getWallTime(), c.getWallTime().Add(5*time.Minute), c.getWallTime())
	c.runLoad(MinRetention+time.Second, writesPerSecond)
	liveBytes, _ := c.GetSizes()
	require.EqualValues(t, MinRetention/time.Second*writesPerSecond*RecordBytes, liveBytes)
	require.Len(t, c.GetHistory().writes, 1)
	c.runLoad(6*time.Minute, writesPerSecond)
	require.Empty(t, c.GetHistory().writes)
	c.requireNoSecondApplication()
}

func TestSpanNeverGrowsIntoTheFutureInSteps(t *testing.T) {
	c := newLoadedTable(t)
	for step := range 10 {
		c.applyWrites(c.getWallTime().Add(time.Duration(step) * 25 * time.Second))
		c.advanceOneSecond()
	}
	c.runLoad(5*time.Minute, 1)
	c.requireNoSecondApplication()
}

func TestExcessOfFutureWritesRefusesOnlyTheirOwnDates(t *testing.T) {
	c := newLoadedTable(t)
	c.clockOffset = 8 * time.Hour
	c.runLoad(2*time.Minute, 1000)
	c.clockOffset = 0
	c.runLoad(3*time.Minute, 1000)
	require.Len(t, c.GetHistory().spans, 3)
	require.LessOrEqual(t, len(c.GetHistory().writes), MaxHistoryWrites)
	c.requireNoSecondApplication()
}

// The history keeps only the dates of the writes beyond MaxHistoryWrites, and refuses new writes with those dates.
func TestExcessOfFutureWritesRefusesNewOnesAtTheirDates(t *testing.T) {
	const offset = 8 * time.Hour
	c := newLoadedTable(t)
	c.clockOffset = offset
	firstDate := c.getWallTime()
	c.runLoad(2*time.Minute, 1000)
	c.clockOffset = 0
	c.runLoad(3*time.Minute, 1000)
	require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, c.Lookup(newWrite(uint64(len(c.firstSentTimes)), firstDate), firstDate).GetCode())
}

func TestNoWriteIsAdmittedTwiceUnderRandomClocks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawOffset := func() time.Duration {
		limit := []time.Duration{time.Second, 2 * time.Minute, 100_000 * time.Hour}[random.IntN(3)]
		return time.Duration(random.Int64N(int64(2*limit))) - limit
	}
	c := &clockedTable{t: t}
	for range 100 {
		firstSentTimes := make([]time.Time, 2000)
		for index := range firstSentTimes {
			firstSentTimes[index] = c.getWallTime().Add(drawOffset())
		}
		c.applyWrites(firstSentTimes...)
		c.clockOffset = drawOffset()
		c.advanceOneSecond()
	}
	require.LessOrEqual(t, len(c.GetHistory().spans), maxHistorySpans)
	require.LessOrEqual(t, len(c.GetHistory().writes), MaxHistoryWrites)
	c.requireNoSecondApplication()
}

func TestSpanCoversTheEarlierWritesOfASection(t *testing.T) {
	c := &clockedTable{t: t}
	c.MergeHistory(NewHistoryAt(startTime.UnixMilli()))
	earliest := startTime.Add(-2 * Window)
	require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, c.Lookup(newWrite(1, earliest), earliest).GetCode())
	require.Nil(t, c.Lookup(newWrite(1, earliest.Add(-time.Millisecond)), earliest))
}

// FuzzHistory checks that whatever DecodeHistory accepts can be encoded and decoded again.
func FuzzHistory(f *testing.F) {
	f.Add(History{spans: []timeSpan{{1, 2}}, writes: []expiredWrite{{3, 4}}}.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if history, err := DecodeHistory(encoded); err == nil {
			_, err = DecodeHistory(history.Encode())
			require.NoError(t, err)
		}
	})
}
