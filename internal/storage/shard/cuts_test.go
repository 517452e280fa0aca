package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCutsFollowTheEndsOfRuns(t *testing.T) {
	r := newRig(t)
	for _, night := range []string{"a", "b", "c", "d", "e"} {
		r.importAll(map[string]string{night + "1": "x", night + "2": "x"})
	}
	c, err := r.Open(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("b2\x00"), []byte("d2\x00")}, c.Cuts(4))
	require.Empty(t, c.Cuts(10))
	require.NoError(t, c.Close())
}
