package virtual

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// reader is one connection, whose reads by key skip the planner from the second of a kind on.
type reader struct {
	t        *testing.T
	conn     *sql.Conn
	prepared map[string]*sql.Stmt
}

func newReader(t *testing.T, db *sql.DB) *reader {
	conn, err := db.Conn(t.Context())
	require.NoError(t, err)
	return &reader{t, conn, map[string]*sql.Stmt{}}
}

func (r *reader) execute(statements ...string) {
	r.t.Helper()
	for _, statement := range statements {
		_, err := r.conn.ExecContext(r.t.Context(), statement)
		require.NoError(r.t, err, statement)
	}
}

// ask spells all that a client learns of a query. With values it is a prepared statement.
func (r *reader) ask(query string, values ...any) string {
	var rows *sql.Rows
	var err error
	if len(values) == 0 {
		rows, err = r.conn.QueryContext(r.t.Context(), query)
	} else {
		if r.prepared[query] == nil {
			r.prepared[query], err = r.conn.PrepareContext(r.t.Context(), query) //nolint:sqlclosecheck // it ends with the connection
			require.NoError(r.t, err, query)
		}
		rows, err = r.prepared[query].QueryContext(r.t.Context(), values...)
	}
	if err != nil {
		return err.Error()
	}
	defer rows.Close()
	var text strings.Builder
	columns, err := rows.ColumnTypes()
	require.NoError(r.t, err)
	row := make([]any, len(columns))
	for i, column := range columns {
		row[i] = new(sql.NullString)
		fmt.Fprintf(&text, "%v ", *column)
	}
	for rows.Next() {
		require.NoError(r.t, rows.Scan(row...))
		for _, value := range row {
			fmt.Fprintf(&text, "|%v", *value.(*sql.NullString))
		}
	}
	fmt.Fprint(&text, rows.Err())
	return text.String()
}

// requireAsPlanned compares a read by key with one that a needless condition sends through the planner.
func (r *reader) requireAsPlanned(query string, values ...any) {
	r.t.Helper()
	const after = "SELECT FOUND_ROWS(), ROW_COUNT(), @@warning_count"
	want := r.ask(query+" AND 1", values...) + r.ask(after)
	for range 2 {
		require.Equal(r.t, want, r.ask(query, values...)+r.ask(after), "%s %v", query, values)
	}
}

func TestAReadByKeyGivesWhatItsPlanWould(t *testing.T) {
	t.Parallel()
	Test(t, Config{}, func(t *testing.T, c *Cluster) {
		execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", `CREATE TABLE d.t (
			id TINYINT, part BIGINT UNSIGNED, code VARCHAR(4) UNIQUE, fixed CHAR(4) COLLATE utf8mb4_bin UNIQUE, price DECIMAL(6,2), ratio FLOAT,
			seen TIMESTAMP(3), day DATE, took TIME(2), kind ENUM('a', 'b'), raw VARBINARY(4), doc JSON,
			made YEAR, long_text TEXT, twice INT AS (id * 2), PRIMARY KEY (part, id))`,
			`INSERT INTO d.t VALUES (1, 1, 'ab', 'ab', 1.5, 0.1, '2026-03-08 07:30:00.125', '2026-01-02', '-1:02:03.5', 'b', x'00ff', '{"a": 1.0}', 2026, 'é', DEFAULT)`,
			"INSERT INTO d.t (id, part, code, fixed) VALUES (-1, 18446744073709551615, '1', 'AB'), (0, 0, '', ''), (127, 2, 'é', 'c '), (2, 1, 'd ', NULL)",
			"ALTER TABLE d.t ADD late INT DEFAULT 7, ADD thrice INT AS (id * 3)")
		r := newReader(t, c.Nodes[1].DB("d"))
		constants := []string{"1", "0", "2", "01", "127", "257", "-1", "1.0", "1e0", "18446744073709551615", "99999999999999999999", "NULL",
			"'ab'", "'AB'", "'ab '", "'1'", "''", "'e'", "'é'", "'c'", "'d'", "'d '", "'abcdefg'", `'a\b'`, "'a''b'", "'a' 'b'"}
		values := []any{1, 0, 257, -1, 1.5, uint64(1<<64 - 1), nil, true, "ab", "AB", "ab ", "1", "", "e", "d", []byte("ab")}
		for _, setting := range []string{"time_zone = '+05:00'", "sql_mode = 'PAD_CHAR_TO_FULL_LENGTH,NO_BACKSLASH_ESCAPES'", "NAMES latin1", "sql_select_limit = 0"} {
			for _, query := range []string{
				"SELECT * FROM t WHERE id = ? AND part = 1", "SELECT x.code AS c, id FROM d.t AS x WHERE (x.part = ? AND id = ?)",
				"SELECT * FROM t WHERE code = ?", "SELECT part, fixed FROM t WHERE fixed = ?", "SELECT id FROM t WHERE part = ?",
			} {
				for _, constant := range constants {
					r.requireAsPlanned(strings.ReplaceAll(query, "?", constant))
				}
				for _, value := range values {
					r.requireAsPlanned(query, []any{value, value}[:strings.Count(query, "?")]...)
				}
			}
			r.ask("SET " + setting)
		}
	})
}

func TestAReadByKeyFollowsDefinitionsGrantsAndTransactions(t *testing.T) {
	t.Parallel()
	Test(t, Config{}, func(t *testing.T, c *Cluster) {
		admin := c.Nodes[0].DB("")
		for _, name := range []string{"d", "e"} {
			execute(t, admin, "CREATE DATABASE "+name, "CREATE TABLE "+name+".t (id INT PRIMARY KEY, v CHAR(1))", "INSERT INTO "+name+".t VALUES (1, '"+name+"')")
		}
		execute(t, admin, "CREATE USER guest", "GRANT SELECT, UPDATE ON *.* TO guest")
		r := newReader(t, c.Nodes[1].DBAs("guest", "", "d"))
		const query = "SELECT * FROM t WHERE id = "
		check := func(want string) {
			t.Helper()
			for range 3 {
				require.Contains(t, r.ask(query+"1"), want)
				require.Contains(t, r.ask(query+"?", 1), want)
			}
		}
		check("|{d true}")
		r.execute("USE e")
		require.Contains(t, r.ask(query+"1"), "|{e true}")
		r.execute("USE d")
		check("|{d true}")
		execute(t, admin, "ALTER TABLE d.t ADD w INT DEFAULT 7")
		check("|{7 true}")
		execute(t, admin, "RENAME TABLE d.t TO d.old, e.t TO d.t")
		check("|{e true}")

		r.execute("BEGIN", "UPDATE t SET v = 'f'")
		check("|{f true}")
		r.execute("ROLLBACK", "BEGIN")
		check("|{e true}")
		execute(t, admin, "UPDATE d.t SET v = 'g'")
		check("|{e true}")
		execute(t, c.Nodes[1].DB(""), "REVOKE SELECT ON *.* FROM guest")
		check("denied")
		execute(t, c.Nodes[1].DB(""), "DROP USER guest")
		check("Error 1045")
	})
}
