package proxy_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// newEmptyRequest returns a call of m, and its request.
func newEmptyRequest(m *method.Method) (*wire.Message, protoreflect.Message) {
	message := &wire.Message{}
	return message, message.ProtoReflect().Mutable(message.ProtoReflect().Descriptor().Fields().ByNumber(m.Field)).Message()
}

// The test finds the writes by the schema, so it fails for a new one whose row of the method table lacks its identity.
func TestEveryWriteKeepsItsIdentityThroughTheProxy(t *testing.T) {
	writeCount := 0
	for _, m := range method.All {
		_, empty := newEmptyRequest(m)
		idField, timeField := empty.Descriptor().Fields().ByName("request_id"), empty.Descriptor().Fields().ByName("first_sent_at")
		if idField == nil {
			continue
		}
		writeCount++
		validate := m.Validate
		t.Cleanup(func() { m.Validate = validate })
		m.Validate = func(*wire.Message) error { return nil } // A valid request would need code for each call.
		for _, givenID := range []string{"", "given"} {
			f := newFixture(t)
			var attempts []protoreflect.Message
			f.respond = func(_ string, request *wire.Message) *wire.Message {
				reflected := proto.Clone(request).ProtoReflect()
				attempts = append(attempts, reflected.Get(reflected.Descriptor().Fields().ByNumber(m.Field)).Message())
				return rpc.NewError(wire.Code_CODE_UNAVAILABLE, "no leader")
			}
			message, request := newEmptyRequest(m)
			givenTime := timestamppb.New(f.process.WallTime().Add(-time.Second))
			if givenID != "" {
				request.Set(idField, protoreflect.ValueOfString(givenID))
				request.Set(timeField, protoreflect.ValueOfMessage(givenTime.ProtoReflect()))
			}
			f.proxy.Submit(message, func(*wire.Message) {})
			f.world.RunFor(time.Second)

			require.Greater(t, len(attempts), 1, m.Name)
			first := attempts[0]
			assert.True(t, first.Has(idField) && first.Has(timeField), "%s has no identity", m.Name)
			if givenID != "" {
				assert.Equal(t, givenID, first.Get(idField).String(), m.Name)
				assert.True(t, proto.Equal(givenTime, first.Get(timeField).Message().Interface()), m.Name)
			}
			for _, retry := range attempts[1:] {
				assert.True(t, proto.Equal(first.Interface(), retry.Interface()), "a retry of %s differs from its first attempt", m.Name)
			}
		}
	}
	assert.GreaterOrEqual(t, writeCount, 3)
}

func TestProxyPassesOnEveryFieldOfAnError(t *testing.T) {
	f := newFixture(t)
	expected := &wire.Error{Code: wire.Code_CODE_FAILED_PRECONDITION, Message: "refused", Reason: 1, NeedsLaterVersion: true}
	f.respond = func(string, *wire.Message) *wire.Message { return rpc.WrapError(expected.CloneVT()) }
	var actual *wire.Error
	f.client.Delete(&zephyrv1.DeleteRequest{Bucket: "clips", Key: "1"}, 0, func(_ *wire.WriteReply, failure *wire.Error) { actual = failure.CloneVT() })
	f.world.RunFor(time.Second)
	assert.True(t, proto.Equal(expected, actual), "the caller got %v", actual)
}
