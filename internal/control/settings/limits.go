package settings

import (
	"fmt"
	"slices"
	"strings"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// MaxLimitCount bounds the accounts with a limit, because every node receives and stores them all.
const MaxLimitCount = 1000

// ValidateLimit returns an error unless limit names a valid account.
func ValidateLimit(limit *zephyrv1.AccountLimit) error {
	if length := len(limit.GetAccount()); length == 0 || length > keys.MaxAccountBytes {
		return fmt.Errorf("the account has %d bytes, expected 1 to %d", length, keys.MaxAccountBytes)
	}
	return nil
}

// ApplyLimit returns the next revision of current, which may be nil, in which a valid limit replaces that of its
// account. A limit without a rate removes it. If nothing changes, the result is current.
func ApplyLimit(current *wire.Settings, limit *zephyrv1.AccountLimit) (*wire.Settings, error) {
	index, isSet := slices.BinarySearchFunc(current.GetLimits(), limit.Account, func(other *zephyrv1.AccountLimit, account string) int {
		return strings.Compare(other.Account, account)
	})
	hasRate := limit.ReadsPerSecond != nil || limit.WritesPerSecond != nil
	switch {
	case !isSet && !hasRate, isSet && current.Limits[index].EqualVT(limit):
		return current, nil
	case !isSet && len(current.GetLimits()) >= MaxLimitCount:
		return nil, fmt.Errorf("%d accounts have a limit, which is the maximum", len(current.Limits))
	}
	next := newRevision(current)
	if isSet {
		next.Limits = slices.Delete(next.Limits, index, index+1)
	}
	if hasRate {
		next.Limits = slices.Insert(next.Limits, index, limit.CloneVT())
	}
	return next, nil
}
