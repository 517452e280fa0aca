package fence

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// Only a hook makes such a table today. Every table will be one once a cluster can gain shards.
func TestATableOnSomeOfTheShards(t *testing.T) {
	f := start(t, testcluster.Options{Shards: 6}, 3000)
	half := f.Hook("half-the-shards")
	f.exec("TRUNCATE t")
	f.exec("CREATE TABLE keyless (id BIGINT, code TEXT, ref TEXT, zone INT)")
	f.exec("CREATE TABLE narrow LIKE t")
	half.Release()
	f.exec("CREATE TABLE wide LIKE t")

	night := " FROM '" + f.write(3, f.WriteFile) + "'"
	job, err := f.job("IMPORT INTO t" + night)
	require.NoError(t, err)
	require.Equal(t, "9", job["output_files"], "three indexes on three shards")
	f.exec("IMPORT INTO t" + night + " WITH on_duplicate = 'replace', reload")
	f.exec(addIndex)
	f.exec("INSERT INTO t VALUES (-1, 'code', 'ref', 3)")
	f.exec("DELETE FROM t WHERE zone = 7")
	f.rows = append(slices.DeleteFunc(f.rows, func(r row) bool { return r.zone == 7 }), row{-1, "code", "ref", 3})
	f.requireLoaded()
	f.requireSorted("by_ref", "ref", byRef)

	job, err = f.job("IMPORT INTO wide FROM TABLE t")
	require.NoError(t, err)
	require.Equal(t, "18", job["output_files"])
	f.exec("IMPORT INTO narrow FROM TABLE wide")
	f.exec("DROP TABLE t")
	f.exec("RENAME TABLE narrow TO t")
	f.requireLoaded()

	f.exec("IMPORT INTO keyless" + night)
	_, err = f.job("IMPORT INTO keyless" + night)
	require.ErrorContains(t, err, "reload")
}
