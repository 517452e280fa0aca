package catalog

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// PastView returns the timestamp that goes with a time, and past.View at it. A time that cannot be read is
// fault.BadInput, and the error names others, in the same zone, that can.
func (c *Catalog) PastView(ctx context.Context, name Name, then time.Time) (mvcc.Timestamp, *View, error) {
	moment, err := call(ctx, c.metas, metarpc.MomentAt, then.UnixMicro(), hedgeAfter)
	if err != nil {
		return 0, nil, err
	}
	spell := func(t time.Time) string { return t.In(then.Location()).Format("'2006-01-02 15:04:05.999999'") }
	if moment.Future {
		return 0, nil, fault.New(fault.BadInput, "%s is in the future", spell(then))
	}
	if moment.UnknownUntil != 0 {
		return 0, nil, fault.New(fault.BadInput, "the exact times of the commits at about %s are not known, since they "+
			"came too fast or a meta was lost: the nearest times that can be read are %s and %s",
			spell(then), spell(time.UnixMicro(moment.UnknownAfter)), spell(time.UnixMicro(moment.UnknownUntil)))
	}
	view, err := result(ctx, c, func(tx *kv.Tx) (*View, error) { return past.View(tx, name, moment.At) })
	if !fault.Is(err, fault.TooOld) {
		return moment.At, view, err
	}
	earliest, err := c.EarliestTime(ctx)
	if err != nil {
		return 0, nil, err
	}
	return 0, nil, fault.New(fault.BadInput, "%s is no longer kept: the earliest time is %s", spell(then), spell(earliest))
}

// Present returns a timestamp as Now does, and a time at which AS OF reads the same rows.
func (c *Catalog) Present(ctx context.Context) (past.Moment, error) {
	now, _, err := c.Now(ctx)
	if err != nil {
		return past.Moment{}, err
	}
	moment, err := call(ctx, c.metas, metarpc.LatestMoment, struct{}{}, hedgeAfter)
	moment.At = max(moment.At, now) // the last change may be older than the safe points
	return moment, err
}

// TimeBefore returns the last time, from a given one on, at which AS OF does not yet see a change of a table.
// It is 0 if that time is no longer kept.
func (c *Catalog) TimeBefore(ctx context.Context, change mvcc.Timestamp, from int64) (micros int64, _ error) {
	first, err := call(ctx, c.metas, metarpc.FirstSeeing, past.Moment{Time: from, At: change}, hedgeAfter)
	if err != nil {
		return 0, err
	}
	micros = max(first-1, from)
	if moment, err := call(ctx, c.metas, metarpc.MomentAt, micros, hedgeAfter); err != nil || moment.At == 0 && moment.UnknownUntil == 0 {
		return 0, err
	}
	return micros, nil
}

// TimeEnds moves each job's Finished on to the first time at which AS OF sees what the job did.
// Where that cannot be learnt, it leaves none.
func (c *Catalog) TimeEnds(ctx context.Context, jobs []Job) {
	var ends []fence.End
	var ended []*Job
	for i := range jobs {
		if end, ok := jobs[i].End(); ok {
			ends, ended = append(ends, end), append(ended, &jobs[i])
			jobs[i].Finished = time.Time{}
		}
	}
	if len(ends) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, showingLimit)
	defer cancel()
	times, _ := call(ctx, c.metas, metarpc.TimeEnds, ends, hedgeAfter) // a success must be told all the same
	for i, micros := range times {
		ended[i].Finished = time.UnixMicro(micros)
	}
}

// TimeBeforeEnd returns the last time at which AS OF does not yet see what a job did, or 0 if that cannot be learnt.
func (c *Catalog) TimeBeforeEnd(ctx context.Context, job Job) (micros int64) {
	end, ok := job.End()
	if !ok {
		return 0
	}
	end.Finished = 0 // which is by a node's clock
	times, err := call(ctx, c.metas, metarpc.TimeEnds, []fence.End{end}, hedgeAfter)
	if err != nil {
		return 0
	}
	return max(times[0]-1, 0)
}

// EarliestTime is past.EarliestTime.
func (c *Catalog) EarliestTime(ctx context.Context) (time.Time, error) {
	return result(ctx, c, func(tx *kv.Tx) (time.Time, error) { return past.EarliestTime(tx, time.Now()), nil })
}

// NoteShortage has the past given up until a timestamp, as far as no transaction or job needs it.
func (c *Catalog) NoteShortage(ctx context.Context, node string, until mvcc.Timestamp) error {
	shortage := past.Shortage{Until: until, Node: node, Noted: time.Now()}
	return c.update(ctx, func(tx *kv.Tx) error {
		past.NoteShortage(tx, shortage)
		return nil
	})
}

// LastShortage is past.LastShortage.
func (c *Catalog) LastShortage(ctx context.Context) (past.Shortage, error) {
	return result(ctx, c, func(tx *kv.Tx) (past.Shortage, error) { return past.LastShortage(tx), nil })
}

// IndexesDroppedAt is past.DroppedAt.
func (c *Catalog) IndexesDroppedAt(ctx context.Context, indexes []past.Index) (map[past.Index]mvcc.Timestamp, error) {
	return result(ctx, c, func(tx *kv.Tx) (map[past.Index]mvcc.Timestamp, error) { return past.DroppedAt(tx, indexes), nil })
}

// PastLoad is fence.FindLoad.
func (c *Catalog) PastLoad(ctx context.Context, job uint64) (fence.PastLoad, error) {
	return result(ctx, c, func(tx *kv.Tx) (fence.PastLoad, error) { return fence.FindLoad(tx, job) })
}

// CheckUndoable is fence.CheckUndoable.
func (c *Catalog) CheckUndoable(ctx context.Context, load fence.PastLoad) error {
	return c.update(ctx, func(tx *kv.Tx) error { return fence.CheckUndoable(tx, load) })
}

// StandingLoads is fence.StandingLoads.
func (c *Catalog) StandingLoads(
	ctx context.Context, tables []schema.TableID, after mvcc.Timestamp,
) (map[mvcc.Timestamp][]fence.PastLoad, error) {
	return result(ctx, c, func(tx *kv.Tx) (map[mvcc.Timestamp][]fence.PastLoad, error) {
		return fence.StandingLoads(tx, tables, after), nil
	})
}

// Yields is fence.Yields.
func (c *Catalog) Yields(ctx context.Context, tables []schema.TableID, after mvcc.Timestamp) ([]fence.Yield, error) {
	return result(ctx, c, func(tx *kv.Tx) ([]fence.Yield, error) { return fence.Yields(tx, tables, after), nil })
}

// LastName returns the name that a table of the past has now, or else the one under which it was dropped or truncated.
func (c *Catalog) LastName(ctx context.Context, then *schema.Table) (_ Name, dropped bool, _ error) {
	_, view, err := c.Now(ctx)
	if err != nil {
		return Name{}, false, err
	}
	now, found := view.TableByID(then.ID)
	if !found {
		now, found = view.SuccessorOf(then.ID)
	}
	if found {
		return order.NameOf(now), false, nil
	}
	name, err := result(ctx, c, func(tx *kv.Tx) (Name, error) { return tables.DroppedAs(tx, then) })
	return name, true, err
}
