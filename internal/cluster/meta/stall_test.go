package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/schema"
)

func TestAStallIsCountedAcrossElections(t *testing.T) {
	t.Parallel()
	store := newStore(t)
	job := fence.Job{Database: "db", TableName: "t"}
	require.NoError(t, electTerm(t, store).update(func(tx *kv.Tx) (err error) {
		require.NoError(t, fence.CreateDatabase(tx, fence.Database{Name: "db"}))
		_, err = fence.CreateTable(tx, &schema.Table{Database: "db", Name: "t"})
		require.NoError(t, err)
		job, _, err = fence.Submit(tx, "token", job, time.Now())
		return err
	}))
	// serve is a term of two thirds of the stall limit, by its own clock.
	serve := func() *term {
		watch, state := &stallWatch{term: electTerm(t, store)}, fence.NewState()
		for state.Jobs = []fence.Job{job}; watch.clock.now() < 2*fence.DefaultStallLimit/3; watch.clock.advance(tickEvery) {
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
