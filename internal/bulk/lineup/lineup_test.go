package lineup

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sorting"
)

// isPair is the rule, spelled for two rows.
func isPair(r Relation, added, kept Row) bool {
	if !r.Added.Has(added.Origin) || !r.Stored.Has(kept.Origin) || !r.Keys.Has(kept.firstKey()) {
		return false
	} else if r.By == Always {
		return !added.Replaces
	}
	return bytes.Equal(added.firstKey(), kept.firstKey()) && !bytes.Equal(added.Key, kept.Key) &&
		(r.By == FirstKey || added.Origin == kept.Origin)
}

// compare takes the steps of a job. Each row is on a shard of its own, and its entries come twice.
func compare(t *testing.T, relations []Relation, rows [2][]Row, parts int, memory int64) *Pair {
	relations = Condense(relations)
	var census Census
	for side := range rows {
		for _, row := range rows[side] {
			var shard Census
			shard.Counter(relations, Side(side))(row)
			census.Merge(shard)
		}
	}
	pair, join := census.Judge(relations)
	for part := 0; part < parts && pair == nil && len(join.Relations) > 0; part++ {
		dir := t.TempDir()
		m := NewMatcher(sorting.Config{Dir: dir, Memory: func() int64 { return memory }, MaxOpen: func() int { return 3 }})
		for _, side := range []Side{Kept, Added, Kept, Added} {
			encode := join.Encoder(side, part, parts, func(entry []byte) { require.NoError(t, m.Add(entry)) })
			for _, row := range rows[side] {
				encode(row)
			}
		}
		var err error
		pair, err = m.Pair(t.Context())
		require.NoError(t, err)
		require.NoError(t, m.Close())
		left, _ := os.ReadDir(dir)
		require.Empty(t, left)
	}
	return pair
}

func TestAPairIsFoundExactlyIfThereIsOne(t *testing.T) {
	t.Parallel()
	random, verdicts := rand.New(rand.NewPCG(63, 7)), map[bool]int{}
	key := func() []byte { return []byte{byte(1 + random.IntN(20))} }
	origins := func() schema.OriginSet {
		first := schema.Origin(1 + random.IntN(5))
		last := []schema.Origin{first, first, first + 1, math.MaxInt64}[random.IntN(4)]
		return schema.Origins(schema.OriginRange{First: first, Last: last})
	}
	for round := range 1500 {
		var rows [2][]Row
		for side := range rows {
			moves := random.IntN(3)
			for range random.IntN(12) {
				row := Row{Origin: schema.Origin(1 + random.IntN(6)), Key: key(), Replaces: Side(side) == Added && random.IntN(2) == 0}
				if first := key(); random.IntN(2) < moves && first[0] != row.Key[0] {
					row.FirstKey = first
				}
				rows[side] = append(rows[side], row)
			}
		}
		relations, want := make([]Relation, 1+random.IntN(4)), false
		for i := range relations {
			relations[i] = Relation{Added: origins(), Stored: origins(), By: []By{Always, FirstKey, FirstKey, SameOrigin, SameOrigin}[random.IntN(5)]}
			if random.IntN(4) == 0 {
				relations[i].Keys = schema.KeySpan{Lo: key(), Hi: key()}
			}
			for _, added := range rows[Added] {
				for _, kept := range rows[Kept] {
					want = want || isPair(relations[i], added, kept)
				}
			}
		}
		pair := compare(t, relations, rows, 1+round%3, []int64{1 << 20, 1 << 20, 1 << 20, 600}[round%4])
		require.Equal(t, want, pair != nil, fmt.Sprint(relations, rows))
		if verdicts[want]++; want {
			require.True(t, isPair(relations[pair.Under(relations)], pair.Added, pair.Kept), fmt.Sprint(relations, pair))
		}
	}
	require.Greater(t, min(verdicts[true], verdicts[false]), 200, "both verdicts must be common")
}
