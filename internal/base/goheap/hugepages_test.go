package goheap

import (
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// isAdvisedHuge reports whether the mapping that contains address has MADV_HUGEPAGE.
func isAdvisedHuge(t *testing.T, address uintptr) bool {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	isInside := false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			isInside = start <= address && address < end
		} else if isInside && strings.HasPrefix(line, "VmFlags:") {
			return strings.Contains(line, " hg")
		}
	}
	return false
}

func TestHugePageAdviceOutlivesItsObject(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	const sizeBytes = 64 << 20
	UseHugePages(sizeBytes)
	debug.FreeOSMemory()
	object := make([]byte, sizeBytes/2)
	require.True(t, isAdvisedHuge(t, uintptr(unsafe.Pointer(&object[len(object)-1]))))
}
