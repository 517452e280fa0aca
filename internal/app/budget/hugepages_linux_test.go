package budget

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnOrderThatPagesHaveIsReported(t *testing.T) {
	for text, want := range map[string]bool{"9\n": true, "0\n": true, "11\n": false, "-1\n": false, "": false} {
		require.Equal(t, want, reportsFreePages(text), "%q", text)
	}
}

// A release of Go that mapped its heap anew would lose the mark.
func TestLaterBuffersLieWhereHugePagesArePreferred(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	preferHugePages(256 << 20)
	buffer := make([]byte, 64<<20)
	defer runtime.KeepAlive(buffer)
	address := uintptr(unsafe.Pointer(&buffer[len(buffer)/2]))

	maps, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	holds := false
	for line := range strings.Lines(string(maps)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			holds = start <= address && address < end
		} else if holds && strings.HasPrefix(line, "VmFlags:") {
			require.Contains(t, strings.Fields(line), "hg")
			return
		}
	}
	t.Fatal("no mapping holds the buffer")
}
