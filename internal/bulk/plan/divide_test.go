package plan

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A takeover is played by new Results, which get a random part of all the results that any attempt has given.
func TestEveryFileCountsOnceHoweverTasksAreDivided(t *testing.T) {
	tasks := cutAll(t, 1, night(120, ".csv", 100<<10))
	seedsOf := func(task Task) (seeds []uint64) {
		for piece := range task.Pieces {
			seeds = append(seeds, task.Seed(piece))
		}
		return seeds
	}
	var planned []uint64
	for _, task := range tasks {
		planned = append(planned, seedsOf(task)...)
	}
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(planned))), 120)

	for seed := range uint64(200) {
		random, outputs := rand.New(rand.NewPCG(seed, 0)), map[OutputID][]uint64{}
		var held []Result
		attempt := func(a Assignment) Result {
			read, _ := a.Divide(1 + random.IntN(2*len(a.Pieces)))
			r := Result{Task: a.ID, Bytes: 1}
			if read.Divided {
				r.Files = len(read.Pieces)
			}
			if earlier, known := outputs[r.Output()]; known {
				require.Equal(t, earlier, seedsOf(read), "outputs with one id are alike")
			}
			outputs[r.Output()], held = seedsOf(read), append(held, r)
			return r
		}
		for range 4 {
			results := NewResults(tasks)
			for _, i := range random.Perm(len(held))[:random.IntN(len(held)+1)] {
				results.Accept(held[i])
			}
			for todo := results.Todo(); len(todo) > 0; todo = results.Todo() {
				a := todo[random.IntN(len(todo))]
				attempt(a) // a rival, which loses
				results.Accept(attempt(a))
			}
			var counted []uint64
			for _, output := range results.Sources()[0].Outputs {
				counted = append(counted, outputs[output]...)
			}
			require.Equal(t, planned, counted, "seed %d", seed)
		}
	}
}
