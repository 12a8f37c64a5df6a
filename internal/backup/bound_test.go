package backup

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestEveryKeyspaceHasItsOwnRecordCount(t *testing.T) {
	part := &zephyrv1.BackupPart{}
	for _, keyspace := range keys.Keyspaces {
		*getRecordCount(part, keyspace)++
		require.EqualValues(t, 1, *getRecordCount(part, keyspace), keyspace.Name)
	}
}

func TestBoundsDivideTheRecordsOfAllKeyspaces(t *testing.T) {
	original := keys.Keyspaces
	t.Cleanup(func() { keys.Keyspaces = original })
	keys.Keyspaces = append(slices.Clone(original),
		&keys.Keyspace{Start: "\xffx", End: "\xffy", IsBackedUp: true}, &keys.Keyspace{Start: "\xffy", End: "\xffz", IsBackedUp: true})

	var records [][]byte // in the order of bounds
	for _, key := range []string{"k", "k\x00", "k\x00\x00", "l"} {
		owner := keys.Encode("b", key)
		for _, keyspace := range keys.Keyspaces[1:] {
			for _, suffix := range []uint64{1, 1 << 60} {
				records = append(records, binary.BigEndian.AppendUint64(keyspace.AppendKeyPrefix(nil, owner), suffix))
			}
		}
		records = append(records, owner)
	}
	var previousBound []byte
	for endIndex, end := range records {
		if keys.FindKeyspace(end) == keys.Objects {
			continue // No bound separates an object from the last of its dependent records.
		}
		part := &zephyrv1.BackupPart{StartBound: allBounds.Start, EndBound: EncodeRecordBound(end)}
		require.Negative(t, bytes.Compare(previousBound, part.EndBound))
		previousBound = part.EndBound
		for index, record := range records {
			require.Equal(t, index < endIndex, GetEngineSpan(part, keys.FindKeyspace(record)).Contains(record), "record %q, end %q", record, end)
		}
	}
}
