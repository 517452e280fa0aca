package loader

import (
	"cmp"
	"context"
	"slices"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// settlement is what on_duplicate makes of a batch's rows.
type settlement struct {
	// isLeftOut marks, by position, those that lose to another of the batch or to a stored one.
	isLeftOut map[int]bool
	// heirs has, by position, the provenance of the stored row that one replaces.
	heirs map[int][]codec.Value
	// replaced are those stored rows. skipped are the batch's that stored ones have kept out.
	replaced, skipped []row
	skippedKeys       skips.Keys
}

// checkSample is for a batch with no on_duplicate. One that will fail on a stored row costs the others a second tick,
// unless that is found now. It mostly overlaps an earlier one at an end, or is the same throughout.
func (r *router) checkSample(ctx context.Context) error {
	stored, err := r.tx.BatchGet(ctx, r.keysOf([]row{r.rows[0], r.rows[len(r.rows)/2], r.rows[len(r.rows)-1]}))
	if slices.ContainsFunc(stored, isFound) {
		return errAlone
	}
	return err
}

func isFound(item txn.Item) bool { return item.Found }

// settle applies the rules of a draft and its second pass: see worker/correct.go.
func (r *router) settle(ctx context.Context) error {
	replaces := r.in.OnDuplicate == plan.Replace
	var removals []order.Removal
	var asking goroutines.Group
	asking.Go(func() (err error) {
		last := catalog.Job{Database: r.in.Name.Database, TableName: r.in.Name.Table, Ticket: order.NumberAt(r.out.Read.At)}
		removals, err = r.Catalog.RemovalsAhead(ctx, last)
		return err
	})
	asking.Go(func() error {
		r.isLeftOut, r.heirs = repeats(r.rows, replaces), map[int][]codec.Value{}
		return nil
	})
	keys := r.keysOf(r.rows)
	items, err := r.lookUp(ctx, keys)
	if err := cmp.Or(err, asking.Wait()); err != nil || !slices.ContainsFunc(items, isFound) {
		return err
	}
	met, takers := new(meeting), encode.NewTakers(ctx, r.codec, removals)
	for _, removal := range removals {
		met.Removals = append(met.Removals, removal.Ticket)
	}
	want := make([]bool, len(r.codec.Schema.Columns))
	r.codec.WantProvenance(want)
	provenance, _ := r.codec.Schema.Provenance()
	for i, item := range items {
		if !item.Found || r.isLeftOut[i] {
			continue
		}
		stored := make([]codec.Value, len(want))
		if err := r.codec.DecodeRow(stored, keys[i], item.Value, want); err != nil {
			return err
		} else if takers.Of(keys[i], item.Value) != 0 {
			return errAlone
		}
		if job, isOwn := r.Catalog.Origins().JobOf(schema.Origin(stored[provenance.Origin].Int)); isOwn {
			met.LastJob = max(met.LastJob, job)
		}
		if replaces && !r.codec.IsLater(stored, r.out.Ticket) {
			r.heirs[i], r.replaced = stored, append(r.replaced, row{key: r.rows[i].key, payload: item.Value})
		} else {
			r.isLeftOut[i], r.skipped, met.HasSkips = true, append(r.skipped, r.rows[i]), true
			r.skippedKeys.Add(keys[i], skips.MostBytes)
		}
	}
	r.out.Met = met
	return nil
}

// repeats marks the rows that another with the same key wins over: the last if the batch replaces, and else the first.
func repeats(rows []row, replaces bool) map[int]bool {
	winners, losers := make(map[string]int, len(rows)), map[int]bool{}
	for i, r := range rows {
		switch earlier, found := winners[string(r.key)]; {
		case !found:
			winners[string(r.key)] = i
		case replaces:
			winners[string(r.key)], losers[earlier] = i, true
		default:
			losers[i] = true
		}
	}
	return losers
}
