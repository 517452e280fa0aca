package budget

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestGrowingTheHeapTouchesLittleOfIt(t *testing.T) {
	const size = 1 << 30
	runtime.KeepAlive(make([]byte, 8<<20)) // leaves used memory at the heap's end, where the next large allocation begins
	runtime.GC()
	preferHugePages(size)
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	require.Less(t, usage.Maxrss<<10, int64(size/2))
}
