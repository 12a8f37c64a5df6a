package promises

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

// forkRandom returns a generator for another goroutine.
func forkRandom(random *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// pickDuration returns a duration below limit, or 0 if limit is not positive.
func pickDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(max(limit, 1))))
}

func shuffleCopy[T any](random *rand.Rand, elements []T) []T {
	shuffled := slices.Clone(elements)
	random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled
}

// sleepFor returns after duration, or when ctx ends.
func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
