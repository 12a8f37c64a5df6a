package settings

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/zephyrline/zephyr/internal/base/bytesize"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/splitpolicy"
)

const (
	// MinDeadTimeout is the lowest DeadTimeout. A witness is revoked after half of it, which must span several
	// of the controller's ticks and a node's search for a new controller. Otherwise healthy witnesses are
	// revoked, and so are their replacements.
	MinDeadTimeout = 2 * time.Second
	// minRangeBytes keeps a forgotten unit from splitting every range of the cluster into single keys.
	minRangeBytes = 1 << 20
)

// The settings, in the order in which "zephyr settings list" prints them.
var (
	// ReplicaCount has no default, because the founding stores of each cell give it.
	ReplicaCount = define("replicas", "", parseReplicaCount,
		"replicas of each range, 3 or 5; by default as many as its cell had founding stores")
	DeadTimeout = define("dead-timeout", member.DefaultDeadTimeout.String(), parseDurationFrom(MinDeadTimeout),
		"silence after which a store's replicas are rebuilt; half of it for a witness")
	MaxRangeBytes = define("max-range-size", fmt.Sprint(splitpolicy.DefaultMaxRangeBytes>>30, "GiB"), parseRangeBytes,
		"size on disk at which a range splits")
	DisableLoadSplits = define("no-load-splits", "false", parseBoolean,
		"split ranges only by size and by command")
	MergeDelay = define("merge-delay", "30s", parseDurationFrom(time.Second),
		"how long nearly empty neighbours are cold before they merge; 10 times as long for others")
	MergeMaxRate = define("merge-max-rate", "20", parseRate,
		"most operations per second of a cold range")
	SplitPinDuration = define("split-pin", "1h", parseDurationFrom(time.Second),
		"how long a split by command is exempt from merges")
	SlowRequestTime = define("slow-request", "250ms", parseDurationFrom(time.Millisecond),
		"time in a cache from which a request is logged")
	VerifyInterval = define("verify-interval", "24h", parseDurationFrom(time.Minute),
		"time in which the checksums of every range's replicas are compared once")
	// MaxChangeBacklogBytes has no default, because that depends on each store's disk.
	MaxChangeBacklogBytes = define("max-change-backlog", "", parseRangeBytes,
		"size of the unacknowledged changes in the ranges that a store leads, above which writes with change_label are refused; by default 1/32 of its disk")
)

func parseReplicaCount(text string) (int, error) {
	if text != "3" && text != "5" {
		return 0, errors.New("expected 3 or 5")
	}
	return strconv.Atoi(text)
}

func parseDurationFrom(minimum time.Duration) func(string) (time.Duration, error) {
	// maximum leaves room for the multiples that the controllers compute.
	const maximum = 365 * 24 * time.Hour
	return func(text string) (time.Duration, error) {
		duration, err := time.ParseDuration(text)
		if err != nil || duration < minimum || duration > maximum {
			return 0, fmt.Errorf("expected a duration such as 90s or 10m, from %v to %.0fh", minimum, maximum.Hours())
		}
		return duration, nil
	}
}

func parseRangeBytes(text string) (uint64, error) {
	byteCount, err := bytesize.Parse(text)
	if err == nil && byteCount < minRangeBytes {
		err = fmt.Errorf("expected at least %dMiB", minRangeBytes>>20)
	}
	return uint64(byteCount), err
}

func parseBoolean(text string) (bool, error) {
	value, err := strconv.ParseBool(text)
	if err != nil {
		return false, errors.New("expected true or false")
	}
	return value, nil
}

func parseRate(text string) (float64, error) {
	rate, err := strconv.ParseUint(text, 10, 32)
	if err != nil || rate == 0 {
		return 0, errors.New("expected a positive integer")
	}
	return float64(rate), nil
}
