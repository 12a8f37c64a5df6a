package importhistory

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

func TestEachRangeOfACopyListsItsRecord(t *testing.T) {
	run, splitKey := NewRun([]byte(CopyInputPrefix+"clips"), nil), keys.Encode("preview", "m")
	history := &wire.ImportHistory{Spans: []*wire.LoadedSpan{NewSpan(run, Loaded, GetBucketSpan(splitKey))}}
	for _, span := range []storage.Span{{Start: []byte(keys.UserStart), End: splitKey}, {Start: splitKey, End: []byte(keys.UserEnd)}} {
		copies := ListCopies(Restrict(history, []storage.Span{span}), span)
		require.Len(t, copies, 1)
		require.Equal(t, []string{"preview", "clips"}, []string{copies[0].Bucket, copies[0].OtherBucket})
	}
	require.Empty(t, ListCopies(history, GetCopySpan("clips")))
}
