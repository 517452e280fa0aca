package sqltype

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
)

// everyCall spells each function and some operators, with each choice of operands. One of three repeats its first.
func everyCall(operands ...string) (calls []string) {
	forms := strings.Split("A = B|A < B|A + B|A IN (B, 'x')|A BETWEEN B AND B|A LIKE B|A REGEXP B|(A, 1) = (B, 1)|CASE A WHEN B THEN s END|"+
		"CASE WHEN n THEN A ELSE B END = 'ab'|IF(n, A, B) = 'ab'|TRIM(A FROM B)|A + INTERVAL 1 DAY|A - INTERVAL 1 HOUR|EXTRACT(HOUR FROM A)|"+
		"EXTRACT(YEAR FROM A)|EXTRACT(DAY_HOUR FROM A)|TIMESTAMPDIFF(HOUR, A, B)|TIMESTAMPADD(HOUR, 1, A)|CAST(A AS DATE)|CAST(A AS TIME)|"+
		"CAST(A AS DATETIME)|CAST(A AS YEAR)|CONVERT(A USING utf8mb4) = B|BINARY A = B|JSON_VALUE(A, '$' RETURNING DATETIME)|"+
		"DATE_FORMAT(A, '%Y %H')|TIME_FORMAT(A, '%H')|CONVERT_TZ(A, '+01:00', '+03:00')|(A, s) = (B, 'Ab')", "|")
	for _, f := range function.BuiltIns {
		if name := f.FunctionName(); !slices.Contains(leftOut, name) {
			forms = append(forms, name+"(A)", name+"(A, B)", name+"(A, B, A)", name+"(A) = LOWER("+name+"(A))")
		}
	}
	for _, form := range forms {
		for _, a := range operands {
			for _, b := range operands {
				calls = append(calls, placeholder.ReplaceAllStringFunc(form, func(name string) string { return map[string]string{"A": a, "B": b}[name] }))
			}
		}
	}
	return slices.Compact(calls)
}

// leftOut are the functions whose result is no value of a row.
var leftOut = strings.Fields("sleep load_file rand random_bytes unix_timestamp sysdate coercibility")

var placeholder = regexp.MustCompile(`\b[AB]\b`)

func TestWhatAnExpressionReadsOfItsSessionIsKnown(t *testing.T) {
	own, text := GeneratingSession(), schema.Type{Kind: schema.Text, Length: 40}.Revise()
	var columns []schema.Column
	var row sql.Row
	for _, c := range []struct {
		name, value string
		typ         schema.Type
	}{
		{"s", "Ab", text}, {"raw", "2027-01-01 00:30:00+02:00", text}, {"n", "171", schema.Type{Kind: schema.Int, Bits: 32}},
		{"t", "10:00:00", schema.Type{Kind: schema.Time}}, {"at", "2026-12-31 23:00:00", schema.Type{Kind: schema.DateTime}},
		{"doc", `"2027-01-01 00:30:00+02:00"`, schema.Type{Kind: schema.JSON}},
	} {
		value, err := Convert(own, c.typ, c.value)
		require.NoError(t, err)
		columns, row = append(columns, schema.Column{Name: c.name, Type: c.typ, Nullable: true}), append(row, Decode(c.typ, value))
	}
	table, err := schema.New("d", "t", columns, nil)
	require.NoError(t, err)
	session := func(zone string, now time.Time, collation string) *sql.Context {
		ctx, err := NewSession(zone, now, &schema.Connection{Collation: collation, Mode: ConnectionOf(own).Mode})
		require.NoError(t, err)
		return ctx
	}
	abroad := sqlexpr.WithOrderOfJSON(session("+05:30", own.QueryTime(), "utf8mb4_0900_bin"))
	later := sqlexpr.WithOrderOfJSON(session("UTC", time.Date(2027, 3, 3, 0, 0, 0, 0, time.UTC), "utf8mb4_0900_bin"))
	folding := session("UTC", own.QueryTime(), "utf8mb4_0900_ai_ci")
	evaluate := func(ctx *sql.Context, text string) (sql.Expression, string) {
		defer ctx.ClearWarnings()
		e, err := Bind(ctx, table, text)
		if err != nil {
			return nil, "refused"
		}
		value, err := e.Eval(ctx, row)
		return e, fmt.Sprint(value, err != nil)
	}
	judged := 0
	for _, call := range everyCall("s", "raw", "n", "t", "at", "doc", "HEX(n)", "'ab'") {
		e, stored := evaluate(own, call)
		if e == nil {
			continue
		}
		judged++
		zoned, err := DependsOnZone(table, call)
		require.NoError(t, err)
		if _, value := evaluate(abroad, call); value != stored {
			assert.True(t, zoned || sqlexpr.ReadsOffsets(own, e), "%s reads the zone", call)
		}
		if _, value := evaluate(later, call); value != stored {
			assert.True(t, sqlexpr.ReadsToday(own, e), "%s reads the clock", call)
		}
		folded, value := evaluate(folding, call)
		if folded == nil {
			continue
		} else if value != stored {
			assert.NotEqual(t, sqlexpr.CollationsIn(own, e), sqlexpr.CollationsIn(folding, folded), "%s reads the collation", call)
		}
		kept, err := KeepCollation(folding, table, call, true)
		require.NoError(t, err)
		_, generated := evaluate(own, kept)
		assert.Equal(t, value, generated, "%s is kept as %s", call, kept)
	}
	require.Greater(t, judged, 5000)
}
