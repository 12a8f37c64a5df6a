package driver

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

// mixSampler draws operations by weight.
type mixSampler struct {
	operations        []workload.Operation
	cumulativeWeights []float64
}

func newMixSampler(mix workload.Mix) mixSampler {
	var sampler mixSampler
	var total float64
	for _, operation := range workload.Operations {
		if weight := mix[operation]; weight > 0 {
			total += weight
			sampler.operations = append(sampler.operations, operation)
			sampler.cumulativeWeights = append(sampler.cumulativeWeights, total)
		}
	}
	return sampler
}

func (s *mixSampler) sampleOperation(random *rand.Rand) workload.Operation {
	last := len(s.operations) - 1
	point, index := random.Float64()*s.cumulativeWeights[last], 0
	for index < last && point >= s.cumulativeWeights[index] {
		index++
	}
	return s.operations[index]
}

// keyPicker chooses keys within an account by popularity. It is safe for concurrent use.
type keyPicker struct {
	workload.Popularity
	// cursors holds the next key of each account, for the kind "oldest".
	cursors []atomic.Uint32
}

func newKeyPicker(popularity workload.Popularity, space *keyspace.Space) *keyPicker {
	picker := &keyPicker{Popularity: popularity}
	if popularity.Kind == workload.PopularityOldest {
		picker.cursors = make([]atomic.Uint32, space.AccountCount)
	}
	return picker
}

// pickKey returns a key that was preloaded or allocated, and may have been deleted since. now
// counts from the end of the warm-up.
func (p *keyPicker) pickKey(random *rand.Rand, account keyspace.Account, now time.Duration) keyspace.Key {
	count := account.GetKeyCount()
	var epoch uint64
	if p.ShiftInterval > 0 && now > 0 {
		epoch = uint64(now / p.ShiftInterval.ToDuration())
	}
	var number uint32
	switch {
	case p.Kind == workload.PopularityZipf:
		return account.Scatter(keyspace.SampleZipf(random, p.Theta, count), epoch)
	case p.Kind == workload.PopularityOldest:
		return account.GetKey(p.advanceCursor(account, count))
	case p.Kind == workload.PopularityLatest:
		number = count - 1 - keyspace.SampleZipf(random, p.Theta, count)
	case p.Kind == workload.PopularityHotSet && count > p.HotKeyCount:
		if number = random.Uint32N(p.HotKeyCount); random.Float64() >= p.HotShare {
			number = p.HotKeyCount + random.Uint32N(count-p.HotKeyCount)
		}
	default:
		return account.GetKey(random.Uint32N(count))
	}
	if epoch > 0 {
		return account.Scatter(number, epoch)
	}
	return account.GetKey(number)
}

// advanceCursor returns the oldest key that it has not returned yet, or else the newest key.
func (p *keyPicker) advanceCursor(account keyspace.Account, count uint32) uint32 {
	cursor := &p.cursors[account.Index]
	for {
		number := cursor.Load()
		if number >= count {
			return count - 1
		}
		if cursor.CompareAndSwap(number, number+1) {
			return number
		}
	}
}
