package importer

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

const (
	// MaxSegmentBytes of encoded objects, and one more object, fit in a request.
	MaxSegmentBytes = 220 << 10
	retryDelay      = 50 * time.Millisecond
)

// GetEncodedSize returns what object adds to a request.
func GetEncodedSize(object *zephyrv1.ImportedObject) int {
	return protowire.SizeTag(objectsField) + protowire.SizeBytes(object.SizeVT())
}

// Stream sends segments one at a time. It is fastest if they ascend.
type Stream struct {
	admin   zephyrv1connect.AdminServiceClient
	timeout time.Duration
	// generation is that of a range that holds the keys from startKey to endKey. It is 0 at first, and
	// after a call that may still take effect.
	generation       uint64
	startKey, endKey []byte
}

// NewStream returns a stream that gives up after timeout without progress.
func NewStream(admin zephyrv1connect.AdminServiceClient, timeout time.Duration) *Stream {
	return &Stream{admin: admin, timeout: timeout}
}

// Load creates those of objects that do not exist. They must be sorted, and fit in a request. After
// a success, no attempt of the stream can take effect any more.
func (s *Stream) Load(ctx context.Context, objects []*zephyrv1.ImportedObject) error {
	for len(objects) > 0 {
		key := keys.Encode(objects[0].Bucket, objects[0].Key)
		if bytes.Compare(key, s.startKey) < 0 || bytes.Compare(key, s.endKey) >= 0 {
			s.generation, s.startKey = 0, key
		}
		err := callWithRetries(ctx, s.timeout, func(ctx context.Context) error {
			request := &zephyrv1.ImportRequest{Objects: objects, Generation: s.generation}
			if s.generation == 0 {
				request.Objects = objects[:1]
			}
			response, err := s.admin.Import(ctx, connect.NewRequest(request))
			if err != nil {
				s.generation = 0
				return err
			}
			objects, s.generation, s.endKey = objects[response.Msg.ImportedCount:], response.Msg.Generation, response.Msg.EndKey
			return nil
		})
		if err != nil {
			return fmt.Errorf("import from %s: %w", keys.Format(key), err)
		}
	}
	return nil
}

func callWithRetries(ctx context.Context, timeout time.Duration, call func(ctx context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := call(ctx)
		if !adminclient.IsRetryable(err) && connect.CodeOf(err) != connect.CodeResourceExhausted {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(retryDelay):
		}
	}
}
