package parallel

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/pushdown"
)

func decimal(text string) *apd.Decimal {
	number, _, _ := apd.NewFromString(text)
	return number
}

func fixed(scale int) schema.Type {
	return schema.Type{Kind: schema.Decimal, Precision: 65, Scale: scale}
}

var (
	unsignedType = schema.Type{Kind: schema.Int, Bits: 64, Unsigned: true}
	textType     = schema.Type{Kind: schema.Text, Length: 999}
)

// load returns a worker whose only slot has the values.
func load(t *testing.T, typ schema.Type, values ...any) *worker {
	w := newTestWorker(t, nil, schema.Column{Type: typ})
	w.frame[0] = new(vector)
	for _, value := range values {
		encoded, ok := pushdown.Encode(typ, value)
		require.True(t, ok, value)
		pushValue(w.frame[0], encoded)
	}
	return w
}

func TestKeysAreTheSameOnlyWhereValuesAreEqual(t *testing.T) {
	type typed struct {
		typ   schema.Type
		value any
	}
	midnight := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	for _, classes := range [][][]typed{{
		{{countType, int64(0)}, {fixed(2), decimal("0.00")}, {fixed(2), decimal("-0.0")}, {unsignedType, uint64(0)}},
		{{countType, int64(100)}, {fixed(2), decimal("100.00")}, {fixed(0), decimal("1E2")},
			{fixed(30), decimal("100.000000000000000000000000000000")}},
		{{fixed(1), decimal("1.5")}, {fixed(4), decimal("1.500000000")}, {fixed(2), decimal("1.5000000000000000000000")}},
		{{countType, int64(15)}}, {{fixed(2), decimal("0.15")}}, {{countType, int64(-1)}},
		{{countType, nil}, {fixed(2), nil}},
		{{unsignedType, uint64(math.MaxUint64)}, {fixed(1), decimal("18446744073709551615.0")}},
		{{fixed(1), decimal("1844674407370955161.5")}},
		{{countType, int64(math.MinInt64)}, {fixed(1), decimal("-9223372036854775808.0")}},
	}, {
		{{doubleType, 0.0}, {doubleType, math.Copysign(0, -1)}}, {{doubleType, 1.0}}, {{doubleType, -1.0}},
	}, {
		{{schema.Type{Kind: schema.Date}, midnight}, {schema.Type{Kind: schema.DateTime}, midnight}},
		{{schema.Type{Kind: schema.DateTime, Scale: 6}, midnight.Add(time.Microsecond)}},
	}, {
		{{textType, ""}, {schema.Type{Kind: schema.Binary}, []byte{}}}, {{textType, nil}}, {{textType, "\x00"}},
		{{textType, " "}},
	}} {
		var table keyTable
		for number, class := range classes {
			for _, member := range class {
				k, ids := load(t, member.typ, member.value).newKeys([]int{0}), []int32{0}
				k.load(1)
				table.add(k, ids)
				require.Equal(t, int32(number), ids[0], "%v", member)
			}
		}
	}
}

// ordered has values in their order, of each kind that a row can hold.
var ordered = []struct {
	typ    schema.Type
	values []any
}{
	{countType, []any{nil, int64(math.MinInt64), int64(-257), int64(-256), int64(-255), int64(-1), int64(0), int64(255),
		int64(256), int64(math.MaxInt64)}},
	{unsignedType, []any{nil, uint64(0), uint64(math.MaxInt64), uint64(math.MaxInt64 + 1), uint64(math.MaxUint64)}},
	{doubleType, []any{nil, -math.MaxFloat64, -1.5, -5e-324, 0.0, 5e-324, 1.0, math.MaxFloat64}},
	{fixed(2), []any{
		nil, decimal("-99999999999999999999999.00"), decimal("-92233720368547758.09"), decimal("-92233720368547758.07"),
		decimal("-2.5"), decimal("-2.49"),
		decimal("0.00"), decimal("2"), decimal("2.01"), decimal("2.100000000"), decimal("92233720368547758.07"),
		decimal("92233720368547758.08"),
	}},
	{textType, []any{nil, "", "\x00", "\x00\x00", "\x00a", "\x01", "a", "a\x00", "ab",
		string(bytes.Repeat([]byte("z"), 244)), string(bytes.Repeat([]byte("z"), 245))}},
}

func TestSortKeysAreInTheOrderOfTheirValues(t *testing.T) {
	for _, c := range ordered {
		v := load(t, c.typ, c.values...).frame[0]
		for descending, want := range map[bool]int{false: -1, true: 1} {
			for row := 1; row < len(c.values); row++ {
				a, okA := appendSortKey(nil, &c.typ, v, row-1, descending)
				b, okB := appendSortKey(nil, &c.typ, v, row, descending)
				require.True(t, okA && okB)
				require.Equal(t, want, bytes.Compare(a, b), "%v and %v", c.values[row-1], c.values[row])
				require.False(t, bytes.HasPrefix(a, b) || bytes.HasPrefix(b, a))
			}
		}
	}
}

func TestRowsComeBackFromTheDiskOrAreKnownToBeLost(t *testing.T) {
	for _, c := range ordered {
		w := load(t, c.typ, c.values...)
		w.service.Spill = true
		aside := w.newSplit(shape{Slots: []int{0}, Keys: []int{0}}, leastSplit, 0)
		require.NoError(t, aside.add(len(c.values)))
		require.NoError(t, aside.seal())
		var want, got []string
		for _, value := range c.values {
			want = append(want, show(value))
		}
		readBack := func() error {
			_, err := w.newRowReader([]int{0}).readAll(aside.out.read(t.Context(), buckets{0, leastSplit}), func(n int) error {
				for row := range n {
					got = append(got, show(pushdown.Decode(c.typ, w.frame[0].Value(row))))
				}
				return nil
			})
			return err
		}
		require.NoError(t, readBack())
		require.ElementsMatch(t, want, got)

		_, err := aside.out.file.WriteAt([]byte("damage"), 1)
		require.NoError(t, err)
		require.True(t, isLost(readBack()))
		w.closeSplit(aside)
		require.True(t, isLost(readBack()))
	}
}
