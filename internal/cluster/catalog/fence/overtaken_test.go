//go:build testhooks

package fence

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
)

func (w *world) sentBatch() Job {
	return Job{Kind: Import, Database: theName.Database, TableName: theName.Table, Table: w.id, Sent: order.NumberAt(w.present())}
}

func (w *world) submitReplacement() Hold {
	return w.submitAlone(Job{Kind: Import, Database: theName.Database, TableName: theName.Table, Replaces: true}).Hold()
}

func TestOnlyARemovalThatHasBegunHasPassedABatch(t *testing.T) {
	w := newWorld(t)
	first, second := w.sentBatch(), w.sentBatch()
	second.Sent++
	removal := w.submitReplacement()
	recorded := w.submitAlone(first)
	require.Equal(t, recorded.ID, w.claim(removal).Blocker.Job)

	require.NoError(t, w.abort(recorded.Hold()))
	require.True(t, w.claim(removal).Job.Claimed)
	_, _, err := w.trySubmit(second)
	require.ErrorIs(t, err, ErrOvertaken)

	require.NoError(t, w.abort(removal))
	w.expireReceipts()
	_, _, err = w.trySubmit(second)
	require.ErrorIs(t, err, ErrOvertaken)
	_, _, err = w.trySubmit(w.sentBatch())
	require.NoError(t, err)
}

func TestAClaimUnderWayMeetsABatchThatBecomesAJob(t *testing.T) {
	w := newWorld(t)
	batch, removal := w.sentBatch(), w.submitReplacement()
	var claimed Claimed
	var recorded Job
	claim := Claim{Table: w.id, Generation: w.table().Generation}
	_, err := kv.Update(context.Background(), w.store, func(tx *kv.Tx) (err error) {
		if claimed, err = ClaimTable(tx, removal, claim, now); recorded.ID == 0 {
			recorded = w.submitAlone(batch)
		}
		return err
	})
	require.NoError(t, err)
	require.False(t, claimed.Job.Claimed)
	require.Equal(t, recorded.ID, claimed.Blocker.Job)
}

func TestALongJobReturnsNoPlaceToAStatementThatHadLeft(t *testing.T) {
	w := newWorld(t)
	w.must(func(tx *kv.Tx) error { Leave(tx, "delete"); return nil })
	asJob := deletion
	asJob.Lender = Request{Turn: "delete"}
	job := w.submitAlone(asJob)
	w.expireReceipts()
	require.NoError(t, w.abort(job.Hold()))
	require.Empty(t, w.state().Queue)
}
