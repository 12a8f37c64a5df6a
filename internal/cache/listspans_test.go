package cache

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

func TestSpansAreDisjointDespiteGapsAndOverlapsOfRanges(t *testing.T) {
	var ranges []*wire.RangeSpan
	for _, bounds := range []string{"ac", "cd", "ce", "gh", "gh", "hk"} {
		ranges = append(ranges, &wire.RangeSpan{StartKey: []byte(bounds[:1]), EndKey: []byte(bounds[1:]), SizeBytes: 10})
	}
	group := func(bounds string, request *zephyrv1.ListSpansRequest) (text string) {
		for _, span := range groupRanges(ranges, storage.Span{Start: []byte(bounds[:1]), End: []byte(bounds[1:])}, request) {
			text += fmt.Sprintf("%s%s ", span.Start, span.End)
		}
		return text
	}
	require.Equal(t, "bc cd de eg gh hk kz ", group("bz", &zephyrv1.ListSpansRequest{}))
	require.Equal(t, "bd dh hj ", group("bj", &zephyrv1.ListSpansRequest{TargetBytes: 20}))
	require.Equal(t, "bc cd de gh hk ", group("bz", &zephyrv1.ListSpansRequest{HasChanges: true}))
	require.Equal(t, "be gk ", group("bz", &zephyrv1.ListSpansRequest{HasChanges: true, TargetBytes: 100}))
	require.Equal(t, "xz ", group("xz", &zephyrv1.ListSpansRequest{}))
}

func TestOutdatedRouteHidesNoLaterRange(t *testing.T) {
	newRange := func(start, end string) *wire.RangeSpan {
		return &wire.RangeSpan{StartKey: []byte(start), EndKey: []byte(end)}
	}
	actual := truncateAtNextStart([]*wire.RangeSpan{newRange("a", "z"), newRange("c", "z"), newRange("p", "q")}, []*wire.RangeSpan{newRange("k", "p")})
	require.Equal(t, []*wire.RangeSpan{newRange("a", "c"), newRange("c", "k"), newRange("p", "q")}, actual)
}

func TestPageOfSpansEndsWhereAnyAnswerIsIncomplete(t *testing.T) {
	getKey := func(index int) []byte { return fmt.Appendf(nil, "%05d", index) }
	l := &spanListing{knownEnd: []byte(keys.UserEnd)}
	addAnswer := func(first, step, count int, isTruncated bool) {
		list := &wire.RangeSpanList{IsTruncated: isTruncated}
		for index := range count {
			list.Ranges = append(list.Ranges, &wire.RangeSpan{StartKey: getKey(first + step*index), EndKey: getKey(first + step*index + 1)})
		}
		l.addAnswer(&wire.Message{Body: &wire.Message_ControlResponse{ControlResponse: &wire.ControlResponse{Body: &wire.ControlResponse_ListRangeSpans{ListRangeSpans: list}}}})
	}
	addAnswer(0, 2, keys.MaxListKeys, false)
	require.Equal(t, []byte(keys.UserEnd), l.knownEnd)
	addAnswer(1, 2, 600, false)
	require.Equal(t, getKey(keys.MaxListKeys), l.knownEnd)
	require.Len(t, l.ranges, keys.MaxListKeys)
	addAnswer(5, 1, 2, true)
	require.Equal(t, getKey(7), l.knownEnd)
}
