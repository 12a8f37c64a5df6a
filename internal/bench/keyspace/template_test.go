package keyspace

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDigitsMatchPackageFmt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		high, width := random.Uint64(), 1+random.IntN(hexDigitsPerWord)
		low, number := hash(high, 0), uint64(random.Uint32()>>random.IntN(33))
		require.Equal(t, fmt.Sprintf("%016x", high)[16-width:], string(appendHex(nil, high, width)))
		require.Equal(t, fmt.Sprintf("x%0*d", width, number), string(appendDecimal([]byte("x"), number, width)))
		expected := fmt.Sprintf("x%08x-%04x-4%03x-%04x-%012x", high>>32, high>>16&0xffff, high&0xfff, low>>48&0x3fff|0x8000, low&(1<<48-1))
		require.Equal(t, expected, string(appendUUID([]byte("x"), high)))
	}
}
