package kernel

import (
	"bytes"
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
)

func (k *Kernel) truth(holds bool) Status {
	k.Digits = 0
	if holds {
		k.Digits = 1
	}
	return Known
}

// condition compiles the logical operators and the comparisons.
func (k *Kernel) condition(e sql.Expression, args []*Kernel) {
	switch e := e.(type) {
	case *expression.And:
		k.connect(args, false)
	case *expression.Or:
		k.connect(args, true)
	case *expression.Not:
		if have(args, Exact) {
			k.apply(func() bool { return k.truth(args[0].Digits == 0) == Known }, args)
		}
	case *expression.IsNull:
		k.Eval = func(row int) Status {
			if status := args[0].Eval(row); status != Unsure {
				return k.truth(status == Null)
			}
			return Unsure
		}
	case *expression.Equals, *expression.InTuple, *expression.HashInTuple:
		k.compare(args, 0, 0)
	case *expression.LessThan:
		k.compare(args, -1, -1)
	case *expression.LessThanOrEqual:
		k.compare(args, -1, 0)
	case *expression.GreaterThanOrEqual:
		k.compare(args, 0, 1)
	case *expression.GreaterThan:
		k.compare(args, 1, 1)
	case *sqlexpr.Match:
		k.like(e, args)
	}
}

// like is for a constant pattern whose only wildcard is %.
func (k *Kernel) like(e *sqlexpr.Match, args []*Kernel) {
	if !have(args, Text, Text) || e.Escape != nil || e.Collation != sql.Collation_Default || !args[1].isConstant {
		return
	}
	if matches := sqltype.PlainPattern(args[1].Text); matches != nil {
		k.apply(func() bool { return k.truth(matches(args[0].Text)) == Known }, args)
	}
}

// connect is AND or OR: the first argument that has the deciding truth value is the result.
func (k *Kernel) connect(args []*Kernel, deciding bool) {
	if !allHave(args, Exact) {
		return
	}
	k.Eval = func(row int) Status {
		result := k.truth(!deciding)
		for _, arg := range args {
			switch status := arg.Eval(row); {
			case status == Unsure:
				return Unsure
			case status == Null:
				result = Null
			case (arg.Digits != 0) == deciding:
				return k.truth(deciding)
			}
		}
		return result
	}
}

// compare is true if the order of the first argument and any other lies from least to most.
func (k *Kernel) compare(args []*Kernel, least, most int) {
	a := args[0]
	if !allHave(args, a.Kind) || !comparesBytes(args) {
		return
	}
	k.batch = compareBatch(args, least, most)
	k.Eval = func(row int) Status {
		first := a.Eval(row)
		worst, holds := first, false
		for _, b := range args[1:] { // all are evaluated, since any may fail the row
			status := max(first, b.Eval(row))
			if worst = max(worst, status); status != Known {
				continue
			}
			order, ok := a.order(b)
			if !ok {
				return Unsure
			}
			holds = holds || least <= order && order <= most
		}
		if worst == Known || worst == Null && holds {
			return k.truth(holds)
		}
		return worst
	}
}

func (k *Kernel) order(other *Kernel) (order int, ok bool) {
	switch k.Kind {
	case Text, Key:
		return bytes.Compare(k.Text, other.Text), true
	case Double:
		return cmp.Compare(k.Double, other.Double), true
	default:
		x, y, _, ok := aligned(&k.Value, &other.Value)
		return cmp.Compare(x, y), ok
	}
}

// takes reports whether k can return an argument. A DOUBLE may be chosen from among exact numbers.
func (k *Kernel) takes(arg *Kernel) bool {
	return allHave([]*Kernel{arg}, k.Kind) || k.Kind == Double && arg.Kind == Exact
}

// take evaluates the argument that k returns.
func (k *Kernel) take(arg *Kernel, row int) Status {
	status, ok := arg.Eval(row), true
	if k.Value = arg.Value; status == Known && k.Kind == Double {
		k.Double, ok = arg.AsDouble()
	}
	if !ok {
		return Unsure
	}
	return status
}

func (k *Kernel) coalesce(args []*Kernel) {
	for _, arg := range args {
		if !k.takes(arg) {
			return
		}
	}
	scale := k.typeScale()
	k.Eval = func(row int) Status {
		for _, arg := range args {
			if status := k.take(arg, row); status == Known && k.Kind == Exact && !k.rescale(&k.Value, max(k.Scale, scale)) {
				return Unsure
			} else if status != Null {
				return status
			}
		}
		return Null
	}
}

// firstTrue takes pairs of a condition and a result, and then the result for when none holds.
func (k *Kernel) firstTrue(args []*Kernel) {
	last := len(args) - 1
	for i, arg := range args {
		if isCondition := i%2 == 0 && i < last; isCondition && arg.Kind != Exact || !isCondition && !k.takes(arg) {
			return
		}
	}
	k.Eval = func(row int) Status {
		for i := 0; i < last; i += 2 {
			if status := args[i].Eval(row); status == Unsure {
				return Unsure
			} else if status == Known && args[i].Digits != 0 {
				return k.take(args[i+1], row)
			}
		}
		return k.take(args[last], row)
	}
}
