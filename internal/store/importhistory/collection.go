package importhistory

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// collectionInterval is how often a running collector changes the history of a range, at most.
const collectionInterval = time.Minute

// AddCollection returns history after an acknowledgement of garbage at unixNanoseconds, or history itself if it covers that time.
func AddCollection(history *wire.ImportHistory, unixNanoseconds int64) *wire.ImportHistory {
	if unixNanoseconds < history.GetCollectedUntilUnixNanoseconds() {
		return history
	}
	return Merge(history, &wire.ImportHistory{CollectedUntilUnixNanoseconds: unixNanoseconds + int64(collectionInterval)})
}
