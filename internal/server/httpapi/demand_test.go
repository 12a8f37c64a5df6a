package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
)

func TestSummaryHasTheFieldsOfTheRequestInEveryEncoding(t *testing.T) {
	misleading := map[string]string{"account": "other", "bucket": `\"}, "account": "x\`, "isBackground": "true", "maxKeys": "7"}
	newPut := func(bucket string) *zephyrv1.BatchOperation {
		return &zephyrv1.BatchOperation{Request: &zephyrv1.BatchOperation_Put{Put: &zephyrv1.PutRequest{Bucket: bucket, UserMetadata: misleading}}}
	}
	for _, test := range []struct {
		path     string
		request  proto.Message
		expected summary
	}{
		{zephyrv1connect.MetadataServiceGetProcedure, &zephyrv1.GetRequest{Bucket: "b", Key: "account"}, summary{bucket: []byte("b")}},
		{
			zephyrv1connect.MetadataServicePutProcedure, &zephyrv1.PutRequest{Bucket: "b", Account: "a", Size: 5, IfAbsent: true, UserMetadata: misleading},
			summary{bucket: []byte("b"), account: []byte("a")},
		},
		{
			zephyrv1connect.MetadataServiceListProcedure, &zephyrv1.ListRequest{Bucket: "b", Account: "a", MaxKeys: 120, IsBackground: true},
			summary{bucket: []byte("b"), account: []byte("a"), maxItems: 120, isBackground: true},
		},
		{
			zephyrv1connect.MetadataServiceBatchProcedure, &zephyrv1.BatchRequest{Operations: []*zephyrv1.BatchOperation{newPut("first"), newPut("second")}, IsBackground: true},
			summary{account: []byte("first"), isBackground: true, hasSeveralAccounts: true},
		},
		{
			zephyrv1connect.MetadataServiceBatchProcedure, &zephyrv1.BatchRequest{Operations: []*zephyrv1.BatchOperation{
				newPut("first"), {Request: &zephyrv1.BatchOperation_Get{Get: &zephyrv1.GetRequest{Bucket: "second", Account: "first"}}}, newPut("first"),
			}},
			summary{account: []byte("first")},
		},
	} {
		shape := callShapes[test.path]
		encoded, err := proto.Marshal(test.request)
		require.NoError(t, err)
		var actual summary
		actual.readProtobuf(encoded, shape)
		require.Equal(t, test.expected, actual, test.path)
		for _, options := range []protojson.MarshalOptions{{}, {UseProtoNames: true, Multiline: true}} {
			actual = summary{}
			actual.readJSON([]byte(options.Format(test.request)), shape.operationsField != 0)
			require.Equal(t, test.expected, actual, options.Format(test.request))
		}
	}
}

func FuzzDemandOfAnyBodyIsValid(f *testing.F) {
	for _, body := range []string{"", `{"bucket":"\`, `}}{"maxKeys":99999999999999999999`, "\x30\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01", "\x0a\x02\x0a\x05"} {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		for path, shape := range callShapes {
			for _, isJSON := range []bool{false, true} {
				d := shape.estimateDemand(body, isJSON, 0)
				require.True(t, d.work.Cost >= 1 && d.work.Cost <= 1+maxBatchCost && d.runningBytes > 0, "%s: %+v", path, d)
			}
		}
	})
}
