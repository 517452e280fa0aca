package planner

import (
	"fmt"
	"strings"
	"testing"

	sqle "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/session"
)

// commonTables come before each query, so that none needs a cluster.
const commonTables = `WITH p (id, hub, kg) AS (SELECT 1, 10, 1.5 UNION ALL SELECT 2, 10, 2.5 UNION ALL SELECT 3, NULL, 4.0),
	h (hub, name) AS (SELECT 10, 'Oslo' UNION ALL SELECT 20, 'Kiel') `

type noDatabases struct{ *backend.Provider }

func (noDatabases) Database(_ *sql.Context, name string) (sql.Database, error) {
	return nil, sql.ErrDatabaseNotFound.New(name)
}

func parse(t *testing.T, query string) (*sql.Context, Planner, ast.SelectStatement) {
	ctx := sql.NewContext(t.Context(), sql.WithSession(session.New(sql.NewBaseSession(), nil, nil, memory.NewBudget(1<<30))))
	stmt, err := sqlexpr.Parser{Parser: sql.DefaultMySQLParser}.ParseSimple(commonTables + query)
	require.NoError(t, err)
	return ctx, Planner{Engine: sqle.NewDefault(noDatabases{backend.NewProvider(nil, nil)})}, stmt.(ast.SelectStatement)
}

func rowsOf(t *testing.T, ctx *sql.Context, p Planner, stmt ast.Statement, parameters map[string]ast.Expr) string {
	node, err := p.Plan(ctx, stmt, parameters)
	require.NoError(t, err)
	iter, err := node.(sql.ExecSourceRel).RowIter(ctx, nil)
	require.NoError(t, err)
	rows, err := sql.RowIterToRows(ctx, iter)
	require.NoError(t, err)
	return fmt.Sprint(rows)
}

func TestNoChoiceOfPlanChangesAnAnswer(t *testing.T) {
	for query, want := range map[string]string{
		"SELECT id, name FROM p JOIN h USING (hub) ORDER BY id DESC":                         "[[2 Oslo] [1 Oslo]]",
		"SELECT id, name FROM p LEFT JOIN h ON h.hub = p.hub AND id > 1 ORDER BY id":         "[[1 <nil>] [2 Oslo] [3 <nil>]]",
		"SELECT id FROM p LEFT JOIN h USING (hub) WHERE name IS NULL":                        "[[3]]",
		"SELECT name FROM h WHERE hub NOT IN (SELECT hub FROM p)":                            "[]",
		"SELECT name FROM h WHERE NOT EXISTS (SELECT * FROM p WHERE p.hub = h.hub)":          "[[Kiel]]",
		"SELECT (SELECT COUNT(*) FROM p WHERE p.hub = h.hub) FROM h ORDER BY hub":            "[[2] [0]]",
		"SELECT hub, SUM(kg) AS total FROM p GROUP BY 1 HAVING COUNT(*) > 1":                 "[[10 4.0]]",
		"SELECT n FROM (SELECT id, ROW_NUMBER() OVER (ORDER BY id) n FROM p) d WHERE id = 3": "[[3]]",
		"SELECT id FROM (SELECT id FROM p ORDER BY id LIMIT 2) d WHERE id > 1":               "[[2]]",
		"SELECT hub FROM h EXCEPT SELECT hub FROM p":                                         "[[20]]",
	} {
		ctx, p, stmt := parse(t, query)
		for _, p.Naive = range []bool{false, true} {
			assert.Equal(t, want, rowsOf(t, ctx, p, stmt, nil), query)
		}
	}
}

func TestATreeCanBePlannedAgainWithOtherParameters(t *testing.T) {
	ctx, p, stmt := parse(t, "SELECT id + ? FROM p WHERE id IN (SELECT id FROM p WHERE kg > ?) ORDER BY 1 LIMIT ?")
	for values, want := range map[string]string{"0 0 9": "[[1] [2] [3]]", "10 2 1": "[[12]]", "5 3 2": "[[8]]"} {
		parameters := map[string]ast.Expr{}
		for i, value := range strings.Fields(values) {
			parameters[fmt.Sprint("v", i+1)] = ast.NewIntVal([]byte(value))
		}
		assert.Equal(t, want, rowsOf(t, ctx, p, stmt, parameters), values)
	}
}

func TestMistakesGetTheErrorsOfMySQL(t *testing.T) {
	for query, code := range map[string]int{
		"SELECT id, COUNT(*) FROM p GROUP BY hub":   1055,
		"SELECT id FROM p WHERE SUM(kg) > 1":        1111,
		"SELECT * FROM (SELECT id, id FROM p) AS d": 1060,
	} {
		ctx, p, stmt := parse(t, query)
		_, err := p.Plan(ctx, stmt, nil)
		require.Error(t, err, query)
		assert.Equal(t, code, fault.From(err).Code, query)
	}
}

func TestColumnsCanHoldTheRowsOfTheirQuery(t *testing.T) {
	ctx, p, stmt := parse(t, "SELECT 1 AS a, MAX(kg) AS b, CAST('10:00:00.25' AS TIME(2)) AS c FROM p")
	columns, err := p.Columns(ctx, stmt, nil)
	require.NoError(t, err)
	assert.Equal(t, 32, columns[0].Type.Bits)
	assert.Equal(t, []int{1, 2}, []int{columns[1].Type.Scale, columns[2].Type.Scale})
	assert.Equal(t, []bool{false, true}, []bool{columns[0].Nullable, columns[1].Nullable})
}
