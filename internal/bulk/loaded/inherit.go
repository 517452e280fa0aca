package loaded

import (
	"context"
	"errors"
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
	err = l.PersistMoving(ctx, func(quiet Ledger, step func()) error {
		w := writer{Ledger: quiet}
		return w.write(ctx, func(add func(stamp, Load) error) (err error) {
			e, err = quiet.eachInherited(ctx, state.pending, func(load Load) error {
				step()
				return add(stamp{}, load)
			})
			return err
		})
	})
	if err != nil {
		return state, err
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

// eachInherited visits the Loads of some Donors as their heir holds them. It returns the event of having taken them in.
func (l Ledger) eachInherited(ctx context.Context, donors []schema.Donor, visit func(Load) error) (e event, _ error) {
	// The newest may have the files of the others, which are the likelier to be gone.
	for _, donor := range slices.Backward(donors) {
		if slices.Contains(e.Inherits, donor.Key()) {
			continue
		}
		var own error
		known, err := l.eachLoadOf(ctx, donor, func(load Load) error {
			own = visit(load)
			return own
		})
		if own == nil && (errors.Is(err, errDonorIsGone) || fault.Is(err, fault.Corrupt)) { // damage may be why it was rebuilt
			known = State{Summary: Summary{Gap: queriedGap()}}
		} else if err != nil {
			return e, err
		}
		if known.Converted || donor.Displaces { // converted records cannot tell a file that was touched
			known.Gap = known.join(queriedGap())
		}
		known.OnlyQueries = known.Gap != Gap{}
		e.Summary.Gap, e.Summary.Former = e.Summary.join(known.Gap), e.Summary.Former || known.Former
		for _, other := range donors {
			if other.FirstID == donor.FirstID || known.handsOn(other, donor.Rekeyed) {
				e.Inherits = append(e.Inherits, other.Key())
			}
		}
	}
	return e, nil
}

var errDonorIsGone = errors.New("the table is no longer kept")

// eachLoadOf is eachInherited for one. It returns the State of that one's ledger.
func (l Ledger) eachLoadOf(ctx context.Context, donor schema.Donor, visit func(Load) error) (known State, _ error) {
	last, err := l.Catalog.LastSeen(ctx, donor.FirstID)
	if err == nil {
		var release func()
		if release, err = l.Catalog.Pin(ctx, last.At, last.Table); err == nil {
			defer release()
		}
	}
	if fault.Is(err, fault.TooOld) {
		return known, errDonorIsGone
	} else if err != nil {
		return known, err
	}
	from, begin := l.of(last.Table), func(context.Context) (*txn.Txn, error) { return l.Txns.InPast(last.At, last.View), nil }
	err = from.within(ctx, begin, func(r *reader) (err error) {
		known, err = from.exportLoads(ctx, r, 0, func(load Load) error {
			h := load.Holding
			if h.Origins == (schema.OriginRange{}) || h.Origins.First.IsInserted() || r.wasUndoneBy(donor.FirstRead, h) {
				return nil
			}
			load.Holding = Holding{Origins: h.Origins, Since: Moment{Space: h.Since.Space, Job: h.Since.Job}, Filter: h.Filter, Partial: true, Queried: true}
			load.Holding.Reading, load.FormerReading = uint64(schema.KeysChanged-max(h.rekeying(), donor.Rekeyed)), 0
			return visit(load)
		})
		return err
	})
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
