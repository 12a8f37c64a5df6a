package apply

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

func TestStoredHistoryEqualsTheTablesAfterEachChange(t *testing.T) {
	s, now := newStore(t), time.Duration(0)
	writeCount := 0
	// The third step turns the listed writes into a span, and the last one extends that span.
	for _, step := range []struct {
		count  int
		offset time.Duration
	}{{3, 0}, {2, 8 * time.Hour}, {dedup.MaxHistoryWrites, time.Second}, {2, 9 * time.Hour}, {5, 2 * time.Second}} {
		writes := make([]*wire.Write, step.count)
		for index := range writes {
			writeCount++
			writes[index] = newRequest(string(formatKey(writeCount)), testTime.Add(step.offset))
		}
		for batch := range slices.Chunk(writes, 1000) {
			s.applyWrites(1, batch...)
		}
		for range 2 {
			now += dedup.MaxRetention
			require.NoError(t, s.ExpireRequests(now, testTime.Add(now)))
		}
		require.NoError(t, s.Flush())
		expected := s.requests.table.GetHistory().Encode()
		s = s.openAfterCrash(t)
		require.Zero(t, s.countBlobs())
		require.Equal(t, expected, s.requests.table.GetHistory().Encode())
		require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, s.LookupRequest(writes[0], testTime.Add(step.offset)).GetCode())
	}
	require.Less(t, len(s.requests.table.GetHistory().Encode()), 100)
}

func TestStoredHorizonRefusesOnlyThePast(t *testing.T) {
	for _, horizon := range []time.Time{testTime.Add(-time.Minute), testTime.Add(8 * time.Hour)} {
		s := newStore(t)
		require.NoError(t, s.commitRecord(encodeLocalKey(kindHorizon), binary.AppendVarint(nil, horizon.UnixMilli())))
		// The first boot converts the horizon, and the second one must not convert it again.
		for _, bootTime := range []time.Time{testTime, testTime.Add(8 * time.Hour)} {
			require.NoError(t, s.Flush())
			s = s.openAfterCrash(t)
			require.NoError(t, s.ExpireRequests(0, bootTime))
			for _, firstSent := range []time.Time{testTime, testTime.Add(8*time.Hour - 40*time.Second), testTime.Add(8 * time.Hour)} {
				require.Nil(t, s.LookupRequest(newRequest("b\x00new", firstSent), firstSent))
			}
			past := testTime.Add(-time.Minute)
			require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, s.LookupRequest(newRequest("b\x00old", past), past).GetCode())
		}
	}
}
