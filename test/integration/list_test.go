package integration

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

// keyFragments sort differently by bytes, by path segments and in UTF-16, and include the bytes
// that URLs and the storage encoding treat specially.
var keyFragments = []string{"a", "a", "b", "/", "/", "//", "-", "%", "+", "\x00", "\x1b", "é", "\ue000", "\U00010000", "\U0010ffff"}

func generateText(random *rand.Rand, minFragments, maxFragments int) string {
	var text strings.Builder
	for range minFragments + random.IntN(maxFragments-minFragments+1) {
		text.WriteString(keyFragments[random.IntN(len(keyFragments))])
	}
	return text.String()
}

// listedItem is an object, or a common prefix if version is 0.
type listedItem struct {
	name    string
	version uint64
}

// listModel is ListObjectsV2 on a map from key to version.
func listModel(versions map[string]uint64, request client.ListRequest) (items []listedItem) {
	for _, key := range slices.Sorted(maps.Keys(versions)) {
		suffix, hasPrefix := strings.CutPrefix(key, request.Prefix)
		if !hasPrefix || key <= request.StartAfter {
			continue
		}
		item := listedItem{key, versions[key]}
		if index := strings.Index(suffix, request.Delimiter); request.Delimiter != "" && index >= 0 {
			item = listedItem{name: request.Prefix + suffix[:index] + request.Delimiter}
		}
		items = append(items, item)
	}
	return slices.Compact(items)
}

func TestListEqualsModelWithSplitsBetweenPages(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	c := cluster.dialClient()
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Each name is a prefix of the next, so the buckets are neighbours in the key space.
		bucket := "list" + strings.Repeat("-", int(seed))
		versions := map[string]uint64{}
		for range 80 {
			key := generateText(random, 1, 4)
			result, err := c.Put(newContext(t), client.PutRequest{Bucket: bucket, Key: key})
			require.NoError(t, err)
			versions[key] = result.Object.Version
		}
		storedKeys := slices.Sorted(maps.Keys(versions))
		remainingSplitCount := 8
		for range 40 {
			deleted := storedKeys[random.IntN(len(storedKeys))]
			_, err := c.Delete(newContext(t), client.DeleteRequest{Bucket: bucket, Key: deleted})
			require.NoError(t, err)
			delete(versions, deleted)

			request := client.ListRequest{
				Bucket: bucket, Prefix: generateText(random, 0, 1), Delimiter: generateText(random, 0, 2),
				MaxKeys: []int{1, 1, 2, 7, 1000}[random.IntN(5)],
			}
			if random.IntN(3) == 0 {
				request.StartAfter = generateText(random, 1, 3)
			}
			actual := listPages(t, c, request, func(last listedItem) {
				if remainingSplitCount > 0 && random.IntN(10) == 0 {
					remainingSplitCount--
					// The boundary is at the last item, just after it, or inside a common prefix.
					cluster.splitRange(bucket, last.name+generateText(random, 0, 1))
				}
			})
			require.Equal(t, listModel(versions, request), actual, "seed %d, request %#v", seed, request)
		}
	}
}

// listPages returns the items of all pages, and calls betweenPages with the last item so far.
func listPages(t *testing.T, c *client.Client, request client.ListRequest, betweenPages func(last listedItem)) (items []listedItem) {
	for {
		page, err := c.List(newContext(t), request)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Objects)+len(page.CommonPrefixes), request.MaxKeys)
		for objects, prefixes := page.Objects, page.CommonPrefixes; len(objects)+len(prefixes) > 0; {
			if len(objects) == 0 || len(prefixes) > 0 && prefixes[0] < objects[0].Key {
				items, prefixes = append(items, listedItem{name: prefixes[0]}), prefixes[1:]
			} else {
				items, objects = append(items, listedItem{objects[0].Key, objects[0].Version}), objects[1:]
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return items
		}
		if len(items) > 0 {
			betweenPages(items[len(items)-1])
		}
	}
}
