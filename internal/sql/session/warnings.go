package session

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
)

// Warn corrects the engine, which makes a note of what IGNORE lets pass, and puts its own words before a duplicate's.
func (s *Session) Warn(w *sql.Warning) {
	if s.statement.writes && w.Level == "Note" {
		w.Level = "Warning"
		if w.Code == mysql.ERDupEntry {
			_, w.Message, _ = strings.Cut(w.Message, " given: ")
		}
	}
	s.BaseSession.Warn(w)
}

// Warnings lists the oldest first, as MySQL does. The engine starts with the newest.
func (s *Session) Warnings() []*sql.Warning {
	warnings := s.BaseSession.Warnings()
	slices.Reverse(warnings)
	return warnings
}
