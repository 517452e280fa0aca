package loaded

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// A table that a query has rebuilt takes in the files of its schema.Donors, so that it refuses those and no others.
// Nothing says which of their rows the query has picked, so skip_loaded leaves none of them out until it is marked.

// OpenFor is Open for a job that adds rows. A batch with no record has the id 0, and may be told to become one.
func (l Ledger) OpenFor(ctx context.Context, job uint64) (State, error) {
	state, err := l.Open(ctx)
	if err != nil || len(state.pending) == 0 {
		return state, err
	}
	if job == 0 { // a large ledger would outlast each batch's deadline
		return state, fault.New(fault.Unavailable, "only a job can take in the files of a rebuilt table")
	}
	var e event
	// The newest may have the files of the others, which are the likelier to be gone.
	for _, donor := range slices.Backward(state.pending) {
		if slices.Contains(e.Inherits, donor.Key()) {
			continue
		}
		known, err := l.inherit(ctx, donor)
		if err != nil {
			return state, err
		}
		if known.Converted || donor.Displaces { // converted records cannot tell a file that was touched
			known.Gap = known.join(queriedGap())
		}
		if known.OnlyQueries = known.Gap != (Gap{}); known.Former {
			e.Summary.Former = true
		}
		e.Summary.Gap = e.Summary.join(known.Gap)
		for _, other := range state.pending {
			if other.FirstID == donor.FirstID || known.handsOn(other, donor.Rekeyed) {
				e.Inherits = append(e.Inherits, other.Key())
			}
		}
	}
	// It comes just before the job's own event, which may declare or end its Gap.
	err = l.update(ctx, func(r *reader) error {
		return r.put(r.key(kindEvent, slices.Concat(bigEndian(job-1), bigEndian(e.Inherits[0]))), e)
	})
	if err != nil {
		return state, err
	}
	return l.Open(ctx)
}

// TakeIn is OpenFor for a reader that must know the files before the next job does.
func (l Ledger) TakeIn(ctx context.Context) error {
	state, err := l.Open(ctx)
	if err != nil || len(state.pending) == 0 {
		return err
	}
	last, err := l.Catalog.LastJobID(ctx)
	if err == nil {
		_, err = l.OpenFor(ctx, last+1)
	}
	return err
}

func (s State) hasInherited(d schema.Donor) bool { return slices.Contains(s.inherited, d.Key()) }

// handsOn reports whether the ledger has a Donor's files, as they count once its own rows have gone through a query.
func (s State) handsOn(d schema.Donor, by schema.Rekeying) bool {
	wanted := d.Rekeyed
	for d.Rekeyed = range schema.KeysChanged + 1 {
		if max(d.Rekeyed, by) >= wanted && s.hasInherited(d) {
			return true
		}
	}
	return false
}

// queriedGap is that of a table with a Donor whose files it does not know.
func queriedGap() Gap { return Gap{UnknownUntil: time.Now().UnixNano(), OnlyQueries: true} }

// inherit enters a Donor's Loads, and returns the State of its ledger. One that is gone has nothing but a Gap.
func (l Ledger) inherit(ctx context.Context, donor schema.Donor) (known State, _ error) {
	err := l.PersistMoving(ctx, func(quiet Ledger, step func()) error {
		last, err := l.Catalog.LastSeen(ctx, donor.FirstID)
		if err == nil {
			var release func()
			if release, err = l.Catalog.Pin(ctx, last.At, last.Table); err == nil {
				defer release()
			}
		}
		if known = (State{Summary: Summary{Gap: queriedGap()}}); fault.Is(err, fault.TooOld) {
			return nil
		} else if err != nil {
			return err
		}
		w, from := writer{Ledger: quiet}, quiet.of(last.Table)
		return w.write(ctx, func(add func(stamp, Load) error) error {
			begin := func(context.Context) (*txn.Txn, error) { return l.Txns.InPast(last.At, last.View), nil }
			return from.within(ctx, begin, func(r *reader) (err error) {
				known, err = from.exportLoads(ctx, r, 0, func(load Load) error {
					h := load.Holding
					if step(); h.Origins == (schema.OriginRange{}) || h.Origins.First.IsInserted() || r.wasUndoneBy(donor.FirstRead, h) {
						return nil
					}
					load.Holding = Holding{Origins: h.Origins, Since: Moment{Space: h.Since.Space, Job: h.Since.Job}, Filter: h.Filter, Partial: true, Queried: true}
					load.Holding.Reading = uint64(schema.KeysChanged - max(h.rekeying(), donor.Rekeyed))
					load.FormerReading = 0
					return add(stamp{}, load)
				})
				return err
			})
		})
	})
	if fault.Is(err, fault.Corrupt) { // it may have been rebuilt for that very reason
		return State{Summary: Summary{Gap: queriedGap()}}, nil
	}
	return known, err
}

// wasUndoneBy reports whether a snapshot with some LastLoad already lacked a Holding's rows.
func (r *reader) wasUndoneBy(lastLoad mvcc.Timestamp, h Holding) bool {
	return h.Undone && !h.Queried && h.Since.Space == r.tx.Origins() && slices.ContainsFunc(r.state.undos, func(u undo) bool {
		return u.Job == h.Since.Job && u.ByVersion != 0 && u.ByVersion <= lastLoad
	})
}

// rekeying is what a Queried Holding has in place of a Reading. It counts down, so that 0 claims nothing.
func (h Holding) rekeying() schema.Rekeying {
	if !h.Queried {
		return schema.KeysKept
	}
	return schema.KeysChanged - schema.Rekeying(h.Reading)
}
