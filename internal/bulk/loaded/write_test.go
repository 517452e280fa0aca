package loaded

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASmallNodeEntersFewerBatchesAtOnce(t *testing.T) {
	for mebibytes, want := range map[int64]int{0: 4, 200: 1, 256: 2, 512: 4, 64 << 10: 4} {
		require.Equal(t, want, batchesWithin(mebibytes<<20), "%d MiB", mebibytes)
	}
}
