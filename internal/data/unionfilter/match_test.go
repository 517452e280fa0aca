package unionfilter

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABlockOfAnyShapeGivesExactlyItsMatches(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		groups := make([]tally, 1+r.IntN(1<<r.IntN(10)))
		groups[0].Count = usualMost << r.IntN(20)
		w := &writer{shape: shapeOf(groups)}
		w.found = make([]tally, len(groups))
		draw := func() uint64 { return r.Uint64() >> w.blockBits }
		stored, sought := make([]Print, r.IntN(8<<r.IntN(11))), []Print(nil)
		for i := range stored {
			hash := draw()
			stored[i] = PrintOf(hash, r.IntN(len(groups)))
			sought = append(sought, PrintOf(hash, 0), PrintOf(draw(), 0), PrintOf(hash^1<<(groupBits+r.UintN(w.restBits)), 0))
		}
		require.NoError(t, w.encode(slices.Clone(stored), 0))
		byHash := map[Print][]Print{}
		for _, p := range stored {
			byHash[p.Hash()] = append(byHash[p.Hash()], p)
		}
		var want []Print
		for _, p := range sought {
			want = append(want, byHash[p]...)
		}
		require.True(t, slices.Equal(want, w.appendAllMatches(nil, w.absence(), slices.Clip(w.out), sought)), seed)

		require.True(t, w.hasAll(w.presence(), w.out, stored), seed)
		for _, p := range sought {
			p = PrintOf(uint64(p), r.IntN(len(groups)))
			if has := slices.Contains(byHash[p.Hash()], p); w.hasAll(w.presence(), w.out, []Print{stored[0], p, stored[0]}) != has {
				t.Fatalf("seed %d: it is %v that the block has %x", seed, has, p)
			}
		}
	}
}
