package scenarios

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/listing"
	"github.com/zephyrline/zephyr/test/simulation"
)

// fetchPage returns the next page, and advances the page token of request.
func (s *scenario) fetchPage(request *zephyrv1.ListRequest) *zephyrv1.ListResponse {
	request.Bucket = simulation.Bucket
	reply := s.requireSuccess(s.startCall(s.readerCache, &wire.Message{Body: &wire.Message_List{List: request.CloneVT()}}, callTimeout)).GetListReply()
	page := &zephyrv1.ListResponse{}
	require.NoError(s.t, listing.Unmarshal(reply.Items, page))
	request.PageToken = reply.NextPageToken
	return page
}

// listPage returns the keys of the next page, and then its common prefixes.
func (s *scenario) listPage(request *zephyrv1.ListRequest) (items []string) {
	page := s.fetchPage(request)
	for _, object := range page.Objects {
		items = append(items, object.Key)
	}
	return append(items, page.CommonPrefixes...)
}

func (s *scenario) listPages(request *zephyrv1.ListRequest) (pages [][]string) {
	for pages = append(pages, s.listPage(request)); request.PageToken != ""; {
		pages = append(pages, s.listPage(request))
	}
	return pages
}

func (s *scenario) putKeys(keys ...string) {
	for _, key := range slices.Backward(keys) {
		s.putValue(key)
	}
}

func TestCommonPrefixAppearsOnceAcrossPagesAndSplits(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.putKeys("a/1", "a/2", "a/3", "b/1", "b/2", "c")
	s.splitRange("a/2")
	s.splitRange("b/2")

	request := &zephyrv1.ListRequest{Delimiter: "/", MaxKeys: 1}
	require.Equal(t, []string{"a/"}, s.listPage(request))
	s.splitRange("a/3")
	request.MaxKeys = 10
	require.Equal(t, [][]string{{"c", "b/"}}, s.listPages(request))
}

func TestPagesFollowUTF8ByteOrder(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	// "a-b/" precedes "a/" although "a" precedes "a-b". UTF-16 would swap the last two.
	keys := []string{"a-b/x", "a/x", "\ue000", "\U00010000"}
	s.putKeys(keys...)
	require.Equal(t, keys, slices.Concat(s.listPages(&zephyrv1.ListRequest{MaxKeys: 1})...))
	require.Equal(t, []string{"a-b/", "a/", "\ue000", "\U00010000"},
		slices.Concat(s.listPages(&zephyrv1.ListRequest{MaxKeys: 1, Delimiter: "/"})...))
}

func TestSpecialCharactersSurviveKeysAndPageTokens(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	keys := []string{"k", "k\x00", "k\x00\x00", "k\x01", "k\n", "k\r", "k ", "k%", "k%20", "k+", "k\x7f", "ké", "k\ufffd"}
	s.putKeys(keys...)
	pages := s.listPages(&zephyrv1.ListRequest{MaxKeys: 1})
	require.GreaterOrEqual(t, len(pages), len(keys), "not every key has been in a page token")
	require.Equal(t, keys, slices.Concat(pages...))
}

func TestPagingPassesDeletedKeysOfSeveralRanges(t *testing.T) {
	const deletedPerRange = 17_000 // more than one page may visit
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	s.putValue("z")
	for _, isDelete := range []bool{false, true} {
		for _, prefix := range []string{leftKey, rightKey} {
			writes := make([]*wire.Write, deletedPerRange)
			for index := range writes {
				writes[index] = &wire.Write{Key: encodeKey(fmt.Sprint(prefix, index)), IsDelete: isDelete}
			}
			for _, result := range s.applyWrites(prefix, writes) {
				require.Zero(t, result.Code)
			}
		}
	}
	require.Equal(t, [][]string{nil, nil, {"z"}}, s.listPages(&zephyrv1.ListRequest{MaxKeys: 1000}))
}
