package gateway

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"

	sqle "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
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

	const year = 365 * 24 * 60 * 60
	seconds := func(name string, value int64) sql.SystemVariable {
		return &sql.MysqlSystemVariable{
			Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Both), Dynamic: true,
			Type: types.NewSystemIntType(name, 1, year, false), Default: value,
		}
	}
	fixed := func(name, value string) sql.SystemVariable {
		return &sql.MysqlSystemVariable{
			Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Global), Type: types.NewSystemStringType(name), Default: value,
		}
	}
	refusing := func(name, what string, refused func(value, standard string) bool) sql.SystemVariable {
		engines, _, _ := sql.SystemVariables.GetGlobal(name)
		variable := *engines.(*sql.MysqlSystemVariable)
		variable.NotifyChanged = func(_ *sql.Context, _ sql.SystemVariableScope, value sql.SystemVarValue) error {
			if bits, ok := value.Val.(uint64); ok && name == "sql_mode" {
				value.Val, _ = variable.Type.(sql.SetType).BitsToString(bits) // they are its own
			}
			if refused(fmt.Sprint(value.Val), fmt.Sprint(variable.Default)) {
				return backend.Unsupported(what)
			}
			return nil
		}
		return &variable
	}
	holding := func(word string) func(_, _ string) bool {
		return func(value, _ string) bool { return strings.Contains(strings.ToUpper(value), word) }
	}
	// The engine takes these and pays them no heed.
	for name := range strings.FieldsSeq(`sql_safe_updates auto_increment_increment auto_increment_offset insert_id timestamp
		div_precision_increment default_week_format lc_time_names sql_auto_is_null`) {
		sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{
			refusing(name, "changing "+name, func(value, standard string) bool { return value != standard }),
		})
	}
	const serializable = "SERIALIZABLE (transactions have snapshot isolation; use FOR UPDATE against write skew)"
	sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{
		refusing("transaction_isolation", serializable, holding("SERIALIZABLE")),
		refusing("tx_isolation", serializable, holding("SERIALIZABLE")),
		refusing("sql_mode", "NO_BACKSLASH_ESCAPES", holding("NO_BACKSLASH_ESCAPES")),
		seconds("lock_wait_timeout", 24*60*60),
		seconds("innodb_lock_wait_timeout", 50),
		// Statements that use the server's files are refused by name. This also shuts out a default or a CHECK.
		fixed("secure_file_priv", os.DevNull),
		fixed("version_comment", "Bulkhead"),
	})
})
