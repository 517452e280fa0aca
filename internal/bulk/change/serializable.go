package change

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Under SERIALIZABLE, a DELETE or an UPDATE must be like one that ran whole at its publication. So its job fails, as its
// transaction would, if an import has brought a row that meets its condition and that it leaves alone.

var errMissedRow = fault.New(fault.Conflict,
	"an import has brought rows that meet the condition, and under SERIALIZABLE the statement can neither change nor leave them: send it again")

// mostLooks bounds how often a job's publication may lose to that of an import.
const mostLooks = 50

// missedRows follows a job's looks for such rows. The zero value has made none.
type missedRows struct {
	// upTo is the snapshot of the last look.
	upTo  mvcc.Snapshot
	looks int
}

// check reads the table's changes since the last look. It returns the LastLoad at which the job may be published, or nil for any.
func (m *missedRows) check(ctx context.Context, c *changing) (*mvcc.Timestamp, error) {
	if !c.Spec.Serializable {
		return nil, nil
	}
	m.looks++
	if m.looks > mostLooks {
		return nil, fault.New(fault.Conflict, "under SERIALIZABLE the statement found no moment between the imports of table %s", c.Name)
	}
	if m.upTo.At == 0 {
		atLine, err := c.tableAt(ctx, c.Spec.Removes.Line)
		if err != nil {
			return nil, err
		}
		m.upTo = atLine.Snapshot(c.Spec.Removes.Line)
		if err := m.lookUpTo(ctx, c, c.Job.Version, true); err != nil {
			return nil, err
		}
	}
	now, _, err := c.Catalog.Now(ctx)
	if err == nil {
		err = m.lookUpTo(ctx, c, now, false)
	}
	return new(m.upTo.LastLoad), err
}

func (m *missedRows) lookUpTo(ctx context.Context, c *changing, at mvcc.Timestamp, sawEarlier bool) error {
	table, err := c.tableAt(ctx, at)
	if err != nil {
		return err
	}
	since := m.upTo
	m.upTo = table.Snapshot(at)
	return job.TableWork[int, bool]{
		Table: table, Items: table.ShardIDs(), Unit: c.Fleet.Hosted,
		Call: func(ctx context.Context, addr string, order worker.Order, shard int) (bool, error) {
			req := worker.MissedRequest{Order: order, Shard: shard, Since: since, At: at, Where: *c.Spec.Removes, SawEarlier: sawEarlier}
			return worker.FindMissed.Call(ctx, c.Client, addr, req)
		},
		Done: func(_ int, found bool) error {
			if found {
				return errMissedRow
			}
			return nil
		},
	}.Do(ctx, c.Coordinator)
}

// tableAt is fault.Conflict if the job's table did not exist then, or is no longer kept as it was.
func (c *changing) tableAt(ctx context.Context, at mvcc.Timestamp) (*schema.Table, error) {
	table, err := c.Catalog.TableAt(ctx, c.Job.Table, at)
	if fault.Is(err, fault.TooOld) || err == nil && table == nil {
		return nil, fault.New(fault.Conflict, "table %s is no longer kept as it was when the statement was sent", c.Name)
	}
	return table, err
}
