package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/test/simulation"
)

// importKeys sends one attempt for keys, which are sorted, and returns the range's generation.
func (s *scenario) importKeys(generation uint64, importedKeys ...string) uint64 {
	load := &wire.Import{Generation: generation}
	for _, key := range importedKeys {
		load.LastKey = encodeKey(key)
		load.Records = protowire.AppendBytes(protowire.AppendBytes(load.Records, load.LastKey), keys.AppendValue(nil, 1, 0, nil))
	}
	call := s.startLeaderRequest(leftKey, &wire.StoreRequest{Operation: &wire.StoreRequest_Import{Import: load}})
	return s.requireSuccess(call).GetRoute().Range.Generation
}

func TestImportInvalidatesCachedMissesAndKeepsExistingKeys(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	latest := s.putValue(leftKey)
	generation := s.importKeys(0)
	for isHit := false; !isHit; {
		_, isHit = s.getObject(s.readerCache, splitKey)
	}
	require.Equal(t, generation, s.importKeys(generation, leftKey, splitKey))
	object, _ := s.getObject(s.readerCache, splitKey)
	require.NotZero(t, object.GetVersion())
	require.Equal(t, latest, s.getValue(leftKey))
}

func TestImportOfAnEndedGenerationHasNoEffect(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	ended := s.importKeys(0)
	current := s.importKeys(0)
	require.Equal(t, current, s.importKeys(ended, splitKey))
	object, _ := s.getObject(s.readerCache, splitKey)
	require.Zero(t, object.GetVersion())
}
