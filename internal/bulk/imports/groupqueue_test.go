package imports

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/schema"
)

func TestAQueueHasOneServerAndFillsGroupsInOrder(t *testing.T) {
	q := newGroupQueues()
	add := func(lo, hi string, bytes int64) (_ *waiter, outcome [2]bool) {
		w := &waiter{applicant: applicant{Table: 1, Bytes: bytes}}
		w.Publication.Provenance.Keys = schema.KeySpan{Lo: []byte(lo), Hi: []byte(hi)}
		outcome[0], outcome[1] = q.add(w)
		return w, outcome
	}
	large, outcome := add("a", "c", 20)
	require.Equal(t, [2]bool{true, true}, outcome)
	_, outcome = add("b", "d", 1)
	require.Equal(t, [2]bool{false, false}, outcome)
	second, outcome := add("c", "d", 5)
	require.Equal(t, [2]bool{true, false}, outcome)
	gone, _ := add("d", "e", 5)
	third, _ := add("e", "f", 5)
	last, _ := add("f", "", 1)
	q.remove(gone)
	require.True(t, q.fills(1, 4, 100) && q.fills(1, 5, 31))
	require.False(t, q.fills(1, 5, 32))

	for _, want := range [][]*waiter{{large}, {second, third}, {last}} {
		require.Same(t, want[0], q.firstOrClose(1))
		require.Equal(t, want, q.take(1, 10))
	}
	require.Nil(t, q.firstOrClose(1))
	q.remove(last)
	_, outcome = add("a", "b", 1)
	require.Equal(t, [2]bool{true, true}, outcome)
}
