package fence

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// insist sends a labelled batch to one node after another, and reports whether it was loaded or met a duplicate.
func insist(nodes []*fixture, number int, rows []row) (loaded bool) {
	statement := nodes[0].batch(rows...) + fmt.Sprintf(" WITH label = '%d'", number)
	for try := number; nodes[0].t.Context().Err() == nil; try++ {
		if _, err := nodes[try%len(nodes)].job(statement); err == nil || testcluster.ErrorCode(err) == 1062 {
			return err == nil
		}
		time.Sleep(50 * time.Millisecond)
	}
	return false
}

// sendPair sends two batches at once, and returns the rows that were loaded. Every fifth pair wants one value.
func sendPair(nodes []*fixture, pair int) []row {
	clashes := pair%5 == 0
	var loaded [2][]row
	var both sync.WaitGroup
	for i := range loaded {
		number := 2*pair + i
		rows := []row{newRow(10 * number), newRow(10*number + 1), newRow(10*number + 2), newRow(10*number + 3)}
		if clashes {
			rows[1].code = fmt.Sprint("pair", pair)
		}
		both.Go(func() {
			if insist(nodes, number, rows) {
				loaded[i] = rows
			}
		})
	}
	both.Wait()
	if t := nodes[0].t; t.Context().Err() == nil {
		assert.True(t, loaded[0] != nil || loaded[1] != nil, "neither of pair %d was loaded", pair)
		assert.Equal(t, clashes, loaded[0] == nil || loaded[1] == nil, "pair %d", pair)
	}
	return slices.Concat(loaded[:]...)
}

func TestGroupsLoseAndRepeatNoRowBesideABuildWhileEachMemberCrashes(t *testing.T) {
	f := startGrouping(t)
	nodes := []*fixture{f.on(1), f.on(2), f.on(3)}
	sending, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	var mu sync.Mutex
	var pairs atomic.Int64
	for range 3 {
		clients.Go(func() {
			for ; sending.Err() == nil; time.Sleep(100 * time.Millisecond) {
				rows := sendPair(nodes, int(pairs.Add(1)))
				mu.Lock()
				f.rows = append(f.rows, rows...)
				mu.Unlock()
			}
		})
	}
	awaitGroups := func() {
		enough := f.logged("loaded as one") + 3
		require.Eventually(t, func() bool { return f.logged("loaded as one") >= enough }, 2*time.Minute, 50*time.Millisecond)
	}
	hooks := []string{"after-prepare", "before-group-publish", "before-link"}
	for i, member := range append(allNodes, "meta-1") {
		awaitGroups()
		held := f.Hook(hooks[i%len(hooks)])
		held.Reached()
		f.Kill(member)
		held.Release()
		f.Restart(member)
	}
	awaitGroups()
	f.exec(addIndex)
	awaitGroups()
	stop()
	clients.Wait()
	f.requireLoaded()
	f.requireSorted("by_ref", "ref", byRef)
}
