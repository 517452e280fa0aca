package backup_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
	"bulkhead/test/testcluster"
)

// identity is what tells a row from all others.
type identity struct {
	origin   schema.Origin
	firstKey string
}

type provenance struct {
	identity
	ticket int64
	moved  bool
}

// provenanceOf reads the hidden columns of a table's rows, by their code. Only a backup shows them.
func (c client) provenanceOf(name string) map[string]provenance {
	c.t.Helper()
	ctx, folder := c.t.Context(), fmt.Sprint(c.database, "-looks/", len(c.files("$db-looks")))
	c.do(fmt.Sprintf("BACKUP TABLE %s TO 'file://%s'", name, folder))
	place, err := source.New(source.Config{FileRoot: c.Local.FileRoot}).Place("file://" + filepath.Join(c.Local.FileRoot, folder))
	require.NoError(c.t, err)
	wanted := order.Name{Database: c.database, Table: name}
	manifest, err := backup.Find(ctx, place, 0, wanted)
	require.NoError(c.t, err)
	contents, err := manifest.Select(ctx, place, wanted, wanted)
	require.NoError(c.t, err)
	stored, err := contents.Tables[0].Read(ctx, place)
	require.NoError(c.t, err)

	table, all := codec.New(stored.Definition), map[string]provenance{}
	code, _ := table.Schema.Column("code")
	reader := table.NewRowReader([]int{code})
	for _, part := range stored.Parts {
		require.NoError(c.t, part.Read(ctx, place, table.Layout(0), func(page backup.Page) error {
			p := table.ProvenanceOf(page.Rows)
			for i := range page.Rows.Len {
				key, first := columns.AppendEntry(nil, page.Rows.Key(), i), p.FirstKey(i)
				require.NotEqual(c.t, key, first, "a first key is NULL while the row has it")
				row := provenance{identity{schema.Origin(p.Origins.Numbers[i]), string(key)}, p.Tickets.Numbers[i], first != nil}
				if row.moved {
					row.firstKey = string(first)
				}
				all[string(reader.Read(page.Rows, i)[code].Bytes)] = row
			}
			return nil
		}))
	}
	return all
}

// doUnder runs a statement while some hooks are set.
func (c client) doUnder(hooks, statement string) {
	c.t.Helper()
	for hook := range strings.FieldsSeq(hooks) {
		defer c.Hook(hook).Release()
	}
	c.do(statement)
}

// mixedTable makes a table whose rows a and b come from a file, and c from an INSERT.
func (c client) mixedTable(name string) {
	url := c.WriteFile(fmt.Sprint(c.database, "/", name, ".csv"), []byte("id,code,kg\n1,a,1\n2,b,2\n"))
	c.do("CREATE TABLE "+name+" (id INT PRIMARY KEY, code VARCHAR(9) UNIQUE, kg INT)",
		fmt.Sprintf("IMPORT INTO %s FROM '%s'", name, url), "INSERT INTO "+name+" VALUES (3, 'c', 3)")
}

func TestARowKeepsItsProvenanceThroughEveryChange(t *testing.T) {
	t.Parallel()
	c := connect(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Hooks: true, Shards: 3}))
	c.mixedTable("t")
	want := c.provenanceOf("t")
	require.Equal(t, want["a"].origin, want["b"].origin)
	require.True(t, want["c"].origin.IsInserted() && !want["a"].origin.IsInserted())
	require.True(t, want["a"].ticket > 0 && want["c"].ticket == 0)

	for _, step := range []struct {
		hooks, statement string
		// moved are the codes of the rows that are not under their first key afterwards.
		moved string
	}{
		{"", "UPDATE t SET kg = kg + 1", ""},
		{"", "UPDATE t SET id = id + 10", "abc"},
		{"", "UPDATE t SET id = id + 10 WHERE code = 'b'", "abc"},
		{"", "UPDATE t SET id = id % 10", ""},
		{"write-as-job", "UPDATE t SET id = id + 10 WHERE kg > 2", "bc"},
		{"write-as-job", "UPDATE t SET id = id % 10", ""},
		{"divert-writes", "UPDATE t JOIN (SELECT 'a' AS code) u USING (code) SET id = 21", "a"},
		{"write-as-job backfill-any-rows", "UPDATE t SET kg = kg * 2", "a"},
		{"", "REPLACE INTO t VALUES (21, 'a', 0), (32, 'b', 0)", "ab"},
		{"", "INSERT INTO t VALUES (0, 'a', 0), (0, 'c', 0) ON DUPLICATE KEY UPDATE id = IF(code = 'a', 1, 43)", "bc"},
		{"", "ALTER TABLE t ADD COLUMN hub INT FIRST", "bc"},
		{"", "ALTER TABLE t FORCE", "bc"},
		{"", "ALTER TABLE t DROP PRIMARY KEY", "abc"},
		{"", "ALTER TABLE t ADD PRIMARY KEY (code)", "abc"},
		{"", "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id)", "bc"},
	} {
		c.doUnder(step.hooks, step.statement)
		for code, row := range want {
			row.moved = strings.Contains(step.moved, code)
			want[code] = row
		}
		require.Equal(t, want, c.provenanceOf("t"), step.statement)
	}
	c.doUnder("delete-as-job", "DELETE FROM t WHERE kg >= 0")
	c.do(undo(c.row("SHOW IMPORT JOBS WHERE kind = 'delete'")))
	require.Equal(t, want, c.provenanceOf("t"), "after an undo")
	require.Equal(t, []string{"<null>|1|a|0"}, c.lines("SELECT * FROM t WHERE id = 1"))
	require.Equal(t, []string{"4"}, c.lines("SELECT COUNT(*) FROM information_schema.columns WHERE table_schema = '$db'"))
}

func TestCopiesAndRestoresKeepIdentitiesAndNotTickets(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.mixedTable("t")
	first := c.provenanceOf("t")
	c.do("CREATE TABLE same LIKE t", "IMPORT INTO same FROM TABLE t",
		"CREATE TABLE shifted LIKE t", "IMPORT INTO shifted SET id = id + 5 FROM TABLE t",
		"CREATE TABLE keyless (id INT, code VARCHAR(9), kg INT)", "IMPORT INTO keyless FROM TABLE shifted",
		"CREATE TABLE back LIKE t", "IMPORT INTO back SET id = id - 5 FROM TABLE keyless",
		"BACKUP DATABASE $db TO 'file://$db-backup'",
		"RESTORE TABLE same AS same_again FROM 'file://$db-backup'", "RESTORE TABLE keyless AS keyless_again FROM 'file://$db-backup'")
	for table, moved := range map[string]bool{"same": false, "shifted": true, "keyless": true, "back": false, "same_again": false, "keyless_again": true} {
		rows := c.provenanceOf(table)
		require.Len(t, rows, len(first), table)
		for code, row := range rows {
			assert.Equal(t, first[code].identity, row.identity, table)
			assert.Equal(t, moved, row.moved, table)
			if strings.HasSuffix(table, "_again") {
				assert.Zero(t, row.ticket, table)
			} else {
				assert.Greater(t, row.ticket, first["a"].ticket, table)
			}
		}
	}

	// A file's row takes the place, and so the identity, of the one that it replaces.
	c.do("IMPORT INTO shifted FROM '" + c.WriteFile(c.database+"/new.csv", []byte("id,code,kg\n6,a,9\n4,d,4\n")) + "' WITH on_duplicate = 'replace'")
	rows := c.provenanceOf("shifted")
	assert.Equal(t, first["a"].identity, rows["a"].identity)
	assert.Greater(t, rows["d"].origin, first["a"].origin)
	assert.Equal(t, rows["d"].ticket, rows["a"].ticket)
	assert.Less(t, rows["b"].ticket, rows["a"].ticket)
	require.Equal(t, "OK", c.row("CHECK TABLE shifted")["Msg_text"])
}

func TestNewRowsGetTheOriginOfTheirJobFileOrStatement(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.WriteFile(c.database+"/in/1.csv", []byte("id,code\n1,a\n2,b\nbad,x\n,c\n"))
	c.WriteFile(c.database+"/in/2.csv", []byte("id,code\n3,d\n,e\n"))
	const load = " FROM 'file://$db/in/*.csv' WITH max_bad_rows = 1"
	c.do("CREATE TABLE numbered (id INT AUTO_INCREMENT PRIMARY KEY, code TEXT)", "IMPORT INTO numbered"+load,
		"CREATE TABLE keyless (id INT, code TEXT)", "IMPORT INTO keyless"+load,
		"INSERT INTO keyless VALUES (7, 'f'), (8, 'g')", "INSERT INTO keyless VALUES (9, 'h')",
		"INSERT INTO keyless SELECT id, UPPER(code) FROM keyless WHERE id = 1", "CREATE TABLE made SELECT * FROM keyless")
	// alike groups the codes by their origin, in the order of those.
	alike := func(table string) (groups []string) {
		byOrigin, rows := map[schema.Origin]string{}, c.provenanceOf(table)
		for _, code := range slices.Sorted(maps.Keys(rows)) {
			byOrigin[rows[code].origin] += code
		}
		for _, origin := range slices.Sorted(maps.Keys(byOrigin)) {
			groups = append(groups, byOrigin[origin])
		}
		return groups
	}
	assert.Equal(t, []string{"abd", "c", "e"}, alike("numbered"))
	assert.Equal(t, []string{"abc", "de", "fg", "h", "A"}, alike("keyless"))
	assert.Equal(t, []string{"Aabcdefgh"}, alike("made"))
	const ownTable = 1 << 61 // what a query adds by reading it
	made, repeated := c.provenanceOf("made")["a"].origin, c.provenanceOf("keyless")["A"].origin
	assert.IsIncreasing(t, []int64{int64(repeated - ownTable), int64(made), int64(repeated)})
}

// The stored rows change after the draft has inherited from them, and before it guards their keys.
func TestReplacingRowsInheritFromThoseThatAreStoredInTheEnd(t *testing.T) {
	t.Parallel()
	c := connect(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Hooks: true, Shards: 1}))
	c.mixedTable("t")
	url := c.WriteFile("again.csv", []byte("id,code,kg\n1,A,0\n2,B,0\n3,C,0\n4,D,0\n5,E,0\n"))
	hook := c.Hook("before-prepare")
	job := c.row("IMPORT INTO t FROM '" + url + "' WITH on_duplicate = 'replace', detached")
	hook.Reached()
	c.do("DELETE FROM t WHERE id = 1", "UPDATE t SET id = 4 WHERE id = 2")
	was := c.provenanceOf("t")
	hook.Release()
	c.succeeds(job)
	is := c.provenanceOf("t")
	assert.Equal(t, []identity{was["c"].identity, was["b"].identity}, []identity{is["C"].identity, is["D"].identity})
	for _, code := range []string{"A", "B", "E"} {
		assert.Equal(t, is["E"].origin, is[code].origin, code)
		assert.True(t, is[code].origin > was["b"].origin && !is[code].moved, code)
	}
}
