package gateway

import (
	"fmt"
	"math"
	"os"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/sql/session"
)

// unheeded variables are those that the engine takes and pays no heed.
const unheeded = `auto_increment_increment auto_increment_offset insert_id timestamp
	div_precision_increment default_week_format lc_time_names sql_auto_is_null rand_seed1 completion_type
	explicit_defaults_for_timestamp default_table_encryption sql_require_primary_key sql_quote_show_create`

// unheededModes are the like in sql_mode.
var unheededModes = []string{"NO_BACKSLASH_ESCAPES", "ALLOW_INVALID_DATES", "HIGH_NOT_PRECEDENCE", "PAD_CHAR_TO_FULL_LENGTH", "TIME_TRUNCATE_FRACTIONAL"}

// defaultMode is MySQL's.
const defaultMode = "ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION"

// defineVariables replaces the engine's system variables where Bulkhead's differ.
func defineVariables() {
	variables := []sql.SystemVariable{
		modes(),
		unchangeable(defaultCollation()),
		withDefault("cte_max_recursion_depth", int64(10_001)),
		withDefault("lower_case_table_names", int64(2)), // names keep their case, and match whatever it is
		unchangeable(withDefault("local_infile", int8(1))),
		seconds("lock_wait_timeout", 24*60*60),
		seconds("wait_timeout", 8*60*60),
		seconds("innodb_lock_wait_timeout", 50),
		// Statements that use the server's files are refused by name. This also shuts out a default or a CHECK.
		fixed("secure_file_priv", os.DevNull),
		fixed("version_comment", "Bulkhead"),
		&sql.MysqlSystemVariable{
			Name: session.WarningCountVariable, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Session),
			Type: types.NewSystemUintType(session.WarningCountVariable, 0, math.MaxUint64), Default: uint64(0),
		},
	}
	for name := range strings.FieldsSeq(unheeded) {
		variables = append(variables, unchangeable(engineVariable(name)))
	}
	for _, name := range session.InsertIDVariables {
		variables = append(variables, &sql.MysqlSystemVariable{
			Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Session), Dynamic: true,
			Type: types.NewSystemUintType(name, 0, math.MaxUint64), Default: uint64(0),
		})
	}
	sql.SystemVariables.AddSystemVariables(variables)
}

// showMaxStatement tells the limit to drivers, which cut their batches to fit it.
func showMaxStatement(size int64) {
	const name = "max_allowed_packet"
	sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{&sql.MysqlSystemVariable{
		Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Both), Type: types.NewSystemUintType(name, 0, uint64(size)), Default: uint64(size),
	}})
}

func seconds(name string, standard int64) sql.SystemVariable {
	const year = 365 * 24 * 60 * 60
	return &sql.MysqlSystemVariable{
		Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Both), Dynamic: true,
		Type: types.NewSystemIntType(name, 1, year, false), Default: standard,
	}
}

func fixed(name, value string) sql.SystemVariable {
	return &sql.MysqlSystemVariable{
		Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Global), Type: types.NewSystemStringType(name), Default: value,
	}
}

// engineVariable copies the engine's definition of one.
func engineVariable(name string) *sql.MysqlSystemVariable {
	variable, _, _ := sql.SystemVariables.GetGlobal(name)
	return new(*variable.(*sql.MysqlSystemVariable))
}

func withDefault(name string, standard any) *sql.MysqlSystemVariable {
	variable := engineVariable(name)
	variable.Default = standard
	return variable
}

// defaultCollation is the one that a column of utf8mb4 gets if it inherits no other.
func defaultCollation() *sql.MysqlSystemVariable {
	variable := withDefault("default_collation_for_utf8mb4", sql.Collation_Default.Name())
	variable.Type = types.NewSystemStringType(variable.Name) // the engine's takes only MySQL's two choices
	return variable
}

// unchangeable may be set, but only to its default.
func unchangeable(variable *sql.MysqlSystemVariable) sql.SystemVariable {
	variable.NotifyChanged = func(_ *sql.Context, _ sql.SystemVariableScope, value sql.SystemVarValue) error {
		if fmt.Sprint(value.Val) != fmt.Sprint(variable.Default) {
			return fault.NotSupported("changing %s", variable.Name)
		}
		return nil
	}
	return variable
}

// modes is sql_mode, less unheededModes.
func modes() sql.SystemVariable {
	variable := withDefault("sql_mode", defaultMode)
	variable.NotifyChanged = func(_ *sql.Context, _ sql.SystemVariableScope, value sql.SystemVarValue) error {
		if bits, ok := value.Val.(uint64); ok {
			value.Val, _ = variable.Type.(sql.SetType).BitsToString(bits) // they are its own
		}
		for _, mode := range unheededModes {
			if strings.Contains(strings.ToUpper(fmt.Sprint(value.Val)), mode) {
				return fault.NotSupported("%s", mode)
			}
		}
		return nil
	}
	return variable
}
