package admin

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/catalog"
	"bulkhead/internal/fault"
	"bulkhead/internal/statement"
)

// setting is a global variable that the catalog keeps for the whole cluster.
// It reads 0 until it is set, and again after DEFAULT.
type setting struct {
	least, most int64
	get         func(catalog.Settings) int64
	set         func(*catalog.Settings, int64)
}

const maxSeconds = 366 * 24 * 60 * 60

var settings = map[string]setting{
	"bulk_workers":              counted(1, 4096, 1, func(s *catalog.Settings) *int { return &s.Workers }),
	"bulk_sort_memory":          counted(1, math.MaxInt64, 1, func(s *catalog.Settings) *int64 { return &s.SortMemory }),
	"bulk_max_open_runs":        counted(2, 1<<20, 1, func(s *catalog.Settings) *int { return &s.MaxOpenRuns }),
	"bulk_rate_limit":           counted(0, math.MaxInt64, 1, func(s *catalog.Settings) *int64 { return &s.RateLimit }),
	"bulk_stall_seconds":        counted(1, maxSeconds, time.Second, func(s *catalog.Settings) *time.Duration { return &s.StallLimit }),
	"version_retention_seconds": counted(1, maxSeconds, time.Second, func(s *catalog.Settings) *time.Duration { return &s.Retention }),
	"replica_rebuild_seconds":   counted(1, maxSeconds, time.Second, func(s *catalog.Settings) *time.Duration { return &s.RebuildAfter }),
}

func counted[T ~int | ~int64](least, most int64, unit T, field func(*catalog.Settings) *T) setting {
	return setting{
		least: least, most: most,
		get: func(s catalog.Settings) int64 { return int64(*field(&s) / unit) },
		set: func(s *catalog.Settings, n int64) { *field(s) = T(n) * unit },
	}
}

// declareSettings lets SELECT @@name and SHOW VARIABLES read the settings.
func (a *Admin) declareSettings() {
	for name, s := range settings {
		sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{&sql.MysqlSystemVariable{
			Name:          name,
			Scope:         sql.GetMysqlScope(sql.SystemVariableScope_Global),
			Type:          types.NewSystemIntType(name, 0, s.most, false),
			Default:       int64(0),
			ValueFunction: func() (any, error) { return s.get(a.Catalog.Settings()), nil },
		}})
	}
}

// assignee returns the variable that an assignment names, and whether it reaches beyond the session.
func assignee(e *ast.SetVarExpr) (name string, global bool) {
	scopes := []ast.SetScope{e.Scope}
	name = e.Name.Name.String()
	// The engine reads a scope from the name too.
	if bare, scope, _, err := ast.VarScopeForColName(e.Name); err == nil {
		name, scopes = bare.Name.String(), append(scopes, scope)
	}
	return strings.ToLower(name), slices.ContainsFunc(scopes, func(scope ast.SetScope) bool {
		return scope == ast.SetScope_Global || scope == ast.SetScope_Persist || scope == ast.SetScope_PersistOnly
	})
}

func setsGlobal(set *ast.Set) bool {
	return slices.ContainsFunc(set.Exprs, func(e *ast.SetVarExpr) bool {
		_, global := assignee(e)
		return global
	})
}

// setGlobal stores the statement's cluster settings together, and leaves other
// variables to the engine, which by itself would let any user set them.
func (a *Admin) setGlobal(call *statement.Call, set *ast.Set) error {
	if err := call.Require(cluster, sql.PrivilegeType_Super); err != nil {
		return err
	}
	values := map[string]int64{}
	var others ast.SetVarExprs
	for _, e := range set.Exprs {
		name, global := assignee(e)
		s, ours := settings[name]
		if !ours {
			if global {
				call.Warn(1105, "%s is set only on this node, until it restarts", name)
			}
			others = append(others, e)
			continue
		}
		n, err := s.read(name, e.Expr)
		if err != nil {
			return err
		}
		values[name] = n
	}
	if len(others) > 0 {
		if err := delegate(call.Context, a.engine.Analyzer, &ast.Set{Exprs: others}); err != nil || len(values) == 0 {
			return err
		}
	}
	return a.Catalog.Set(call, func(stored *catalog.Settings) {
		for name, n := range values {
			settings[name].set(stored, n)
		}
	})
}

func (s setting) read(name string, e ast.Expr) (int64, error) {
	if _, ok := e.(*ast.Default); ok {
		return 0, nil
	}
	text := ast.String(e)
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil || n < s.least || n > s.most {
		return 0, fault.New(fault.BadInput, "Variable '%s' can't be set to the value of '%s': it takes DEFAULT or a whole number from %d to %d",
			name, text, s.least, s.most).WithCode(1231)
	}
	return n, nil
}
