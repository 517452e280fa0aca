package fence

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestDuplicatesKeepTheirLinesWhenAWorkerIsLost(t *testing.T) {
	const files, perFile = 20, 2000
	for name, options := range map[string]string{
		"import":             "",
		"staged import":      "",
		"dry run":            " WITH dry_run",
		"correcting dry run": " WITH dry_run, on_duplicate = 'replace'",
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, testcluster.Options{StagesFiles: name == "staged import"}, files*perFile)
			for file := range files { // whichever node reads a file has a duplicate
				f.rows[file*perFile+5].code = f.rows[file*perFile].code
			}
			held := f.Hook("before-locate", "node-1")
			load := f.background("IMPORT INTO t FROM '" + f.write(files, f.WriteFile) + "'" + options)
			held.Reached()
			f.Kill("node-3")
			held.Release()
			_, err := load()
			requireCode(t, 1062, err)

			listed, err := testcluster.Query(t.Context(), f.db, "SHOW IMPORT ERRORS 1")
			require.NoError(t, err)
			var got, want []string
			for _, r := range listed.Records("") {
				got = append(got, r["file"]+":"+r["line"])
			}
			for file := range files {
				url := f.URL(fmt.Sprintf("night/%04d.csv", file))
				want = append(want, url+":2", url+":7")
			}
			require.ElementsMatch(t, want, got)
		})
	}
}

func TestAFailedUniqueIndexGivesTheQueryThatListsItsDuplicates(t *testing.T) {
	f := start(t, testcluster.Options{}, 0)
	f.exec("ALTER TABLE t ADD `no``te` VARCHAR(9) COLLATE utf8mb4_0900_ai_ci")
	f.exec("INSERT INTO t VALUES (1, 'a', 'r', 1, 'x'), (2, 'b', 'r', 1, 'X'), (3, 'c', 'r', 2, 'x'), (4, 'd', 'r', 1, NULL), (5, 'e', 'r', 1, NULL)")
	_, err := f.db.Exec("ALTER TABLE t ADD kind INT DEFAULT 0, ADD UNIQUE (zone, kind, `no``te`)")
	requireCode(t, 1062, err)
	query := regexp.MustCompile("SELECT .* > 1").FindString(err.Error())
	listed, err := testcluster.Query(t.Context(), f.db, query)
	require.NoError(t, err)
	require.Equal(t, "1,x,2", strings.ToLower(strings.Join(listed.Lines(",", ""), ";")))
}
