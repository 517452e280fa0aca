package corrections

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestDeleteOfTheBinaryProtocolRunsAsAJob(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, testcluster.Start(t, testcluster.Options{Hooks: true, Nodes: 1, Shards: 2}), "id INT PRIMARY KEY, price DECIMAL(10,2)")
	f.exec("INSERT INTO t VALUES (1, 1.10), (2, 2), (3, 3), (4, 4)")
	defer f.Hook("delete-as-job").Release()
	for statement, values := range map[string][]any{
		"DELETE FROM t WHERE price + ? = 3.30": {"2.20"}, // which no DOUBLE does
		"DELETE FROM t WHERE id = ?":           {2},
		"DELETE FROM t WHERE id = 3":           nil,
	} {
		prepared, err := f.db.PrepareContext(t.Context(), statement)
		require.NoError(t, err)
		_, err = prepared.ExecContext(t.Context(), values...)
		require.NoError(t, err, statement)
		require.NoError(t, prepared.Close())
	}
	require.Equal(t, []string{"4"}, f.lines("SELECT id FROM t"))
	require.Len(t, f.deleteJobs(), 3)
}

func TestDeleteJobTakesADatetimeSentAsTextForItsTimeOfDay(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, testcluster.Start(t, testcluster.Options{Hooks: true, Nodes: 1, Shards: 2}), "id INT PRIMARY KEY, tm TIME")
	f.exec("INSERT INTO t VALUES (1, '01:00'), (2, '02:00'), (3, '03:00'), (4, '04:00')")
	defer f.Hook("delete-as-job").Release()
	conn, err := f.db.Conn(t.Context())
	require.NoError(t, err)
	defer conn.Close()
	for _, statement := range []string{
		"SET @early = '1970-01-01 01:30:00', @late = '1970-01-01 03:30:00'",
		"PREPARE s FROM 'DELETE FROM t WHERE tm < ? OR COALESCE(tm) > ?'", "EXECUTE s USING @early, @late",
	} {
		_, err := conn.ExecContext(t.Context(), statement)
		require.NoError(t, err, statement)
	}
	var left string
	require.NoError(t, conn.QueryRowContext(t.Context(), "SELECT COALESCE(GROUP_CONCAT(id ORDER BY id), '') FROM t").Scan(&left))
	require.Equal(t, "2,3", left)
	require.Len(t, f.deleteJobs(), 1)
}
