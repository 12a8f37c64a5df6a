package client

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestPageThatContinuesAKeyWaitsForTheEarlierOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pipeline pagePipeline
		pages := [][]Change{{{Key: "a", Revision: 1}}, {{Key: "b", Revision: 2}}, {{Key: "b", Revision: 3}}}
		results, startedCount := make(chan error), make(chan struct{}, len(pages))
		go func() {
			for index, page := range pages {
				pipeline.tryStart(page, func() error {
					if startedCount <- struct{}{}; index == 0 {
						return nil
					}
					return <-results
				})
			}
			pipeline.wait(0)
		}()
		synctest.Wait()
		require.Len(t, startedCount, 2)
		results <- ErrUnavailable
		synctest.Wait()
		require.Len(t, startedCount, 2)
		require.Equal(t, pages[1], pipeline.failed)
		require.Equal(t, ErrUnavailable, pipeline.err)
	})
}

func TestLocksOfFreePartsNeverOverlap(t *testing.T) {
	var locks spanLocks
	lockFreeParts := func(start, end string) (spans []Span) {
		for _, lock := range locks.lockFreeParts(Span{start, end}) {
			spans = append(spans, lock.span)
		}
		return spans
	}
	last, first := locks.lockFreeParts(Span{"m", "p"})[0], locks.lockFreeParts(Span{"c", "h"})[0]
	locks.unlockBelow(first, "e")
	require.Equal(t, []Span{{"a", "e"}, {"h", "m"}}, lockFreeParts("a", "n"))
	require.Empty(t, lockFreeParts("b", "p"))
	locks.unlock(last)
	require.Equal(t, []Span{{"m", "z"}}, lockFreeParts("a", "z"))
}
