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
