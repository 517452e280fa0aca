package catalog

import (
	"cmp"
	"context"
	"sync"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// ReserveAutoIncrement returns the first of count consecutive values, all greater than
// above, than any reserved before, and than any that an import has published into t.
// With a count of 0 it only notes an explicit value, and returns the next one.
// Values come from the elected meta's memory, so they rise across all nodes.
func (c *Catalog) ReserveAutoIncrement(ctx context.Context, t *schema.Table, count, above uint64) (first uint64, err error) {
	return c.ReserveAutoIncrementIn(ctx, 0, t, count, above)
}

// RaiseAutoIncrement makes first the lowest value that t may still generate.
func (c *Catalog) RaiseAutoIncrement(ctx context.Context, t *schema.Table, first uint64) error {
	if _, ok := t.AutoIncrementColumn(); !ok || first <= 1 {
		return nil
	}
	return c.decide(ctx, func(ctx context.Context) error {
		_, err := c.ReserveAutoIncrement(ctx, t, 0, first-1)
		return err
	})
}

// ReserveAutoIncrementIn is ReserveAutoIncrement for a caller whose view may be out of date. If it is, that is a
// fault.Conflict, and nothing is reserved. A viewStamp of 0 asks for no such check.
func (c *Catalog) ReserveAutoIncrementIn(ctx context.Context, viewStamp int64, t *schema.Table, count, above uint64,
) (first uint64, err error) {
	request := tables.IDRequest{Table: t.ID, LastLoad: t.LastLoad, Count: count, Above: above, View: viewStamp}
	if above == 0 && count > 0 && count <= fewIDs {
		var got takenIDs
		got, err = c.idRequests.Do(ctx, request)
		first, err = got.first, cmp.Or(err, got.err)
	} else {
		first, err = call(ctx, c.metas, metarpc.TakeIDs, request, hedgeAfter)
	}
	if err == nil {
		c.counters[t.ID%keptCounters].Store(&counter{t, first})
	}
	return first, err
}

// fewIDs is the most for which a request shares its call.
const fewIDs = 1 << 10

type takenIDs struct {
	first uint64
	err   error
}

// takeIDs makes one call for all the requests that differ only in their counts.
func (c *Catalog) takeIDs(requests []tables.IDRequest) ([]takenIDs, error) {
	alike := map[tables.IDRequest][]int{}
	for i, request := range requests {
		request.Count = 0
		alike[request] = append(alike[request], i)
	}
	answers := make([]takenIDs, len(requests))
	take := func(all tables.IDRequest) (uint64, error) {
		return call(c.life, c.metas, metarpc.TakeIDs, all, hedgeAfter)
	}
	var calls sync.WaitGroup
	for all, members := range alike {
		calls.Go(func() {
			for _, i := range members {
				all.Count += requests[i].Count
			}
			next, err := take(all)
			for _, i := range members {
				answers[i], next = takenIDs{next, err}, next+requests[i].Count
				if fault.Is(err, fault.BadInput) && len(members) > 1 { // the values that are left may do for some
					answers[i].first, answers[i].err = take(requests[i])
				}
			}
		})
	}
	calls.Wait()
	return answers, nil
}

const keptCounters = 64

// counter is a value that a table's AUTO_INCREMENT has reached.
type counter struct {
	table *schema.Table
	next  uint64
}

// HasPassedID reports whether this node knows, with no call, that all of t's later values will be above id.
func (c *Catalog) HasPassedID(t *schema.Table, id uint64) bool {
	known := c.counters[t.ID%keptCounters].Load()
	return known != nil && known.table == t && id < known.next
}
