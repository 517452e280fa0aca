package backup_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

const (
	heldAgain = "holds rows that the job removed"
	putBack   = "has been inserted since"
)

// Each case removes the rows with kg = 5 by a wrong file, lets something happen, and undoes the import.
func TestUndoNeverStoresARowThatIsBack(t *testing.T) {
	t.Parallel()
	const given, numbered, keyless = "id INT PRIMARY KEY", "id INT AUTO_INCREMENT PRIMARY KEY", "id INT"
	for name, test := range map[string]struct {
		id              string
		before, between []string
		refusal         string
	}{
		"copied back under other keys":     {given, nil, []string{"IMPORT INTO t SET id = id + 100 FROM TABLE aside WHERE kg = 5"}, heldAgain},
		"moved, and then copied back":      {given, nil, []string{"UPDATE aside SET id = -id", "IMPORT INTO t FROM TABLE aside WHERE code = 'b'"}, heldAgain},
		"copied back, and then moved":      {given, nil, []string{"IMPORT INTO t FROM TABLE aside WHERE code = 'i'", "UPDATE t SET id = 77, kg = 0 WHERE code = 'i'"}, heldAgain},
		"moved before their removal":       {given, []string{"UPDATE t SET id = id + 50"}, []string{"IMPORT INTO t FROM TABLE aside WHERE code = 'a'"}, heldAgain},
		"copied back with no key":          {keyless, nil, []string{"IMPORT INTO t FROM TABLE aside WHERE code = 'a'"}, heldAgain},
		"others of their origin are moved": {given, nil, []string{"UPDATE t SET id = id + 100 WHERE kg = 6"}, ""},
		"inserted":                         {numbered, nil, []string{"INSERT INTO t (code, kg) VALUES ('a', 5)"}, putBack},
		"inserted with other values":       {keyless, nil, []string{"INSERT INTO t SELECT 0, UPPER(code), kg FROM aside WHERE code = 'b'"}, putBack},
		"inserted elsewhere, and copied":   {keyless, nil, []string{"CREATE TABLE u SELECT * FROM aside WHERE kg = 5", "IMPORT INTO t FROM TABLE u"}, putBack},
		"inserted under a renamed column":  {keyless, nil, []string{"ALTER TABLE t RENAME COLUMN kg TO lb", "INSERT INTO t VALUES (0, 'a', 5)"}, putBack},
		"inserted, and the column is gone": {keyless, nil, []string{"INSERT INTO t VALUES (0, 'a', 5)", "ALTER TABLE t DROP COLUMN kg"}, putBack},
		"inserted outside the condition":   {numbered, nil, []string{"INSERT INTO t (code, kg) VALUES ('a', 6)"}, ""},
		"an older row has come to meet it": {numbered, nil, []string{"UPDATE t SET kg = 5 WHERE code = 'j'"}, ""},
		"inserted, where keys are given":   {given, nil, []string{"INSERT INTO t VALUES (200, 'z', 5)"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := connect(t, shared.Get(t))
			night := c.WriteFile(c.database+"/night.csv", []byte("id,code,kg\n1,a,5\n2,b,5\n3,c,6\n"))
			c.do("CREATE TABLE t ("+test.id+", code TEXT, kg INT)", "CREATE TABLE aside LIKE t", "IMPORT INTO t FROM '"+night+"'",
				"INSERT INTO t VALUES (10, 'i', 5), (11, 'j', 6)", "IMPORT INTO aside FROM TABLE t")
			c.do(test.before...)
			wrong := c.WriteFile(c.database+"/wrong.csv", []byte("id,code,kg\n30,wrong,5\n"))
			removal := c.row("IMPORT INTO t FROM '" + wrong + "' WITH replace_where = 'kg = 5'")
			c.do(test.between...)
			found, again := c.contents(), ""
			if test.refusal != "" {
				c.refuses(undo(removal), test.refusal)
				require.Equal(t, found, c.contents())
				again = " WITH reload"
			}
			undone := c.row(undo(removal) + again)
			require.Equal(t, []string{"3", "1"}, []string{undone["rows"], undone["deleted_rows"]})
		})
	}
}

// The sorts are too large for their memory, and every shard has rows of both sides.
func TestUndoFindsOneRowThatIsBackAmongMany(t *testing.T) {
	t.Parallel()
	const rows = 60_000
	c := connect(t, testcluster.Start(t, testcluster.Options{Hooks: true, Shards: 5}))
	c.do("CREATE TABLE t (id INT, code TEXT, kg DOUBLE)", "CREATE TABLE staging LIKE t",
		"IMPORT INTO staging FROM '"+c.WriteFile("night.csv", night(0, rows))+"'", "IMPORT INTO t FROM TABLE staging")
	c.doUnder("delete-as-job", "DELETE FROM t WHERE id % 2 = 0")
	removal := c.row("SHOW IMPORT JOBS WHERE kind = 'delete'")
	c.do("SET GLOBAL bulk_sort_memory = 262144")
	c.Hook("many-join-parts")
	copied := c.row("IMPORT INTO t FROM TABLE staging WHERE id = 31416")
	c.refuses(undo(removal), heldAgain)
	c.do(undo(copied), undo(removal))
	require.Equal(t, []string{fmt.Sprintf("%d|%[1]d", rows)}, c.lines("SELECT COUNT(*), COUNT(DISTINCT id) FROM t"))
}

// A row has left its key, so only its first key can tell that a job brings it again.
func TestEachKindOfImportFindsARowUnderAnotherKey(t *testing.T) {
	t.Parallel()
	for options, refused := range map[string]bool{
		"on_duplicate = 'fail'":    true,
		"on_duplicate = 'skip'":    true,
		"on_duplicate = 'replace'": true,
		"replace_where = 'kg = 5'": false,
	} {
		for _, source := range []string{"'file://$db.csv'", "TABLE aside"} {
			t.Run(options+" from "+source, func(t *testing.T) {
				t.Parallel()
				c := connect(t, shared.Get(t))
				c.WriteFile(c.database+".csv", []byte("id,kg\n1,5\n2,5\n"))
				again := "IMPORT INTO t FROM " + source + " WITH " + options
				c.do("CREATE TABLE t (id INT PRIMARY KEY, kg INT)", "CREATE TABLE aside LIKE t", "IMPORT INTO aside FROM 'file://$db.csv'",
					"IMPORT INTO t FROM "+source, "UPDATE t SET id = 7 WHERE id = 1", "DELETE FROM t WHERE id = 2")
				for _, statement := range []string{again + ", dry_run", again} {
					if refused {
						c.refuses(statement, "reload")
					} else {
						c.do(statement)
					}
				}
				if !refused {
					require.Equal(t, []string{"1|5", "2|5"}, c.rowsOf("t"))
					return
				}
				// Another row takes the key. To replace that one would still store the first twice.
				c.do("INSERT INTO t VALUES (1, 0)")
				if strings.HasSuffix(options, "'replace'") {
					c.refuses(again, "reload")
				} else if strings.HasSuffix(options, "'skip'") {
					c.do(again+", dry_run", again)
					require.Equal(t, []string{"1|0", "2|5", "7|5"}, c.rowsOf("t"))
				}
			})
		}
	}
}
