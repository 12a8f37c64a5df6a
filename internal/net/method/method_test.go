package method_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
)

func TestTableHasExactlyTheCallsOfTheService(t *testing.T) {
	calls := zephyrv1.File_zephyr_v1_metadata_proto.Services().ByName("MetadataService").Methods()
	var expected, actual []string
	for index := range calls.Len() {
		if calls.Get(index).Name() != "Batch" { // Its operations are calls of their own.
			expected = append(expected, string(calls.Get(index).Input().FullName()))
		}
	}
	bodies := (&wire.Message{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for index := range bodies.Len() {
		message, field := &wire.Message{}, bodies.Get(index)
		message.ProtoReflect().Mutable(field)
		if m := method.Find(message); m != nil {
			actual = append(actual, string(field.Message().FullName()))
			require.Equal(t, field.Number(), m.Field)
			require.Same(t, m, method.All[m.Index])
			require.NotZero(t, m.MinVersion, m.Name)
			require.Positive(t, m.EstimateReplyBytes(message), m.Name)
			require.Zero(t, m.GetTarget(message), m.Name)
		}
	}
	require.ElementsMatch(t, expected, actual)
	require.LessOrEqual(t, len(method.All), method.MaxCount)
	require.Nil(t, method.Find(&wire.Message{}))
}
