package session

import (
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/variables"
)

// The engine would give each session its own copy of hundreds of status variables, at 45 KiB. Only a few ever count
// anything, so a session keeps just those counts.

// sparseStatus is the engine's registry, without the copies.
type sparseStatus struct{ sql.StatusVariableRegistry }

func (sparseStatus) NewSessionMap() map[string]sql.StatusVarValue { return nil }

var allStatus = func() sql.StatusVariableRegistry {
	variables.InitStatusVariables()
	all := sql.StatusVariables
	sql.StatusVariables = sparseStatus{all}
	return all
}()

type statusCounts struct {
	sync.Mutex
	byName map[string]uint64
}

// IncrementStatusVariable is part of sql.Session.
func (s *Session) IncrementStatusVariable(_ *sql.Context, name string, by int) {
	s.status.Lock()
	defer s.status.Unlock()
	if s.status.byName == nil {
		s.status.byName = map[string]uint64{}
	}
	s.status.byName[name] += uint64(by)
}

// GetAllStatusVariables is part of sql.Session.
func (s *Session) GetAllStatusVariables(*sql.Context) map[string]sql.StatusVarValue {
	all := allStatus.NewSessionMap()
	s.status.Lock()
	defer s.status.Unlock()
	for name, count := range s.status.byName {
		if value, found := all[name]; found {
			_ = value.Increment(count) // it fails only for one that is no counter
		}
	}
	return all
}
