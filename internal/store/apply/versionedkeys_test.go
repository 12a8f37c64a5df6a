package apply

import (
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

func newPlainPut(key string) *wire.Write {
	return encodeWrite(key, writeop.EncodePut, &zephyrv1.PutRequest{})
}

func (s *testStore) applyAndListReasons(rangeID uint64, writes ...*wire.Write) (reasons []wire.Reason) {
	for _, result := range s.applyWrites(rangeID, writes...) {
		reasons = append(reasons, result.Reason)
	}
	return reasons
}

func TestWriteWithoutVersioningDestroysNoVersion(t *testing.T) {
	const refused = wire.Reason_REASON_HAS_VERSIONS
	s := newVersionedStore(t)
	plainDelete := encodeWrite("k", writeop.EncodeDelete, &zephyrv1.DeleteRequest{EnqueuePrevious: true})
	creation := encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{IfAbsent: true})
	nullPut := encodeWrite("k", writeop.EncodePut, &zephyrv1.PutRequest{Versioning: suspended})
	marker := encodeWrite("k", writeop.EncodeDelete, &zephyrv1.DeleteRequest{Versioning: enabled})
	require.Equal(t, []wire.Reason{0, 0, 0, 0, refused, refused, wire.Reason_REASON_EXISTS, 0},
		s.applyAndListReasons(1, creation, nullPut, plainDelete, newVersionedPut("k"), newPlainPut("k"), plainDelete, creation, newPlainPut("other")))
	require.Equal(t, []wire.Reason{0, refused, 0, refused, refused}, s.applyAndListReasons(1, nullPut, newPlainPut("k"), marker, creation, plainDelete))
	versions, _ := s.listVersions("k", "", 10)
	require.Len(t, versions, 3)
	require.NoError(t, s.Flush())

	s = s.openAfterCrash(t)
	require.Equal(t, []wire.Reason{refused, 0, 0, refused, 0, 0},
		s.applyAndListReasons(1, plainDelete, newVersionDeletion("k", 6), newVersionDeletion("k", 5), plainDelete, newVersionDeletion("k", 3), creation))
}

func TestPlainPutReadsOnlyInBucketsWithVersions(t *testing.T) {
	s := newVersionedStore(t)
	neighbour := newPut("bucket-2\x00k", "")
	s.applyWrites(1, newVersionedPut("k"), newPlainPut("plain"), neighbour)
	countReadBytes := func(write *wire.Write) int {
		batch := s.NewBatch()
		s.applyToBatch(batch, 1, newCommand(write))
		defer func() { require.NoError(t, batch.Commit()) }()
		return batch.readBytes
	}
	require.Zero(t, countReadBytes(neighbour))
	require.Positive(t, countReadBytes(newPlainPut("plain")))

	left, right := newDescriptor(1, keys.UserStart, "bucket\x00j"), newDescriptor(2, "bucket\x00j", "bucket-2\x00")
	plain := newDescriptor(3, "bucket-2\x00", keys.UserEnd)
	plain.StateMachineVersion = s.states[1].Range.StateMachineVersion
	left.Generation, right.StateMachineVersion = 2, s.states[1].Range.StateMachineVersion
	s.applyCommand(1, &wire.Command{Change: &wire.Change{BaseGeneration: 1, Range: left, Children: []*wire.Descriptor{right, plain}}})
	require.Equal(t, []wire.Reason{wire.Reason_REASON_HAS_VERSIONS}, s.applyAndListReasons(2, newPlainPut("k")))
	require.Empty(t, s.states[3].VersionedBounds)
	require.NoError(t, s.Flush())
	restarted := s.openAfterCrash(t)
	require.Equal(t, s.states[2].VersionedBounds, restarted.states[2].VersionedBounds)
	require.Empty(t, restarted.states[3].VersionedBounds)
}

func TestRangeRecordWithoutVersionedBoundsProtectsEveryKey(t *testing.T) {
	s := newVersionedStore(t)
	s.applyWrites(1, newVersionedPut("k"))
	expectedChecksum, _ := s.computeChecksum(1)
	descriptor, err := s.states[1].Range.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, s.engine.Commit(storage.Batch{Writes: []storage.Write{{Key: encodeLocalKey(kindDescriptor, 1), Value: descriptor}}}))
	require.NoError(t, s.Flush())

	s = s.openAfterCrash(t)
	checksum, _ := s.computeChecksum(1)
	require.Equal(t, expectedChecksum, checksum)
	require.Equal(t, []wire.Reason{wire.Reason_REASON_HAS_VERSIONS, 0}, s.applyAndListReasons(1, newPlainPut("k"), newPlainPut("other")))
}
