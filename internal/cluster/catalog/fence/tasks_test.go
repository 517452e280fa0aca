package fence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

func (w *world) ownedTask() (t tasks.Task) {
	w.mustOnce(func(tx *kv.Tx) (err error) {
		tx.Put(topology.NodeKey(1), placement.Node{ID: 1, Live: true, Incarnation: 7})
		if t, err = tasks.Create(tx, tasks.Task{Kind: tasks.Pipeline, Database: "db", Name: "p"}, now); err == nil {
			t, err = PassTask(tx, t, topology.Lease{Node: 1, Incarnation: 7}, now)
		}
		return err
	})
	return t
}

func (w *world) submitFor(t tasks.Task) Hold {
	job, _, err := w.trySubmit(Job{Kind: Import, Coordinator: 1, Access: t.Access()})
	require.NoError(w, err)
	return job.Hold()
}

func TestAJobThatEscapesTheEndOfItsTasksEpochCannotBePublished(t *testing.T) {
	w := newWorld(t)
	task := w.ownedTask()
	seen := w.submitFor(task)
	var escaped Hold
	slow := &overtaken{w.store, func() { escaped = w.submitFor(task) }}
	_, err := kv.Update(t.Context(), slow, func(tx *kv.Tx) error {
		_, err := PassTask(tx, task, topology.Lease{}, now)
		return err
	})
	require.NoError(t, err)
	require.Equal(t, []JobState{Failed, Running}, []JobState{w.job(seen).State, w.job(escaped).State})
	w.claim(escaped)
	w.refused(w.publish(escaped, Publication{}), fault.Unavailable)
	_, _, err = w.trySubmit(Job{Kind: Import, Coordinator: 1, Access: task.Access()})
	w.refused(err, fault.Fenced)
}

func TestAnAcceptedLossPausesAllTasksAtOnce(t *testing.T) {
	w := newWorld(t)
	task := w.ownedTask()
	w.acceptLoss(now)
	require.Equal(t, "paused", w.state().Tasks[0].State())
	w.refused(w.apply(func(tx *kv.Tx) error { return tasks.CheckOwner(tx, task) }), fault.Fenced)
}

func TestBadRowsOutlastTheirJobByAMonthUnlessAFaultEndedIt(t *testing.T) {
	w := newWorld(t)
	task := w.ownedTask()
	loaded, refused, cancelled := w.submitFor(task), w.submit(Import), w.submit(Import)
	for _, hold := range []Hold{loaded, refused, cancelled} {
		w.must(func(tx *kv.Tx) error {
			return Blob{hold.Job, BadRowsBlob}.PutChunk(tx, hold.Epoch, Upload{Token: "u", Chunks: 1}, 0, []byte("rows"))
		})
	}
	states := func() (all []string) {
		for _, r := range get(w, func(tx *kv.Tx) []Rejects { return ListRejects(tx, 0) }) {
			all = append(all, r.Pipeline+":"+string(get(w, func(tx *kv.Tx) JobState { return StateOfRejects(tx, r) })))
		}
		return all
	}
	blobs := func() int { return len(get(w, func(tx *kv.Tx) []kv.Entry { return tx.Peek(Blobs) })) / 2 }
	require.Equal(t, []string{"p:", ":", ":"}, states())
	w.claim(loaded)
	require.NoError(t, w.publish(loaded, Publication{}))
	require.NoError(t, w.abort(refused))
	require.NoError(t, w.cancel(cancelled))
	w.settle(loaded)
	require.Equal(t, []string{"p:succeeded", ":failed", ":"}, states())
	for _, job := range get(w, func(tx *kv.Tx) []Job { return Surplus(tx, 0) }) {
		w.must(func(tx *kv.Tx) error { Forget(tx, job); return nil })
	}
	require.Equal(t, []string{"p:succeeded", ":failed"}, states())
	require.Equal(t, 2, blobs())
	require.Empty(t, get(w, func(tx *kv.Tx) []uint64 { return OldRejects(tx, now.Add(rejectsAge-time.Second)) }))
	for _, job := range get(w, func(tx *kv.Tx) []uint64 { return OldRejects(tx, now.Add(rejectsAge)) }) {
		w.must(func(tx *kv.Tx) error { ForgetRejects(tx, job); return nil })
	}
	require.Empty(t, states())
	require.Zero(t, blobs())
}
