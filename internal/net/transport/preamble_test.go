package transport

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

func TestOnlyClientsOfCachesUseTheClientFormat(t *testing.T) {
	for name, test := range map[string]struct {
		dialerAddress             string
		servesClients, isAccepted bool
	}{
		"client of a cache":  {servesClients: true, isAccepted: true},
		"command to a store": {},
		"node of version 2":  {dialerAddress: "127.0.0.1:7411", servesClients: true},
	} {
		t.Run(name, func(t *testing.T) {
			var offer, answer bytes.Buffer
			require.NoError(t, writePreamble(&offer, preamble{address: test.dialerAddress, isClientOnly: true}))
			_, refusal := handshake{servesClients: test.servesClients}.answerPreamble(struct {
				io.Reader
				io.Writer
			}{&offer, &answer})
			answered, err := readPreamble(&answer)
			require.NoError(t, err)
			require.Equal(t, test.isAccepted, answered.isClientOnly)
			if test.isAccepted {
				require.NoError(t, refusal)
			} else {
				require.ErrorContains(t, refusal, "the peer uses wire format version 2, expected 4")
			}
		})
	}
}

func TestClientFormatHasOnlyTheClientRole(t *testing.T) {
	roles := make(chan event.Role, 1)
	_, address := startServer(t, LoopConfig{}, newRecorder(func(conn event.Conn, _ *wire.Message) { roles <- conn.Role() }))
	dialAndSend(startLoop(t, LoopConfig{IsClientOnly: true}), address, newRecorder(nil), newMessage(1, 1))
	require.Equal(t, event.RoleClient, receiveValue(t, roles))
}
