package sqltype

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

func TestStoredTestsAgreeWithTheEngine(t *testing.T) {
	ctx := sql.NewEmptyContext()
	constants := []string{
		"b", "NULL", "0", "-1", "5", "5.00", "5.005", "5e0", "'5'", "300", "9007199254740993", "18446744073709551615",
		"''", "'a'", "'a '", "'a%'", "'%'", "'2027-01-05'", "'2027-01-05 00:00:00.5'",
	}
	forms := []string{
		"a < %s", "a <= %s", "a = %s", "a <> %s", "a >= %s", "a > %s", "a BETWEEN %s AND b", "a IN (%[1]s, %[1]s)",
		"a IN (5, %s)", "a IN ('a', %s)", "a IS NULL OR a > %s", "a > %s AND b <> a", "a LIKE %s", "%s < a", "%s >= a", "%s = a", "%s <> a",
	}
	for text, values := range map[string][]any{
		"tinyint":         {-1, 0, 5},
		"bigint":          {-1, 5, 1 << 53, 1<<53 + 1},
		"bigint unsigned": {0, 5, uint64(1<<64 - 2), uint64(1<<64 - 1)},
		"decimal(6,2)":    {"-1", "5", "5.01"},
		"varchar(9)":      {"", "5", "a", "a ", "A", "aé"},
		"char(9)":         {"", "a", "ab"},
		"date":            {"2027-01-04", "2027-01-05"},
		"datetime(3)":     {"2027-01-05", "2027-01-05 00:00:00.5", "1969-12-31"},
	} {
		typ, err := FromEngine(parseType(t, text))
		require.NoError(t, err)
		table, err := schema.New("db", "t", []schema.Column{{Name: "a", Type: typ, Nullable: true}, {Name: "b", Type: typ, Nullable: true}}, nil)
		require.NoError(t, err)
		stored := []codec.Value{{Null: true}}
		for _, value := range values {
			v, err := Convert(ctx, typ, value)
			require.NoError(t, err)
			stored = append(stored, v)
		}
		quick := 0
		for i := range len(forms) * len(constants) {
			check := schema.Check{Expression: fmt.Sprintf(forms[i%len(forms)], constants[i/len(forms)]), Columns: []int{0, 1}}
			condition, err := Bind(ctx, table, check.Expression)
			require.NoError(t, err, check.Expression)
			test := StoredTest(ctx, table, condition)
			if test == nil {
				continue
			}
			quick++
			for j := range len(stored) * len(stored) {
				row := []codec.Value{stored[j%len(stored)], stored[j/len(stored)]}
				boxed := sql.Row{Decode(typ, row[0]), Decode(typ, row[1])}
				want, err := sql.EvaluateCondition(ctx, condition, boxed)
				require.NoError(t, err)
				require.Equal(t, sql.IsTrue(want), test(row), "%s: %s of %v", strings.ToUpper(text), check.Expression, boxed)
			}
		}
		require.Greater(t, quick, len(forms), text)
	}
}

func TestAConditionIsBoundedWhicheverSideItsConstantsAreOn(t *testing.T) {
	table, err := schema.New("db", "t", []schema.Column{{Name: "a", Type: schema.Type{Kind: schema.Int, Bits: 64}}}, nil)
	require.NoError(t, err)
	for _, condition := range []string{"a BETWEEN 3 AND 8", "3 <= a AND 8 > a", "a > 3 AND a <= 8 AND 1 < a"} {
		m, err := NewMatcher(table, schema.Condition{Expression: condition, TimeZone: "+00:00"})
		require.NoError(t, err)
		least, most := m.Bounds(0)
		require.Equal(t, []*codec.Value{{Int: 3}, {Int: 8}}, []*codec.Value{least, most}, condition)
	}
}
