package executor

import (
	"errors"
	"math"

	"github.com/dolthub/go-mysql-server/sql"
)

// Join runs Inner for each row of Outer. Inner checks the conditions between them.
type Join struct{ Outer, Inner Operator }

func (j *Join) Explain() (string, []Operator) { return "Join", []Operator{j.Outer, j.Inner} }

func (j *Join) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	return j.Outer.Run(ctx, frame, func() error { return j.Inner.Run(ctx, frame, emit) })
}

// OrNulls is the inner side of an outer join. It gives a row of NULLs if its input has none.
type OrNulls struct {
	Input Operator
	Slots []int
}

func (o *OrNulls) Explain() (string, []Operator) { return "Or NULLs", []Operator{o.Input} }

func (o *OrNulls) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	matched := false
	if err := o.Input.Run(ctx, frame, func() error { matched = true; return emit() }); err != nil || matched {
		return err
	}
	for _, slot := range o.Slots {
		frame[slot] = nil
	}
	return emit()
}

// Equalities are conditions Inner[i] = Outer[i], whose sides have equal keys whenever they hold.
type Equalities struct{ Inner, Outer []sql.Expression }

const (
	// firstTry is how many lookups come before the first try at reading their table.
	firstTry = 128
	// firstLockingTry is later, since its transaction then loses to any write of the table.
	firstLockingTry = 1024
	// triesPerRow is how many kept rows are tried in the time that one takes to come from a shard.
	triesPerRow = 8
	// mostOptional is the most rows that are kept only to save lookups.
	mostOptional = 2_000_000
)

// Probe finds a table's rows for each row of an outer query or join.
//
// Nothing tells how large a table is, so it learns as it runs. It starts with Direct. Once that has cost as much as
// reading so many rows, it tries whether All ends within them, and if so answers from a hash table from then on.
// That is never more than a few times slower than the better of a lookup join and a hash join.
type Probe struct {
	// Direct gives the matching rows, and may be nil. Indexed says that it does so without reading all.
	Direct  Operator
	Indexed bool
	// Cost is about how many rows All brings in the time of one such lookup.
	Cost int
	// All gives the same rows on every run. Those that match meet the Fixed and the Varying conditions.
	All            Operator
	Fixed, Varying []sql.Expression
	Keys           Equalities
	Slots          []int
	// Worth, if set, says whether All is worth a try after so many lookups. It is for one that reads more rows than it gives.
	Worth func(ctx *sql.Context, lookups int) bool
	// Lock is set if Direct is a locking read. It is All as one, and runs only if the hash table is kept.
	Lock Operator

	table         *hashTable
	runs, nextTry int
	// tried counts the rows that it has taken from the table.
	tried int
}

func (p *Probe) Explain() (string, []Operator) {
	if p.Indexed {
		return "Lookup, or hash if often, by " + List(p.Keys.Inner), []Operator{p.Direct}
	}
	return "Hash by " + List(p.Keys.Inner) + " where " + List(p.Varying), []Operator{p.All}
}

func (p *Probe) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	if p.table == nil {
		if err := p.consider(ctx, frame); err != nil {
			return err
		} else if p.table == nil {
			return p.Direct.Run(ctx, frame, emit)
		}
	}
	at, _, err := p.table.find(ctx, p.Keys.Outer, frame)
	for ; err == nil && at != 0; at = p.table.after(at) {
		var ok bool
		p.tried++
		if p.tried%triesPerRow == 0 {
			if err := SpendOnRow(ctx, p.tried/triesPerRow); err != nil {
				return err
			}
		}
		if err = p.table.restore(ctx, frame, at); err == nil {
			ok, err = Holds(ctx, p.Varying, frame)
		}
		if ok {
			err = emit()
		}
	}
	return err
}

// consider builds the hash table if its time has come. If that fails, as for lack of memory, Direct goes on.
// It meets the error again if that concerns its own rows.
func (p *Probe) consider(ctx *sql.Context, frame sql.Row) (err error) {
	p.runs++
	first := firstTry
	if p.Lock != nil {
		first = firstLockingTry
	}
	switch most := p.runs * p.Cost; {
	case p.Direct == nil:
		return p.build(ctx, frame, math.MaxInt)
	case !p.Indexed && p.runs == 2:
		err = p.build(ctx, frame, math.MaxInt)
	case !p.Indexed || p.runs != max(p.nextTry, first):
	case p.Worth != nil && !p.Worth(ctx, p.runs):
		p.nextTry = 4 * p.runs
	default:
		if err = p.build(ctx, frame, min(most, mostOptional)); err == nil && most < mostOptional {
			p.nextTry = 4 * p.runs
		}
	}
	if !errors.Is(err, ErrLarge) {
		return nil
	}
	p.runs-- // so that the build is tried again if the nodes hand the query back
	return err
}

// build keeps the table, unless it has more than most rows.
func (p *Probe) build(ctx *sql.Context, frame sql.Row, most int) error {
	table, read := newHashTable(p.Slots), 0
	err := runWhile(ctx, p.All, frame, func() (bool, error) {
		read++
		ok, err := Holds(ctx, p.Fixed, frame)
		if ok {
			err = table.add(ctx, p.Keys.Inner, frame)
		}
		return read <= most, err
	})
	if err == nil && read <= most && p.Lock != nil {
		err = p.Lock.Run(ctx, frame, func() error { return nil })
	}
	if err != nil || read > most {
		table.memory.release(ctx)
		return err
	}
	table.seal()
	p.table = table
	return nil
}
