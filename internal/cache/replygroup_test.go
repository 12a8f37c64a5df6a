package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type numberedClient struct {
	replier
	number int
}

func TestLastGetOfABatchReleasesTheHeldReplies(t *testing.T) {
	const interval = time.Millisecond
	var groups replyGrouper
	add := func(clientNumber int, kind requestKind, arrivedAt time.Duration) *operation {
		o := &operation{}
		o.client, o.kind, o.arrivedAt = numberedClient{number: clientNumber}, kind, arrivedAt
		groups.add(o)
		return o
	}
	hit, put, miss := add(1, getKind, 1), add(1, putKind, 1), add(1, getKind, 1)
	otherClient, laterBatch := add(2, getKind, 1), add(2, getKind, 2)

	require.Zero(t, groups.remove(otherClient, interval))
	require.Positive(t, groups.remove(hit, interval))
	require.Zero(t, groups.remove(miss, interval), "a get does not wait for a write")
	require.Greater(t, groups.remove(put, interval), interval)
	require.Zero(t, groups.remove(laterBatch, interval))
	require.Zero(t, groups.remove(add(1, putKind, 3), 0), "an unpaced loop holds nothing")
}
