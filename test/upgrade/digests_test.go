package upgrade

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// feeder sends imports to a cluster of one node, before and after its upgrade.
type feeder struct{ *rolling }

func startFeeder(t *testing.T, release string) feeder {
	return feeder{&rolling{Cluster: testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Binary: testcluster.Release(t, release)}), t: t}}
}

// run returns the last job's row.
func (f feeder) run(statements ...string) (job map[string]string) {
	f.t.Helper()
	for _, statement := range statements {
		if records := query(f.t, f.DB(1), statement).Records(""); len(records) > 0 {
			job = records[0]
		}
	}
	return job
}

func (f feeder) isRefused(statement, mention string) {
	f.t.Helper()
	_, err := f.DB(1).Exec(statement)
	assert.ErrorContains(f.t, err, mention, statement)
}

func idsFrom(first, end int) []byte {
	content := "id,note\n"
	for id := first; id < end; id++ {
		content += fmt.Sprintf("%d,parcel\n", id)
	}
	return []byte(content)
}

// from writes a file, and returns the clause that names it.
func (f feeder) from(name string, first, end int) string {
	return " FROM '" + f.WriteFile(name, idsFrom(first, end)) + "'"
}

// pack replaces such a file with a compressed one.
func (f feeder) pack(name string, first, end int) {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, err := packer.Write(idsFrom(first, end))
	require.NoError(f.t, err)
	require.NoError(f.t, packer.Close())
	f.WriteFile(name+".gz", packed.Bytes())
	f.remove(name)
}

func (f feeder) remove(name string) {
	require.NoError(f.t, os.Remove(strings.TrimPrefix(f.URL(name), "file://")))
}

func (f feeder) upgrade() { f.upgradeTo(testcluster.Binary(f.t)) }

func (f feeder) upgradeTo(binary string) {
	f.Stop(names(f.Cluster)...)
	for _, name := range names(f.Cluster) {
		f.Member(name).Binary = binary
	}
	f.Restart(names(f.Cluster)...)
	out, err := f.cli("status", "--wait", "1m")
	require.NoError(f.t, err, out)
	f.says("no upgrade is under way", "upgrade", "finish")
}

const (
	generatesKeys = " (k INT AUTO_INCREMENT PRIMARY KEY, id INT, note TEXT, hub INT)"
	givesKeys     = " (id INT PRIMARY KEY, note TEXT, hub INT)"
)

func TestTheDigestsOfTheFirstLedgerKeepCounting(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, "6e1913a7")
	f.run("CREATE TABLE assigned"+generatesKeys, "CREATE TABLE pruned"+generatesKeys, "CREATE TABLE padded"+generatesKeys, "CREATE TABLE listed"+givesKeys)
	const upsert = " WITH on_duplicate = 'replace', skip_loaded"
	filtered := "IMPORT INTO pruned" + f.from("arrived=1/a.csv", 0, 9) + " WHERE @arrived > 0 WITH skip_loaded, label = 'n'"
	f.run("IMPORT INTO assigned SET hub = 1"+f.from("a.csv", 0, 9), filtered, "IMPORT INTO padded"+f.from("hub=07/a.csv", 0, 2),
		"IMPORT INTO listed (note, id)"+f.from("all.csv", 0, 9)+upsert)
	f.upgrade()

	f.isRefused("IMPORT INTO assigned SET hub = 1"+f.from("b.csv", 0, 12), "grown or changed")
	assert.Equal(t, "1", f.run(filtered)["attached"])
	assert.Equal(t, "1", f.run(strings.TrimSuffix(filtered, ", label = 'n'"))["skipped_files"])
	f.isRefused("IMPORT INTO pruned"+f.from("arrived=1/b.csv", 0, 12)+" WHERE @arrived > 0", "grown or changed")
	f.isRefused("IMPORT INTO pruned"+f.from("arrived=2/a.csv", 0, 9)+" WHERE @arrived > 0", "already loaded")
	f.isRefused("IMPORT INTO padded"+f.from("hub=07/b.csv", 0, 2), "already loaded")
	for night := range 18 { // more than a name has marks. The first row keeps its first load.
		f.run("IMPORT INTO listed (note, id)" + f.from("all.csv", 1, 10+night) + upsert)
	}
}

func TestOnlyProofEndsTheDoubtOfAnOldFile(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, beforeOrigins)
	for _, table := range []string{"relative", "listed", "met", "expired", "restored"} {
		f.run("CREATE TABLE " + table + generatesKeys)
		f.from(table+"/1.csv", 0, 9)
	}
	standing := func(table string) string {
		return "IMPORT INTO " + table + " FROM '" + f.URL(table+"/*") + "' WITH skip_loaded"
	}
	relative := "IMPORT INTO relative FROM 'file://relative/*.csv' WITH skip_loaded"
	listed := "IMPORT INTO listed FROM '" + f.WriteFile("manifest.csv", []byte(f.URL("listed/1.csv"))) + "' WITH manifest, skip_loaded"
	f.from("moved/1.csv", 0, 9)
	f.run(relative, listed, standing("met"), standing("expired"), standing("restored"),
		"CREATE TABLE moved"+givesKeys, standing("moved"), "UPDATE moved SET id = id + 100")
	removal := f.run("IMPORT INTO restored" + f.from("none.csv", 0, 0) + " WITH replace_where = 'id < 5'")["job_id"]
	f.run("INSERT INTO restored (id) VALUES (1)")
	f.upgrade()

	f.from("relative/1.csv", 0, 12)
	f.from("listed/1.csv", 0, 12)
	f.pack("moved/1.csv", 0, 9)
	for _, statement := range []string{relative, listed, standing("moved")} {
		f.isRefused(statement, "reused_names")
	}
	f.isRefused("UNDO IMPORT JOB "+removal, "WITH reload")

	f.remove("expired/1.csv")
	f.from("expired/2.csv", 10, 19)
	f.run("DELETE FROM expired", standing("expired"))

	place := "'" + f.URL("backups") + "'"
	f.run(standing("met"), "BACKUP TABLE met TO "+place, "DROP TABLE met", "RESTORE TABLE test.met FROM "+place)
	f.pack("met/1.csv", 0, 9)
	assert.Equal(t, "1", f.run(standing("met"))["skipped_files"])
}
