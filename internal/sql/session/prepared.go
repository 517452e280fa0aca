package session

import (
	"weak"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
)

const (
	// mostPrepared is MySQL's default for max_prepared_stmt_count.
	mostPrepared      = 16382
	erTooManyPrepared = 1461
)

// Prepared is a statement's text, with what gave it its meaning when it was prepared.
type Prepared struct {
	Text       string
	Database   string
	Mode       any // sql_mode
	Parameters int
	// Spelled is set if the values go into the text, because the statement's tree cannot hold placeholders.
	Spelled bool
	// Tree spares the next run its parsing. It is weak, so that idle statements hold no more memory than their text.
	Tree weak.Pointer[Tree]
}

// Tree is a statement that is ready to be planned.
type Tree struct {
	Text   string
	Parsed sqlparser.Statement
}

// PreparedSet has a session's prepared statements, by the name in lower case that PREPARE gave, or by the binary protocol's id.
type PreparedSet struct {
	byKey map[any]*Prepared
	bytes int64
}

// Find returns nil for an unknown key.
func (s *PreparedSet) Find(key any) *Prepared { return s.byKey[key] }

// Keep adds a statement under a new key, unless there would be too many, or their texts longer than limit.
func (s *PreparedSet) Keep(key any, p *Prepared, limit int64) error {
	if len(s.byKey) == mostPrepared || s.bytes+int64(len(p.Text)) > limit {
		return fault.New(fault.BadInput, "a connection may keep %d prepared statements, of %d bytes in all: close some", mostPrepared, limit).
			WithCode(erTooManyPrepared)
	}
	if s.byKey == nil {
		s.byKey = map[any]*Prepared{}
	}
	s.byKey[key], s.bytes = p, s.bytes+int64(len(p.Text))
	return nil
}

// Drop reports whether there was such a statement.
func (s *PreparedSet) Drop(key any) bool {
	p, ok := s.byKey[key]
	if ok {
		s.bytes -= int64(len(p.Text))
		delete(s.byKey, key)
	}
	return ok
}
