package scratch

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestObjectSurvivesGarbageCollections(t *testing.T) {
	var pool Pool[int]
	object := pool.Take()
	pool.Put(object)
	runtime.GC()
	runtime.GC()
	require.Same(t, object, pool.Take())
	require.NotSame(t, object, pool.Take())
}

func TestObjectHasOneOwnerAtATime(t *testing.T) {
	var pool Pool[int]
	var goroutines sync.WaitGroup
	for owner := range 3 * slotCount {
		goroutines.Go(func() {
			for range 1000 {
				object := pool.Take()
				*object = owner
				runtime.Gosched()
				assert.Equal(t, owner, *object)
				pool.Put(object)
			}
		})
	}
	goroutines.Wait()
}
