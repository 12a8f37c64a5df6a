package fields

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

func TestReaderFailsOnEveryTruncation(t *testing.T) {
	record := protowire.AppendBytes(protowire.AppendFixed64(protowire.AppendVarint(nil, 300), 7), []byte("key"))
	for length := range record {
		r := Reader{Remaining: record[:length]}
		r.ReadVarint()
		r.ReadFixed64()
		require.Nil(t, r.ReadBytes())
		require.Equal(t, Reader{Err: ErrTruncated}, r)
	}
	r := Reader{Remaining: record}
	require.Equal(t, []any{uint64(300), uint64(7), []byte("key")}, []any{r.ReadVarint(), r.ReadFixed64(), r.ReadBytes()})
	require.NoError(t, r.Err)
}

func TestCopiedBytesDoNotAliasTheInput(t *testing.T) {
	record := protowire.AppendBytes(nil, []byte("key"))
	copied := (&Reader{Remaining: record}).CopyBytes()
	clear(record)
	require.Equal(t, "key", string(copied))
}
