package keys

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyspacesAscendAndContainTheirRecords(t *testing.T) {
	owner, previousEnd := Encode("b", "k\x00é"), UserEnd
	for _, keyspace := range Keyspaces[1:] {
		require.LessOrEqual(t, previousEnd, keyspace.Start, keyspace.Name)
		require.Equal(t, keyspace.End, string(GetPrefixEnd([]byte(keyspace.Start))), keyspace.Name)
		previousEnd = keyspace.End

		key := append(keyspace.AppendKeyPrefix(nil, owner), "\x00suffix"...)
		require.Same(t, keyspace, FindKeyspace(key))
		actualOwner, suffix := keyspace.DecodeKey(key)
		require.Equal(t, owner, actualOwner)
		require.Equal(t, "\x00suffix", string(suffix))
		start, end := GetOwnerSpan(key, []byte(keyspace.End))
		require.Equal(t, [][]byte{owner, []byte(UserEnd)}, [][]byte{start, end})
	}
	require.Equal(t, owner, GetOwnerKey(owner))
}
