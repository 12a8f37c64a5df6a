package splitpolicy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestBusyBucketsFollowTheLoad(t *testing.T) {
	var tracker Tracker
	runIntervals := func(recordLoad func(index int)) {
		for range 20 {
			for index := range 2000 {
				recordLoad(index)
			}
			tracker.Evaluate(500*time.Millisecond, &wire.Descriptor{}, Environment{})
		}
	}
	runIntervals(func(index int) {
		tracker.RecordWrite(keys.Encode("writer", "key"))
		tracker.RecordRead(keys.Encode(fmt.Sprint("rare", index), "key"), 1, false)
		if index%100 == 0 {
			tracker.RecordRead(keys.Encode("lister", ""), 200, true)
		}
	})
	require.Equal(t, [][]byte{[]byte("lister"), []byte("writer")}, tracker.ListBusyBuckets())

	runIntervals(func(int) { tracker.RecordRead(keys.Encode("reader", "key"), 1, false) })
	require.Equal(t, [][]byte{[]byte("reader")}, tracker.ListBusyBuckets())

	runIntervals(func(int) {})
	require.Empty(t, tracker.ListBusyBuckets())
}
