package httpapi

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

// AgeLimit makes clients replace their connections. A load balancer distributes only new ones, so a node that has
// restarted would otherwise get no calls from busy clients. The zero value sets no limit.
type AgeLimit struct {
	// MeanAge varies by a quarter in each direction, so that connections that began together do not end together.
	MeanAge time.Duration
	// IsEnforced is called when a connection reaches its age. If it returns false, the age starts again.
	IsEnforced func() bool
}

func (l AgeLimit) drawAge() time.Duration { return l.MeanAge*3/4 + rand.N(l.MeanAge/2) }

// limitAge sets c.expiry. It must precede any other use of c.
func (c *connection) limitAge(limit AgeLimit) {
	if limit.MeanAge == 0 {
		c.expiry = context.Background()
		return
	}
	expiry, expire := context.WithCancel(context.Background())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expiry, c.ageTimer = expiry, time.AfterFunc(limit.drawAge(), func() {
		if limit.IsEnforced() {
			expire()
			return
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !c.isClosed {
			c.ageTimer.Reset(limit.drawAge())
		}
	})
}

// closeExpiredConnections ends the HTTP/1 connections that net/http serves. Packages h1server and h2server end their own.
func closeExpiredConnections(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor == 1 && unary.GetConnectionExpiry(request.Context()).Err() != nil {
			writer.Header().Set("Connection", "close")
		}
		next.ServeHTTP(writer, request)
	})
}
