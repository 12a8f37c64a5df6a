package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestVersionsOfAKeyMustBeNewestFirst(t *testing.T) {
	parseYears := func(allowsUnorderedTimes bool, yearsOfKeys ...[]int) error {
		var text strings.Builder
		for keyIndex, years := range yearsOfKeys {
			for index, year := range years {
				fmt.Fprintf(&text, `{"bucket":"b","key":"k%d","source_version":"v%d","is_delete_marker":%t,"modified_at":"%d-01-01T00:00:00Z"}`+"\n",
					keyIndex, index, index == 2, year)
			}
		}
		return parseVersions(t.Context(), []Input{{Name: "input", Reader: strings.NewReader(text.String())}}, allowsUnorderedTimes, func([]*wire.Write) error { return nil })
	}
	require.NoError(t, parseYears(false, []int{2022, 2021, 2021}, []int{2025, 2020}))
	require.ErrorContains(t, parseYears(false, []int{2020, 2025}), `input, line 2: key "k0" has a version of 2025-01-01T00:00:00Z after one of 2020-01-01T00:00:00Z`)
	require.ErrorContains(t, parseYears(false, []int{2025, 2020, 2022}), "line 3")
	require.NoError(t, parseYears(true, []int{2025, 2020, 2022}))
}
