package cpuset_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/cpuset"
)

func TestParse(t *testing.T) {
	cpus, err := cpuset.Parse("8,0-2,2")
	require.NoError(t, err)
	require.Equal(t, []int{0, 1, 2, 8}, cpus)
	for _, text := range []string{"", "a", "3-1", "-1", "1-", "0-99999"} {
		_, err := cpuset.Parse(text)
		require.Error(t, err, text)
	}
}
