package fence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
)

func TestARepeatOfASubmissionWhoseJobIsForgottenHasAnUnknownOutcome(t *testing.T) {
	w := newWorld(t)
	name := w.table()
	var job Job
	submit := func(tx *kv.Tx) (err error) {
		job, _, err = Submit(tx, "token", Job{Kind: Import, Database: name.Database, TableName: name.Name}, time.Now())
		return err
	}
	w.must(submit)
	w.claim(job.Hold())
	require.NoError(t, w.publish(job.Hold(), Publication{}))
	w.must(func(tx *kv.Tx) error { return Settle(tx, job.ID) })
	w.must(func(tx *kv.Tx) error { Forget(tx, job); return nil })
	require.Equal(t, fault.CodeUnknownOutcome, fault.From(w.apply(submit)).Code)
}
