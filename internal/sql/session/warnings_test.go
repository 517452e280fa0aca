package session

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/sqltype"
)

func TestStrictModeSeesABadValueAfterManyNotes(t *testing.T) {
	s := &Session{BaseSession: sql.NewBaseSession()}
	for range 2 {
		s.ClearWarnings()
		for range 3000 {
			s.Warn(&sql.Warning{Code: 1265})
		}
		for range 2000 {
			s.Warn(&sql.Warning{Code: expression.ERDivisionByZero})
		}
		require.Len(t, s.Warnings(), keptWarnings+1)
		require.EqualValues(t, 5000, s.WarningCount())
		require.Error(t, sqltype.Strictly(s.Warnings()))
	}
}
