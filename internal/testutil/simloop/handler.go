package simloop

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// HandlerFunc is an [event.Handler] that ignores the end of connections.
type HandlerFunc func(conn event.Conn, message *wire.Message)

// HandleMessage calls f.
func (f HandlerFunc) HandleMessage(conn event.Conn, message *wire.Message) { f(conn, message) }

// HandleClose does nothing.
func (f HandlerFunc) HandleClose(event.Conn, error) {}
