package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResultNamesTheStoredColumnBehindAnAlias(t *testing.T) {
	w := connect(t, "CREATE TABLE invoice (id INT PRIMARY KEY, net INT, gross INT)").wire()
	var names []string
	for _, c := range w.query("SELECT ID, i.gross AS net, i.net + 1 AS gross, d.net FROM invoice i, (SELECT gross AS net FROM invoice) d").columns {
		names = append(names, c.table+"."+c.name+" is "+c.realTable+"."+c.realName)
	}
	require.Equal(t, []string{"i.ID is invoice.id", "i.net is invoice.gross", ".gross is .", "d.net is ."}, names)
}

func TestInformationSchemaHeadsItsColumnsInCapitals(t *testing.T) {
	var names []string
	for _, c := range connect(t).wire().query(`SELECT table_name, k.column_name, ordinal_position AS place, lower(table_name)
		FROM information_schema.key_column_usage k WHERE FALSE ORDER BY table_name`).columns {
		names = append(names, c.name)
	}
	require.Equal(t, []string{"TABLE_NAME", "COLUMN_NAME", "place", "lower(table_name)"}, names)
}

func TestSchemaLookupsAnswerAsMySQL(t *testing.T) {
	c := connect(t, `CREATE TABLE t (TrackingNo CHAR(9), kg INT, note TEXT(100), brief TEXT(63), KEY by_kg (kg),
		CONSTRAINT uq UNIQUE KEY by_no (TrackingNo), CONSTRAINT plain UNIQUE (kg))`,
		"PREPARE s FROM 'CREATE TABLE u (a INT, CONSTRAINT c UNIQUE `k 1` (a))'", "EXECUTE s")
	c.fails(3940, "ALTER TABLE t DROP CONSTRAINT by_kg")
	c.gives("by_kg by_no k 1 plain", "SELECT index_name FROM information_schema.statistics WHERE table_schema = DATABASE() ORDER BY 1")
	for _, filter := range []string{"LIKE 'trackingno'", "WHERE Field = 'TRACKINGNO'", "WHERE `Null` = 'YES' AND Field IN ('x', 'trackingno')"} {
		require.Contains(t, c.query("SHOW COLUMNS FROM t "+filter), "TrackingNo", filter)
	}
	c.gives("text tinytext", "SELECT data_type FROM information_schema.columns WHERE table_schema = DATABASE() AND data_type LIKE '%text' ORDER BY 1")
	c.do("INSERT INTO t (note) VALUES (REPEAT('€', 100))")
}

func TestCheckClauseQuotesItsColumns(t *testing.T) {
	c := connect(t, "CREATE TABLE t (kg INT, `my code` CHAR(9), abs INT, CHECK (kg > abs(abs) OR `my code` = 'kg' OR 5 = kg))")
	clause := c.query("SELECT check_clause FROM information_schema.check_constraints WHERE constraint_schema = DATABASE()")
	for _, part := range []string{"`kg` > abs(`abs`)", "`my code` = 'kg'", "5 = `kg`"} {
		require.Contains(t, clause, part)
	}
	c.do("INSERT INTO t VALUES (2, 'a', -1)")
	c.fails(3819, "INSERT INTO t VALUES (2, 'a', -3)")
}
