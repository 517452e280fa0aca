package gateway

import (
	"io"
	"slices"
	"sync"

	sqle "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/sirupsen/logrus"

	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/planner"
	"bulkhead/internal/sql/session"
)

// version is what clients choose their dialect by.
const version = "8.0.31-bulkhead"

func newEngine(provider *backend.Provider, parser sql.Parser) *sqle.Engine {
	configureProcess()
	a := analyzer.NewBuilder(provider).AddOverrides(sql.EngineOverrides{Builder: sql.BuilderOverrides{Parser: parser}}).Build()
	for _, batch := range a.Batches {
		batch.Rules = slices.DeleteFunc(slices.Clone(batch.Rules), func(r analyzer.Rule) bool { return slices.Contains(droppedRules, r.Id.String()) })
	}
	backend.ListChecks(a.Catalog.InfoSchema)
	backend.ListKeyExpressions(a.Catalog.InfoSchema)
	backend.NameDefaultCollation(a.Catalog.InfoSchema)
	return sqle.New(a, &sqle.Config{VersionPostfix: "bulkhead"})
}

// droppedRules are the engine's optimizer, and the last two serve its own way of writing. Package planner plans all that reads rows.
var droppedRules = []string{
	"replaceCountStar", "simplifyFilters", "pushNotFilters", "hoistOutOfScopeFilters", "replaceSubqueries", "pushdownSubqueryAliasFilters",
	"pruneTables", "unnestInSubqueries", "replaceCrossJoins", "unnestExistsSubqueries", "pushFilters", "optimizeJoins",
	"applyIndexesFromOuterScope", "replaceAgg", "replaceIdxSort", "eraseProjection", "flattenDistinct", "insertTopN", "applyHashIn",
	"modifyUpdateExprsForJoin", "applyForeignKeys",
}

func correct(ctx *sql.Context, _ *analyzer.Analyzer, n sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	n, err := matchNamesInAnyCase(ctx, n)
	if err != nil {
		return nil, transform.SameTree, err
	}
	return correctPlan(ctx, n)
}

// start plans a statement and starts to run it.
func (g *Gateway) start(ctx *sql.Context, stmt Statement) (schema sql.Schema, rows sql.RowIter, err error) {
	if stmt.shortcut.point != nil {
		return g.startPoint(ctx, stmt)
	}
	if stmt.Parsed, err = g.admin.ForView(ctx, stmt.Parsed); err != nil {
		return nil, nil, err
	}
	if analyze, ok := stmt.Parsed.(*sqlparser.Analyze); ok {
		if err := g.planner.AuthorizeAnalyze(ctx, analyze); err != nil {
			return nil, nil, err
		}
	}
	if stmt.Parsed == nil { // the engine would warn of it
		ctx.ClearWarnings()
		return nil, sql.RowsToRowIter(), nil
	} else if !planner.Plans(stmt.Parsed) {
		if len(stmt.Bindings) > 0 { // the engine gives values only to a tree that it finds under the text
			key := sql.RemoveSpaceAndDelimiter(stmt.Text, ';')
			ctx.PrepareQuery(key, stmt.Parsed)
			defer ctx.UnprepareQuery(key)
		}
		schema, rows, _, err = g.engine.QueryWithBindings(ctx, stmt.Text, stmt.Parsed, stmt.Bindings, &sql.QueryFlags{})
		return schema, rows, err
	}
	sql.IncrementStatusVariable(ctx, "Questions", 1)
	ctx.ClearWarnings()
	accounts := g.admin.AccountsVersion()
	planning := g.planner
	planning.SafeUpdates = stmt.changesRows() && session.SafeUpdates(ctx)
	node, err := planning.Plan(ctx, stmt.Parsed, stmt.Bindings)
	if err == nil && stmt.onlyPlans {
		return nil, sql.RowsToRowIter(), nil
	} else if err == nil {
		g.notePoint(ctx, stmt, node.Schema(ctx), accounts)
		schema, rows, _, err = g.engine.PrepQueryPlanForExecution(ctx, stmt.Text, node, &sql.QueryFlags{})
	}
	return schema, rows, err
}

// configureProcess sets what the engine keeps in globals.
var configureProcess = sync.OnceFunc(func() {
	// It would log every connection, and failed statements with their users' data.
	logrus.SetOutput(io.Discard)
	logrus.SetLevel(logrus.PanicLevel)

	// Only this list reaches simple writes too. The engine runs a rule with TrackProcess's number on whole statements alone.
	analyzer.OnceAfterAll = append(analyzer.OnceAfterAll, analyzer.Rule{Id: analyzer.TrackProcessId, Apply: correct})

	backend.AmendInformationSchema()
	defineVariables()
})
