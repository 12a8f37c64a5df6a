package certs

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net"
)

// ComputeSourceToken returns a value that only a holder of ca.crt can compute for source, the dialing end of a
// TCP connection. A recorded token is therefore useless to other sockets. It authenticates nobody, because
// ca.crt may be public.
func (c *Credentials) ComputeSourceToken(source *net.TCPAddr) string {
	mac := hmac.New(sha256.New, c.current.Load().sourceTokenKey[:])
	mac.Write(source.IP.To16())
	mac.Write([]byte{byte(source.Port >> 8), byte(source.Port)})
	return hex.EncodeToString(mac.Sum(nil))
}
