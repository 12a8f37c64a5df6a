package keyspace

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestSpace(t *testing.T, text string, accountCount uint32, keyCount uint64) *Space {
	template, err := ParseTemplate(text)
	require.NoError(t, err)
	return NewSpace(Config{
		Name: "test", Seed: 1, Template: template,
		AccountCount: accountCount, AccountSkew: 1, PreloadKeyCount: keyCount, UserMetadataBytes: 21,
	})
}

func TestPlaceholders(t *testing.T) {
	key := newTestSpace(t, "a/{div:100:3}/{mod:7:2}/{seq:2}/{hex:20}/{uuid}.x", 1, 1).GetAccount(0).GetKey(1234)
	require.Regexp(t, `^test-0/a/012/02/1234/[0-9a-f]{20}/[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}\.x$`, key.String())
}

func TestInvalidTemplates(t *testing.T) {
	for text, expected := range map[string]string{
		"a/{hex:2}": "needs {uuid} or {seq:W}", "{uuid": "no matching", "{uuid}}": "no matching",
		"{seq}": "expected {uuid}", "{div:0:2}": "not a positive", "{seq:999}": "width 999",
	} {
		_, err := ParseTemplate(text)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestDirectoryMatchesTheKeysTexts(t *testing.T) {
	const keyCount = 5000
	for _, text := range []string{
		"m/{hex:2}/{uuid}", "{hex:1}/{hex:1}/{seq:2}", "{hex:3}/{uuid}/x", "l/{div:300:1}/h{mod:16:1}/{seq:6}",
		"{mod:5:1}/{hex:1}/{div:7:4}-{uuid}", "{div:1000:2}/{hex:1}/{mod:3:1}/{uuid}",
	} {
		account := newTestSpace(t, text, 1, keyCount).GetAccount(0)
		for depth := range strings.Count(text, "/") + 2 {
			for _, anchor := range []uint32{0, 1234, keyCount - 1} {
				directory := account.GetKey(anchor).GetDirectory(depth)
				var expected, visited []string
				for number := range uint32(keyCount) {
					if key := account.GetKey(number).GetText(); strings.HasPrefix(key, directory.Prefix) {
						expected = append(expected, key)
					}
				}
				slices.Sort(expected)
				for _, limit := range []uint64{10, keyCount} {
					var numbers []uint32
					isComplete := directory.Visit(limit, func(number uint32) { numbers = append(numbers, number) })
					require.Contains(t, numbers, anchor)
					slices.SortFunc(numbers, directory.Compare)
					visited = visited[:0]
					for _, number := range numbers {
						visited = append(visited, account.GetKey(number).GetText())
					}
					if isComplete {
						require.Equal(t, expected, visited, "%s at depth %d", text, depth)
					} else {
						require.Subset(t, expected, visited, "%s at depth %d", text, depth)
						require.True(t, limit < keyCount || len(visited) == 1)
					}
				}
			}
		}
	}
}

func TestPreloadPartsHoldEachKeyOnceInOrder(t *testing.T) {
	for _, text := range []string{"m/{hex:2}/{uuid}", "{seq:8}"} {
		dataset := Dataset{newTestSpace(t, text, 123, 60_000)}
		var names []string
		for part := range 6 {
			for key := range dataset.GetPreloadedKeys(Share{Index: part / 3, Count: 2}, Share{Index: part % 3, Count: 3}) {
				require.True(t, key.IsPreloaded())
				require.Equal(t, key, dataset.FindKey(key.GetID()))
				names = append(names, key.GetBucket()+"\x00"+key.GetText())
			}
		}
		require.True(t, slices.IsSorted(names))
		require.Len(t, names, 60_000)
		require.Len(t, slices.Compact(names), 60_000)
	}
}

func TestScatterIsAPermutationThatChangesWithTheEpoch(t *testing.T) {
	for _, count := range []uint32{1, 2, 3, 1000} {
		account, numbers, movedCount := newTestSpace(t, "{uuid}", 1, uint64(count)).GetAccount(0), map[uint32]bool{}, uint32(0)
		for rank := range count {
			key := account.Scatter(rank, 0)
			require.Less(t, key.Number, count)
			numbers[key.Number] = true
			if key != account.Scatter(rank, 1) {
				movedCount++
			}
		}
		require.Len(t, numbers, int(count))
		require.GreaterOrEqual(t, movedCount+10, count)
	}
}

func TestZipfMatchesItsDistribution(t *testing.T) {
	const rankCount, sampleCount = 50, 200_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, exponent := range []float64{0, 0.5, 0.99, 1, 2.5} {
		var counts [rankCount]float64
		for range sampleCount {
			counts[SampleZipf(random, exponent, rankCount)]++
		}
		var totalWeight float64
		for rank := range rankCount {
			totalWeight += math.Pow(float64(rank+1), -exponent)
		}
		for rank, count := range counts {
			expected := sampleCount * math.Pow(float64(rank+1), -exponent) / totalWeight
			require.InDelta(t, expected, count, 4.5*math.Sqrt(expected), "rank %d with exponent %v", rank, exponent)
		}
	}
}

func TestWriteIsIdentifiedOnlyByItsExactFields(t *testing.T) {
	space := newTestSpace(t, "{uuid}", 2, 10)
	write := Write{Key: space.GetAccount(1).GetKey(5), RunID: 9, Ordinal: 3, UserMetadataBytes: 21}
	request := write.NewRequest()
	fields := &Fields{
		Size: request.Size, Checksum: request.Checksum, Location: request.Location,
		UserMetadata: []byte(request.UserMetadata[MetadataName]),
	}
	require.Equal(t, []int{16, 32, 21}, []int{len(fields.Checksum), len(fields.Location), len(fields.UserMetadata)})
	identified, isIdentified := write.Key.IdentifyWrite(fields)
	require.True(t, isIdentified)
	require.Equal(t, write, identified)

	_, isIdentified = space.GetAccount(0).IdentifyWrite(fields)
	require.False(t, isIdentified, "in another account")
	for _, field := range [][]byte{fields.Checksum, fields.Location, fields.UserMetadata} {
		for index := range field {
			field[index] ^= 1
			_, isIdentified = write.Key.IdentifyWrite(fields)
			require.False(t, isIdentified)
			field[index] ^= 1
		}
	}
}

func TestKeysOfAGroupShareTheirCommonPrefix(t *testing.T) {
	for _, testCase := range []struct {
		template, delimiter string
		depth, groupCount   int
	}{
		{"w/{mod:40:2}/{div:50:5}/{uuid}", "/", 1, 40},
		{"w/{mod:4:1}/{div:100:5}/{uuid}", "/", 2, 10},
		{"{mod:3:1}-{hex:1}/{uuid}", "/", 0, 48},
		{"{mod:3:1}-{hex:1}/{uuid}", "-", 0, 3},
		{"w/{mod:4:1}/{uuid}", "", 1, 0},
		{"w/{mod:4:1}/{uuid}", "/", 2, 0},
		{"{seq:4}/{hex:2}", "/", 0, 0},
	} {
		account := newTestSpace(t, testCase.template, 1, 1000).GetAccount(0)
		directory := account.GetKey(0).GetDirectory(testCase.depth)
		grouping, isGrouped := directory.GetGrouping([]byte(testCase.delimiter))
		require.Equal(t, testCase.groupCount > 0, isGrouped, "%+v", testCase)
		if !isGrouped {
			continue
		}
		commonPrefixes := map[uint64]string{}
		directory.Visit(1000, func(number uint32) {
			commonPrefix, _, hasDelimiter := strings.Cut(account.GetKey(number).GetText()[len(directory.Prefix):], testCase.delimiter)
			require.True(t, hasDelimiter)
			id := grouping.GetGroupID(number)
			require.Equal(t, cmp.Or(commonPrefixes[id], commonPrefix), commonPrefix)
			commonPrefixes[id] = commonPrefix
		})
		require.Len(t, commonPrefixes, testCase.groupCount, "%+v", testCase)
	}
}
