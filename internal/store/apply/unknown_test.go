package apply

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/knownfields"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

func addUnknownField[Message proto.Message](message Message) Message {
	message.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 9999, protowire.BytesType), "operation"))
	return message
}

func newInitialState() *wire.RangeState {
	return &wire.RangeState{Range: newDescriptor(1, keys.UserStart, keys.UserEnd), AppliedPosition: uint64(routing.InitialPosition)}
}

func newDescriptorOfLaterVersion() *wire.Descriptor {
	d := newInitialState().Range
	d.StateMachineVersion = (clusterversion.Latest + 1).Encode()
	return d
}

func TestUnknownEntryIsNotApplied(t *testing.T) {
	state := newInitialState()
	for name, command := range map[string]*wire.Command{
		"command":    addUnknownField(&wire.Command{}),
		"write":      {Writes: []*wire.Write{addUnknownField(&wire.Write{Key: keys.Encode("bucket", "key")})}},
		"descriptor": {Change: &wire.Change{BaseGeneration: state.Range.Generation, Range: addUnknownField(state.Range.CloneVT())}},
		"version":    {Change: &wire.Change{BaseGeneration: state.Range.Generation, Range: newDescriptorOfLaterVersion()}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStore(t)
			batch := s.NewBatch()
			batch.CreateRange(state)
			_, err := batch.Apply(state, routing.InitialPosition+1, command, nil, false)
			require.ErrorIs(t, err, knownfields.ErrUnknown)
			require.NoError(t, batch.Commit())
			loaded, _, err := s.Load()
			require.NoError(t, err)
			require.EqualExportedValues(t, []*wire.RangeState{state}, loaded)
		})
	}
}

func TestUnknownStateIsNotAdvanced(t *testing.T) {
	batch := newStore(t).NewBatch()
	defer batch.Abort()
	_, err := batch.Apply(addUnknownField(newInitialState()), routing.InitialPosition+1, nil, nil, false)
	require.ErrorIs(t, err, knownfields.ErrUnknown)
}

func TestUnknownStateIsNeitherReceivedNorLoaded(t *testing.T) {
	for _, state := range []*wire.RangeState{
		{Range: addUnknownField(newInitialState().Range)},
		{Range: newDescriptorOfLaterVersion()},
		{Range: newInitialState().Range, ImportHistory: addUnknownField(&wire.ImportHistory{})},
	} {
		s := newStore(t)
		_, err := s.NewSnapshotWriter(state, clusterversion.Latest)
		require.ErrorIs(t, err, knownfields.ErrUnknown)
		batch := s.NewBatch()
		batch.CreateRange(state)
		require.NoError(t, batch.Commit())
		_, _, err = s.Load()
		require.ErrorIs(t, err, knownfields.ErrUnknown)
	}
}

func TestSnapshotWithUnknownEntryInItsLogTailIsRefused(t *testing.T) {
	writer, err := newStore(t).NewSnapshotWriter(newInitialState(), clusterversion.Latest)
	require.NoError(t, err)
	command, err := addUnknownField(&wire.Command{}).MarshalVT()
	require.NoError(t, err)
	require.ErrorIs(t, writer.Add(&wire.SnapshotChunk{LogTail: AppendTailEntry(nil, routing.InitialPosition+1, command)}), knownfields.ErrUnknown)
}
