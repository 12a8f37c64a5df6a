package clientcore

import (
	"bytes"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const (
	// remoteSpanLifetime is how long a client can avoid a cache that has gained the replica.
	remoteSpanLifetime = time.Minute
	// maxRemoteSpans covers the ranges that a busy client uses often enough for a hint to pay.
	maxRemoteSpans = 4096
)

// remoteSpans remembers which caches have reported that their stores lack a range. A read through such a cache
// costs another hop. See wire.RoutingUpdate.remote_span.
type remoteSpans struct {
	// spans is in key order, without overlaps.
	spans []remoteSpan
	// sweptAt is when the expired spans were last removed.
	sweptAt time.Duration
}

type remoteSpan struct {
	startKey, endKey []byte
	// caches is never modified, because operations share it.
	caches    []*cacheConn
	expiresAt time.Duration
}

// findIndex returns the index of the first span that ends after key.
func (s *remoteSpans) findIndex(key []byte) int {
	low, high := 0, len(s.spans)
	for low < high {
		if middle := (low + high) / 2; bytes.Compare(s.spans[middle].endKey, key) <= 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// findCaches returns the caches that have no replica of key.
func (s *remoteSpans) findCaches(key []byte, now time.Duration) []*cacheConn {
	if index := s.findIndex(key); index < len(s.spans) && now < s.spans[index].expiresAt && bytes.Compare(s.spans[index].startKey, key) <= 0 {
		return s.spans[index].caches
	}
	return nil
}

// add records a hint of cache. It replaces those for overlapping spans with other bounds.
func (s *remoteSpans) add(hint *wire.Span, cache *cacheConn, now time.Duration) {
	if now-s.sweptAt >= remoteSpanLifetime {
		s.sweptAt, s.spans = now, slices.DeleteFunc(s.spans, func(span remoteSpan) bool { return now >= span.expiresAt })
	}
	first := s.findIndex(hint.StartKey)
	end := first
	for end < len(s.spans) && bytes.Compare(s.spans[end].startKey, hint.EndKey) < 0 {
		end++
	}
	if end == first+1 {
		if known := &s.spans[first]; now < known.expiresAt && bytes.Equal(known.startKey, hint.StartKey) && bytes.Equal(known.endKey, hint.EndKey) {
			if !slices.Contains(known.caches, cache) {
				known.caches = append(slices.Clip(known.caches), cache)
			}
			return
		}
	}
	if end > first || len(s.spans) < maxRemoteSpans {
		s.spans = slices.Replace(s.spans, first, end, remoteSpan{bytes.Clone(hint.StartKey), bytes.Clone(hint.EndKey), []*cacheConn{cache}, now + remoteSpanLifetime})
	}
}
