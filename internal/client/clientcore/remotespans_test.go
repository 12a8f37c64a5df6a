package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestRemoteSpansFollowSplitsAndExpire(t *testing.T) {
	var spans remoteSpans
	first, second := &cacheConn{}, &cacheConn{inFlightCount: 1}
	add := func(start, end string, cache *cacheConn, now time.Duration) {
		spans.add(&wire.Span{StartKey: []byte(start), EndKey: []byte(end)}, cache, now)
	}
	add("b", "f", first, 0)
	add("b", "f", second, 0)
	add("b", "f", first, 0)
	add("f", "g", second, 0)
	for key, expected := range map[string][]*cacheConn{"a": nil, "b": {first, second}, "e": {first, second}, "f": {second}, "g": nil} {
		require.Equal(t, expected, spans.findCaches([]byte(key), 0), key)
	}
	add("b", "c", first, time.Second)
	require.Equal(t, []*cacheConn{first}, spans.findCaches([]byte("b"), remoteSpanLifetime))
	require.Empty(t, spans.findCaches([]byte("e"), time.Second))
	require.Empty(t, spans.findCaches([]byte("f"), remoteSpanLifetime))
}

func TestClientAvoidsCachesWithoutAReplicaUnlessAllLackOne(t *testing.T) {
	for name, offer := range map[string]uint32{"by hash": 0, "with affinity": 40_000} {
		f := newFixture(t, Config{})
		f.offerAffinity(map[string]uint32{"a": offer, "b": offer, "c": offer})
		hint := &wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: &wire.RoutingUpdate{
			RemoteSpan: &wire.Span{StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)},
		}}}
		f.client.router.getCache("a").peer.OnMessage(hint)
		f.client.router.getCache("c").peer.OnMessage(hint)
		cache, share := f.measureLargestShare(500*time.Microsecond, 10*time.Second)
		require.Equal(t, "b", cache, name)
		require.Greater(t, share, 0.98, name)

		f.client.router.getCache("b").peer.OnMessage(hint)
		_, share = f.measureLargestShare(500*time.Microsecond, 2*time.Second)
		require.Greater(t, share, 0.3, name)
		require.Empty(t, f.failures, name)
	}
}

func TestRequestsSharePacketsIfNoCacheHasAllReplicas(t *testing.T) {
	const requestCount, gap = 4000, 550 * time.Microsecond
	f, buckets := newFixture(t, Config{}), []string{"clips", "docs", "files"}
	f.offerAffinity(map[string]uint32{"a": 40_000, "b": 40_000, "c": 40_000})
	for index, cache := range []string{"a", "b", "c"} {
		span := &wire.Span{StartKey: []byte(buckets[index]), EndKey: keys.GetPrefixEnd([]byte(buckets[index]))}
		f.client.router.getCache(cache).peer.OnMessage(&wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: &wire.RoutingUpdate{RemoteSpan: span}}})
	}
	startGet := func(index int) { f.startGet(buckets[f.world.Rand().IntN(len(buckets))], index) }
	f.runLoad(3*requestCount, gap, startGet)
	f.takeCounts()
	f.runLoad(requestCount, gap, startGet)
	packets := map[receivedRequest]bool{}
	for _, request := range f.received {
		packets[receivedRequest{cache: request.cache, arrivedAt: request.arrivedAt}] = true
	}
	require.Less(t, float64(len(packets))/requestCount, 0.41, "packets per request")
}
