package importer

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// importRecorder accepts every import and retains the last one.
type importRecorder struct {
	Network
	lastImport *wire.Import
}

func (r *importRecorder) StartCall(_ *wire.Member, request *wire.StoreRequest) func() *wire.Message {
	r.lastImport = request.GetImport()
	return func() *wire.Message { return &wire.Message{} }
}

func TestLoadedSpanDoesNotExtendFromObjectsIntoGarbage(t *testing.T) {
	network := &importRecorder{}
	s := &streamLoader{Loader: &Loader{Network: network}, target: &wire.ImportTarget{Range: &wire.Descriptor{}, Stores: []*wire.Member{{}}}}
	sendKey := func(key []byte) (startKey []byte) {
		s.records = protowire.AppendBytes(protowire.AppendBytes(nil, key), keys.AppendValue(nil, 1, 0, nil))
		require.NoError(t, s.finishPart())
		return network.lastImport.StartKey
	}
	objectKey := keys.Encode("bucket", "a")
	require.Empty(t, sendKey(objectKey))
	require.NotEmpty(t, sendKey(keys.Encode("bucket", "b")))
	require.Empty(t, sendKey(keys.AppendGarbageKey(nil, objectKey, 1)))
	require.NotEmpty(t, sendKey(keys.AppendGarbageKey(nil, objectKey, 2)))
}
