// Package pagetoken turns a LIST request into the storage key at which its scan starts, and such a
// key into a page token.
//
// A token is base64url(version, cluster ID, suffix, checksum). The scan resumes at the request's own bucket
// and prefix followed by the suffix, so no token, not even a forged one, can reach outside them.
// The checksum detects damage, and use with another bucket, prefix or delimiter. It needs no
// secret, so any cache of the cluster accepts any other's tokens, also after a restart.
package pagetoken

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	formatVersion = 2
	headerBytes   = 1 + 8
	checksumBytes = 8
)

var (
	encoding = base64.RawURLEncoding.Strict()

	errMalformed = errors.New("page_token is malformed, or was issued by a release with another token format")
	errMismatch  = errors.New("page_token is corrupt, or was issued for another bucket, prefix or delimiter, or for another span")
)

// Encode returns the token that continues request at resumeKey, a storage key that starts with
// the request's bucket and prefix.
func Encode(clusterID uint64, request *zephyrv1.ListRequest, resumeKey []byte) string {
	_, key := keys.Decode(resumeKey)
	return getScope(request).encodeToken(clusterID, key[len(request.Prefix):])
}

// GetStartKey returns the inclusive lower bound of the page that request asks for. The key starts
// with the request's bucket and prefix, or is nil if nothing can match. As in S3, a page token
// overrides start_after. A clusterID of 0, that of a cache that serves nothing yet, matches any token.
func GetStartKey(clusterID uint64, request *zephyrv1.ListRequest) ([]byte, error) {
	if request.PageToken == "" {
		return getFirstStartKey(request), nil
	}
	suffix, err := getScope(request).decodeToken(clusterID, request.PageToken)
	if err != nil {
		return nil, err
	}
	return append(keys.Encode(request.Bucket, request.Prefix), suffix...), nil
}

// scope has the fields of a request that must be the same for all its pages.
type scope []string

func getScope(request *zephyrv1.ListRequest) scope {
	return scope{request.Bucket, request.Prefix, request.Delimiter}
}

func (s scope) encodeToken(clusterID uint64, suffix []byte) string {
	payload := append(binary.BigEndian.AppendUint64([]byte{formatVersion}, clusterID), suffix...)
	return encoding.EncodeToString(binary.BigEndian.AppendUint64(payload, s.computeChecksum(payload)))
}

func (s scope) decodeToken(clusterID uint64, text string) (suffix []byte, err error) {
	token, err := encoding.DecodeString(text)
	if err != nil || len(token) < headerBytes+checksumBytes || token[0] != formatVersion {
		return nil, errMalformed
	}
	payload := token[:len(token)-checksumBytes]
	if binary.BigEndian.Uint64(token[len(payload):]) != s.computeChecksum(payload) {
		return nil, errMismatch
	}
	if issuerID := binary.BigEndian.Uint64(payload[1:]); clusterID != 0 && issuerID != clusterID {
		return nil, fmt.Errorf("page_token was issued by cluster %016x, and this is cluster %016x", issuerID, clusterID)
	}
	return payload[headerBytes:], nil
}

func getFirstStartKey(request *zephyrv1.ListRequest) []byte {
	if request.StartAfter == "" || request.StartAfter < request.Prefix {
		return keys.Encode(request.Bucket, request.Prefix)
	}
	suffix, hasPrefix := strings.CutPrefix(request.StartAfter, request.Prefix)
	if !hasPrefix {
		return nil
	}
	// S3 omits a common prefix that is not greater than start_after, so a start_after inside a
	// common prefix skips all of it.
	if index := strings.Index(suffix, request.Delimiter); request.Delimiter != "" && index >= 0 {
		commonPrefix := request.StartAfter[:len(request.Prefix)+index+len(request.Delimiter)]
		return keys.GetPrefixEnd(keys.Encode(request.Bucket, commonPrefix))
	}
	return append(keys.Encode(request.Bucket, request.StartAfter), 0)
}

func (s scope) computeChecksum(payload []byte) uint64 {
	checksum := xxh3.Hash(payload)
	for _, field := range s {
		checksum = xxh3.HashStringSeed(field, checksum)
	}
	return checksum
}
