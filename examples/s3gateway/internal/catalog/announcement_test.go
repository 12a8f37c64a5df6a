package catalog

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

func TestEachBatchOfDeletionsFitsIntoASpareFile(t *testing.T) {
	var remaining []*deletionAttempt
	for index := range 1000 {
		remaining = append(remaining, &deletionAttempt{Deletion: Deletion{Key: fmt.Sprint(index, strings.Repeat("<", 1020))}})
	}
	deletionCount := 0
	for len(remaining) > 0 {
		var selected []*deletionAttempt
		var deletions []announcedDeletion
		selected, remaining = splitBatch(remaining)
		for _, attempt := range selected {
			deletions = append(deletions, announcedDeletion{attempt.Key, math.MaxUint64, math.MaxUint64})
		}
		content, err := json.Marshal(deletions)
		require.NoError(t, err)
		require.LessOrEqual(t, len(content), blobstore.MaxAnnouncementBytes)
		deletionCount += len(selected)
	}
	require.Equal(t, 1000, deletionCount)
}
