package loaded

import (
	"cmp"
	"context"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// formerEmptying is the note of 0.7 that no row of a snapshot is left, if its Job is 0 or has succeeded.
type formerEmptying struct {
	Of  mvcc.Snapshot
	Job uint64
}

// sourceKeptItsRows is for a copy that an earlier release made. Its source's old rows have one origin, whenever they were
// inserted. So they count as other rows if the source has since been emptied, or has lost all the keys that it had,
// unless a load has followed: that has files to go by.
func (l Ledger) sourceKeptItsRows(ctx context.Context, job catalog.Job, from schema.TableID) (kept bool, _ error) {
	err := l.view(ctx, func(r *reader) error {
		own, err := get[formerJob](ctx, r, [][]byte{r.jobKey(kindFormerJob, job.ID)})
		if err != nil {
			return err
		}
		source, err := newReader(r.tx, from)
		if err != nil {
			return err
		}
		f, err := l.of(from).readFormer(ctx, source)
		if err != nil {
			return err
		}
		copied := cmp.Or(job.Draft, job.Version)
		isEmptied, since := false, copied
		err = scan(ctx, source, source.rangeOf(kindFormerEmptied, nil), func(_ []byte, e formerEmptying) error {
			if e.Of.At > copied { // a load that found the table empty has noted that after its own claim
				isEmptied, since = true, max(since, e.Of.LastLoad)
			}
			return nil
		})
		if err != nil {
			return err
		}
		if kept = f.hasLoadSince(since); kept || isEmptied {
			return nil
		}
		then := own[0].Source
		if kept = then == nil || then.Keys.Hi == nil; kept {
			return nil
		}
		key, err := source.firstKey(ctx, txn.Range{Table: from, Index: schema.PrimaryID, Spans: []txn.Span{then.Keys}})
		kept = key != nil
		return err
	})
	return kept, err
}

func (f formerLedger) hasLoadSince(at mvcc.Timestamp) bool {
	for job, record := range f.records {
		if f.stands(job) && !record.NoRows && record.Version > at {
			return true
		}
	}
	return false
}
