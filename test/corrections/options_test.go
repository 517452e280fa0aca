package corrections

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

type parcel struct {
	id, night  int
	code, note string
}

func (p parcel) String() string { return fmt.Sprintf("%d,%d,%s,%s", p.id, p.night, p.code, p.note) }

type parcelModel map[int]parcel

func (m parcelModel) lines() (lines []string) {
	for _, id := range slices.Sorted(maps.Keys(m)) {
		lines = append(lines, m[id].String())
	}
	return lines
}

// after returns the rows and the counts that a job should end with, or nil if it should fail with 1062.
func (m parcelModel) after(input []parcel, onDuplicate string, replacedNight int) (_ parcelModel, counts string) {
	next, added := maps.Clone(m), map[int]bool{}
	maps.DeleteFunc(next, func(_ int, p parcel) bool { return p.night == replacedNight })
	deleted, replaced := len(m)-len(next), 0
	for _, p := range input {
		_, taken := next[p.id]
		switch {
		case taken && onDuplicate == "fail":
			return nil, ""
		case taken && onDuplicate == "skip":
			continue
		case taken && !added[p.id]:
			replaced++
		}
		next[p.id], added[p.id] = p, true
	}
	codes := map[string]bool{}
	for _, p := range next {
		if codes[p.code] && p.code != `\N` {
			return nil, ""
		}
		codes[p.code] = true
	}
	return next, fmt.Sprint(len(added), replaced, len(input)-len(added), deleted)
}

func TestJobsMatchAModel(t *testing.T) {
	t.Parallel()
	const ids = 3000
	f, random, model := newFixture(t, parcels), rand.New(rand.NewPCG(19, 1)), parcelModel{}
	failed := 0
	for step := range 40 {
		onDuplicate, replacedNight := []string{"replace", "replace", "skip", "fail"}[random.IntN(4)], 0
		options := fmt.Sprintf("on_duplicate = '%s'", onDuplicate)
		if onDuplicate == "fail" || random.IntN(3) == 0 {
			replacedNight = 1 + random.IntN(3)
			options += fmt.Sprintf(", replace_where = 'night = %d'", replacedNight)
		}
		var input []parcel
		files := make([][]string, 3)
		for i, size := 0, random.IntN(1<<(2+random.IntN(11))); i < size; i++ {
			p := parcel{id: random.IntN(ids), night: max(replacedNight, 1), note: fmt.Sprint(step, "-", i)}
			if onDuplicate == "fail" {
				p.id = replacedNight*ids + i
			}
			p.code = []string{fmt.Sprint("c", p.id), fmt.Sprint("d", p.id), `\N`}[random.IntN(3)]
			if i == 0 && step%3 == 0 { // this may be a duplicate, or take over a value that is given up
				p.code = fmt.Sprint("c", random.IntN(ids))
			}
			input, files[3*i/size] = append(input, p), append(files[3*i/size], p.String())
		}
		next, want := model.after(input, onDuplicate, replacedNight)
		for _, dry := range []string{", dry_run", ""} {
			result, err := testcluster.Query(t.Context(), f.db, f.importing(options+dry, files...))
			if next == nil {
				require.Equal(t, 1062, testcluster.ErrorCode(err), "step %d%s: %v", step, dry, err)
				failed++
				continue
			}
			require.NoError(t, err, "step %d%s", step, dry)
			require.Equal(t, want, counts(result.Records("")[0]), "step %d: %s", step, options+dry)
		}
		if next != nil {
			model = next
		}
		for range 3 { // so that jobs also meet plain entries
			p := parcel{id: random.IntN(ids), night: 1 + random.IntN(3), code: `\N`, note: "by hand"}
			f.exec("REPLACE INTO t (id, night, note) VALUES (?, ?, ?)", p.id, p.night, p.note)
			model[p.id] = p
		}
		switch step {
		case 15:
			f.exec("ALTER TABLE t ADD COLUMN later INT DEFAULT 7")
			f.exec("CREATE INDEX by_later ON t (later, note)")
		case 25:
			f.exec("CREATE UNIQUE INDEX by_both ON t (note, id)")
		}
		f.holds(model.lines()...)
	}
	require.Positive(t, failed)
}

func TestRowsMaySwapTheirUniqueValues(t *testing.T) {
	f := newFixture(t, parcels)
	f.load("", []string{"1,1,a,-", "2,1,b,-", "3,1,c,-"})
	require.Equal(t, "2 2 1 0", f.load("on_duplicate = 'replace'", []string{"1,1,c,superseded", "1,1,b,x", "2,1,a,y"}))
	err := f.try(f.importing("on_duplicate = 'replace'", []string{"4,1,c,z"}))
	require.ErrorContains(t, err, "Duplicate entry 'c' for key 't.by_code', which the table already has")
	require.ErrorContains(t, err, "0000.csv, line 2")
	f.holds("1,1,b,x", "2,1,a,y", "3,1,c,-")
}

func TestCorrectionsMayComeFromATable(t *testing.T) {
	f := newFixture(t, parcels)
	f.load("", night(1, 0, 4, "old"))
	f.exec("CREATE TABLE fixes LIKE t")
	f.exec("INSERT INTO fixes VALUES (3, 2, 'c3', 'fixed'), (4, 2, 'c4', 'fixed')")
	for _, step := range [][2]string{{"on_duplicate = 'skip'", "1 0 1 0"}, {"on_duplicate = 'replace'", "2 2 0 0"}, {"replace_where = 'id > 1'", "2 0 0 3"}} {
		require.Equal(t, step[1], counts(f.query("IMPORT INTO t FROM TABLE fixes WITH " + step[0]).Records("")[0]))
	}
	f.holds("0,1,c0,old", "1,1,c1,old", "3,2,c3,fixed", "4,2,c4,fixed")
}

func TestKeysAreEqualUnderTheirCollation(t *testing.T) {
	f := newFixture(t, "id VARCHAR(20) COLLATE utf8mb4_0900_ai_ci, night INT, code VARCHAR(20) COLLATE utf8mb4_0900_ai_ci UNIQUE, note TEXT, PRIMARY KEY (id, night)")
	f.load("", []string{"Ab,1,X,old", "cd,1,Y,old", "ef,2,Z,old"})
	require.Equal(t, "1 1 1 0", f.load("on_duplicate = 'replace'", []string{"ab,1,q,first", "AB,1,x,last"}))
	require.Equal(t, "1 0 0 1", f.load(`replace_where = 'id = ''CD'''`, []string{"Cd,1,y,new"}))
	f.holds("AB,1,x,last", "Cd,1,y,new", "ef,2,Z,old")
}

func TestAnInputRowOutsideReplaceWhereIsBad(t *testing.T) {
	f := newFixture(t, "id INT PRIMARY KEY, night INT, code TEXT, note TEXT")
	f.load("", []string{"1,1,a,-", "2,2,b,-"})
	input := []string{"3,1,c,-", "4,2,d,-", `5,\N,e,-`}
	require.ErrorContains(t, f.try(f.importing("replace_where = 'night = 1'", input)), "line 3, column night: the row does not meet the condition of replace_where")
	require.Equal(t, "1 0 0 1", f.load("replace_where = 'night = 1', max_bad_rows = 2", input))
	f.holds("2,2,b,-", "3,1,c,-")
}

func TestReplaceWhereRefusesInputOfNoBytes(t *testing.T) {
	f := newFixture(t, parcels)
	f.load("", night(1, 0, 1, "old"), night(2, 1, 2, "old"))
	var gzipped bytes.Buffer
	require.NoError(t, gzip.NewWriter(&gzipped).Close())
	zstdOfNothing := []byte("\x28\xb5\x2f\xfd\x20\x00\x01\x00\x00")
	replace := func(pattern string) error {
		return f.try(fmt.Sprintf("IMPORT INTO t FROM '%s' WITH replace_where = 'night = 1'", f.URL(f.database+"/"+pattern)))
	}
	for name, content := range map[string][]byte{"a.csv": nil, "b.jsonl": nil, "c.csv.gz": gzipped.Bytes(), "d.jsonl.zst": zstdOfNothing} {
		f.WriteFile(f.database+"/"+name, content)
		require.ErrorContains(t, replace(name), "is empty, so replace_where", name)
	}
	require.ErrorContains(t, replace("*"), "is empty, so replace_where")
	f.holds("0,1,c0,old", "1,2,c1,old")

	f.WriteFile(f.database+"/header.csv", []byte("id,night,code,note\n"))
	require.NoError(t, replace("*"))
	f.holds("1,2,c1,old")
}

func TestOptionsThatMakeNoSenseAreRefused(t *testing.T) {
	f := newFixture(t, parcels)
	for options, want := range map[string]string{
		"on_duplicate = 'merge'":                                           "want 'fail', 'replace', 'update' or 'skip'",
		"replace_where = ''":                                               "takes a condition",
		"replace_where = 'night = 1 LIMIT 1'":                              "takes a condition",
		"replace_where = 'night = 1; DROP TABLE t'":                        "takes a condition",
		"replace_where = 'day = 1'":                                        "Unknown column 'day'",
		"replace_where = 'RAND() < 0.5'":                                   "RAND() in a job's condition",
		"replace_where = 'night = DEFAULT(night)'":                         "DEFAULT() in a job's condition",
		"replace_where = 'id IN (SELECT id FROM t)'":                       "a subquery in a job's condition",
		"replace_where = 'night = 1', skip_loaded":                         "exclude each other",
		"replace_where = 'id IN (" + strings.Repeat("1, ", 30_000) + "1)'": "more than 64 KiB",
		"replace_where = 'COUNT(*) > 1 OR night = 1'":                      "condition",
	} {
		require.ErrorContains(t, f.try(f.importing(options, night(1, 0, 1, "-"))), want, options)
	}
}

func TestOnDuplicateIsRefusedWhereEveryRowGetsANewKey(t *testing.T) {
	const generates = "this import generates serial"
	const auto, drawn = "serial BIGINT AUTO_INCREMENT PRIMARY KEY", "serial BINARY(16) DEFAULT (UUID_TO_BIN(UUID())) PRIMARY KEY"
	for _, c := range []struct{ key, clauses, want string }{
		{"serial INT", "FROM FILE", "has none"},
		{auto, "(id) FROM FILE", generates},
		{auto, "(id) SET serial = NULL FROM FILE", generates},
		{auto, "(id) SET serial = DEFAULT FROM FILE", generates},
		{drawn, "(id) FROM FILE", generates},
		{"serial VARCHAR(40) PRIMARY KEY", "(id) SET serial = CONCAT('p-', UUID()) FROM FILE", generates},
		{auto, "(id) SET serial = id FROM FILE", ""},
		{"serial VARCHAR(40) PRIMARY KEY", "(id) SET serial = COALESCE(id, UUID()) FROM FILE", ""},
		{"serial DATE DEFAULT (CURDATE()), PRIMARY KEY (serial, id)", "(id) FROM FILE", ""},
	} {
		f := newFixture(t, "id INT, "+c.key)
		file := "'" + f.WriteFile(f.database+".csv", []byte("id\n1\n1\n")) + "'"
		err := f.try("IMPORT INTO t " + strings.Replace(c.clauses, "FILE", file, 1) + " WITH on_duplicate = 'replace'")
		if c.want != "" {
			require.ErrorContains(t, err, c.want, c)
			continue
		}
		require.NoError(t, err, c)
		require.Equal(t, []string{"1"}, f.lines("SELECT id FROM t"), c)
	}
}

func TestOnDuplicateWarnsOfAnInputThatLacksTheKey(t *testing.T) {
	f := newFixture(t, "serial BIGINT AUTO_INCREMENT PRIMARY KEY, id INT, night INT, code TEXT, note TEXT")
	warningOf := func(statement string) string { return f.query(statement).Records("")[0]["warning"] }
	f.exec("CREATE TABLE staging (id INT)")
	f.exec("INSERT INTO staging VALUES (7)")
	for _, statement := range []string{
		f.importing("on_duplicate = 'replace', dry_run", night(1, 0, 1, "a")),
		f.importing("on_duplicate = 'replace'", night(1, 0, 1, "a"), night(1, 0, 1, "b")),
		"IMPORT INTO t FROM TABLE staging WITH on_duplicate = 'skip'",
	} {
		require.Contains(t, warningOf(statement), "no row of the input gave serial", statement)
	}
	require.Empty(t, warningOf(f.importing("", night(2, 1, 2, "a"))))
	someKeys := f.WriteFile(f.database+".csv", []byte("serial,id\n1,8\n,9\n"))
	for _, option := range []string{"'skip'", "'replace', reload"} {
		require.Empty(t, warningOf("IMPORT INTO t FROM '"+someKeys+"' WITH on_duplicate = "+option))
	}
}

func TestFilesMayBeLoadedAgainOnceTheirRowsAreGone(t *testing.T) {
	for _, id := range []string{"id INT", "id INT, serial BIGINT AUTO_INCREMENT PRIMARY KEY"} {
		f := newFixture(t, id+", night INT, code TEXT, note TEXT")
		f.load("", night(1, 0, 10, "-"))
		second, third := f.importing("", night(2, 10, 20, "-")), f.importing("", night(3, 20, 30, "-"))
		f.exec(second)
		f.exec(third)
		require.ErrorContains(t, f.try(second), "already loaded")
		f.exec(second + " WITH replace_where = 'night = 2'")
		require.ErrorContains(t, f.try(second), "already loaded")
		f.exec("DELETE FROM t WHERE night = 2")
		f.exec(second)
		require.ErrorContains(t, f.try(third), "already loaded")
		f.holds(slices.Concat(night(1, 0, 10, "-"), night(2, 10, 20, "-"), night(3, 20, 30, "-"))...)
	}
}

func TestRemovingNeedsTheDeletePrivilege(t *testing.T) {
	f := newFixture(t, parcels)
	f.exec("CREATE USER loader IDENTIFIED BY 'secret'")
	f.exec("GRANT FILE ON *.* TO loader")
	f.exec("GRANT SELECT, INSERT, LOCK TABLES ON " + f.database + ".* TO loader")
	root := f.db
	f.db = f.as("loader:secret")
	f.load("on_duplicate = 'skip'", night(1, 0, 3, "-"))
	defer f.Hook("delete-as-job").Release()
	removing := []string{f.importing("on_duplicate = 'REPLACE'", night(1, 0, 3, "-")), f.importing("replace_where = 'true'", night(1, 0, 3, "-")), "DELETE FROM t WHERE id > 0"}
	for _, statement := range removing {
		require.Contains(t, strings.ToUpper(fmt.Sprint(f.try(statement))), "DENIED", statement)
	}
	_, err := root.Exec("GRANT DELETE ON " + f.database + ".t TO loader")
	require.NoError(t, err)
	for _, statement := range removing {
		f.exec(statement)
	}
}

func TestCorrectionsSpillAndCarryLongRows(t *testing.T) {
	t.Parallel()
	const rows = 60_000
	c := testcluster.Start(t, testcluster.Options{Nodes: 6, Shards: 6, Memory: "256MiB", Hooks: true})
	f := fixtureOn(t, c, "id VARCHAR(20) PRIMARY KEY, night INT, code VARCHAR(40) UNIQUE, note LONGTEXT, KEY (night)")
	f.exec("SET GLOBAL bulk_sort_memory = 262144")
	long := func(letter string) []string { return []string{"long,1,l," + strings.Repeat(letter, 6<<20)} }
	summary := func() string {
		return strings.Join(f.lines("SELECT night, COUNT(*) FROM t GROUP BY 1 ORDER BY 1"), " ")
	}
	f.load("", night(1, 0, rows, "old"), long("a"))
	require.Equal(t, "60001 30001 60001 0", f.load("on_duplicate = 'replace'", night(2, rows/2, 3*rows/2, "bad"), long("b"), night(2, rows/2, 3*rows/2, "new"), long("c")))
	require.Equal(t, "30000 0 90001 0", f.load("on_duplicate = 'skip'", night(3, 0, 2*rows, "top"), long("d")))
	require.Equal(t, "1,30001 2,60000 3,30000", summary())
	require.Equal(t, []string{"1"}, f.lines("SELECT COUNT(*) FROM t WHERE note LIKE 'ccc%' AND LENGTH(note) = 6291456"))
	require.Equal(t, []string{"new"}, f.lines("SELECT LEFT(note, 3) FROM t WHERE id = '60000'"))
	require.Equal(t, "10 0 0 30001", f.load("replace_where = 'night = 1'", night(1, 0, 10, "few")))
	require.Equal(t, "1,10 2,60000 3,30000", summary())
	f.check()
}
