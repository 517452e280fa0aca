package budget

import (
	"context"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheProgramsPagesGoAgainAfterEachCollection(t *testing.T) {
	segments := constantSegments()
	if len(segments) == 0 {
		t.Skip("this binary can be moved")
	}
	memory, err := os.Open("/proc/self/mem")
	require.NoError(t, err)
	defer memory.Close()
	touchAll := func() (all []byte) {
		for _, s := range segments {
			content := make([]byte, s.Filesz)
			_, err := memory.ReadAt(content, int64(s.Vaddr))
			require.NoError(t, err)
			all = append(all, content...)
		}
		return all
	}
	before := touchAll()
	limit := residentOfFiles() * 3 / 4
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	holdProgram(ctx, limit)
	for range 3 {
		require.True(t, string(before) == string(touchAll()))
		require.Eventually(t, func() bool { runtime.GC(); return residentOfFiles() < limit }, time.Minute, 10*time.Millisecond)
	}
}
