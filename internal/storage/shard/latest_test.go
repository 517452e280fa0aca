package shard

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
)

// byCustomer is the key of an index by customer, time and id.
func byCustomer(customer, time, id int) string {
	var key []byte
	for _, n := range []int{customer, time, id} {
		key = (&columns.Column{Field: columns.Number, Numbers: []int64{int64(n)}}).AppendField(key, 0)
	}
	return string(key)
}

func customerSpan(customer int) Span {
	next := byCustomer(customer+1, 0, 0)
	own := byCustomer(customer, 0, 0)
	return Span{key(own[:len(own)-2]), key(next[:len(next)-2])}
}

func newCustomersRig(t *testing.T) *rig {
	r := newRig(t)
	r.keyLayout = []columns.Field{columns.Number, columns.Number, columns.Number}
	return r
}

func TestTheLatestEntriesAreReadFromTheNewestRunAlone(t *testing.T) {
	const nights, customers = 12, 100
	r := newCustomersRig(t)
	for night := range nights {
		entries := map[string]string{}
		for id := range 10 * customers {
			entries[byCustomer(id%customers, night*1000+id, id)] = "x"
		}
		r.importAll(entries)
	}
	lookups := func() int64 { return r.db.Metrics().BlockCache.Hits + r.db.Metrics().BlockCache.Misses }
	blocksRead := func(entries int) int64 {
		before := lookups()
		c, err := r.Open(Read{Snapshot: r.snapshot(), Spans: []Span{customerSpan(90)}, Reverse: true})
		require.NoError(t, err)
		for range entries {
			require.True(t, c.Next())
		}
		require.NoError(t, c.Close())
		return lookups() - before
	}
	require.Less(t, 4*blocksRead(5), blocksRead(10*nights))
}

func TestAKeyWithoutFiltersIsSoughtOnlyInTheNightsThatItsFieldsAllow(t *testing.T) {
	const nights, customers = 12, 100
	r := newCustomersRig(t)
	r.unfiltered = true
	var names []string
	for night := range nights {
		entries := map[string]string{}
		for id := range customers {
			names = append(names, byCustomer(id, (night-1)*customers+id, id))
			entries[names[len(names)-1]] = "x"
		}
		r.importAll(entries)
	}
	before := r.Metrics().BlockCache.Hits
	for _, name := range names {
		_, found, err := r.Get(t.Context(), r.snapshot(), key(name))
		require.NoError(t, err)
		require.True(t, found)
	}
	require.Less(t, r.Metrics().BlockCache.Hits-before, int64(4*len(names)))
}

func TestAReadBackwardsMissesNoEntryOfALaneThatWaits(t *testing.T) {
	const customers = 4
	for seed := range uint64(20) {
		r, random := newCustomersRig(t), rand.New(rand.NewPCG(seed, 1))
		customer := func() int { return 190 + random.IntN(customers) + 63*random.IntN(2) } // of one byte, and two that end in FF
		stored := map[string]string{}
		for night := range 12 {
			fresh := map[string]string{}
			for range 1 + random.IntN(40) {
				if name := byCustomer(customer(), 50*night-100+random.IntN(60), random.IntN(2)); stored[name] == "" {
					fresh[name], stored[name] = "x", "x"
				}
			}
			if len(fresh) > 0 {
				r.importAll(fresh)
			}
			names := slices.Sorted(maps.Keys(stored))
			gone := names[random.IntN(len(names))]
			if delete(stored, gone); night%2 == 0 {
				r.remove(gone)
			} else {
				r.write(del(gone, ""))
			}
		}
		for range 30 {
			own := customer()
			span := customerSpan(own)
			if random.IntN(2) == 0 {
				span.Lo = key(byCustomer(own, random.IntN(300)-100, 0))
			}
			if random.IntN(2) == 0 {
				span.Hi = key(byCustomer(own, 200+random.IntN(400), 1))
			}
			var want []string
			for _, name := range slices.Backward(slices.Sorted(maps.Keys(stored))) {
				if string(span.Lo) <= string(key(name)) && string(key(name)) < string(span.Hi) {
					want = append(want, name+"=x")
				}
			}
			got, err := r.scan(Read{Snapshot: r.snapshot(), Spans: []Span{span}, Reverse: true})
			require.NoError(t, err)
			require.Equal(t, want, got, "seed %d", seed)
		}
	}
}
