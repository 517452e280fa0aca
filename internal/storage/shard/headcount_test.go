package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

func rowName(id int) string { return string(columns.AppendRank(nil, columns.Number, int64(id))) }

// The retirements have holes and overlap each other, and retired keys come back.
func TestHeadsCountRowsAmongRetirementsOfTheirKeys(t *testing.T) {
	const ids = 20_000
	byKey := map[schema.IndexID]packed.RowField{unique: {InKey: true, Layout: []columns.Field{columns.Number}}}
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random, live := newRig(t), rand.New(rand.NewPCG(seed, 0)), map[int]bool{}
			r.keyLayout, r.masksFrom, r.leastMasked = []columns.Field{columns.Number}, 8, 8
			someIDs := func() (from, to int) {
				from = random.IntN(ids)
				return from, min(from+random.IntN(ids/2), ids)
			}
			byHeads := 0
			for range 40 {
				switch from, to := someIDs(); random.IntN(6) {
				case 0:
					var holes []columns.Interval
					for range []int{1, 20, 2000}[random.IntN(3)] {
						hole := from + random.IntN(to-from+1)
						holes = append(holes, ranks(hole, hole))
					}
					load := r.claimToRetire(columns.Intervals{ranks(from, to)}.Without(columns.Unite(holes))...)
					load.Retires.Fields = byKey
					r.prepare(load)
					r.publish(load)
					r.end(load, true)
					for id := from; id <= to; id++ {
						live[id] = live[id] && !load.Retires.Ranks.Covers(ranks(id, id))
					}
				case 1:
					r.write(del(rowName(from), ""), put(rowName(to+1), "changed"))
					live[from], live[to+1] = false, true
				case 2:
					r.collectAll(r.now())
					r.rewriteRuns(atRandom(random))
				default:
					fresh := map[string]string{rowName(2*ids + len(r.log)): "new"}
					for id := from; id < to; id += 1 + random.IntN(3) {
						if !live[id] {
							fresh[rowName(id)], live[id] = "new", true
						}
					}
					r.importAll(fresh)
				}
				from, to := someIDs()
				var want int64
				for id := from; id < to; id++ {
					if live[id] {
						want++
					}
				}
				span := Span{key(rowName(from)), key(rowName(to))}
				c, err := r.Open(Read{Snapshot: r.snapshot(), Spans: []Span{span}})
				require.NoError(t, err)
				c.iter.Within(span.Lo, span.Hi)
				rows, known, err := c.iter.CountByHeads(t.Context(), decodePlain)
				require.NoError(t, err)
				require.NoError(t, c.Close())
				if known {
					require.Equal(t, want, rows)
					byHeads++
				}
			}
			require.Greater(t, byHeads, 10)
		})
	}
}
