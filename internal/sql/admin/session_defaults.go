package admin

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
)

// sessionDefault is one of MySQL's variables whose global value the catalog keeps. As in MySQL, a session copies that when it begins.
type sessionDefault struct {
	// stored is empty for the standard value.
	stored   func(*catalog.Settings) *string
	standard string
	// parse gives a value the variable's Go type. takes says what it accepts.
	parse func(text string) (value any, ok bool)
	takes string
}

var sessionDefaults = map[string]sessionDefault{
	"max_execution_time": {
		func(s *catalog.Settings) *string { return &s.MaxExecutionTime }, "0",
		func(text string) (any, bool) {
			ms, err := strconv.ParseUint(text, 10, 32)
			return int64(ms), err == nil
		}, fmt.Sprint("a whole number of milliseconds up to ", uint32(math.MaxUint32)),
	},
	"long_query_time": {
		func(s *catalog.Settings) *string { return &s.LongQueryTime }, "10",
		func(text string) (any, bool) {
			seconds, err := strconv.ParseFloat(text, 64)
			return seconds, err == nil && seconds >= 0 && seconds <= maxSeconds
		}, "a number of seconds up to a year",
	},
	"sql_safe_updates": {
		func(s *catalog.Settings) *string { return &s.SafeUpdates }, "0",
		func(text string) (any, bool) {
			on, ok := map[string]int8{"0": 0, "off": 0, "false": 0, "1": 1, "on": 1, "true": 1}[strings.ToLower(strings.Trim(text, "'`"))]
			return on, ok
		}, "ON or OFF",
	},
}

// ReadDefaultsAsGlobal has DEFAULT give a session the cluster's value of such a variable. The engine would take the standard one.
func ReadDefaultsAsGlobal(set *ast.Set) {
	for _, e := range set.Exprs {
		name, _ := assignee(e)
		_, kept := sessionDefaults[name]
		if _, isDefault := e.Expr.(*ast.Default); kept && isDefault && e.Scope != ast.SetScope_User {
			e.Expr = ast.NewColName("@@global." + name)
		}
	}
}

// read returns the text to store.
func (d sessionDefault) read(name string, e ast.Expr) (string, error) {
	if _, ok := e.(*ast.Default); ok {
		return "", nil
	}
	value, ok := d.parse(ast.String(e))
	if !ok {
		return "", fault.New(fault.BadInput, "Variable '%s' can't be set to the value of '%.64s': it takes DEFAULT or %s", name, ast.String(e), d.takes).WithCode(1231)
	}
	return fmt.Sprint(value), nil
}

func (d sessionDefault) valueIn(settings *catalog.Settings) any {
	value, _ := d.parse(cmp.Or(*d.stored(settings), d.standard)) // read has checked it
	return value
}
