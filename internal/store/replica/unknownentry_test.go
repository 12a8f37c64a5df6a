package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

func TestUnknownEntryInvalidatesEveryKey(t *testing.T) {
	command := &wire.Command{}
	require.Nil(t, newAnnouncement(1, routing.InitialPosition, command))
	command.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 1))
	require.True(t, newAnnouncement(1, routing.InitialPosition, command).GetRaisesFloor())
}
