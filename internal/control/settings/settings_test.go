package settings

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestEveryDefaultIsValid(t *testing.T) {
	for _, definition := range All {
		if definition.DefaultText != "" {
			require.NoError(t, definition.check(definition.DefaultText), definition.Name)
		}
	}
}

func TestValidateNamesTheCause(t *testing.T) {
	for _, test := range []struct{ name, value, expected string }{
		{"dead_timeout", "1m", `the setting is "dead_timeout", expected one of replicas, dead-timeout`},
		{"replicas", "4", `replicas is "4", expected 3 or 5`},
		{"dead-timeout", "30", "expected a duration such as 90s or 10m, from 2s"},
		{"dead-timeout", "1s", "from 2s"},
		{"dead-timeout", "", "from 2s"},
		{"merge-delay", "2000000h", "to 8760h"},
		{"max-range-size", "16", "expected at least 1MiB"},
		{"max-range-size", "NaN GiB", "expected a size"},
		{"merge-max-rate", "0", "expected a positive integer"},
		{"no-load-splits", "maybe", "expected true or false"},
		{"split-pin", strings.Repeat("1s", 40), "has 80 bytes, and the limit is 64"},
	} {
		_, err := Validate(&zephyrv1.ChangeSettingRequest{Name: test.name, Value: &test.value})
		require.ErrorContains(t, err, test.expected)
	}
}

func TestValueOverridesTheFallbackUntilItIsReset(t *testing.T) {
	var current *wire.Settings
	require.Equal(t, time.Hour, DeadTimeout.Get(current, time.Hour))
	for _, change := range []*zephyrv1.ChangeSettingRequest{
		{Name: "replicas", Value: new("5")}, {Name: "dead-timeout", Value: new("1m")}, {Name: "dead-timeout", Value: new("2m")},
	} {
		current = Apply(current, change)
	}
	reset := Apply(current, &zephyrv1.ChangeSettingRequest{Name: "dead-timeout"})
	require.Equal(t, 2*time.Minute, DeadTimeout.Get(current, time.Hour))
	require.Equal(t, time.Hour, DeadTimeout.Get(reset, time.Hour))
	require.Equal(t, 5, ReplicaCount.Get(reset, 3))
	require.EqualValues(t, 4, reset.Revision)
}
