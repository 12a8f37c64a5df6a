package httpapi

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestJSONNeverDropsAFieldOfAWrite(t *testing.T) {
	server := startServer(t, func(request *wire.Message) *wire.Message {
		t.Errorf("the backend received %v", request)
		return answerRequest(request)
	})
	for _, procedure := range []string{zephyrv1connect.MetadataServicePutProcedure, zephyrv1connect.MetadataServiceDeleteProcedure} {
		for _, fields := range []string{
			`"if_version":null`, `"ifVersion" : null `, `"if\u005fversion":null`, `"if_version":""`, `"if_version":"null"`, `"if_version":"NaN"`,
			`"if_version":NaN`, `"if_version":-1`, `"if_version":0.5`, `"if_version":"18446744073709551616"`, `"if_version":false`,
			`"if_version":[]`, `"if_version":{}`, `"IfVersion":3`, `"if-version":3`, `"[if_version]":3`,
			`"if_version":3,"if_version":null`, `"if_version":null,"ifVersion":3`, `"if_version":3,"ifVersion":4`, `"account":"a"}{"if_version":3`,
			`"if_absent":null`, `"if_absent":""`, `"if_absent":"true"`, `"if_absent":1`, `"if_absent":true,"ifAbsent":false`,
			`"request_id":null`, `"request_id":""`, `"requestId":""`, `"request_id":"r","requestId":""`,
			`"first_sent_at":null`, `"first_sent_at":""`, `"first_sent_at":0`, `"first_sent_at":{}`,
			`"return_previous":null`, `"size":null`, `"location":null`, `"user_metadata":{"a":null}`,
			`"location":"disk7/0042"`, `"loc\u0061tion":"disk7\/0043"`, `"checksum":"0123456789abcdef0123456789abcdef-2"`, `"checksum":"YR=="`,
		} {
			text := sendRequest(t, server, http.MethodPost, procedure, "application/json", `{"bucket":"b","key":"k",`+fields+`}`)
			require.Contains(t, text, "invalid_argument", fields)
		}
	}
}

func TestJSONValuesAreCheckedAtAnyDepth(t *testing.T) {
	for text, expected := range map[string]string{
		`{"objects":[{"key":"k"},{"location":"disk7/0042"}]}`:  `location is "disk7/0042", expected base64`,
		`{"objects":[{"userMetadata":{"a":"b"},"size":null}]}`: "size is null",
	} {
		require.ErrorContains(t, strictJSONCodec{}.Unmarshal([]byte(text), &zephyrv1.ListResponse{}), expected)
	}
	const valid = `{"objects":[{"location":"YQ==","modifiedAt":"2024-05-06T07:08:09Z"}],"common_prefixes":["a/"]}`
	require.NoError(t, strictJSONCodec{}.Unmarshal([]byte(valid), &zephyrv1.ListResponse{}))
}

func TestJSONAcceptsHarmlessNullsAndEmptyStrings(t *testing.T) {
	server := startServer(t, answerRequest)
	for procedure, body := range map[string]string{
		zephyrv1connect.MetadataServicePutProcedure:  `{"bucket":"b","key":"null","location":"","checksum":"-_8","user_metadata":{"request_id":""}}`,
		zephyrv1connect.MetadataServiceListProcedure: `{"bucket":"b","page_token":null}`,
	} {
		require.NotContains(t, sendRequest(t, server, http.MethodPost, procedure, "application/json", body), "invalid_argument")
	}
}

func FuzzSimpleGetAgreesWithProtoJSON(f *testing.F) {
	const simple = `{"bucket": "b", "key":" é/k " }`
	require.True(f, tryDecodeSimpleGets([]byte(simple), &zephyrv1.GetRequest{}))
	for _, suffix := range []string{`"k"}`, `"k\""}`, `"k\"}`, `"k"}}`, `"k","key":"l"}`, `"k","account":"a"}`, "\"\xff\"}", "\"\n\"}", `null}`, `"k`} {
		f.Add([]byte(`{"bucket":"b","key":` + suffix))
	}
	const batch = `{"operations": [{"get":` + simple + "},\n" + `{"get":{"key":"k","bucket":""}}]} `
	require.True(f, tryDecodeSimpleGets([]byte(batch), &zephyrv1.BatchRequest{}))
	for _, seed := range []string{simple, batch, batch + "{", `{"operations":[]}`, `{"operations":[{"get":` + simple + `},]}`, `{"key":"k","key":"l"}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, actual := range []proto.Message{&zephyrv1.GetRequest{}, &zephyrv1.BatchRequest{}} {
			expected := proto.Clone(actual)
			if tryDecodeSimpleGets(data, actual) {
				require.NoError(t, protojson.Unmarshal(data, expected))
			}
			require.True(t, proto.Equal(expected, actual))
		}
	})
}
