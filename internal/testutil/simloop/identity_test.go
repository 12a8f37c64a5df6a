package simloop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/event/eventtest"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

type errorRecorder struct {
	recorder
	closeErrors []error
}

func (r *errorRecorder) HandleClose(_ event.Conn, err error) {
	r.closeErrors = append(r.closeErrors, err)
}

func TestConnectionsObeyTheirBinding(t *testing.T) {
	for name, test := range eventtest.BindingCases {
		t.Run(name, func(t *testing.T) {
			world := simloop.NewWorld(1)
			dialer, acceptor := world.StartProcess("dialer"), world.StartProcess("acceptor")
			var dialerEvents, acceptorEvents errorRecorder
			acceptor.Listen(&acceptorEvents)
			acceptor.SetIdentity(test.Acceptor)
			dialer.SetIdentity(test.Dialer)
			conn := dialer.Dial("acceptor", test.ExpectedNodeID, &dialerEvents)
			conn.Send(&wire.Message{CallId: 1})
			world.RunFor(time.Second)

			closingEnd := &dialerEvents
			if test.LaterAcceptor != nil {
				closingEnd = &acceptorEvents
				acceptor.SetIdentity(*test.LaterAcceptor)
			}
			if test.LaterDialer != nil {
				dialer.SetIdentity(*test.LaterDialer)
			}
			conn.Send(&wire.Message{CallId: 2})
			world.RunFor(time.Second)
			switch {
			case test.Error == "":
				require.Equal(t, []uint64{1, 2}, acceptorEvents.callIDs)
				return
			case test.IsRefused():
				require.Empty(t, acceptorEvents.callIDs)
			default:
				require.Equal(t, []uint64{1}, acceptorEvents.callIDs)
			}
			require.Len(t, closingEnd.closeErrors, 1)
			require.ErrorContains(t, closingEnd.closeErrors[0], test.Error)
		})
	}
}
