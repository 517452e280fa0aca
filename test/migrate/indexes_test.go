package migrate_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShowIndexHeedsItsWhere(t *testing.T) {
	w := newWorld(t)
	c := w.connect(2)
	c.exec("CREATE TABLE t (id INT PRIMARY KEY, code CHAR(9), hub CHAR(3), KEY by_hub (hub, id), UNIQUE KEY By_Code (code))")
	for statement, want := range map[string][]string{
		"SHOW INDEX FROM t WHERE Key_name = 'by_tracking'":                                 nil,
		"SHOW KEYS IN t WHERE Key_name = 'PRIMARY'":                                        {"id"},
		"SHOW INDEXES FROM t WHERE key_name = 'by_code'":                                   {"code"},
		"SHOW INDEX FROM t FROM " + w.database + " WHERE Non_unique AND Seq_in_index = 1":  {"hub"},
		"SHOW INDEX FROM " + w.database + ".t WHERE Column_name LIKE 'I%' AND `Null` = ''": {"id", "id"},
	} {
		var got []string
		for _, r := range w.records(c, statement) {
			got = append(got, r["Column_name"])
		}
		require.Equal(t, want, got, statement)
	}
	c.refuse("SHOW INDEX FROM missing WHERE Non_unique = 0", 1146, "missing")
	c.refuse("SHOW INDEX FROM t WHERE missing = 0", 1054, "missing")

	c.exec("BEGIN", "INSERT INTO t VALUES (1, 'a', 'b')", "SHOW INDEX FROM t WHERE Non_unique = 0", "ROLLBACK")
	c.want("SELECT COUNT(*) FROM t", "0")
}

func TestJobsRefuseTheKeysThatInsertRefuses(t *testing.T) {
	const columns = "id INT PRIMARY KEY, name VARCHAR(700) COLLATE utf8mb4_0900_ai_ci"
	w := newWorld(t)
	c := w.connect(2)
	long, short := strings.Repeat("\ufdfa", 700), strings.Repeat("\ufdfa", 100)
	c.exec("CREATE TABLE imported ("+columns+", KEY (name))", "CREATE TABLE indexed ("+columns+")")
	url := w.WriteFile(w.database+"-long.csv", fmt.Appendf(nil, "id,name\n1,%s\n2,%s\n", long, short))
	c.refuse(fmt.Sprintf("INSERT INTO imported VALUES (1, '%s')", long), 1071, "past the limit")
	require.ErrorContains(t, c.try(fmt.Sprintf("IMPORT INTO imported FROM '%s'", url)), "past the limit")

	c.exec(fmt.Sprintf("IMPORT INTO indexed FROM '%s'", url))
	c.refuse("CREATE INDEX k ON indexed (name)", 1071, "past the limit")
	c.refuse("CREATE UNIQUE INDEX k ON indexed (name)", 1071, "past the limit")
	c.exec("DELETE FROM indexed WHERE id = 1", "CREATE INDEX k ON indexed (name)")
}
