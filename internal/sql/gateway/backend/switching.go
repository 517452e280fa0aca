package backend

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/sql/pushdown"
	"bulkhead/internal/sql/table"
)

// switching reads through a secondary index. If that has many entries, it may go on with a scan of the table.
type switching struct {
	*table.Rows
	statement *sql.Context
	scan      *Scan
	stored    table.Table
	read      table.Read
	filter    pushdown.Filter
	// given has the keys of the first rows, which the scan of the table must pass over.
	given    map[string]bool
	switched bool
}

func (s *switching) Next(ctx context.Context, row []codec.Value) (err error) {
	if len(s.given) == fewEntries && !s.switched {
		if s.switched = s.scan.tableIsCheaper(s.statement, s.stored, s.read.Spans); s.switched {
			s.read.Path, s.filter.Index = table.Whole(0), 0
			if s.read.Filter, err = s.filter.Encode(); err != nil {
				return err
			}
			s.Rows = s.stored.Open(s.read)
		} else {
			s.given = nil
		}
	}
	for {
		if err := s.Rows.Next(ctx, row); err != nil || s.given == nil {
			return err
		}
		key, err := s.Key()
		if !s.switched {
			s.given[string(key)] = true
		}
		if err != nil || !s.switched || !s.given[string(key)] {
			return err
		}
	}
}
