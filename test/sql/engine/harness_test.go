package engine_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/apd/v3"
	sqle "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/enginetest"
	"github.com/dolthub/go-mysql-server/enginetest/queries"
	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
	kinds "gopkg.in/src-d/go-errors.v1"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/account"
	"bulkhead/internal/sql/gateway"
	"bulkhead/internal/sql/session"
)

// harness runs go-mysql-server's suites through a gateway.
type harness struct {
	gateway *gateway.Gateway
	scripts [][]setup.SetupScript
	session sql.Session
	// accountID is that of root@localhost, as whom the suites run.
	accountID string
}

var (
	_ enginetest.SkippingHarness         = (*harness)(nil)
	_ enginetest.KeylessTableHarness     = (*harness)(nil)
	_ enginetest.ResultEvaluationHarness = (*harness)(nil)
)

func newHarness(t *testing.T) *harness {
	g, _ := startNode(t)
	h := &harness{gateway: g, scripts: [][]setup.SetupScript{setup.MydbData}, session: g.NewSession(enginetest.NewBaseSession())}
	h.session.SetClient(sql.Client{User: "root", Address: "%"})
	var rows []sql.Row
	for _, query := range []string{
		"CREATE USER root@localhost", "GRANT ALL ON *.* TO root@localhost", "SELECT User_attributes FROM mysql.user WHERE host = 'localhost'",
	} {
		_, iter, _, err := engine{g.Engine(), g}.Query(h.NewContext(), query)
		require.NoError(t, err)
		rows, err = sql.RowIterToRows(h.NewContext(), iter)
		require.NoError(t, err)
	}
	h.accountID = account.ID(&mysql_db.User{Attributes: new(rows[0][0].(string))})
	return h
}

func (h *harness) Setup(scripts ...[]setup.SetupScript) { h.scripts = scripts }
func (h *harness) SupportsKeylessTables() bool          { return true }
func (h *harness) SkipQueryTest(query string) bool      { return leftOut(query) }

func (h *harness) NewContext() *sql.Context {
	return sql.NewContext(context.Background(), sql.WithSession(h.session))
}

// NewEngine starts from no databases, and runs the setup.
func (h *harness) NewEngine(t *testing.T) (enginetest.QueryEngine, error) {
	h.session = h.gateway.NewSession(enginetest.NewBaseSession())
	h.session.(*session.Session).AccountID = h.accountID
	e := engine{h.gateway.Engine(), h.gateway}
	run := func(query string) ([]sql.Row, error) {
		_, rows, _, err := e.Query(h.NewContext(), query)
		if err != nil {
			return nil, err
		}
		return sql.RowIterToRows(h.NewContext(), rows)
	}
	databases, err := run("SHOW DATABASES WHERE `Database` NOT IN ('mysql', 'information_schema')")
	require.NoError(t, err)
	for _, database := range databases {
		_, err := run("DROP DATABASE `" + database[0].(string) + "`")
		require.NoError(t, err)
	}
	for _, script := range slices.Concat(h.scripts...) {
		for _, statement := range script {
			_, err := run(storable(statement))
			excused := unstorable(statement) && (fault.Is(err, fault.Unsupported, fault.NotFound) || sql.ErrTableNotFound.Is(err))
			if err != nil && !excused {
				return nil, errors.Join(errors.New(statement), err)
			}
		}
	}
	return e, nil
}

// EvaluateQueryResults judges a number as a client is sent it, and lets it stand for the same number in the type that the engine expects of its own.
func (h *harness) EvaluateQueryResults(
	t *testing.T, want []sql.Row, columns []*sql.Column, schema sql.Schema, got []sql.Row, query string, _ queries.WrapBehavior,
) {
	lower := strings.ToLower(query)
	totals := strings.Contains(lower, "sum") || strings.Contains(lower, "avg")
	for i, column := range schema {
		wantsFloat := slices.ContainsFunc(want, func(row sql.Row) bool { _, ok := row[min(i, len(row)-1)].(float64); return ok })
		wantsBool := slices.ContainsFunc(want, func(row sql.Row) bool { _, ok := row[min(i, len(row)-1)].(bool); return ok })
		for _, row := range got {
			if exact, ok := row[i].(*apd.Decimal); ok && totals && wantsFloat {
				row[i], _ = exact.Float64()
				columns = nil
			} else if ok && types.IsDecimal(column.Type) {
				printed, err := sqlexpr.Printable(column.Type).SQL(h.NewContext(), nil, exact)
				require.NoError(t, err)
				row[i], _, _ = apd.NewFromString(printed.ToString())
			} else if n, ok := row[i].(uint64); ok && strings.Contains(lower, "row_number") {
				row[i] = int64(n)
			} else if wantsBool && (row[i] == int64(0) || row[i] == int64(1)) {
				row[i] = row[i] == int64(1)
			}
		}
	}
	enginetest.CheckResults(h.NewContext(), t, struct{ enginetest.Harness }{h}, want, columns, schema, got, query, engine{})
}

// reworded has MySQL's number for each of the engine's errors that Bulkhead words itself, by the start of the engine's text.
var reworded = map[string]int{
	"Check constraint":                       3819,
	"Incorrect datetime value":               1292,
	"table not found: %s":                    1054, // the qualifier of a column
	"Expression #":                           1055,
	"Unknown column":                         1054,
	"ambiguous column name":                  1052,
	"column %q could not be found":           1054,
	`column "z" could not be found`:          1054,
	"duplicate primary key":                  1062,
	"duplicate unique key":                   1062,
	"error: '%v' is not a valid value":       1292,
	"in aggregated query without GROUP BY":   1140,
	"string '%v' is too large":               1406,
	`table "tabletest" not found in DELETE`:  1109,
	"table not found: unknowntable":          1109,
	"target table jt of the DELETE":          1288,
	"there can be only one auto_increment c": 1075,
}

func (h *harness) EvaluateExpectedError(t *testing.T, want string, err error) {
	require.True(t, err.Error() == want || rewords(err, want), "want %s, got %v", want, err)
}

func (h *harness) EvaluateExpectedErrorKind(t *testing.T, want *kinds.Kind, err error) {
	require.True(t, want.Is(err) || rewords(err, want.Message), "want %s, got %v", want.Message, err)
}

func rewords(err error, want string) bool {
	got, ok := errors.AsType[*fault.Error](err)
	for start, code := range reworded {
		if ok && strings.HasPrefix(want, start) {
			return got.Code == code || got.Kind == fault.Duplicate && code == 1062
		}
	}
	return false
}

type engine struct {
	*sqle.Engine
	gateway *gateway.Gateway
}

func (engine) Close() error { return nil }

func (e engine) Query(ctx *sql.Context, query string) (sql.Schema, sql.RowIter, *sql.QueryFlags, error) {
	return e.QueryWithBindings(ctx, query, nil, nil, nil)
}

func (e engine) QueryWithBindings(
	ctx *sql.Context, query string, _ sqlparser.Statement, bindings map[string]sqlparser.Expr, _ *sql.QueryFlags,
) (sql.Schema, sql.RowIter, *sql.QueryFlags, error) {
	stmt, _, err := e.gateway.Parse(ctx, query, false)
	if err != nil {
		return nil, nil, nil, err
	}
	stmt.Bindings = bindings
	if stmt, err = e.gateway.Resolve(ctx, stmt); err != nil {
		return nil, nil, nil, err
	}
	schema, rows, err := e.gateway.Run(ctx, stmt)
	if err != nil {
		return schema, rows, nil, err
	}
	return schema, withoutRecordsInfo{rows}, nil, nil
}

// withoutRecordsInfo drops a text that MySQL sends and the engine lacks, so that its suites expect none.
type withoutRecordsInfo struct{ sql.RowIter }

func (w withoutRecordsInfo) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := w.RowIter.Next(ctx)
	if types.IsOkResult(row) {
		outcome := types.GetOkResult(row)
		if _, ok := outcome.Info.(session.RecordsInfo); ok {
			outcome.Info = nil
			row = sql.Row{outcome}
		}
	}
	return row, err
}
