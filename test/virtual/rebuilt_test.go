//go:build testhooks

package virtual

import (
	"io"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// rebuilds give the name t to a table that has its rows, but not their tickets.
var rebuilds = map[string][]string{
	"query":     {"CREATE TABLE fresh LIKE t", "INSERT INTO fresh SELECT * FROM t", "RENAME TABLE t TO old, fresh TO t"},
	"restore":   {"BACKUP TABLE t TO 's3://files/saved'", "DROP TABLE t", "RESTORE TABLE t FROM 's3://files/saved'"},
	"created":   {"RENAME TABLE t TO old", "CREATE TABLE t LIKE old", "INSERT INTO t SELECT * FROM old"},
	"refilled":  {"CREATE TABLE kept LIKE t", "INSERT INTO kept SELECT * FROM t", "TRUNCATE t", "INSERT INTO t SELECT * FROM kept"},
	"undropped": {"CREATE TABLE kept LIKE t", "INSERT INTO kept SELECT * FROM t", "DROP TABLE t, kept", "UNDROP TABLE kept AS t"},
	"twice": {
		"CREATE TABLE fresh LIKE t", "INSERT INTO fresh SELECT * FROM t", "TRUNCATE t", "DROP TABLE t", "RENAME TABLE fresh TO t",
		"ALTER TABLE t FORCE",
	},
}

// heldWrites each hold up a statement on the first node that would take or overwrite the row 1.
var heldWrites = map[string]func(*ticking) (ended <-chan error, release func()){
	"listing": func(k *ticking) (<-chan error, func()) {
		k.WriteFile("slow/rows.csv", "id,code,n\n1,early,5\n")
		k.StallObjects("slow", true, 10*time.Second)
		return k.run("IMPORT INTO t FROM 's3://files/slow/*.csv' WITH on_duplicate = 'update'"), func() {}
	},
	"late ticket": func(k *ticking) (<-chan error, func()) {
		return k.heldImport(k.batch("1,early,5", "replace_where = 'n = 5'"))
	},
	"upload": func(k *ticking) (<-chan error, func()) {
		file, rest := io.Pipe()
		mysql.RegisterReaderHandler("slow", func() io.Reader { return file })
		return k.run("LOAD DATA LOCAL INFILE 'Reader::slow' REPLACE INTO TABLE t"), func() {
			_, _ = io.WriteString(rest, "1\tearly\t5\n")
			rest.Close()
		}
	},
	"delete": pausedDelete,
	"delete's job": func(k *ticking) (<-chan error, func()) {
		testhook.Set("delete-as-job")
		return pausedDelete(k)
	},
}

func pausedDelete(k *ticking) (<-chan error, func()) {
	time.Sleep(2 * time.Second)
	k.pauseFirst()
	return k.run("DELETE FROM t WHERE n = 5"), k.Heal
}

func TestNoEarlierWriteTakesALaterRowThatARebuiltTableHas(t *testing.T) {
	for way, rebuild := range rebuilds {
		for name, hold := range heldWrites {
			t.Run(way+" "+name, func(t *testing.T) {
				withHooks(t, func(k *ticking) {
					ended, release := hold(k)
					other := k.Nodes[1].DB("d")
					execute(k.T, other, k.batch("1,late,5", ""))
					execute(k.T, other, rebuild...)
					require.Empty(k, ended)
					release()
					require.ErrorContains(k, <-ended, "1213")
					require.Equal(k, "1,late,5", k.rows())
					execute(k.T, k.db, k.batch("1,again,5", replacing), "DELETE FROM t WHERE n = 5")
					require.Empty(k, k.rows())
				})
			})
		}
	}
}

func TestACorrectionThatIsListingFollowsASwapIfNoLaterImportHasCome(t *testing.T) {
	withHooks(t, func(k *ticking) {
		k.load("1,a,5", "")
		ended, _ := heldWrites["listing"](k)
		execute(k.T, k.Nodes[1].DB("d"), rebuilds["query"]...)
		require.NoError(k, <-ended)
		require.Equal(k, "1,early,5", k.rows())
	})
}

func TestAnEarlierDeleteGoesOnInATableThatWasOnlyUndropped(t *testing.T) {
	withHooks(t, func(k *ticking) {
		k.load("2,a,5", "")
		ended, release := pausedDelete(k)
		execute(k.T, k.Nodes[1].DB("d"), k.batch("1,late,5", ""), "DROP TABLE t", "UNDROP TABLE t")
		release()
		require.NoError(k, <-ended)
		require.Equal(k, "1,late,5", k.rows())
	})
}

func TestAnImportDoesNotOutliveATruncateThatWasSentSecondsLater(t *testing.T) {
	for _, name := range []string{"job", "replace_where", "joint"} {
		t.Run(name, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				execute(k.T, k.db, "CREATE TABLE fresh LIKE t")
				ended, release := k.heldImport(lateImports[name](k))
				time.Sleep(time.Second)
				execute(k.T, k.Nodes[1].DB("d"), "TRUNCATE t")
				release()
				require.ErrorContains(k, <-ended, "accepted before this import")
				require.Empty(k, k.rows())
			})
		})
	}
}
