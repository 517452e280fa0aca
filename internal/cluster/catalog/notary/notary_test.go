package notary

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/placement"
)

func layout(random *rand.Rand, nodes, copies int) *placement.Map {
	m := &placement.Map{Nodes: map[placement.NodeID]placement.Node{}, Shards: make([]placement.Shard, 6)}
	for id := placement.NodeID(1); int(id) <= nodes; id++ {
		m.Nodes[id] = placement.Node{ID: id, Name: fmt.Sprint(id), Live: true}
	}
	for i := range m.Shards {
		for _, n := range random.Perm(nodes)[:copies] {
			m.Shards[i].Replicas = append(m.Shards[i].Replicas, placement.NodeID(n+1))
		}
	}
	return m
}

func TestARollCallThatWaitsForNobodyMeetsEveryNote(t *testing.T) {
	met := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes := 5 + random.IntN(5)
		m := layout(random, nodes, 3+2*random.IntN(2))
		unreached := placement.NodeID(1 + random.IntN(nodes))
		var noted sync.Map
		err := Gather(t.Context(), m, 1, func(_ context.Context, node placement.NodeID) (bool, error) {
			if node == unreached {
				return false, errors.New("cut off")
			}
			noted.Store(fmt.Sprint(node), true)
			return true, nil
		})
		require.NoError(t, err, "seed %d", seed)

		var silent, blank, vouching []string
		for node := 1; node <= nodes; node++ {
			fate := []*[]string{&silent, &silent, &blank, &vouching}[min(random.IntN(10), 3)]
			*fate = append(*fate, fmt.Sprint(node))
		}
		if awaited := Awaited(m, silent, blank); len(silent) == 1 && len(blank) == 0 {
			require.Empty(t, awaited, "seed %d", seed)
		} else if len(awaited) == 0 && len(blank) < 2 {
			met++
			require.True(t, slices.ContainsFunc(vouching, func(name string) bool {
				_, has := noted.Load(name)
				return has
			}), "seed %d", seed)
		}
	}
	require.Greater(t, met, 200)
}

func TestANoteIsTakenThoughDisksAreFullOrMostNodesAreGone(t *testing.T) {
	m := layout(rand.New(rand.NewPCG(1, 0)), 3, 3)
	full := func(context.Context, placement.NodeID) (bool, error) { return false, nil }
	require.NoError(t, Gather(t.Context(), m, 1, full))

	alone := func(_ context.Context, node placement.NodeID) (bool, error) {
		if node != 1 {
			return false, errors.New("cut off")
		}
		return true, nil
	}
	require.ErrorIs(t, Gather(t.Context(), m, 1, alone), ErrUnnoted)
	m.Nodes[2], m.Nodes[3] = placement.Node{}, placement.Node{}
	require.NoError(t, Gather(t.Context(), m, 1, alone))
}
