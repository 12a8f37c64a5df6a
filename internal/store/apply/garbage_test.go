package apply

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

func newEnqueuingPut(key, location string) *wire.Write {
	body := keys.AppendBody(nil, &zephyrv1.PutRequest{Location: []byte(location)})
	return &wire.Write{Key: keys.Encode("bucket", key), Body: body, EnqueuePrevious: true}
}

func newEnqueuingDelete(storageKey []byte) *wire.Write {
	return &wire.Write{Key: storageKey, IsDelete: true, EnqueuePrevious: true}
}

func newAcknowledgement(key string, version uint64) *wire.Write {
	return &wire.Write{Key: keys.Encode("bucket", key), IsDelete: true, IfVersion: version, AcknowledgesGarbage: true}
}

func newGarbageScan() *wire.Scan {
	return &wire.Scan{Queue: &wire.GarbageScan{
		StartKey: []byte(keys.Garbage.Start), EndKey: []byte(keys.Garbage.End), MaxReplacedUnixNanoseconds: math.MaxInt64, MaxAckBytes: keys.MaxAckBytes,
	}}
}

// listGarbage returns KEY@VERSION=LOCATION for each entry.
func (s *testStore) listGarbage() []string {
	entries, _ := s.listGarbagePages()
	return entries
}

func (s *testStore) listGarbagePages() (entries []string, pageCount int) {
	for scan := newGarbageScan(); bytes.Compare(scan.Queue.StartKey, keys.Garbage.GetBound([]byte(keys.UserEnd))) < 0; pageCount++ {
		page, err := s.Scan(scan, []byte(keys.UserEnd), nil, nil)
		require.NoError(s.t, err)
		var response zephyrv1.ListGarbageResponse
		require.NoError(s.t, response.UnmarshalVT(page.Items))
		for _, entry := range response.Entries {
			require.Equal(s.t, testTime.UTC(), entry.ReplacedAt.AsTime())
			entries = append(entries, fmt.Sprintf("%s@%d=%s", entry.Object.Key, entry.Object.Version, entry.Object.Location))
		}
		require.Positive(s.t, bytes.Compare(page.ResumeKey, scan.Queue.StartKey))
		scan.Queue.StartKey = page.ResumeKey
	}
	return entries, pageCount
}

func TestWriteEnqueuesOnlyWhatItMakesUnreachable(t *testing.T) {
	put, deletion := func(location string) *wire.Write { return newEnqueuingPut("k", location) }, newEnqueuingDelete(keys.Encode("bucket", "k"))
	failing, plain := put("b"), put("b")
	failing.IfAbsent, plain.EnqueuePrevious = true, false
	for name, test := range map[string]struct {
		writes   []*wire.Write
		expected []string
	}{
		"a missing key":                {[]*wire.Write{deletion, put("a")}, nil},
		"a new location, and a delete": {[]*wire.Write{put("a"), put("b"), deletion}, []string{"k@1=a", "k@2=b"}},
		"a kept location":              {[]*wire.Write{put("a"), put("a"), put("b")}, []string{"k@2=a"}},
		"no location":                  {[]*wire.Write{put(""), put(""), deletion}, []string{"k@1=", "k@2="}},
		"a failed condition":           {[]*wire.Write{put("a"), failing}, nil},
		"no enqueue_previous":          {[]*wire.Write{put("a"), plain}, nil},
		"acknowledgements": {
			[]*wire.Write{put("a"), put("b"), newAcknowledgement("k", 1), newAcknowledgement("k", 1), newAcknowledgement("k", 2), put("c")},
			[]string{"k@2=b"},
		},
	} {
		together, apart := newStore(t), newStore(t)
		together.applyWrites(1, test.writes...)
		for _, write := range test.writes {
			apart.applyWrites(1, write)
		}
		require.Equal(t, test.expected, together.listGarbage(), name)
		require.Equal(t, test.expected, apart.listGarbage(), name)
	}
}

func TestAcknowledgementDoesNotInvalidateLiveObject(t *testing.T) {
	s, ack := newStore(t), newAcknowledgement("k", 1)
	results := s.applyWrites(1, newEnqueuingPut("k", "a"), ack)
	require.True(t, results[0].IsFinal)
	require.False(t, results[1].IsFinal)
	require.EqualValues(t, 1, keys.GetVersion(s.getValue(ack.Key)))
	require.NotContains(t, writeop.Decode(ack).AppendKeyHashes(nil), keys.Hash(ack.Key))
}

func TestSnapshotReplacesGarbage(t *testing.T) {
	source, target := newStore(t), newStore(t)
	for version, s := range map[uint64]*testStore{1: source, 2: target} {
		s.applyWrites(1, newEnqueuingPut("k", "a"), newEnqueuingPut("k", "b"), newEnqueuingPut("k", "c"), newAcknowledgement("k", version))
	}
	computeChecksum := func(s *testStore) []byte {
		snapshot, err := s.NewSnapshot(1)
		require.NoError(t, err)
		defer snapshot.Close()
		checksum, keyCount, err := snapshot.ComputeChecksum()
		require.NoError(t, err)
		require.EqualValues(t, 1, keyCount)
		return checksum
	}
	require.NotEqual(t, computeChecksum(source), computeChecksum(target))

	snapshot, err := source.NewSnapshot(1)
	require.NoError(t, err)
	defer snapshot.Close()
	writer, err := target.NewSnapshotWriter(snapshot.GetState(), clusterversion.Latest)
	require.NoError(t, err)
	for chunk := (&wire.SnapshotChunk{}); !chunk.IsLast; {
		chunk, err = snapshot.NextChunk(testChunkBytes)
		require.NoError(t, err)
		require.NoError(t, writer.Add(chunk))
	}
	require.NoError(t, writer.Install([]*wire.Descriptor{target.states[1].Range}))
	require.Equal(t, []string{"k@2=b"}, target.openAfterCrash(t).listGarbage())
	require.Equal(t, computeChecksum(source), computeChecksum(target))
}

func TestDestroyedReplicaDeletesOnlyItsGarbage(t *testing.T) {
	s := newStore(t)
	s.applyWrites(1, newEnqueuingPut("k", "a"), newEnqueuingPut("k", "b"), newEnqueuingPut("k\x00", "c"), newEnqueuingPut("k\x00", "d"))
	batch := s.NewBatch()
	batch.DestroyRange(newDescriptor(2, keys.UserStart, "bucket\x00k\x00"), 0, true)
	require.NoError(t, batch.Commit())
	require.Equal(t, []string{"k\x00@3=c"}, s.listGarbage())
}

func (s *testStore) enqueueSequence(count int) {
	s.writeSequence(count, false)
	var deletions []*wire.Write
	for index := range count {
		deletions = append(deletions, newEnqueuingDelete(formatKey(index)))
	}
	s.applyWrites(1, deletions...)
}

func TestGarbagePageBoundsItsWork(t *testing.T) {
	s, scan := newStore(t), newGarbageScan()
	s.enqueueSequence(maxPageSteps + 1)
	scan.Queue.MaxReplacedUnixNanoseconds = testTime.UnixNano() - 1
	page, err := s.Scan(scan, []byte(keys.UserEnd), nil, nil)
	require.NoError(t, err)
	require.Zero(t, page.ItemCount)
	require.Equal(t, formatKey(maxPageSteps), keys.GetOwnerKey(page.ResumeKey))
}

func TestRangeOfGarbageHasSizeAndSplitKey(t *testing.T) {
	const keyCount = 4000
	s := newStore(t)
	s.enqueueSequence(keyCount)
	require.NoError(t, s.Flush())
	require.NoError(t, s.engine.Compact(GetSpan(s.states[1].Range)))
	byteCount, err := s.EstimateSize(s.states[1].Range)
	require.NoError(t, err)
	require.Greater(t, byteCount, uint64(100*keyCount))
	key, err := s.FindSplitKey(s.states[1].Range)
	require.NoError(t, err)
	require.Greater(t, string(key), string(formatKey(keyCount/3)))
	require.Less(t, string(key), string(formatKey(2*keyCount/3)))
}
