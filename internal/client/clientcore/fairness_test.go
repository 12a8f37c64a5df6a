package clientcore

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestWriteOfAQuietAccountPassesThoseThatWaitForCredit(t *testing.T) {
	const valueBytes = 8000
	const putCount = 3000
	f := newFixture(t, Config{})
	metadata := map[string]string{"a": strings.Repeat("x", valueBytes)}
	for index := range putCount {
		f.client.Put(&zephyrv1.PutRequest{Bucket: "videos", Key: fmt.Sprint(index), UserMetadata: metadata}, 0, recordResult[wire.WriteReply](f))
	}
	f.startLargePuts("videos-of-a-quiet-account", 1, 0)
	f.waitForResults(putCount + 1)
	require.Empty(t, f.failures)
	quietIndex := slices.IndexFunc(f.received, func(request receivedRequest) bool { return request.message.GetPut().Bucket != "videos" })
	require.LessOrEqual(t, quietIndex, initialPutCount+1)
}

func TestAccountAtTheLimitOnOutstandingOperationsLeavesSpaceForOthers(t *testing.T) {
	const maxOutstanding = 100
	f := newFixture(t, Config{MaxOutstanding: maxOutstanding})
	// startGets returns how many of the gets are accepted.
	startGets := func(count int, getBucket func(index int) string) int {
		initialCount := f.client.outstandingCount
		for index := range count {
			f.startGet(getBucket(index), index)
		}
		return f.client.outstandingCount - initialCount
	}
	for round := 1; round <= 2; round++ {
		require.Equal(t, maxOutstanding, startGets(2*maxOutstanding, func(int) string { return "heavy" }))
		require.Equal(t, maxOutstanding/4, startGets(maxOutstanding, func(index int) string { return fmt.Sprint("quiet", index) }))
		f.waitForResults(round * 3 * maxOutstanding)
		require.Len(t, f.failures, round*(2*maxOutstanding-maxOutstanding/4))
	}
}
