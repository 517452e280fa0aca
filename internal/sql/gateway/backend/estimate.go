package backend

import (
	"context"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/storage/txn"
)

const (
	// estimateKept is how long a table's size serves, unless a job or a migration changes the table first.
	estimateKept = 5 * time.Second
	// estimatePatience is for all the tables of one statement. Listing tables must work while shards are down.
	estimatePatience = 5 * time.Second
)

type estimate struct {
	txn.Size
	at time.Time
}

// estimatesEnd is the key of the time after which a statement asks for no more sizes.
type estimatesEnd struct{}

// sizesWanted is the key of what wantsSizes has found.
type sizesWanted struct{}

// wantsSizes spares the shards the queries by which drivers list tables. The engine fills in every column, whichever are read.
func wantsSizes(ctx *sql.Context) bool {
	const columns = "table_rows avg_row_length data_length index_length"
	options := sql.LoadSqlMode(ctx).ParserOptions()
	return session.Local(ctx, sizesWanted{}, func() bool { return sqltext.MayRead(ctx.Query(), options, columns) })
}

// describeSize takes the place of the engine's zeros. A size that is not known is NULL.
func describeSize(ctx *sql.Context, found sql.Table) description {
	t, ours := found.(*Table)
	if !ours {
		return unknownSize()
	}
	size, err := t.estimate(ctx)
	if err != nil {
		return unknownSize()
	}
	rows := uint64(size.Rows)
	return description{"rows": rows, "avg_row_length": size.DataBytes / max(rows, 1), "data_length": size.DataBytes, "index_length": size.IndexBytes}
}

func unknownSize() description {
	return description{"rows": nil, "avg_row_length": nil, "data_length": nil, "index_length": nil}
}

func (t *Table) estimate(ctx *sql.Context) (txn.Size, error) {
	if known := t.estimated.Load(); known != nil && time.Since(known.at) < estimateKept {
		return known.Size, nil
	}
	reader, err := session.Reader(ctx)
	if err != nil {
		return txn.Size{}, err
	}
	end := session.Local(ctx, estimatesEnd{}, func() time.Time { return time.Now().Add(estimatePatience) })
	limited, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	size, err := reader.EstimateSize(limited, t.stored)
	if err == nil {
		t.estimated.Store(&estimate{size, time.Now()})
	}
	return size, err
}
