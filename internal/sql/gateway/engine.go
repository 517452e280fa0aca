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
	"github.com/sirupsen/logrus"

	"bulkhead/internal/data/dialect"
	"bulkhead/internal/sql/gateway/backend"
)

// version is what clients choose their dialect by.
const version = "8.0.31-bulkhead"

func newEngine(provider *backend.Provider, parser sql.Parser) *sqle.Engine {
	configureProcess()
	a := analyzer.NewBuilder(provider).AddPreAnalyzeRule(protectRule, rule(dialect.Protect)).
		AddOverrides(sql.EngineOverrides{Builder: sql.BuilderOverrides{Parser: parser}}).Build()
	for _, batch := range a.Batches {
		// This rule turns MAX(key) into ORDER BY and LIMIT, which gives no row where MySQL gives NULL.
		batch.Rules = slices.DeleteFunc(slices.Clone(batch.Rules), func(r analyzer.Rule) bool { return r.Id.String() == "replaceAgg" })
	}
	a.Catalog.StatsProvider, a.Coster = largeTables{a.Catalog.StatsProvider}, coster{a.Coster}
	return sqle.New(a, &sqle.Config{VersionPostfix: "bulkhead"})
}

// protectRule is a number that none of the engine's rules has.
const protectRule analyzer.RuleId = -1

func rule(change transform.NodeFunc) analyzer.RuleFunc {
	return func(ctx *sql.Context, _ *analyzer.Analyzer, n sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		return change(ctx, n)
	}
}

// planKey finds, in a statement's context, where its plan is to be noted. The engine returns only its rows.
type planKey struct{}

// correct notes each plan that it has corrected. The last is that of the whole statement.
func correct(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	node, identity, err := dialect.Correct(ctx, node)
	if noted, ok := ctx.Value(planKey{}).(*sql.Node); ok {
		*noted = node
	}
	return node, identity, err
}

// configureProcess sets what the engine keeps in globals.
var configureProcess = sync.OnceFunc(func() {
	// It would log every connection, and failed statements with their users' data.
	logrus.SetOutput(io.Discard)
	logrus.SetLevel(logrus.PanicLevel)

	// Only these lists reach simple writes too. The engine runs a rule with TrackProcess's number on whole statements alone.
	analyzer.AlwaysBeforeDefault = append(analyzer.AlwaysBeforeDefault, analyzer.Rule{Id: protectRule, Apply: rule(dialect.Protect)})
	analyzer.OnceAfterAll = append(analyzer.OnceAfterAll, analyzer.Rule{Id: analyzer.TrackProcessId, Apply: rule(correct)})

	backend.AmendInformationSchema()
	defineVariables()
})
