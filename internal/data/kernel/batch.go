package kernel

import (
	"bytes"
	"math/bits"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
)

// batch evaluates an Exact or a Clock for all rows at once, in loops with no calls. It gives up on a batch that has
// a NULL, or numbers so large that some row might overflow. Eval then takes the rows one by one.
type batch struct {
	// run sets numbers, which have the scale, and none of whose magnitudes has more than width bits.
	run     func(n int) bool
	numbers []int64
	scale   int
	width   int
	own     []int64
}

// mostBits keeps a magnitude below ten to the power of mostDigits.
const mostBits = 59

// Numbers returns the Digits that Eval would give each of the first n rows, and their Scale, if all are Known and it
// can find them quickly. They are valid until the next call. k may be nil.
func (k *Kernel) Numbers(n int) (digits []int64, scale int, ok bool) {
	if k == nil || k.batch == nil || k.Kind != Exact && k.Kind != Clock || !k.batch.run(n) {
		return nil, 0, false
	}
	return k.batch.numbers, k.batch.scale, true
}

// newBatch returns one whose body fills the numbers, once those of its operands are ready. It is nil if any operand is.
func newBatch(scale int, body func(b *batch, numbers []int64) bool, operands ...*batch) *batch {
	b := &batch{scale: scale}
	for _, operand := range operands {
		if operand == nil {
			return nil
		}
	}
	b.run = func(n int) bool {
		for _, operand := range operands {
			if !operand.run(n) {
				return false
			}
		}
		b.numbers = columns.Resize(&b.own, n)
		return body(b, b.numbers) && b.width <= mostBits
	}
	return b
}

func (k *Kernel) constantBatch() *batch {
	b := &batch{scale: k.Scale, width: bits.Len64(uint64(abs(k.Digits)))}
	digits := k.Digits
	b.run = func(n int) bool {
		for len(b.own) < n {
			b.own = append(b.own, digits)
		}
		b.numbers = b.own[:n]
		return b.width <= mostBits
	}
	return b
}

func (k *Kernel) fieldBatch(vector **codec.Vector) *batch {
	b, unsigned := &batch{scale: k.typeScale()}, types.IsUnsigned(k.typ)
	b.run = func(n int) bool {
		v := *vector
		var all, signs int64
		b.numbers = v.Ints[:n]
		for _, number := range b.numbers {
			all, signs = all|abs(number), signs|number
		}
		b.width = bits.Len64(uint64(all))
		return len(v.Nulls)+len(v.Cells) == 0 && b.width <= mostBits && (!unsigned || signs >= 0)
	}
	if types.IsDateType(k.typ) {
		return b.times(day, 0)
	}
	return b
}

// times multiplies the numbers by a positive factor, and gives them a scale.
func (b *batch) times(factor int64, scale int) *batch {
	return newBatch(scale, func(product *batch, numbers []int64) bool {
		for i, number := range b.numbers[:len(numbers)] {
			numbers[i] = number * factor
		}
		product.width = b.width + bits.Len64(uint64(factor))
		return true
	}, b)
}

// at is Value.AtScale.
func (b *batch) at(scale int) *batch {
	switch {
	case b == nil || scale == b.scale:
		return b
	case max(scale, b.scale) > mostDigits:
		return nil
	case scale > b.scale:
		return b.times(tenTo[scale-b.scale], scale)
	}
	unit := tenTo[b.scale-scale]
	return newBatch(scale, func(rounded *batch, numbers []int64) bool {
		for i, number := range b.numbers[:len(numbers)] {
			numbers[i] = (number + (number>>63|1)*(unit/2)) / unit
		}
		rounded.width = b.width
		return true
	}, b)
}

// vectorize returns the batch of an operation that has an Eval, or nil.
func (k *Kernel) vectorize(e sql.Expression, args []*Kernel) *batch {
	a := args[0].batch
	switch e := e.(type) {
	case expression.ArithmeticOp:
		if k.Kind == Exact && !types.IsUnsigned(k.typ) && a != nil && args[1].batch != nil {
			result := arithmeticBatch(e.Operator(), a, args[1].batch)
			if result != nil && result.scale <= mostDigits {
				return result.at(max(result.scale, k.typeScale()))
			}
		}
	case sql.FunctionExpression:
		name := strings.ToLower(e.FunctionName())
		rounds := name == "round" && (len(args) == 1 || args[1].isConstant && args[1].batch != nil) &&
			placesOf(args) >= int64(k.typeScale())
		if k.Kind == Exact && (name == "rounded" || rounds) {
			return a.at(k.typeScale())
		}
	case *expression.And:
		return connectBatch(a, args[1].batch, 2)
	case *expression.Or:
		return connectBatch(a, args[1].batch, 1)
	case *expression.Not:
		return newBatch(0, func(b *batch, truths []int64) bool {
			for i, number := range a.numbers[:len(truths)] {
				truths[i] = one(number == 0)
			}
			b.width = 1
			return true
		}, a)
	}
	return nil
}

func arithmeticBatch(operator string, a, b *batch) *batch {
	if operator == "*" {
		return newBatch(a.scale+b.scale, func(product *batch, numbers []int64) bool {
			for i, x := range a.numbers[:len(numbers)] {
				numbers[i] = x * b.numbers[i]
			}
			product.width = a.width + b.width
			return true
		}, a, b)
	}
	sign, scale := map[string]int64{"+": 1, "-": -1}[operator], max(a.scale, b.scale)
	if a, b = a.at(scale), b.at(scale); sign == 0 {
		return nil
	}
	return newBatch(scale, func(sum *batch, numbers []int64) bool {
		for i, x := range a.numbers[:len(numbers)] {
			numbers[i] = x + sign*b.numbers[i]
		}
		sum.width = max(a.width, b.width) + 1
		return true
	}, a, b)
}

func one(holds bool) int64 {
	if holds {
		return 1
	}
	return 0
}

// connectBatch is true if so many of two are.
func connectBatch(a, b *batch, least int64) *batch {
	return newBatch(0, func(both *batch, truths []int64) bool {
		for i, x := range a.numbers[:len(truths)] {
			truths[i] = one(one(x != 0)+one(b.numbers[i] != 0) >= least)
		}
		both.width = 1
		return true
	}, a, b)
}

// compareBatch is Kernel.compare.
func compareBatch(args []*Kernel, least, most int) (anyHolds *batch) {
	for i, other := range args[1:] {
		holds := orderBatch(args[0], other, int64(least), int64(most))
		if i > 0 {
			holds = connectBatch(anyHolds, holds, 1)
		}
		anyHolds = holds
	}
	return anyHolds
}

func orderBatch(left, right *Kernel, least, most int64) *batch {
	if left.field != nil && left.Kind == Text && right.isConstant && right.Eval(0) == Known && least == 0 && most == 0 {
		return newBatch(0, func(b *batch, truths []int64) bool {
			v := *left.field
			for i := range truths {
				truths[i] = one(bytes.Equal(v.Bytes(i), right.Text))
			}
			b.width = 1
			return len(v.Nulls) == 0
		})
	} else if left.batch == nil || right.batch == nil {
		return nil
	}
	scale := max(left.batch.scale, right.batch.scale)
	a, b := left.batch.at(scale), right.batch.at(scale)
	return newBatch(0, func(compared *batch, truths []int64) bool {
		for i, x := range a.numbers[:len(truths)] {
			order := one(x > b.numbers[i]) - one(x < b.numbers[i])
			truths[i] = one(uint64(order-least) <= uint64(most-least))
		}
		compared.width = 1
		return true
	}, a, b)
}
