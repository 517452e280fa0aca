package kernel

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

var samples = []struct {
	name   string
	typ    schema.Type
	values []any
}{
	{"n", schema.Type{Kind: schema.Int, Bits: 64}, []any{0, 1, -7, 3, math.MaxInt64, math.MinInt64, nil}},
	{"d", schema.Type{Kind: schema.Decimal, Precision: 18, Scale: 2}, []any{"0", "2.55", "-2.50", "9999999999999999.99", nil}},
	{"s", schema.Type{Kind: schema.Text, Length: 20}, []any{"", " Ab ", "straße", nil}},
	{"f", schema.Type{Kind: schema.Float, Bits: 64}, []any{0.5, -1e308, nil}},
	{"t", schema.Type{Kind: schema.DateTime}, []any{"2024-02-29 23:59:59", "1969-12-31 00:00:01"}},
}

// combinations has a row for each combination of the samples' values, in both forms.
func combinations(t *testing.T, ctx *sql.Context) (_ *schema.Table, vectors []*codec.Vector, rows []sql.Row) {
	count, step := 1, 1
	for _, sample := range samples {
		count *= len(sample.values)
	}
	var columns []schema.Column
	rows = make([]sql.Row, count)
	for _, sample := range samples {
		vector := new(codec.Vector)
		vector.Reset(count)
		for row := range rows {
			value, err := sqltype.Convert(ctx, sample.typ, sample.values[row/step%len(sample.values)])
			require.NoError(t, err)
			vector.Set(row, &value)
			rows[row] = append(rows[row], sqltype.Decode(sample.typ, value))
		}
		step, vectors = step*len(sample.values), append(vectors, vector)
		columns = append(columns, schema.Column{Name: sample.name, Type: sample.typ, Nullable: true})
	}
	table, err := schema.New("d", "samples", columns, nil)
	require.NoError(t, err)
	return table, vectors, rows
}

// boxed returns a kernel's last value, and the type that compares it.
func boxed(k *Kernel) (any, sql.Type) {
	switch k.Kind {
	case Exact:
		return apd.New(k.Digits, int32(-k.Scale)), types.InternalDecimalType
	case Double:
		return k.Double, types.Float64
	case Clock:
		return time.UnixMicro(k.Digits).UTC(), types.DatetimeMaxPrecision
	default:
		return k.Text, types.LongBlob
	}
}

func TestAKernelAgreesWithTheRowEvaluatorOrIsUnsure(t *testing.T) {
	ctx, err := sqltype.NewSession("UTC", time.Now(), nil)
	require.NoError(t, err)
	table, vectors, rows := combinations(t, ctx)
	for _, text := range []string{
		"n + 1", "n - d", "n * n", "d * d", "d / n", "n DIV 2", "n % 3", "-n", "ABS(d)", "ROUND(d, 1)", "ROUND(d)", "f * 10", "f + d",
		"n < d", "n BETWEEN -7 AND 1", "n IN (1, 3)", "n > 0 AND d > 0", "n > 0 OR d > 0", "NOT n", "s IS NULL",
		"IF(n > 0, d, 1)", "COALESCE(s, 'none')", "CASE WHEN n = 1 THEN 'one' ELSE s END",
		"CONCAT(s, n)", "UPPER(s)", "TRIM(s)", "LEFT(s, n)", "SUBSTRING(s, 2, 4)", "CHAR_LENGTH(s)", "s = ''", "s LIKE 'str%'",
		"DATE(t)", "YEAR(t)", "t < '2000-01-01'",
	} {
		t.Run(text, func(t *testing.T) {
			e, err := sqltype.Bind(ctx, table, text)
			require.NoError(t, err)
			k := Compile(ctx, e, vectors)
			require.NotNil(t, k)
			known := 0
			for n, row := range rows {
				status := k.Eval(n)
				if status == Unsure {
					continue
				}
				want, err := e.Eval(ctx, row)
				require.NoError(t, sqltype.Judge(ctx, err), fmt.Sprint(row))
				require.Equal(t, want == nil, status == Null, fmt.Sprint(row))
				if status == Known {
					known++
					got, typ := boxed(k)
					order, err := typ.Compare(ctx, got, want)
					require.NoError(t, err)
					require.Zero(t, order, "%v gives %v, not %v", row, got, want)
				}
			}
			require.Greater(t, known, len(rows)/5)
		})
	}
}
