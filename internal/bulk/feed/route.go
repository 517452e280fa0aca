package feed

import (
	"fmt"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/netchange"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

// leg is where a feed goes next.
type leg struct {
	// from is the table as of the feed's last snapshot, and table as of the next.
	from, table *schema.Table
	to          position
	// short is set if that lies before the moment that was asked for, and final if the feed can never go further.
	short, final bool
	// ignored is set if only a migration lies between the two, which the feed ignores.
	ignored bool
	// end, unless empty, says why the feed cannot go on at all.
	end string
}

// nextLeg goes as far towards a moment as one step can. So a feed delivers all that came before its table's end.
func (r *running) nextLeg(tx *kv.Tx, moment past.Moment) (l leg, err error) {
	last := r.saved.Last
	var turns []past.Turn
	if l.from, err = past.TableAt(tx, last.Table, last.At); err == nil && l.from != nil {
		turns, err = past.TurnsOf(tx, r.run.Task.ID, l.from, last.At, moment.At)
	}
	if fault.Is(err, fault.TooOld) {
		return leg{end: fmt.Sprint("the past that it needs is gone: ", err)}, nil
	} else if err != nil {
		return l, err
	} else if l.from == nil {
		return leg{end: "the past that it needs is gone"}, nil
	}
	reached := l.from
	for _, turn := range turns {
		end := endAt(turn, reached)
		ignored := end == "" && r.ignoresMigrations() && !r.saved.Whole && !turn.Table.Continues(reached.ID)
		if end == "" && !ignored {
			reached = turn.Table
			continue
		}
		// Two tables of a rewrite differ by it alone at the turn, and a row that differs before or after was written.
		if l.short = true; last.At < turn.At-1 || r.saved.Whole {
			moment.At, l.final = turn.At-1, !ignored
		} else if moment.At, reached, l.ignored = turn.At, turn.Table, true; !ignored {
			return leg{end: end}, nil
		}
		break
	}
	if l.table, err = past.TableAt(tx, reached.ID, moment.At); err != nil {
		return l, err
	} else if l.table == nil {
		return l, fault.New(fault.Internal, "the catalog lacks table %d as it was at %d", reached.ID, moment.At)
	}
	l.to = position{Table: l.table.ID, At: moment.At, Settled: l.table.LastLoad, Time: moment.Time}
	return l, nil
}

func (r *running) ignoresMigrations() bool {
	return r.spec.IgnoreMigrations && !r.saved.HeedsMigrations
}

// endAt says why no feed can pass a turn of a table, if none can.
func endAt(turn past.Turn, was *schema.Table) string {
	if turn.Table == nil {
		return fmt.Sprintf("table %s was truncated, dropped or renamed", order.NameOf(was))
	} else if !netchange.SameKey(was, turn.Table) {
		return fmt.Sprintf("the primary key of table %s was changed", order.NameOf(was))
	} else if err := checkTable(turn.Table); err != nil {
		return err.Error()
	}
	return ""
}

// span says how the leg's changes are found.
func (r *running) span(l leg) netchange.Span {
	span := netchange.Span{Table: l.table, NoDeletions: r.spec.IgnoreDeletes}
	if r.saved.Whole {
		return span
	}
	span.Since = &shard.Since{Snapshot: l.from.Snapshot(r.saved.Last.At), Settled: r.saved.Last.Settled}
	switch {
	case !r.ignoresMigrations() && !netchange.ReadAlike(l.from, l.table):
		span.Earlier = l.from
	case l.from.ID != l.table.ID: // a backfill, whose earlier rows read as the migrations have left them
		span.Earlier = l.table.AsIn(mvcc.Snapshot{LastLoad: l.from.LastLoad, Overtaken: l.from.Overtaken})
		span.Earlier.ID = l.from.ID
	}
	return span
}
