package goheap

import (
	"fmt"
	"os"
	"os/exec"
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
	// UseHugePages is for the start of a process. The other tests leave free spans below the advised one.
	const childVariable = "ZEPHYR_TEST_HAS_FRESH_HEAP"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), "--- PASS: "+t.Name())
		return
	}
	const sizeBytes = 64 << 20
	UseHugePages(sizeBytes)
	debug.FreeOSMemory()
	object := make([]byte, sizeBytes/2)
	require.True(t, isAdvisedHuge(t, uintptr(unsafe.Pointer(&object[len(object)-1]))))
}
