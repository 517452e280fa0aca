package fieldsum

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes/lanestest"
)

func TestATermDependsOnEveryByteOfItsCellAndOnNothingElse(t *testing.T) {
	term := func(before, cell, after []byte) uint64 {
		var scratch columns.Scratch
		scratch.Reset()
		for _, b := range [][]byte{before, cell, after} {
			scratch.Add(append(scratch.Text, b...))
		}
		c, s, inGo := scratch.Column(columns.Rest), make(Sums, 3), make(Sums, 3)
		s.Add(&c, 0)
		c.Text = c.Text[:0] // the assembly leaves what lies past the length to plain Go
		inGo.Add(&c, 0)
		require.Equal(t, inGo, s)
		return s[1]
	}
	require.Zero(t, term([]byte("a"), nil, make([]byte, 50)), "a field that the entry lacks")
	seen := map[uint64]bool{0: true}
	for n := 1; n < 70; n++ {
		for changed := range n + 1 {
			cell := make([]byte, n+1)
			cell[changed] = 1
			alone := term(nil, cell[:n], nil)
			require.False(t, seen[alone])
			seen[alone] = true
			for _, neighbour := range []int{5, 20, 40} {
				require.Equal(t, alone, term(bytes.Repeat([]byte("x"), neighbour), cell[:n], bytes.Repeat([]byte("y"), neighbour)))
			}
		}
	}
}

// The nodes of one job may have different processors.
func TestADigestIsTheSameOnAnyProcessor(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		var texts columns.Scratch
		texts.Reset()
		numbers, longest := make([]int64, 1+r.IntN(70)), 1+r.IntN(50)
		for i := range numbers {
			text := texts.Text
			for range []int{r.IntN(longest), longest}[seed%2] {
				text = append(text, byte(r.Uint32()))
			}
			texts.Add(text)
			numbers[i] = int64(r.Uint64()) >> r.IntN(64)
		}
		rows := columns.Batch{Len: len(numbers), Columns: []columns.Column{{Numbers: numbers}, texts.Column(columns.Rest)}}
		digest := func() Total {
			s := make(Sums, rows.Len)
			s.AddAll(rows.Columns, 0)
			return s.Total()
		}
		lanestest.Agree(t, digest, seed)
		want := digest()
		rows.Columns[1].Text = rows.Columns[1].Text[:0] // which leaves every cell to plain Go
		require.Equal(t, want, digest(), seed)
	}
}
