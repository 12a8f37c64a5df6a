package splitpolicy

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestScansAtAnyPositionsYieldValidBoundaries(t *testing.T) {
	d := &wire.Descriptor{StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}
	longestKey := "b\x00" + strings.Repeat("k", keys.MaxKeyBytes)
	for name, positions := range map[string][]string{
		"after the longest key":  {longestKey, longestKey + "\x00"},
		"after a common prefix":  {"b\x00\xc2\xbf\x00", "b\x00\xc2\xc0"},
		"forged page tokens":     {"b\x00a\xffa", "b\x00a\xffb"},
		"garbage of all buckets": {keys.UserStart, "b\x01", "b\x02"},
	} {
		var units []loadUnit
		for _, position := range positions {
			units = append(units, loadUnit{firstKey: []byte(position), lastKey: []byte(position), load: partLoad})
		}
		for _, key := range append(chooseSplitKeys(d, units), chooseHalvingKeys(d, units, true)...) {
			require.NoError(t, keys.ValidateBoundary(key), name)
		}
	}
}
