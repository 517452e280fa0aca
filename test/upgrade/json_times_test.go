package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGeneratedDocumentOfAnEarlierReleaseKeepsItsStrings(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, "6e1913a7")
	insert := func(id string) string {
		return "INSERT INTO t (id, d, j) VALUES (" + id + `, '2027-01-05', JSON_ARRAY(DATE '2027-01-05', CAST('"\\u0032027-01-05"' AS JSON)))`
	}
	f.run("CREATE TABLE t (id INT PRIMARY KEY, d DATE, j JSON, g JSON AS (JSON_ARRAY(d)) STORED)", insert("1"))
	f.upgrade()
	f.run("ALTER TABLE t MODIFY g JSON AS (JSON_ARRAY(d)) STORED COMMENT 'as it was'", insert("2"))
	types := "SELECT GROUP_CONCAT(JSON_TYPE(j->'$[0]'), ' ', JSON_TYPE(j->'$[1]'), ' ', JSON_TYPE(g->'$[0]') ORDER BY id) AS types FROM t"
	require.Equal(t, "STRING STRING STRING,DATE STRING STRING", f.run(types)["types"])
}

func TestACheckOfAnEarlierReleaseStillTakesDatesInJSONForStrings(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, "6e1913a7")
	const insert = "INSERT INTO t VALUES ('2027-01-05', JSON_OBJECT('d', DATE '2027-01-05'), 0)"
	f.run("CREATE TABLE t (d DATE, j JSON, v INT, CHECK (JSON_CONTAINS(j, JSON_OBJECT('d', d))), CHECK (j->'$.d' < '2100'))", insert)
	f.upgrade()
	f.run(insert, "UPDATE t SET v = 1, d = d", "CREATE TABLE u LIKE t", "IMPORT INTO u FROM TABLE t", "ALTER TABLE u MODIFY v DECIMAL(5,1)")
	for _, table := range []string{"t", "u"} {
		require.Equal(t, "OK", f.run("CHECK TABLE " + table)["Msg_text"])
	}
	f.run("DELETE FROM t WHERE JSON_TYPE(j->'$.d') = 'STRING'", "ALTER TABLE t ADD CHECK (JSON_TYPE(j->'$.d') = 'DATE')", insert)
	require.Equal(t, "OK", f.run("CHECK TABLE t")["Msg_text"])
}
