package catalog

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/batch"
	"bulkhead/internal/base/compat"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
)

// No clocks need agree. Each answer has a reading of the meta's, which was taken between the question and the answer.
// The quickest question so far bounds how far that clock is ahead, and a slow one shows when it has drifted.

// clockError is by how much the bound may be off. An arrival is dated later by more than that, since it must never
// come before an import that had returned.
const clockError, arrivalMargin = order.OnTime / 5, order.OnTime / 2

type backdating struct {
	calls batch.Batcher[pastArrival, mvcc.Timestamp]
	// By this node's clock, the meta's clock had its zero at began or later.
	clock uint64
	began time.Time
}

type pastArrival struct {
	at time.Time
	metarpc.Arrival
}

// Backdate returns the timestamp that Now would have given at a time over order.OnTime ago, which replaces a.At.
// It is 0 if that is not known, as for a time at which an earlier meta was at work.
func (c *Catalog) Backdate(ctx context.Context, at time.Time, a metarpc.Arrival) (mvcc.Timestamp, error) {
	if compat.Active() < 8 {
		return 0, nil
	}
	return c.backdating.calls.Do(ctx, pastArrival{at, a})
}

func (c *Catalog) fetchBackdated(arrivals []pastArrival) ([]mvcc.Timestamp, error) {
	const mostTries = 5
	b := &c.backdating
	for range mostTries {
		request := metarpc.Arrivals{Clock: b.clock}
		for _, a := range arrivals {
			a.At = a.at.Add(arrivalMargin).Sub(b.began)
			request.List = append(request.List, a.Arrival)
		}
		asked := time.Now()
		got, err := call(c.UntilIsolated(), c.metas, metarpc.Backdate, request, hedgeAfter/2)
		if err != nil {
			return nil, err
		}
		if b.setClock(got, asked, time.Now()) {
			return got.Stamps, nil
		}
	}
	return make([]mvcc.Timestamp, len(arrivals)), nil
}

// setClock reports whether the question was dated rightly.
func (b *backdating) setClock(got metarpc.Backdated, asked, answered time.Time) bool {
	was, earliest, latest := b.began, asked.Add(-got.Now), answered.Add(-got.Now)
	if got.Clock != b.clock || was.Sub(latest) > clockError {
		b.clock, b.began = got.Clock, earliest
		return false
	} else if earliest.After(was) {
		b.began = earliest
	}
	return b.began.Sub(was) <= clockError
}

type arrivalKey struct{}

// WithArrival returns the context in which an import, a TRUNCATE, a DROP or a RENAME asks for its ticket.
func WithArrival(ctx context.Context, a order.Arrival) context.Context {
	return context.WithValue(ctx, arrivalKey{}, a)
}

// ArrivalIn returns what WithArrival was given, or the zero value.
func ArrivalIn(ctx context.Context) order.Arrival {
	a, _ := ctx.Value(arrivalKey{}).(order.Arrival)
	return a
}

// asSent is part of the write that submits a statement's jobs. One that is late by then has the number of its arrival.
func asSent(ctx context.Context, tx *kv.Tx, jobs ...Job) []Job {
	number, jobs := fence.NumberIfLate(tx, ArrivalIn(ctx), time.Now(), jobs...), slices.Clone(jobs)
	for i := range jobs {
		if jobs[i].Sent == 0 && number != 0 && compat.Active() >= 8 {
			jobs[i].Sent, jobs[i].SentAt = number, ArrivalIn(ctx).At
		}
	}
	return jobs
}
