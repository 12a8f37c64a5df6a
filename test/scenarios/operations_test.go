package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/test/simulation"
)

// The write has an object and a garbage record. The split is at its anchor or directly after it, and the range
// of the anchor then moves to stores that have never applied the write.
func TestRetryOfWriteWithSeveralRecordsIsAnsweredAfterSplitAndMove(t *testing.T) {
	for name, boundary := range map[string]string{"at": rightKey, "after": rightKey + "\x00"} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{StoreCount: 6})
			replaced := s.putObject(&zephyrv1.PutRequest{Key: rightKey})
			request := &zephyrv1.PutRequest{
				Key: rightKey, IfVersion: &replaced.Version, ReturnPrevious: true, EnqueuePrevious: true,
				RequestId: "id", FirstSentAt: timestamppb.New(s.process.WallTime()),
			}
			expected := s.putObject(request)
			require.Equal(t, replaced.Version, keys.GetVersion(expected.Previous))

			s.splitRange(boundary)
			require.EqualExportedValues(t, expected, s.putObject(request))
			s.requireSuccess(s.startMove(rightKey, s.getSpareStores(rightKey)...))
			s.RunFor(settleDelay)
			require.EqualExportedValues(t, expected, s.putObject(request))

			reply := s.requireSuccess(s.startCall(s.readerCache, method.ListGarbage.Wrap(&zephyrv1.ListGarbageRequest{}), callTimeout))
			page := &zephyrv1.ListGarbageResponse{}
			require.NoError(t, page.UnmarshalVT(reply.GetListReply().Items))
			require.Len(t, page.Entries, 1)
			require.Equal(t, replaced.Version, page.Entries[0].Object.Version)
		})
	}
}

func TestRetryIsAnsweredAcrossFinalization(t *testing.T) {
	s := newScenario(t, simulation.Options{InitialVersion: clusterversion.V4})
	request := s.newRetriedPut()
	expected := s.putObject(request)
	require.NoError(t, s.FinalizeUpgrade())
	require.EqualExportedValues(t, expected, s.putObject(request))
}

// A replica of version 4 would ignore the arguments, and apply another operation.
func TestWriteWithArgumentsWaitsForTheVersionOfItsRange(t *testing.T) {
	s := newScenario(t, simulation.Options{InitialVersion: clusterversion.V4})
	writes := []*wire.Write{{Key: encodeKey("with"), Arguments: &wire.WriteArguments{}}, {Key: encodeKey("without")}}
	results := s.applyWrites(leftKey, writes)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, results[0].Code)
	require.NotZero(t, results[1].Version)

	require.NoError(t, s.FinalizeUpgrade())
	require.Greater(t, s.applyWrites(leftKey, writes)[0].Version, results[1].Version)
}
