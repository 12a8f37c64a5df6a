package pagetoken

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

const testClusterID = 0xa1

// Tokens outlive processes, so their format must not change by accident.
func TestTokenFormatIsStable(t *testing.T) {
	request := &zephyrv1.ListRequest{Bucket: "clips", Prefix: "a/", Delimiter: "/"}
	require.Equal(t, "AgAAAAAAAAChYklr0DC7T_Cz", Encode(testClusterID, request, keys.Encode("clips", "a/b")))
}

func TestTokenIsBoundToItsRequest(t *testing.T) {
	token := Encode(testClusterID, &zephyrv1.ListRequest{Bucket: "ab", Prefix: "cd", Delimiter: "/"}, keys.Encode("ab", "cde"))
	for _, other := range []*zephyrv1.ListRequest{
		{Bucket: "abc", Prefix: "d", Delimiter: "/"}, {Bucket: "ab", Prefix: "c", Delimiter: "/"},
		{Bucket: "ab", Prefix: "cd/"}, {Bucket: "xy", Prefix: "cd", Delimiter: "/"},
	} {
		other.PageToken = token
		_, err := GetStartKey(testClusterID, other)
		require.ErrorIs(t, err, errMismatch)
	}
	for i := range token {
		corrupt := []byte(token)
		corrupt[i] ^= 1
		_, err := GetStartKey(testClusterID, &zephyrv1.ListRequest{Bucket: "ab", Prefix: "cd", Delimiter: "/", PageToken: string(corrupt)})
		require.Error(t, err)
	}
}

func TestTokenIsBoundToItsCluster(t *testing.T) {
	request := &zephyrv1.ListRequest{Bucket: "clips"}
	request.PageToken = Encode(testClusterID, request, keys.Encode("clips", "a"))
	_, err := GetStartKey(0xb2, request)
	require.EqualError(t, err, "page_token was issued by cluster 00000000000000a1, and this is cluster 00000000000000b2")
}

func TestLongestTokenIsWithinLimit(t *testing.T) {
	token := Encode(testClusterID, &zephyrv1.ListRequest{Bucket: "b"}, keys.Encode("b", strings.Repeat("a", keys.MaxKeyBytes+1)))
	require.LessOrEqual(t, len(token), keys.MaxPageTokenBytes)
}

func TestVersionsStartStaysInPrefix(t *testing.T) {
	names := []string{"", "\x00", "a", "a\x00", "a\x00\x00", "a\x00b", "a\x01", "a/", "a/\x00", "b"}
	for _, prefix := range names {
		for _, startAfter := range names[1:] {
			for _, delimiter := range []string{"", "/", "\x00"} {
				request := &zephyrv1.ListVersionsRequest{Bucket: "clips", Prefix: prefix, Delimiter: delimiter, StartAfter: startAfter, StartAfterVersion: new(uint64(7))}
				position, err := GetVersionsStart(testClusterID, request)
				require.NoError(t, err)
				if startAfter < prefix {
					require.Equal(t, getVersionsPrefix(request), position, "request %v", request)
				} else if position != nil {
					require.True(t, bytes.HasPrefix(position, getVersionsPrefix(request)), "request %v starts at %q", request, position)
				}
			}
		}
	}
}

func TestSpanOfRecordsEndsWithinTheLastRange(t *testing.T) {
	for _, spanEnd := range []string{"\xfe", "\xfe\x00", "\xfe\x80", "\xff", "\xff\xff"} {
		records := Records{Keyspace: keys.Changes, Span: &zephyrv1.KeySpan{Start: []byte("a"), End: []byte(spanEnd)}}
		_, end, err := records.GetSpan(testClusterID, "")
		require.NoError(t, err)
		require.Equal(t, keys.Changes.GetBound([]byte(keys.UserEnd)), end, "span.end %q", spanEnd)
	}
}

func FuzzStartKeyStaysInPrefix(f *testing.F) {
	f.Add("a/", "/", "a/b/c", "", []byte("\x00%+\xff"))
	f.Add("", "--", "a-", "AQAAAAAAAAAA", []byte{})
	f.Add("b", "b", "a", "=", []byte("../"))
	f.Fuzz(func(t *testing.T, prefix, delimiter, startAfter, token string, suffix []byte) {
		request := &zephyrv1.ListRequest{Bucket: "clips", Prefix: prefix, Delimiter: delimiter, StartAfter: startAfter, PageToken: token}
		if keys.ValidateList(request) != nil {
			return
		}
		storagePrefix := keys.Encode("clips", prefix)
		if startKey, err := GetStartKey(testClusterID, request); err == nil && startKey != nil {
			require.True(t, bytes.HasPrefix(startKey, storagePrefix), "start key %q", startKey)
		}
		resumeKey := append(keys.Encode("clips", prefix), suffix...)
		request.PageToken = Encode(testClusterID, request, resumeKey)
		startKey, err := GetStartKey(testClusterID, request)
		require.NoError(t, err)
		require.Equal(t, resumeKey, startKey)
	})
}
