package scrub

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyRunsThatAllReplicasHaveAreCommon(t *testing.T) {
	of := func(shapes ...uint64) digest { return digest{Shapes: &shapes} }
	require.Equal(t, []uint64{1}, commonShapes([]digest{of(1, 2), of(1, 2), of(1, 3)}))
	require.Empty(t, commonShapes([]digest{of(1), of(1), {}}))
}
