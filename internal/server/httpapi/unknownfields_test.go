package httpapi

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestUnknownBinaryFieldNeverReachesBackend(t *testing.T) {
	backend := backendFunc(func(request *wire.Message) *wire.Message {
		t.Errorf("the backend received %v", request)
		return &wire.Message{}
	})
	url := startDirectServer(t, backend, backend)
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 1)
	put, entry := &zephyrv1.PutRequest{Bucket: "bucket", Key: "key"}, &zephyrv1.ObjectVersion{Bucket: "bucket", Key: "key", Version: 1}
	put.ProtoReflect().SetUnknown(unknownField)
	entry.ProtoReflect().SetUnknown(unknownField)
	for _, options := range [][]connect.ClientOption{nil, {connect.WithGRPC()}, {connect.WithGRPCWeb()}} {
		client := zephyrv1connect.NewMetadataServiceClient(newHTTPClient(true), url, options...)
		_, putErr := client.Put(t.Context(), connect.NewRequest(put))
		_, ackErr := client.AckGarbage(t.Context(), connect.NewRequest(&zephyrv1.AckGarbageRequest{Entries: []*zephyrv1.ObjectVersion{entry}}))
		for _, err := range []error{putErr, ackErr} {
			require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
			require.ErrorContains(t, err, "has field number 9999")
		}
	}
}
