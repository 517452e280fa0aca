package session

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/sqlexpr"
)

const (
	isolationVariable = "transaction_isolation"
	readOnlyVariable  = "transaction_read_only"
)

// InsertIDVariables are other names for LAST_INSERT_ID().
var InsertIDVariables = []string{"last_insert_id", "identity"}

// assignment is a value that a SET has worked out and checked. As in MySQL,
// none takes effect before all are known, so later values read the old variables.
type assignment struct {
	name  string
	value any
	// user tells a user variable, which has a type, from a system one.
	user bool
	typ  sql.Type
}

// ForNextTransaction has the running SET give these system variables' values to the next transaction alone.
func (s *Session) ForNextTransaction(names []string) { s.statement.forNext = names }

// SetUserVariable implements sql.Session.
func (s *Session) SetUserVariable(ctx *sql.Context, name string, value any, typ sql.Type) error {
	if text, ok := value.(sqlexpr.VariableText); ok {
		value, typ = text.Text, text.Type
	}
	a := assignment{name, value, true, typ}
	if err := s.reserveVariable(ctx, a); err != nil {
		return err
	} else if s.statement.kind != Sets {
		if err := s.noteOverwritten(ctx, strings.ToLower(name)); err != nil {
			return err
		}
		s.keepVariable(a)
		return s.BaseSession.SetUserVariable(ctx, name, value, typ)
	}
	s.statement.assignments = append(s.statement.assignments, a)
	return nil
}

// noteOverwritten keeps the value that a variable had before the try, and reserves the memory to give it back.
func (s *Session) noteOverwritten(ctx *sql.Context, name string) error {
	if _, noted := s.overwritten[name]; noted {
		return nil
	}
	typ, value, err := s.GetUserVariable(ctx, name)
	if err != nil {
		return err
	}
	if s.overwritten == nil {
		s.overwritten = map[string]assignment{}
	}
	s.overwritten[name] = assignment{name, value, true, typ}
	key, _ := s.growth(s.overwritten[name])
	return Reserve(ctx, s.variables[key])
}

// restoreVariables undoes the assignments of a try that does not count.
func (s *Session) restoreVariables(ctx *sql.Context) {
	for _, a := range s.overwritten {
		if _, bytes := s.growth(a); int64(bytes) <= s.reserved.Load() || Reserve(ctx, bytes) == nil {
			s.keepVariable(a)
		}
		_ = s.BaseSession.SetUserVariable(ctx, a.name, a.value, a.typ) // it only stores
	}
	s.overwritten = nil
}

// SetSessionVariable implements sql.Session.
func (s *Session) SetSessionVariable(ctx *sql.Context, name string, value any) error {
	name = strings.ToLower(name)
	definition, _, known := sql.SystemVariables.GetGlobal(name)
	if s.statement.kind != Sets || !known || definition.IsReadOnly() { // the engine refuses the last two
		return s.BaseSession.SetSessionVariable(ctx, name, value)
	}
	checked, err := definition.SetValue(ctx, value, false)
	if err != nil {
		return err
	}
	if slices.Contains(s.statement.forNext, name) && s.InTransaction() && !s.statement.began {
		return errTransactionInProgress
	}
	a := assignment{name: name, value: checked.Val}
	s.statement.assignments = append(s.statement.assignments, a)
	return s.reserveVariable(ctx, a)
}

// GetSessionVariable implements sql.Session.
func (s *Session) GetSessionVariable(ctx *sql.Context, name string) (any, error) {
	if slices.Contains(InsertIDVariables, strings.ToLower(name)) {
		return uint64(s.GetLastQueryInfo().LastInsertId.Load()), nil
	} else if strings.EqualFold(name, WarningCountVariable) {
		return uint64(s.origin.warnings), nil
	}
	return s.BaseSession.GetSessionVariable(ctx, name)
}

// GetAllSessionVariables implements sql.Session.
func (s *Session) GetAllSessionVariables() map[string]any {
	all := s.BaseSession.GetAllSessionVariables()
	for _, name := range InsertIDVariables {
		all[name] = uint64(s.GetLastQueryInfo().LastInsertId.Load())
	}
	return all
}

// turnsAutocommitOn reports whether the statement takes the variable from 0 to 1, which commits.
func (st *statement) turnsAutocommitOn(ctx *sql.Context) bool {
	on := AutocommitSetting(ctx)
	for _, a := range st.assignments {
		if a.user || a.name != sql.AutoCommitSessionVar {
			continue
		}
		if !on && a.value != int8(0) {
			return true
		}
		on = a.value != int8(0)
	}
	return false
}

// assign follows a SET that has succeeded.
func (s *Session) assign(ctx *sql.Context, ended *statement) (err error) {
	for _, a := range ended.assignments {
		switch s.keepVariable(a); {
		case a.user:
			err = s.BaseSession.SetUserVariable(ctx, a.name, a.value, a.typ)
		case slices.Contains(InsertIDVariables, a.name):
			s.GetLastQueryInfo().LastInsertId.Store(int64(a.value.(uint64)))
		case slices.Contains(ended.forNext, a.name):
			s.next = characteristicIn(a).or(s.next)
		default:
			s.next = s.next.without(characteristicIn(a))
			err = s.BaseSession.SetSessionVariable(ctx, a.name, a.value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func characteristicIn(a assignment) (c Characteristics) {
	switch a.name {
	case isolationVariable:
		c.Isolation = Isolation(a.value.(string))
	case readOnlyVariable:
		c.ReadOnly = new(a.value != int8(0))
	}
	return c
}
