package apply

import wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"

// maxArenaResultCount bounds the memory that a ResultArena keeps.
const maxArenaResultCount = 2048

// ResultArena is reusable memory for Outcome.Results. The zero value is empty.
type ResultArena struct {
	// results has the ones in use. The rest of its capacity has empty ones.
	results []*wire.WriteResult
}

// take returns count empty results. A nil arena allocates them.
func (a *ResultArena) take(count int) []*wire.WriteResult {
	if a == nil {
		a = &ResultArena{}
	}
	start := len(a.results)
	if start+count > cap(a.results) {
		values := make([]wire.WriteResult, max(count, min(2*cap(a.results), maxArenaResultCount)))
		a.results, start = make([]*wire.WriteResult, len(values)), 0 // The results in use keep the old memory.
		for index := range values {
			a.results[index] = &values[index]
		}
	}
	a.results = a.results[:start+count]
	return a.results[start : start+count : start+count]
}

// Reset ends the use of all results.
func (a *ResultArena) Reset() {
	for _, result := range a.results {
		*result = wire.WriteResult{}
	}
	if a.results = a.results[:0]; cap(a.results) > maxArenaResultCount {
		a.results = nil
	}
}
