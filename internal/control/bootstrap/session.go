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

// Session reaches a cluster through the native ports of its stores, so it needs no cache.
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

// Run calls start on the session's loop once that has the ID of the cluster, and returns what start passes to done.
func (s *Session) Run(ctx context.Context, start func(loop event.Loop, done func(error))) error {
	results := make(chan error, 1)
	done := func(err error) { results <- err }
	s.loop.Post(func() {
		if s.loop.GetIdentity().ClusterID != 0 {
			start(s.loop, done)
			return
		}
		member.FindCluster(s.loop, s.joinAddresses, func(clusterID uint64, err error) {
			if err != nil {
				done(err)
				return
			}
			s.loop.SetIdentity(event.Identity{ClusterID: clusterID})
			start(s.loop, done)
		})
	})
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-results:
		return err
	}
}

// CallController returns the reply to control, which is an error if none arrives within timeout.
func (s *Session) CallController(ctx context.Context, control *wire.Control, timeout time.Duration) *wire.Message {
	replies := make(chan *wire.Message, 1)
	err := s.Run(ctx, func(_ event.Loop, done func(error)) {
		s.controllers.Call(control, timeout, func(reply *wire.Message) {
			replies <- reply.CloneVT()
			done(nil)
		})
	})
	if err != nil {
		return rpc.NewError(wire.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return <-replies
}

// Close closes the connections.
func (s *Session) Close() { s.loop.Close() }
