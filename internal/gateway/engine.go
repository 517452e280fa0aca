package gateway

import (
	"io"
	"os"
	"slices"
	"sync"

	sqle "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/sirupsen/logrus"

	"bulkhead/internal/gateway/backend"
)

// version is what clients choose their dialect by.
const version = "8.0.31-bulkhead"

func newEngine(provider *backend.Provider, parser sql.Parser) *sqle.Engine {
	configureProcess()
	a := analyzer.NewBuilder(provider).AddOverrides(sql.EngineOverrides{Builder: sql.BuilderOverrides{Parser: parser}}).Build()
	for _, batch := range a.Batches {
		// This rule turns MAX(key) into ORDER BY and LIMIT, which gives no row where MySQL gives NULL.
		batch.Rules = slices.DeleteFunc(slices.Clone(batch.Rules), func(r analyzer.Rule) bool { return r.Id.String() == "replaceAgg" })
	}
	a.ExecBuilder.PriorityBuilder = backend.Builder{Provider: provider, Engine: a.ExecBuilder}
	a.Catalog.StatsProvider, a.Coster = largeTables{a.Catalog.StatsProvider}, coster{a.Coster}
	return sqle.New(a, &sqle.Config{VersionPostfix: "bulkhead"})
}

// configureProcess sets what the engine keeps in globals.
var configureProcess = sync.OnceFunc(func() {
	// It would log every connection, and failed statements with their users' data.
	logrus.SetOutput(io.Discard)
	logrus.SetLevel(logrus.PanicLevel)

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
	sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{
		seconds("lock_wait_timeout", 24*60*60),
		seconds("innodb_lock_wait_timeout", 50),
		// Statements that use the server's files are refused by name. This also shuts out a default or a CHECK.
		fixed("secure_file_priv", os.DevNull),
		fixed("version_comment", "Bulkhead"),
	})
})
