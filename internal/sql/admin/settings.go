package admin

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/sql/statement"
)

// setting is a global variable that the catalog keeps for the whole cluster.
// It reads 0 until it is set, and again after DEFAULT.
type setting struct {
	least, most int64
	get         func(catalog.Settings) int64
	set         func(*catalog.Settings, int64)
	// show takes the place of both for one that the shard map keeps. That reads what is in force.
	show func(*placement.Map) int
	// text takes the place of all the others for one that is no number. That is empty until it is set.
	text func(*catalog.Settings) *string
}

const (
	maxSeconds     = 366 * 24 * 60 * 60
	maxSettingText = 4096
)

var settings = map[string]setting{
	"bulk_workers":              counted(1, 4096, 1, func(s *catalog.Settings) *int { return &s.Workers }),
	"bulk_sort_memory":          counted(1, math.MaxInt64, 1, func(s *catalog.Settings) *int64 { return &s.SortMemory }),
	"bulk_max_open_runs":        counted(2, 1<<20, 1, func(s *catalog.Settings) *int { return &s.MaxOpenRuns }),
	"bulk_rate_limit":           counted(0, math.MaxInt64, 1, func(s *catalog.Settings) *int64 { return &s.RateLimit }),
	"bulk_stall_seconds":        counted(1, maxSeconds, time.Second, func(s *catalog.Settings) *time.Duration { return &s.StallLimit }),
	"version_retention_seconds": counted(1, maxSeconds, time.Second, func(s *catalog.Settings) *time.Duration { return &s.Retention }),
	"erase_deleted_seconds":     counted(1, maxSeconds, time.Second, func(s *catalog.Settings) *time.Duration { return &s.EraseAfter }),
	"scrub_interval_seconds":    counted(1, maxSeconds, time.Second, func(s *catalog.Settings) *time.Duration { return &s.ScrubInterval }),
	"replicas":                  {least: placement.DefaultCopies, most: placement.MostCopies, show: (*placement.Map).Copies},
	"shards":                    {least: 1, most: placement.MostShards, show: (*placement.Map).OpenShards},
	"replica_rebuild_seconds":   counted(1, maxSeconds, time.Second, func(s *catalog.Settings) *time.Duration { return &s.RebuildAfter }),
	"opaque_etag_buckets":       {text: func(s *catalog.Settings) *string { return &s.OpaqueETags }},
}

func counted[T ~int | ~int64](least, most int64, unit T, field func(*catalog.Settings) *T) setting {
	return setting{
		least: least, most: most,
		get: func(s catalog.Settings) int64 { return int64(*field(&s) / unit) },
		set: func(s *catalog.Settings, n int64) { *field(s) = T(n) * unit },
	}
}

// variable is a setting as the engine reads it. The engine cannot set it.
type variable struct{ *sql.MysqlSystemVariable }

// GetSessionScope makes @@name read the global value, not a copy from when the session began.
func (v variable) GetSessionScope() sql.SystemVariableScope { return v.Scope }

// installSettings lets SELECT @@name and SHOW GLOBAL VARIABLES read the settings.
func (a *Admin) installSettings(ctx context.Context) error {
	for name, s := range settings {
		v := &sql.MysqlSystemVariable{Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Global)}
		v.Type, v.Default = types.NewSystemIntType(name, 0, s.most, false), int64(0)
		if s.text != nil {
			v.Type, v.Default = types.NewSystemStringType(name), ""
		}
		sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{variable{v}})
	}
	return follow(ctx, "settings", a.Catalog.SettingsChanged, a.showSettings)
}

func (a *Admin) showSettings(context.Context) error {
	a.showing.Lock()
	defer a.showing.Unlock()
	values := map[string]any{}
	layout, _ := a.Catalog.Map()
	stored := a.Catalog.Settings()
	for name, s := range settings {
		switch {
		case s.show != nil:
			values[name] = int64(s.show(layout))
		case s.text != nil:
			values[name] = *s.text(&stored)
		default:
			values[name] = s.get(stored)
		}
	}
	for name, d := range sessionDefaults {
		values[name] = d.valueIn(&stored)
	}
	return sql.SystemVariables.AssignValues(values)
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
		name, global := assignee(e)
		_, ours := settings[name]
		return global || ours && e.Scope != ast.SetScope_User
	})
}

// setGlobal stores the statement's cluster settings together, and leaves its session's and user variables
// to the engine. It refuses any other global variable, which the engine would set on this node alone.
func (a *Admin) setGlobal(call *statement.Call, set *ast.Set) error {
	values, texts := map[string]int64{}, map[string]string{}
	var others ast.SetVarExprs
	for _, e := range set.Exprs {
		name, global := assignee(e)
		s, ours := settings[name]
		if global && name == "event_scheduler" {
			if !slices.Contains([]string{"on", "1", "true"}, strings.ToLower(strings.Trim(ast.String(e.Expr), "'`"))) {
				return fault.NotSupported("turning event_scheduler off (use ALTER EVENT … DISABLE)")
			}
			continue // it is always on, and scripts ask anyway
		}
		if d, kept := sessionDefaults[name]; kept && global {
			var err error
			if texts[name], err = d.read(name, e.Expr); err != nil {
				return err
			}
			continue
		}
		if !ours || e.Scope == ast.SetScope_User {
			if global && name != "gtid_purged" { // a dump sets it, and nothing reads it
				return fault.NotSupported("SET GLOBAL %s (set it in each session)", name)
			}
			others = append(others, e)
			continue
		}
		if !global {
			return fault.New(fault.BadInput, "Variable '%s' is a GLOBAL variable and should be set with SET GLOBAL", name).WithCode(1229)
		}
		var err error
		if s.text != nil {
			texts[name], err = readText(name, e.Expr)
		} else {
			values[name], err = s.read(name, e.Expr)
		}
		if err != nil {
			return err
		}
	}
	if len(others) > 0 {
		if err := delegate(call.Context, a.engine.Analyzer, &ast.Set{Exprs: others}); err != nil || len(values)+len(texts) == 0 {
			return err
		}
	}
	if err := a.rescale(call, values); err != nil {
		return err
	}
	err := a.Catalog.Set(call.UnderLocks(), func(stored *catalog.Settings) {
		for name, n := range values {
			if set := settings[name].set; set != nil {
				set(stored, n)
			}
		}
		for name, text := range texts {
			if d, isDefault := sessionDefaults[name]; isDefault {
				*d.stored(stored) = text
			} else {
				*settings[name].text(stored) = text
			}
		}
	})
	if err != nil {
		return err
	}
	return a.showSettings(call)
}

// rescale comes first, since it alone can be refused. DEFAULT leaves the shards as they are.
func (a *Admin) rescale(call *statement.Call, values map[string]int64) error {
	copies, given := values["replicas"]
	if given {
		copies = cmp.Or(copies, placement.DefaultCopies)
	} else if values["shards"] == 0 {
		return nil
	}
	err := a.Catalog.Rescale(call.UnderLocks(), int(copies), int(values["shards"]))
	if fault.Is(err, fault.BadInput) {
		return fault.New(fault.BadInput, "%w", err).WithCode(1231)
	}
	return err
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

func readText(name string, e ast.Expr) (string, error) {
	if _, ok := e.(*ast.Default); ok {
		return "", nil
	}
	if value, ok := e.(*ast.SQLVal); ok && value.Type == ast.StrVal && len(value.Val) <= maxSettingText {
		return string(value.Val), nil
	}
	return "", fault.New(fault.BadInput, "Variable '%s' takes DEFAULT or a quoted text of up to %d bytes", name, maxSettingText).WithCode(1231)
}
