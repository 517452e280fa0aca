package session

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
)

// NoteInsertID records that the statement has stored a row under a value that it made up.
func (s *Session) NoteInsertID(id uint64) { s.statement.insertID = cmp.Or(s.statement.insertID, id) }

// InsertID is for a write's reply: the first value that NoteInsertID was given, or else the last that LAST_INSERT_ID(value) was.
func (s *Session) InsertID() (id uint64, ok bool) {
	if s.statement.insertID == 0 && s.statement.setInsertID {
		return uint64(s.GetLastQueryInfo().LastInsertId.Load()), true
	}
	return s.statement.insertID, s.statement.insertID != 0
}

// lastInsertID is the engine's function, which leaves no sign that it was given a value.
type lastInsertID struct{ *function.LastInsertId }

func newLastInsertID(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	e, err := function.NewLastInsertId(ctx, args...)
	if err != nil {
		return nil, err
	}
	return &lastInsertID{e.(*function.LastInsertId)}, nil
}

func (f *lastInsertID) WithChildren(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	return newLastInsertID(ctx, args...)
}

func (f *lastInsertID) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	id, err := f.LastInsertId.Eval(ctx, row)
	if f.Child != nil && id != nil {
		Of(ctx).statement.setInsertID = true
	}
	return id, err
}
