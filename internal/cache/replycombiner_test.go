package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// replyCodeRecorder records the error code of each reply, which is 0 for a success.
type replyCodeRecorder struct {
	replier
	codes []wire.Code
}

func (r *replyCodeRecorder) SendWithin(reply *wire.Message, _ time.Duration) {
	r.codes = append(r.codes, reply.GetError().GetCode())
}

func TestCombinedReplyReportsTheFirstFailure(t *testing.T) {
	const success, shed = wire.Code(0), wire.Code_CODE_RESOURCE_EXHAUSTED
	const unavailable, expired = wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_DEADLINE_EXCEEDED
	for name, testCase := range map[string]struct {
		codes    []wire.Code
		expected wire.Code
	}{
		"all writes succeed":          {[]wire.Code{success, success}, success},
		"a success follows a failure": {[]wire.Code{expired, success}, expired},
		"two writes fail":             {[]wire.Code{success, expired, unavailable}, expired},
		"all writes are shed":         {[]wire.Code{shed, shed}, shed},
		"one of two writes is shed":   {[]wire.Code{shed, success}, unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			recorder := &replyCodeRecorder{}
			combiner := &replyCombiner{replier: recorder, pendingCount: len(testCase.codes)}
			for _, code := range testCase.codes {
				reply := &wire.Message{}
				if code != success {
					reply.Body = &wire.Message_Error{Error: &wire.Error{Code: code}}
				}
				combiner.SendWithin(reply, 0)
			}
			require.Equal(t, []wire.Code{testCase.expected}, recorder.codes)
		})
	}
}
