package store

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestOversizedImportedRecordIsRefusedBeforeItIsProposed(t *testing.T) {
	validateRecord := func(keyBytes, bodyBytes int) error {
		key := keys.Encode(strings.Repeat("b", keys.MaxBucketBytes), strings.Repeat("k", keyBytes))
		records := protowire.AppendBytes(protowire.AppendBytes(nil, key), keys.AppendValue(nil, 1, 1, make([]byte, bodyBytes)))
		d := &wire.Descriptor{StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}
		return completeImportedRecords(d, &wire.Import{Records: records})
	}
	require.NoError(t, validateRecord(keys.MaxKeyBytes, keys.MaxValueBytes))
	require.ErrorContains(t, validateRecord(4000, 0), "the limits are")
	require.ErrorContains(t, validateRecord(1, 200_000), "the limits are")
}
