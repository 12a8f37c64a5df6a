package certs

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// A token is tokenPrefix, and then a nonce and its MAC in hexadecimal.
const tokenPrefix, nonceBytes, macBytes = "zephyr-token-", 8, 16

// NewDialToken returns a value that only a holder of ca.crt can compute, and that differs from all others. It authenticates
// nobody, because ca.crt may be public.
func (c *Credentials) NewDialToken() string {
	nonce := make([]byte, nonceBytes)
	_, _ = rand.Read(nonce) // It never fails.
	return tokenPrefix + hex.EncodeToString(slices.Concat(nonce, c.computeMAC(nonce)))
}

// FindDialToken returns the nonce of the first token in input, if that is a result of NewDialToken.
func (c *Credentials) FindDialToken(input []byte) (nonce uint64, isValid bool) {
	var token [nonceBytes + macBytes]byte
	if _, rest, _ := bytes.Cut(input, []byte(tokenPrefix)); len(rest) >= 2*len(token) {
		_, err := hex.Decode(token[:], rest[:2*len(token)])
		isValid = err == nil && hmac.Equal(token[nonceBytes:], c.computeMAC(token[:nonceBytes]))
	}
	return binary.BigEndian.Uint64(token[:]), isValid
}

func (c *Credentials) computeMAC(nonce []byte) []byte {
	mac := hmac.New(sha256.New, c.current.Load().dialTokenKey[:])
	mac.Write(nonce)
	return mac.Sum(nil)[:macBytes]
}
