// Package h1server serves the HTTP/1.1 requests of a unary.Handler in front of an http.Server.
//
// It understands only a POST with a Content-Length and a short, well-formed head. At the first other
// request of a connection, or the first that the handler declines, it hands the connection to net/http
// for good, with that request unread. So net/http still answers everything that is unusual or invalid.
package h1server

import (
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

// Server replaces the Serve, Shutdown and Close methods of an http.Server, and uses its timeouts,
// ConnContext and ErrorLog. ConnContext and ConnState see a connection as new twice if it is handed over.
type Server struct {
	fallback *http.Server
	handler  unary.Handler
	// accepted passes connections and the listener's errors to fallback.
	accepted chan acceptResult
	// draining ends when Shutdown or Close is called, and lifetime when Close is.
	draining, lifetime      context.Context
	beginDrain, endLifetime context.CancelFunc

	// mutex orders each addition to conns before the wait for them.
	mutex sync.Mutex
	conns sync.WaitGroup
}

type acceptResult struct {
	socket net.Conn
	err    error
}

// New returns a server that offers requests to handler before fallback.
func New(fallback *http.Server, handler unary.Handler) *Server {
	s := &Server{fallback: fallback, handler: handler, accepted: make(chan acceptResult)}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.draining, s.beginDrain = context.WithCancel(s.lifetime)
	return s
}

// Serve is like http.Server.Serve, and may be called once.
func (s *Server) Serve(listener net.Listener) error {
	defer s.beginDrain()
	go s.acceptConns(listener)
	return s.fallback.Serve(fallbackListener{listener, s})
}

// Shutdown is like http.Server.Shutdown.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mutex.Lock()
	s.beginDrain()
	s.mutex.Unlock()
	if err := s.fallback.Shutdown(ctx); err != nil {
		return err
	}
	finished := make(chan struct{})
	go func() {
		s.conns.Wait()
		close(finished)
	}()
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close is like http.Server.Close.
func (s *Server) Close() error {
	s.endLifetime()
	return s.fallback.Close()
}

func (s *Server) acceptConns(listener net.Listener) {
	for s.draining.Err() == nil {
		if socket, err := listener.Accept(); err != nil {
			s.tryHandOver(acceptResult{err: err}) // fallback backs off or returns.
		} else {
			s.startConn(socket)
		}
	}
}

func (s *Server) startConn(socket net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.draining.Err() != nil {
		_ = socket.Close()
		return
	}
	s.conns.Go(func() {
		if remainder := newConn(s, socket).serve(); remainder == nil || !s.tryHandOver(acceptResult{socket: remainder}) {
			_ = socket.Close()
		}
	})
}

func (s *Server) tryHandOver(result acceptResult) bool {
	select {
	case s.accepted <- result:
		return true
	case <-s.draining.Done():
		return false
	}
}

// fallbackListener yields the connections that server hands over.
type fallbackListener struct {
	net.Listener
	server *Server
}

func (l fallbackListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.server.accepted:
		return result.socket, result.err
	case <-l.server.draining.Done():
		return nil, http.ErrServerClosed
	}
}
