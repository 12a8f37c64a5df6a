package cache

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func (h *harness) startList(request *zephyrv1.ListRequest) *call {
	request = request.CloneVT()
	request.Bucket = testBucket
	return h.submitTo(h.cache, &wire.Message{Body: &wire.Message_List{List: request}})
}

// listPage returns the keys and common prefixes of one page, in order.
func (h *harness) listPage(request *zephyrv1.ListRequest) (items []string, nextPageToken string) {
	reply, page := h.requireSuccess(h.startList(request)).reply.GetListReply(), &zephyrv1.ListResponse{}
	require.NoError(h.t, page.UnmarshalVT(reply.Items))
	items = page.CommonPrefixes
	for _, object := range page.Objects {
		items = append(items, object.Key)
	}
	slices.Sort(items)
	return items, reply.NextPageToken
}

// listByModel is ListObjectsV2 as AWS documents it.
func listByModel(storedKeys []string, request *zephyrv1.ListRequest) (items []string) {
	for _, key := range storedKeys {
		suffix, hasPrefix := strings.CutPrefix(key, request.Prefix)
		if before, _, isGrouped := strings.Cut(suffix, request.Delimiter); isGrouped && request.Delimiter != "" {
			key = request.Prefix + before + request.Delimiter
		}
		if hasPrefix && key > request.StartAfter {
			items = append(items, key)
		}
	}
	slices.Sort(items)
	return slices.Compact(items)
}

func TestListMatchesModelWithSplitsBetweenPages(t *testing.T) {
	alphabet := []string{"a", "b", "/", "-", "\x00", "\ue000", "\U00010000"}
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			h := newSeededHarness(t, seed, Config{})
			random := h.world.Rand()
			drawText := func(minLength, maxLength int) (text string) {
				for range minLength + random.IntN(maxLength-minLength+1) {
					text += alphabet[random.IntN(len(alphabet))]
				}
				return text
			}
			var storedKeys, listed []string
			for range 80 {
				storedKeys = append(storedKeys, drawText(1, 4))
				h.commitPut(storedKeys[len(storedKeys)-1])
			}
			request := &zephyrv1.ListRequest{
				Prefix: drawText(0, 1), Delimiter: drawText(0, 2), StartAfter: drawText(0, 3), MaxKeys: 1 + random.Int32N(6),
			}
			for splitKeys := map[string]bool{}; ; {
				items, token := h.listPage(request)
				require.LessOrEqual(t, len(items), int(request.MaxKeys))
				if listed, request.PageToken = append(listed, items...), token; token == "" {
					break
				}
				if key := drawText(1, 3); !splitKeys[key] {
					splitKeys[key] = true
					h.splitAt(key, 1)
				}
			}
			require.Equal(t, listByModel(storedKeys, request), listed, "request: %v", request)
		})
	}
}

func TestListWaitsForMaxPosition(t *testing.T) {
	h := newHarness(t, Config{})
	h.commitPut("a")
	h.stores[0].stalledAt = h.position
	h.commitPut("b")
	items, _ := h.listPage(&zephyrv1.ListRequest{})
	require.Equal(t, []string{"a", "b"}, items)
}

func TestListCrossesBoundedNumberOfRangesPerPage(t *testing.T) {
	h := newHarness(t, Config{})
	for i := range maxScansPerPage + 4 {
		h.splitAt(fmt.Sprintf("key%02d", i), 1)
	}
	h.commitPut("z")
	items, token := h.listPage(&zephyrv1.ListRequest{})
	require.Empty(t, items)
	require.NotEmpty(t, token)

	items, token = h.listPage(&zephyrv1.ListRequest{PageToken: token})
	require.Equal(t, []string{"z"}, items)
	require.Empty(t, token)
}

func TestListWithSufficientItemsEndsWithItsRange(t *testing.T) {
	h := newHarness(t, Config{})
	h.splitAt("b", 1)
	for i := range sufficientItemCount {
		h.commitPut(fmt.Sprintf("a%03d", i))
	}
	h.commitPut("z")
	items, token := h.listPage(&zephyrv1.ListRequest{})
	require.Len(t, items, sufficientItemCount)

	items, token = h.listPage(&zephyrv1.ListRequest{PageToken: token})
	require.Equal(t, []string{"z"}, items)
	require.Empty(t, token)
}
