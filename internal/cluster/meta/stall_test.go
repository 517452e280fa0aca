package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// A member learns its cluster's version as it starts, and these tests start none.
func init() { compat.Reach(compat.Newest) }

func TestAStallIsCountedAcrossElections(t *testing.T) {
	t.Parallel()
	store := newStore(t)
	job := fence.Job{Database: "db", TableName: "t"}
	require.NoError(t, electTerm(t, store).update(func(tx *kv.Tx) (err error) {
		require.NoError(t, tables.CreateDatabase(tx, tables.Database{Name: "db"}))
		_, err = tables.Create(tx, &schema.Table{Database: "db", Name: "t"})
		require.NoError(t, err)
		job, _, err = fence.Submit(tx, "token", job, time.Now())
		return err
	}))
	// serve is a term of two thirds of the stall limit, by its own clock.
	serve := func() *term {
		watch, state := &stallWatch{term: electTerm(t, store)}, fence.NewState()
		for state.Jobs = []*fence.Job{&job}; watch.clock.now() < 2*access.DefaultStallLimit/3; watch.clock.advance(tickEvery) {
			require.NoError(t, watch.abortStalled(state))
		}
		require.NoError(t, watch.update(func(tx *kv.Tx) (err error) {
			job, err = fence.FindJob(tx, job.ID)
			return err
		}))
		return watch.term
	}

	require.NoError(t, serve().update(func(tx *kv.Tx) error { return fence.Report(tx, job.Hold(), fence.Progress{Mark: 1}, time.Now()) }))
	serve()
	require.False(t, job.Ended(), "progress starts the count again")
	serve()
	require.Equal(t, fence.Failed, job.State)
	require.ErrorContains(t, job.Error, "no progress")
}

func TestAnOutageIsCountedWhateverTheJobDoes(t *testing.T) {
	state, job := fence.NewState(), fence.Job{ID: 1, Coordinator: 1}
	state.Map.Nodes = map[placement.NodeID]placement.Node{1: {ID: 1, Live: true}}
	job.Progress.OutageKind, job.Progress.OutageCause = fault.NoSpace, "full"
	var clock fence.Stall
	work := func(length time.Duration) error {
		job.Progress.Mark++
		clock = state.Advanced(clock, job, length)
		return clock.Expired(job.Progress, time.Hour)
	}
	require.NoError(t, work(deadline.Outage/2))
	job.Coordinator = 2
	require.NoError(t, work(deadline.Outage), "no coordinator tries the shards")
	job.Coordinator = 1
	require.True(t, fault.Is(work(deadline.Outage/2), fault.NoSpace))
	job.Progress.OutageCause = ""
	require.NoError(t, work(time.Second))
}
