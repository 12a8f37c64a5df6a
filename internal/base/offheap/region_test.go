package offheap

import (
	"bytes"
	"os"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPopulatingKeepsTheContents(t *testing.T) {
	region, err := Map(3*hugePageBytes + 100)
	require.NoError(t, err)
	defer region.Close()
	for offset := 0; offset < len(region.Bytes); offset += 4096 {
		region.Bytes[offset] = 7
		region.MarkUsed(offset)
	}
	require.EqualValues(t, len(region.Bytes), region.populatedBytes.Load())
	region.populate(0, int64(len(region.Bytes)))
	for offset := 0; offset < len(region.Bytes); offset += 4096 {
		require.Equal(t, []byte{7, 0}, region.Bytes[offset:offset+2])
	}
}

func TestSmallUseFaultsNothingInAhead(t *testing.T) {
	region, err := Map(64 * hugePageBytes)
	require.NoError(t, err)
	region.MarkUsed(64 << 10)
	require.Zero(t, region.populatedBytes.Load())
	region.Close()
	region.Close()
}

func TestReleaseKeepsPartlyCoveredPages(t *testing.T) {
	pageBytes := os.Getpagesize()
	region, err := Map(4 * pageBytes)
	require.NoError(t, err)
	defer region.Close()
	for offset := range region.Bytes {
		region.Bytes[offset] = 7
	}
	region.Release(region.Bytes[1:2])
	region.Release(region.Bytes[1 : 3*pageBytes-1])
	require.Eventually(t, func() bool { return region.Bytes[pageBytes] == 0 }, time.Minute, time.Millisecond)
	require.Equal(t, 3*pageBytes, bytes.Count(region.Bytes, []byte{7}))
}

func TestPopulatingEndsAtTheLimit(t *testing.T) {
	region, err := Map(16 * hugePageBytes)
	require.NoError(t, err)
	defer region.Close()
	countResidentBytes := func() int {
		pageBytes := os.Getpagesize()
		states := make([]byte, len(region.Bytes)/pageBytes)
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&region.Bytes[0])), uintptr(len(region.Bytes)), uintptr(unsafe.Pointer(&states[0])))
		require.Zero(t, errno)
		return bytes.Count(states, []byte{1}) * pageBytes
	}
	for _, limitBytes := range []int{4 * hugePageBytes, 2 * hugePageBytes, 6 * hugePageBytes} {
		region.SetLimit(limitBytes)
		region.MarkUsed(hugePageBytes)
		require.Eventually(t, func() bool { return countResidentBytes() == limitBytes }, time.Minute, time.Millisecond)
	}
}
