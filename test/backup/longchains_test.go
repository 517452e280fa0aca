package backup_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// Each migration is made and, at its next turn, taken back. Rows that it would refuse come and go before it.
var migrations = [][2]string{
	{"ADD grams SMALLINT AS (kg * 1000)", "DROP grams"},
	{"ADD INDEX huge ((kg * 100000000000000000))", "DROP INDEX huge"},
	{"ADD CONSTRAINT light CHECK (kg < 30)", "DROP CHECK light"},
	{"MODIFY note VARCHAR(9) NOT NULL", "MODIFY note VARCHAR(9)"},
	{"ADD UNIQUE one (note)", "DROP INDEX one"},
	{"ADD hub CHAR(3) DEFAULT 'osl'", "DROP hub"},
	{"RENAME COLUMN lane TO route", "RENAME COLUMN route TO lane"},
}

// Beside the model's tables is one that is never rewritten, so that its chain grows longer than one pass of a merge.
func TestLongChainsOfAClusterOutlastMigrationsAndLostFiles(t *testing.T) {
	t.Parallel()
	store, env := flakyStore(t, rand.New(rand.NewPCG(*seed, 52)))
	c := connect(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Hooks: true, Shards: 2, Env: env}))
	other := connect(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 3, Env: env}))
	m := newModel(c, rand.New(rand.NewPCG(*seed, 51)))
	c.do("CREATE DATABASE aged", "CREATE TABLE aged.t (id INT PRIMARY KEY, kg INT, note VARCHAR(9), lane INT)")
	aged, made := c.in(1, "aged"), make([]bool, len(migrations))
	const backUp = "BACKUP CLUSTER TO 's3://backups/b'"
	for round := range *rounds {
		for step := range 6 {
			// This fails if the table has a constraint against it already.
			_, _ = aged.db.Exec("INSERT INTO t (id, kg, note) VALUES (-1, 1000, " + oneOf(m.random, []string{"NULL", "'x'"}) + ")")
			c.do(backUp)
			i := m.random.IntN(len(migrations))
			change := migrations[i][0]
			if made[i] = !made[i]; !made[i] {
				change = migrations[i][1]
			}
			aged.do("DELETE FROM t WHERE id < 0", "ALTER TABLE t "+change,
				fmt.Sprintf("INSERT INTO t (id, kg, note) VALUES (%d, 1, '%[1]d')", 6*round+step))
			m.step()
			c.do(backUp)
		}
		other.do("DROP DATABASE IF EXISTS aged", "DROP DATABASE IF EXISTS "+c.database, "RESTORE CLUSTER FROM 's3://backups/b'")
		other.in(1, c.database).requireHolds(m.tables)
		require.Equal(t, aged.contents(), other.in(1, "aged").contents())
		if round%2 == 1 {
			files, err := filepath.Glob(filepath.Join(store.Dir, "backups/b/data/*/*"))
			require.NoError(t, err)
			require.NoError(t, os.Remove(oneOf(m.random, files)))
		}
	}
}
