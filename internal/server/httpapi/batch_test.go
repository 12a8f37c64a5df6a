package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

func newGetOperation(key string) *zephyrv1.BatchOperation {
	return &zephyrv1.BatchOperation{Request: &zephyrv1.BatchOperation_Get{Get: &zephyrv1.GetRequest{Key: key}}}
}

func newDeleteOperation(key string) *zephyrv1.BatchOperation {
	return &zephyrv1.BatchOperation{Request: &zephyrv1.BatchOperation_Delete{Delete: &zephyrv1.DeleteRequest{Key: key, ReturnPrevious: true}}}
}

func callBatch(t *testing.T, backend Backend, option connect.ClientOption, operations ...*zephyrv1.BatchOperation) (*zephyrv1.BatchResponse, error) {
	mux := http.NewServeMux()
	Register(mux, backend)
	server := httptest.NewUnstartedServer(mux)
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	client := zephyrv1connect.NewMetadataServiceClient(server.Client(), server.URL, option)
	response, err := client.Batch(t.Context(), connect.NewRequest(&zephyrv1.BatchRequest{Operations: operations}))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func TestBatchReturnsEachResultInOrder(t *testing.T) {
	backend := backendFunc(func(request *wire.Message) *wire.Message {
		if request.GetDelete().GetKey() == "failing" {
			return rpc.WrapError(&wire.Error{Code: wire.Code_CODE_FAILED_PRECONDITION, Message: "text", Reason: wire.Reason_REASON_ABSENT})
		}
		return answerRequest(request)
	})
	for _, option := range []connect.ClientOption{connect.WithProtoJSON(), connect.WithGRPC()} {
		response, err := callBatch(t, backend, option, newGetOperation("a"), newDeleteOperation("a"), newGetOperation("missing"), newDeleteOperation("failing"),
			&zephyrv1.BatchOperation{Request: &zephyrv1.BatchOperation_Put{Put: &zephyrv1.PutRequest{Key: "b"}}},
			&zephyrv1.BatchOperation{Request: &zephyrv1.BatchOperation_Update{Update: &zephyrv1.UpdateRequest{Key: "c"}}})
		require.NoError(t, err)
		results := response.Results
		require.EqualValues(t, 7, results[0].GetGet().GetObject().GetRevision())
		require.Equal(t, "a", results[1].GetDelete().GetPrevious().GetKey())
		require.Equal(t, "not_found", results[2].GetError().GetCode())
		require.True(t, proto.Equal(&zephyrv1.BatchError{Code: "failed_precondition", Message: "text", Reason: "absent"}, results[3].GetError()))
		require.EqualValues(t, 8, results[4].GetPut().GetObject().GetVersion())
		require.Equal(t, "c", results[5].GetUpdate().GetObject().GetKey())
	}
}

type unfinalizedBackend struct{ Backend }

func (unfinalizedBackend) GetClusterVersion() clusterversion.Version { return clusterversion.V4 }

func TestRefusedBatchExecutesNothing(t *testing.T) {
	backend := unfinalizedBackend{backendFunc(func(request *wire.Message) *wire.Message {
		t.Errorf("the backend received %v", request)
		return answerRequest(request)
	})}
	tooMany := make([]*zephyrv1.BatchOperation, keys.MaxBatchOperations+1)
	for index := range tooMany {
		tooMany[index] = newGetOperation("a")
	}
	for expected, operations := range map[string][]*zephyrv1.BatchOperation{
		"operations[0] and operations[2] write the same key": {newDeleteOperation("a"), newDeleteOperation("b"), newDeleteOperation("a")},
		"operations[1] has 0 of the fields":                  {newDeleteOperation("a"), {}},
		"the limit is 1000":                                  tooMany,
		"zephyr upgrade finalize":                            {newDeleteOperation("a")},
	} {
		_, err := callBatch(t, backend, connect.WithGRPC(), operations...)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
		require.ErrorContains(t, err, expected)
	}
}

func TestBatchOfLargestObjectsHasBoundedResponse(t *testing.T) {
	value := keys.AppendValue(nil, 1, 1, keys.AppendBody(nil, &zephyrv1.PutRequest{UserMetadata: map[string]string{"": strings.Repeat("x", keys.MaxUserMetadataBytes)}}))
	backend := backendFunc(func(request *wire.Message) *wire.Message {
		if request.GetGet() != nil {
			return &wire.Message{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{Value: value}}}
		}
		return &wire.Message{Body: &wire.Message_WriteReply{WriteReply: &wire.WriteReply{Previous: value}}}
	})
	var operations []*zephyrv1.BatchOperation
	for index := range keys.MaxBatchOperations / 2 {
		key := fmt.Sprintf("%04d", index) + strings.Repeat("\x00", keys.MaxKeyBytes-4)
		operations = append(operations, newGetOperation(key), newDeleteOperation(key))
	}
	for _, option := range []connect.ClientOption{connect.WithProtoJSON(), connect.WithClientOptions(connect.WithGRPC(), connect.WithSendGzip())} {
		response, err := callBatch(t, backend, option, operations...)
		require.NoError(t, err)
		require.Less(t, proto.Size(response), 4<<20)
		require.NotNil(t, response.Results[0].GetGet())
		require.Equal(t, "resource_exhausted", response.Results[998].GetError().GetCode())
		require.Equal(t, "unavailable", response.Results[999].GetError().GetCode(), "the delete was applied")
	}
}

// stallingBackend holds back the replies to deletes.
type stallingBackend struct {
	backendFunc
	stalled chan func(*wire.Message)
}

func (b stallingBackend) SubmitAll(requests []*wire.Message, done func(int, *wire.Message), _ admission.StallFunc) {
	for index, request := range requests {
		if request.GetDelete() != nil {
			b.stalled <- func(reply *wire.Message) { done(index, reply) }
		} else {
			done(index, b.backendFunc(request))
		}
	}
}

func TestBatchReturnsPartialResultsAtItsDeadline(t *testing.T) {
	backend := stallingBackend{answerRequest, make(chan func(*wire.Message), 1)}
	s := service{backend: backend, call: &backendCall{timeout: 1}}
	operations := []*zephyrv1.BatchOperation{newDeleteOperation("a"), newGetOperation("b")}
	response, err := s.Batch(t.Context(), connect.NewRequest(&zephyrv1.BatchRequest{Operations: operations}))
	require.NoError(t, err)
	(<-backend.stalled)(answerRequest(&wire.Message{}))
	decoded := &zephyrv1.BatchResponse{}
	require.NoError(t, proto.Unmarshal(response.Msg.ProtoReflect().GetUnknown(), decoded))
	require.Equal(t, "deadline_exceeded", decoded.Results[0].GetError().GetCode())
	require.NotNil(t, decoded.Results[1].GetGet())
}
