package convert

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes/lanestest"
	"bulkhead/internal/data/schema"
)

// nearlyPlain spells a value of about the type, at times with one wrong byte.
func nearlyPlain(r *rand.Rand, t schema.Type) []byte {
	digits := func(n int) string { return fmt.Sprintf("%020d", r.Uint64()>>r.IntN(2)*r.Uint64N(9))[20-n:] }
	text := digits(r.IntN(19))
	switch t.Kind {
	case schema.Decimal:
		text = digits(r.IntN(t.Precision-t.Scale+2)) + strings.TrimSuffix("."+digits(t.Scale), ".")
	case schema.DateTime, schema.Timestamp:
		year := []int{r.IntN(10000), 1969 + r.IntN(72), 100 * r.IntN(25)}[r.IntN(3)]
		text = fmt.Sprintf("%04d-%02d-%02d%c%02d:%02d:%02d",
			year, r.IntN(14), r.IntN(33), " T"[r.IntN(2)], r.IntN(25), r.IntN(61), r.IntN(61))
	default:
	}
	spelt := []byte(text)
	if len(spelt) > 0 && r.IntN(4) == 0 {
		spelt[r.IntN(len(spelt))] = []byte{'-', '.', '/', ':', ' ', 'T', '9', byte(r.IntN(128))}[r.IntN(8)]
	}
	return spelt
}

func TestAColumnIsScannedAsItsFieldsAreParsed(t *testing.T) {
	for seed := range uint64(1500) {
		r := rand.New(rand.NewPCG(seed, 0))
		precision := 1 + r.IntN(18)
		typ := []schema.Type{
			bigint, {Kind: bigint.Kind, Bits: 16, Unsigned: true}, {Kind: schema.DateTime}, {Kind: schema.Timestamp},
			{Kind: schema.Decimal, Precision: precision, Scale: r.IntN(precision + 1)},
		}[r.IntN(5)]
		table := newTable(t, schema.Column{Name: "id", Type: bigint}, schema.Column{Name: "v", Type: typ, Nullable: true})
		c, err := New(table, []int{0, 1}, Settings{})
		require.NoError(t, err)
		column := format.Column{Text: make([]byte, columns.Slack), Delimiter: ','}
		for range 1 + r.IntN(format.BatchLen) {
			var cell columns.Cell
			if text := nearlyPlain(r, typ); r.IntN(10) > 0 {
				cell, column.Text = columns.Cell{At: uint32(len(column.Text)), Len: uint32(len(text))}, append(column.Text, text...)
			}
			column.Cells = append(column.Cells, cell)
		}
		column.Text = append(column.Text, make([]byte, columns.Slack)...)
		compare := func() {
			col, bad := c.loaded[1], make([]*BadValue, len(column.Cells))
			var v codec.Vector
			c.batch = &format.Batch{Lines: make([]int64, len(bad))}
			c.convert(col, &v, &column, bad)
			for i := range bad {
				var field format.Field
				var want codec.Value
				column.Field(&field, i)
				refusal := col.read(&want, &field)
				if got := v.Value(i); (refusal == nil) != (bad[i] == nil) || refusal == nil && (got.Null != want.Null || got.Int != want.Int) {
					t.Fatalf("%q as %v is %v or %v, and not %v or %v", field.Text, typ, got, bad[i], want, refusal)
				}
			}
		}
		compare()
		lanestest.WithoutAVX2(compare)
	}
}
