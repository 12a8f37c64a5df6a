package transport

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"
)

const nameCheckInterval = 2 * time.Second

// watchName closes c, which was dialed at address, once the name in address leads elsewhere.
//
// A stale DNS record can lead to another node of the cluster that has taken over the IP address.
// That connection stays healthy, so nothing else would make its owner dial again. It cannot simply
// be refused, because it looks the same as one through an alias, such as a load balancer in --join.
// A node that advertises address itself is the right one, and is not watched.
func (l *Loop) watchName(c *conn, address string, result *handshakeResult) {
	host, _, _ := net.SplitHostPort(address) // The dial has succeeded.
	if result.peerAddress != address && net.ParseIP(host) == nil {
		l.scheduleNameCheck(c, host, result.remoteIP)
	}
}

func (l *Loop) scheduleNameCheck(c *conn, host string, remoteIP net.IP) {
	l.After(nameCheckInterval, func() {
		if c.isClosed {
			return
		}
		l.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(l.ctx, handshakeTimeout)
			defer cancel()
			// A failed lookup is no evidence, and a new dial would fail too.
			if ips, err := net.DefaultResolver.LookupIP(ctx, "ip", host); err == nil && !slices.ContainsFunc(ips, remoteIP.Equal) {
				l.Post(func() { c.fail(fmt.Errorf("%s now resolves to %v instead of %v", host, ips, remoteIP)) })
			} else {
				l.Post(func() { l.scheduleNameCheck(c, host, remoteIP) })
			}
		})
	})
}
