package shard

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSplitGivesEvenRanges(t *testing.T) {
	for name, c := range map[string]struct{ keys, loads, stride int }{
		"few keys":          {3000, 1, 1},
		"rising keys":       {240_000, 3, 1},
		"overlapping loads": {240_000, 3, 3},
	} {
		t.Run(name, func(t *testing.T) {
			r, random := newRig(t), rand.New(rand.NewPCG(1, 2))
			for n := range c.loads {
				load, first := r.claim(false), n
				if c.stride == 1 {
					first = n * c.keys / c.loads
				}
				r.stageWith(load, func(add func(name, payload string)) {
					for i := range c.keys / c.loads {
						add(fmt.Sprintf("%09d", first+i*c.stride), fmt.Sprintf("%x%x", random.Uint64(), random.Uint64()))
					}
				})
				r.prepare(load)
				r.publish(load)
				r.end(load, true)
			}
			cursor, err := r.Open(Read{Snapshot: r.snapshot(), Spans: wholeIndex(), Lazy: true})
			require.NoError(t, err)
			split, err := cursor.Split(8)
			require.NoError(t, err)
			require.NoError(t, cursor.Close())
			require.EqualValues(t, c.keys, split.Keys)
			require.Len(t, split.Bounds, 7)
			for i, bound := range split.Bounds {
				at, err := strconv.Atoi(string(bound))
				require.NoError(t, err)
				require.InDelta(t, (i+1)*c.keys/8, at, float64(c.keys)/40)
			}
		})
	}
}
