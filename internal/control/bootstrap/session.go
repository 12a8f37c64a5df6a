package bootstrap

import (
	"context"
	"log/slog"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// Session calls controllers through the native ports of stores, so it needs no cache.
type Session struct {
	loop          *transport.Loop
	joinAddresses []string
	controllers   *member.Caller
}

// NewSession returns a session that the caller must close. credentials is nil for plaintext.
func NewSession(credentials *certs.Credentials, joinAddresses []string) (*Session, error) {
	loop, err := transport.NewLoop(transport.LoopConfig{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	controllers := member.NewCaller(loop, func(uint32) []string { return slices.Clone(joinAddresses) })
	return &Session{loop: loop, joinAddresses: joinAddresses, controllers: controllers}, nil
}

// CallController returns the reply to control, which is an error if none arrives within timeout.
func (s *Session) CallController(ctx context.Context, control *wire.Control, timeout time.Duration) *wire.Message {
	replies := make(chan *wire.Message, 1)
	call := func() { s.controllers.Call(control, timeout, func(reply *wire.Message) { replies <- reply.CloneVT() }) }
	s.loop.Post(func() {
		if s.loop.GetIdentity().ClusterID != 0 {
			call()
			return
		}
		member.FindCluster(s.loop, s.joinAddresses, func(clusterID uint64, err error) {
			if err != nil {
				replies <- rpc.NewError(wire.Code_CODE_UNAVAILABLE, "%v", err)
				return
			}
			s.loop.SetIdentity(event.Identity{ClusterID: clusterID})
			call()
		})
	})
	select {
	case <-ctx.Done():
		return rpc.NewError(wire.Code_CODE_DEADLINE_EXCEEDED, "%v", ctx.Err())
	case reply := <-replies:
		return reply
	}
}

// Close closes the connections.
func (s *Session) Close() { s.loop.Close() }
