package parallel

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/kernel"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/pushdown"
	"bulkhead/test/randexpr"
)

var expressions = flag.Uint64("expressions", 6000, "how many seeded expressions to compare with the row evaluator")

// newTestWorker has a slot for each column.
func newTestWorker(t *testing.T, settings *pushdown.Settings, columns ...schema.Column) *worker {
	service := &Service{Config: Config{Dir: t.TempDir()}, memory: 1 << 20, workers: 1}
	r := &running{service: service, task: &task{Frame: &schema.Table{Columns: columns}},
		account: memory.NewBudget(1 << 30).NewGuest()}
	ctx, err := settings.NewContext(t.Context())
	require.NoError(t, err)
	return &worker{running: r, ctx: ctx, frame: make([]*vector, len(columns))}
}

// outerForms are put around what randexpr draws: those with kernels for whole batches, and functions that travel by
// their recipes.
var outerForms = []string{
	"{N}", "{T}", "{C}", "{D}", "{N}", "{C}", "i * d + {N}", "ROUND(d * 0.19 - i, 2)", "ROUND(d)",
	"(1 - d) * (d + i) * d", "i * i * i * i", "d > i OR NOT day < at", "i IN (1, 2, 2.5) AND d <= 2.5",
	"day = '2027-01-05 00:00:00'", "day > '2027-01-04 12:00:00'", "at <= DATE '2027-01-05'", "@s IN ('a', 'aab')",
	"@s = ''", "{T} LIKE '%a%b%'", "{T} NOT LIKE 'a_'", "u + i > d", "({C}) IS TRUE", "({C}) IS FALSE",
	"({C}) XOR ({C})", "CRC32({T})", "EXTRACT(YEAR FROM {D})", "EXTRACT(DAY FROM {T})", "EXTRACT(HOUR FROM {D})",
	"EXTRACT(YEAR_MONTH FROM {D})", "GREATEST({N}, {N})", "LEAST({T}, {T})", "LEAST({D}, {T})", "GREATEST({N}, {T})",
	"LOCATE({T}, {T})", "STRCMP({T}, {T})", "FIELD({T}, {T}, {N})", "FIND_IN_SET({T}, {T})", "INSTR(c, {T})",
	"MD5({N})", "HEX({N})", "HEX({T})", "SIGN({T})", "TRUNCATE({N}, 1)", "POW({N}, 2)", "FORMAT({N}, 2)", "{N} & {N}",
	"UNIX_TIMESTAMP({D})", "FROM_UNIXTIME({N})", "DATEDIFF({D}, {T})", "TIMESTAMPDIFF(HOUR, {D}, {D})",
	"LAST_DAY({D})", "WEEK({D})", "TIME({D})", "TIME_TO_SEC({D})", "TIMEDIFF({D}, {D})", "CAST({D} AS TIME)",
	"CAST({N} AS CHAR(3))", "CAST({T} AS BINARY)", "CAST({T} AS DATETIME)", "CAST({T} AS DOUBLE)",
	"{D} + INTERVAL {N} MONTH", "{T} - INTERVAL 1 DAY", "{T} REGEXP 'a.'", "SUBSTRING_INDEX({T}, ' ', i)",
	"ELT(i, {T}, {N})", "JSON_LENGTH(JSON_ARRAY({N}, {T}))",
	"JSON_UNQUOTE(JSON_EXTRACT(JSON_OBJECT('k', {D}), '$.k'))", "STR_TO_DATE({T}, '%Y')", "{D} BETWEEN {D} AND {T}",
}

func spell(random randexpr.Source) string {
	text := outerForms[random.IntN(len(outerForms))]
	for _, kind := range []string{randexpr.Number, randexpr.Text, randexpr.Condition, randexpr.Date} {
		for strings.Contains(text, kind) {
			text = strings.Replace(text, kind, "("+random.Expression(kind, random.IntN(3))+")", 1)
		}
	}
	return strings.NewReplacer("@n", "n", "@s", "s").Replace(text)
}

// An expression must mean on a node, in a kernel or not, what it meant where it was bound.
func TestNodesGiveWhatTheRowEvaluatorGives(t *testing.T) {
	text := schema.Type{Kind: schema.Text, Length: 40}
	table := &schema.Table{Name: "t"}
	for i, typ := range []schema.Type{
		text, text, {Kind: schema.Int, Bits: 32}, {Kind: schema.Int, Bits: 64, Unsigned: true},
		{Kind: schema.Decimal, Precision: 12, Scale: 3},
		doubleType, {Kind: schema.Text, Length: 20, Collation: "utf8mb4_0900_ai_ci", Revised: true}, {Kind: schema.Date},
		{Kind: schema.DateTime, Scale: 3},
	} {
		table.Columns = append(table.Columns, schema.Column{Name: randexpr.Names[i], Type: typ, Nullable: true})
		table.Visible = append(table.Visible, i)
	}
	var workers []*worker
	for _, settings := range []pushdown.Settings{
		{Zone: "SYSTEM", Connection: *sqltype.ConnectionOf(sql.NewEmptyContext())},
		{Zone: "Europe/Berlin", Connection: schema.Connection{Collation: "utf8mb4_general_ci",
			Mode: "TRADITIONAL,NO_UNSIGNED_SUBTRACTION"}},
	} {
		settings.Now = time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
		workers = append(workers, newTestWorker(t, &settings, table.Columns...))
	}
	var travelled, byRow, byBatch uint64
	for seed := range *expressions {
		random, w := randexpr.New(seed), workers[seed%2]
		spelled := spell(random)
		bound, err := sqltype.Bind(w.ctx, table, spelled)
		if err != nil {
			continue
		}
		if seed%7 == 0 { // as in a UNION with a column
			at := random.IntN(len(table.Columns))
			bound = sqlexpr.Merger(w.ctx, []sql.Expression{bound, sqltype.Field(at, table.Columns[at])})(bound)
		}
		described, ok := pushdown.Describe(w.ctx, table, bound, func(e sql.Expression) (pushdown.Expr, bool) {
			field, ok := e.(*expression.GetField)
			if !ok {
				return pushdown.Expr{}, false
			}
			return pushdown.Column(field.Index()), true
		})
		typ, hasType := pushdown.TypeOf(sqlexpr.ColumnType(w.ctx, bound))
		if !ok || !hasType {
			continue
		}
		encoded, err := wire.Marshal(described)
		require.NoError(t, err)
		var received pushdown.Expr
		require.NoError(t, wire.Unmarshal(encoded, &received))
		e, err := w.newEvaluator(received)
		require.NoError(t, err, spelled)
		travelled++
		for _, n := range []int{1, 1, 1, 1, 1, 1, 2, 3, 9} { // a batch with a NULL or a huge number goes row by row
			fillRandomly(t, w, random, n)
			compareBatch(t, e, bound, &typ, n, fmt.Sprintf("seed %d: %s", seed, spelled))
			if _, _, ok := e.kernel.Numbers(n); ok {
				byBatch++
			} else if e.kernel != nil && e.kernel.Eval(0) == kernel.Known {
				byRow++
			}
		}
	}
	t.Log(travelled, "travelled, and kernels took", byBatch, "whole batches and", byRow, "others")
	require.Greater(t, travelled, *expressions*9/10)
	require.Greater(t, min(byRow, byBatch), *expressions/3)
}

func fillRandomly(t *testing.T, w *worker, random randexpr.Source, n int) {
	for slot := range w.frame {
		w.frame[slot] = new(vector)
	}
	for range n {
		for slot, text := range random.Row() {
			value, err := codec.Value{Null: true}, error(nil)
			if text != randexpr.Null {
				value, err = sqltype.Convert(w.ctx, *w.typeOf(slot), text)
			}
			require.NoError(t, err)
			pushValue(w.frame[slot], value)
		}
	}
}

func compareBatch(t *testing.T, e *evaluator, bound sql.Expression, typ *schema.Type, n int, about string) {
	var values vector
	var rows []int32
	fillErr := e.fill(&values, typ, n)
	kept, keepErr := e.keep(everyRow(&rows, n))
	wantKept, failed := []int32{}, false
	for row := range n {
		boxed := make(sql.Row, len(e.frame))
		for slot, v := range e.frame {
			boxed[slot] = sqltype.Decode(*e.typeOf(slot), v.Value(row))
		}
		want, err := bound.Eval(e.ctx, boxed)
		if failed = failed || err != nil; err == nil && fillErr == nil {
			require.Equal(t, show(want), show(pushdown.Decode(*typ, values.Value(row))), "%s, of %v", about, boxed)
		}
		if holds, err := sql.EvaluateCondition(e.ctx, bound, boxed); err == nil && sql.IsTrue(holds) {
			wantKept = append(wantKept, int32(row))
		}
	}
	require.True(t, !failed || fillErr != nil, "%s must fail on the nodes too", about)
	if typ.Boolean && !failed {
		require.NoError(t, keepErr, about)
		require.Equal(t, wantKept, kept, about)
	}
}

// show tells apart the places of a DECIMAL, but not Go's types.
func show(value any) string {
	switch v := value.(type) {
	case bool:
		return map[bool]string{true: "1", false: "0"}[v]
	case []byte:
		return string(v)
	}
	return fmt.Sprint(value)
}
