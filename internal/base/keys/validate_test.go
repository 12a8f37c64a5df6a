package keys

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

func TestValidatePutNamesFieldAndLimit(t *testing.T) {
	type put = zephyrv1.PutRequest
	largest := &put{
		Bucket:       strings.Repeat("aZ9._", MaxBucketBytes/5),
		Key:          strings.Repeat("\x00\u00e9/", MaxKeyBytes/4),
		Account:      strings.Repeat("a", MaxAccountBytes),
		Checksum:     make([]byte, MaxChecksumBytes),
		Location:     make([]byte, MaxLocationBytes),
		UserMetadata: map[string]string{"a": strings.Repeat("b", MaxUserMetadataBytes-1)},
		RequestId:    strings.Repeat("a", MaxRequestIDBytes),
		FirstSentAt:  timestamppb.Now(),
	}
	require.NoError(t, ValidatePut(largest))

	for expected, modify := range map[string]func(*put){
		"bucket is empty":                         func(p *put) { p.Bucket = "" },
		"bucket has 256 bytes; the limit is 255":  func(p *put) { p.Bucket += "a" },
		"bucket has byte 0x2f at index 1":         func(p *put) { p.Bucket = "a/b" },
		"key is empty":                            func(p *put) { p.Key = "" },
		"key has 1025 bytes; the limit is 1024":   func(p *put) { p.Key += "a" },
		"key is not valid UTF-8":                  func(p *put) { p.Key = "\xff" },
		"account has 256 bytes":                   func(p *put) { p.Account += "a" },
		"checksum has 65 bytes":                   func(p *put) { p.Checksum = append(p.Checksum, 0) },
		"location has 1025 bytes":                 func(p *put) { p.Location = append(p.Location, 0) },
		"user_metadata has 8193 bytes":            func(p *put) { p.UserMetadata["c"] = "" },
		"user_metadata has a name or value":       func(p *put) { p.UserMetadata["a"] = "\xff" },
		"request_id has 65 bytes":                 func(p *put) { p.RequestId += "a" },
		"if_version is 0":                         func(p *put) { p.IfVersion = new(uint64(0)) },
		"mutually exclusive":                      func(p *put) { p.IfVersion, p.IfAbsent = new(uint64(1)), true },
		"request_id is set without first_sent_at": func(p *put) { p.FirstSentAt = nil },
		"first_sent_at":                           func(p *put) { p.FirstSentAt = &timestamppb.Timestamp{Nanos: -1} },
	} {
		request := largest.CloneVT()
		modify(request)
		require.ErrorContains(t, ValidatePut(request), expected)
	}
}

func TestValidateOtherRequests(t *testing.T) {
	require.ErrorContains(t, ValidateGet(nil), "bucket")
	require.ErrorContains(t, ValidateDelete(&zephyrv1.DeleteRequest{Bucket: "b", Key: "k", RequestId: "r"}), "without first_sent_at")
	require.ErrorContains(t, ValidateDelete(&zephyrv1.DeleteRequest{Bucket: "b", Key: "k", IfVersion: new(uint64(0))}), "if_version")
	require.NoError(t, ValidateList(&zephyrv1.ListRequest{Bucket: "b", MaxKeys: 2 * MaxListKeys}))

	tooLong := strings.Repeat("a", MaxPageTokenBytes+1)
	for field, request := range map[string]*zephyrv1.ListRequest{
		"max_keys": {MaxKeys: -1}, "prefix": {Prefix: "\xc3"}, "delimiter": {Delimiter: tooLong},
		"start_after": {StartAfter: tooLong}, "page_token": {PageToken: tooLong},
	} {
		request.Bucket = "b"
		require.ErrorContains(t, ValidateList(request), field)
	}
}
