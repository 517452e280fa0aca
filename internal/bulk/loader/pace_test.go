package loader

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTicksOverlapOnlyWhileMostOfManyNodesHaveTime(t *testing.T) {
	for _, c := range []struct {
		nodes        int
		usual, alone time.Duration
	}{
		{400, 100 * time.Millisecond, 2 * time.Second},
		{400, 750 * time.Millisecond, 3 * time.Second},
		{400, 3 * time.Second, 8 * time.Second},
		{3, 100 * time.Millisecond, 8 * time.Second},
	} {
		p := paceFor(8 * c.nodes)
		p.noteStaged(4*time.Second, append(slices.Repeat([]stageTimes{{Call: c.usual}}, c.nodes-1), stageTimes{Call: 4 * time.Second}))
		require.Equal(t, c.alone, p.alone(), "%+v", c)
	}
}
