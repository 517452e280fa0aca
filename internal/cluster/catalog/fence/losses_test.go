package fence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

func (w *world) acceptLoss(at time.Time) {
	w.mustOnce(func(tx *kv.Tx) error {
		return AcceptLoss(tx, nil, nil, map[schema.TableID]evidence.LostJobs{w.id: {}}, at)
	})
}

func TestNoProgressOfABuildOutlivesALoss(t *testing.T) {
	for _, dormant := range []bool{false, true} {
		for _, disputed := range []bool{false, true} {
			w := newWorld(t)
			build, _, _ := w.longBuild()
			if dormant {
				build = Hold{Job: w.failInOutage(build).Heir}
			}
			if disputed {
				w.mustOnce(func(tx *kv.Tx) error { AcceptDispute(tx, w.id, nil, evidence.LostJobs{}, now); return nil })
			} else {
				w.acceptLoss(now)
			}
			require.Equal(t, Failed, w.job(build).State)
			require.Zero(t, w.job(build).Heir)
			require.False(t, w.table().IsUnfinished())
		}
	}
}

func TestACheckCountsOnlyForTheLossThatItFollowed(t *testing.T) {
	w := newWorld(t)
	build, final := w.build()
	w.finishSlices(build)
	require.NoError(t, w.publishIndexes(build, final))
	later := now.Add(time.Hour)
	w.acceptLoss(now)
	w.acceptLoss(later)
	for _, at := range []time.Time{now, later} {
		require.Error(t, w.view().Losses.Check(w.table()))
		w.must(func(tx *kv.Tx) error {
			tables.NoteChecked(tx, w.id, at, []schema.IndexID{schema.PrimaryID, final.Indexes[1].ID})
			return nil
		})
	}
	require.NoError(t, w.view().Losses.Check(w.table()))
}

func TestAJobThatIsKeptAsTheLatestOfItsKindBoundsNoForgottenOne(t *testing.T) {
	w := newWorld(t)
	var jobs []Job
	for _, kind := range []Kind{Delete, Import, Import, Import} {
		hold := w.submit(kind)
		w.claim(hold)
		require.NoError(t, w.publish(hold, Publication{}))
		w.settle(hold)
		jobs = append(jobs, w.job(hold))
	}
	read := func(tx *kv.Tx) Forgotten { return ReadForgotten(tx, 2) }
	require.Zero(t, get(w, read).Revision)
	w.must(func(tx *kv.Tx) error { Forget(tx, jobs[1]); return nil })
	forgotten := get(w, read)
	require.Equal(t, jobs[1].ID, forgotten.LastID)
	require.Greater(t, forgotten.Revision, jobs[1].Version.Revision())
	require.Less(t, forgotten.Revision, jobs[3].Version.Revision())
}
