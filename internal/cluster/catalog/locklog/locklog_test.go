package locklog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
)

func TestASetHasWhatItsSpansHave(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	places := []Place{"", "a", "b", "ba", "c", "d", "e", "f", "g"}
	for range 5000 {
		spans := make([]Span, r.IntN(5))
		for i := range spans {
			spans[i] = Span{Lo: places[r.IntN(len(places))], Hi: places[r.IntN(len(places))]}
		}
		set := SetOf(slices.Clone(spans))
		for _, p := range places {
			want := slices.ContainsFunc(spans, func(s Span) bool { return s.Lo <= p && (s.Hi == "" || p < s.Hi) })
			require.Equal(t, want, set.Has(p), "%q in %v", p, spans)
		}
	}
}

func TestWhatALogLacksCountsAsLocked(t *testing.T) {
	var l Log
	wide := func(n int) []Span {
		key := Place(fmt.Sprintf("%01000d", n))
		return []Span{{Table: 1, Lo: key, Hi: key + "\x00"}}
	}
	const many = 10_000
	for n := range many {
		l.Add(wide(0), mvcc.Timestamp(1+n))
	}
	require.Equal(t, Set(wide(0)), l.Find(Query{Table: 1}), "a repeated lock takes no room")
	require.Empty(t, l.Find(Query{Table: 1, Since: many}))
	for n := 1; n <= many; n++ {
		l.Add(wide(n), mvcc.Timestamp(many+n))
	}
	require.LessOrEqual(t, l.size, mostBytes)
	for n := 1; n <= many; n += 97 {
		require.True(t, l.Find(Query{Table: 1, Since: mvcc.Timestamp(many + n - 1)}).Has(wide(n)[0].Lo), n)
	}
	require.Equal(t, Set(wide(many)), l.Find(Query{Table: 1, Since: 2*many - 1}))
	require.Equal(t, Set(wide(many-1)), l.Find(Query{Table: 1, Since: 2*many - 2, Before: 2 * many}))
	require.Empty(t, l.Find(Query{Table: 2}))
	l.AddUnknown(3 * many)
	require.True(t, l.Find(Query{Table: 2}).Has("any"))
	require.Empty(t, l.Find(Query{Table: 2, Since: 3 * many}))
}
