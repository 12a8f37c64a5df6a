package member

import (
	"cmp"
	"slices"
	"time"
)

const (
	// The delay between rounds of a search grows from minRetryDelay to maxRetryDelay, as
	// 1/retryDelayDivisor of the time spent. A cluster that is starting is thus found quickly,
	// and one that is down is polled cheaply.
	minRetryDelay     = 15 * time.Millisecond
	maxRetryDelay     = 500 * time.Millisecond
	retryDelayDivisor = 10
	// maxAttemptsPerRound bounds a chain of redirects.
	maxAttemptsPerRound = 32
)

// search orders the attempts to find a controller. Each round tries the seeds and every address
// that a redirect names once, redirects first.
type search struct {
	startedAt time.Duration
	queue     []string
	tried     []string // in this round
	// failedAt, which may be nil, moves addresses to the end of each round, the latest failure last.
	failedAt map[string]time.Duration
	// reportedAddress is the controller that a witness has named during this search, a store that reaches it, or "".
	reportedAddress string
}

// advance returns the address to try after a failure, and the delay before the attempt. The
// address is empty if there are no seeds.
func (s *search) advance(now time.Duration, redirects []string, getSeeds func() []string) (address string, delay time.Duration) {
	s.queue = slices.DeleteFunc(slices.Concat(redirects, s.queue), func(address string) bool {
		return slices.Contains(s.tried, address)
	})
	if len(s.queue) == 0 || len(s.tried) >= maxAttemptsPerRound {
		s.queue, s.tried = getSeeds(), nil
		delay = min(maxRetryDelay, minRetryDelay+(now-s.startedAt)/retryDelayDivisor)
	}
	if len(s.queue) > 0 {
		slices.SortStableFunc(s.queue, func(a, b string) int { return cmp.Compare(s.failedAt[a], s.failedAt[b]) })
		address = s.queue[0]
		s.tried = append(s.tried, address)
	}
	return address, delay
}

// appendMissing appends those of additions that are not empty and not in addresses yet.
func appendMissing(addresses []string, additions ...string) []string {
	for _, address := range additions {
		if address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
