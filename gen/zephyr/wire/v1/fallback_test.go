package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestControlMessageSurvivesTheFastCodecAndItsFrame(t *testing.T) {
	heartbeat := &Heartbeat{Node: &Node{Name: "store-1"}}
	expected := &Message{CallId: 7, HopCount: 1, Body: &Message_Control{Control: &Control{Body: &Control_Heartbeat{Heartbeat: heartbeat}}}}
	frame, err := expected.MarshalVT()
	require.NoError(t, err)
	decoded := &Message{}
	require.NoError(t, decoded.UnmarshalVTUnsafe(frame))
	clear(frame)
	require.True(t, expected.EqualVT(decoded.CloneVT()))
}
