package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/sql/gateway"
	"bulkhead/internal/sql/table"
)

// No plan gives a stale row, so the test calls the writer as a faulty one would.
func TestWriterRefusesAnOldRowThatIsNotCurrent(t *testing.T) {
	var config gateway.Config
	_, db := serve(t, func(c *gateway.Config) { config = *c })
	for _, statement := range []string{"CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, u INT UNIQUE)", "INSERT INTO d.t VALUES (1, 10)"} {
		_, err := db.ExecContext(t.Context(), statement)
		require.NoError(t, err)
	}
	tx, err := config.Txns.Begin(t.Context())
	require.NoError(t, err)
	defer tx.Rollback()
	stored, err := tx.View().Find(catalog.Name{Database: "d", Table: "t"})
	require.NoError(t, err)
	writer := table.NewWriter(table.Table{Codec: codec.New(stored), Txn: tx})
	key := make([]codec.Value, len(stored.Columns))
	key[0].Int = 1
	inserted, err := writer.Current(t.Context(), writer.Codec.AppendRowKey(nil, key))
	require.NoError(t, err)
	row := func(id, u int64) []codec.Value { return append([]codec.Value{{Int: id}, {Int: u}}, inserted[2:]...) } // with its hidden columns

	require.NoError(t, writer.Change(t.Context(), row(1, 10), row(1, 11)))
	for _, stale := range [][]codec.Value{row(1, 10), row(2, 11)} {
		require.EqualError(t, writer.Change(t.Context(), stale, row(1, 12)), writer.NotCurrent().Error())
		require.EqualError(t, writer.Change(t.Context(), stale, nil), writer.NotCurrent().Error())
	}
	require.NoError(t, tx.Commit(t.Context()))
	var entries string
	require.NoError(t, db.QueryRowContext(t.Context(), "SELECT GROUP_CONCAT(u) FROM d.t FORCE INDEX (u)").Scan(&entries))
	require.Equal(t, "11", entries)
}
