package sources_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestTheLabelOfACopyDoesNotVouchForAnotherPartOfItsInput(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"", " WHERE id >= 0"} {
		for _, empty := range []string{"TRUNCATE staging", "DELETE FROM staging"} {
			for _, from := range []string{"a file", "a table"} {
				t.Run(from+where+" after "+empty, func(t *testing.T) {
					c := connect(t, shared.Get(t), notes, keyedStaging, "CREATE TABLE source LIKE t")
					url, labelled := c.write("a.csv", numbered(0, 4)), fromStaging+where+" WITH label = 'n'"
					stage := intoStaging(url)
					if from == "a table" {
						c.run("IMPORT INTO source FROM '" + url + "'")
						stage = "IMPORT INTO staging FROM TABLE source"
					}
					for _, attached := range []string{"0", "1"} {
						c.run(empty, stage+" WHERE id < 2")
						require.Equal(t, attached, c.job("%s", labelled)["attached"])
					}
					c.run(empty, stage+" WHERE id >= 2")
					c.refused(labelled, "other rows since", "another label")
				})
			}
		}
	}
}

func TestTheLabelOfACopyDoesNotVouchForANightOfWhichAnotherTookAPart(t *testing.T) {
	t.Parallel()
	const labelled = fromStaging + " WHERE id >= 0 WITH label = 'n'"
	c := connect(t, shared.Get(t), notes, keyedStaging)
	earlier, later := intoStaging(c.write("a.csv", numbered(0, 2))), intoStaging(c.write("c.csv", numbered(4, 6)))
	c.run(earlier, fromStaging+" WHERE id = 0", "TRUNCATE staging", intoStaging(c.write("b.csv", numbered(2, 4))), labelled)
	c.run("TRUNCATE staging", later, fromStaging+" WHERE id = 4")
	c.refused(labelled, "other rows since")
	c.run("TRUNCATE staging", earlier)
	c.refused(labelled, "other rows since")
}

func TestTheLabelOfACopyDoesNotVouchForANightThatItsSourceHadDeleted(t *testing.T) {
	t.Parallel()
	const labelled = fromStaging + " WITH label = 'n'"
	c := connect(t, shared.Get(t), notes, keyedStaging)
	dropped, kept := intoStaging(c.write("a.csv", numbered(0, 2))), intoStaging(c.write("b.csv", numbered(2, 4)))
	for range 2 {
		c.run("TRUNCATE staging", dropped, kept, "DELETE FROM staging WHERE id < 2", labelled, labelled)
	}
	c.run(dropped)
	c.refused(labelled, "other rows since")
}

func TestTheLabelsOfACopyInSlicesAllAttach(t *testing.T) {
	t.Parallel()
	const slices = 12 // more than a record lists
	c := connect(t, shared.Get(t), notes, keyedStaging)
	stage, place := intoStaging(c.write("a.csv", numbered(0, slices))), "'"+c.url("backup")+"'"
	for _, steps := range [][]string{
		{stage}, nil, {"TRUNCATE staging", stage}, {"BACKUP TABLE t TO " + place, "DROP TABLE t", "RESTORE TABLE " + c.name + ".t FROM " + place},
	} {
		c.run(steps...)
		for id := range slices {
			c.run(fmt.Sprintf(fromStaging+" WHERE id = %[1]d WITH label = '%[1]d'", id))
		}
	}
	c.requireCount(slices)
}

func TestARestoredLabelDoesNotVouchForANightOfWhichAnotherCopyTookAPart(t *testing.T) {
	t.Parallel()
	const labelled = fromStaging + " WHERE id >= 0 WITH label = 'n'"
	c := connect(t, shared.Get(t), notes, keyedStaging)
	place := "'" + c.url("backup") + "'"
	c.run(intoStaging(c.write("a.csv", numbered(0, 2))), labelled, intoStaging(c.write("b.csv", numbered(2, 4))), fromStaging+" WHERE id = 2")
	c.run("BACKUP TABLE t TO "+place, "DROP TABLE t", "RESTORE TABLE "+c.name+".t FROM "+place)
	c.refused(labelled, "other rows since")
}

func TestARerunThroughTwoStagingTablesKeepsItsLabel(t *testing.T) {
	t.Parallel()
	const labelled, part = fromStaging + " WITH label = 'n'", "IMPORT INTO staging FROM TABLE raw WHERE id % 2 = "
	c := connect(t, shared.Get(t), notes, keyedStaging, "CREATE TABLE raw LIKE t")
	stage := func(url, remainder string) {
		c.run("TRUNCATE raw", "TRUNCATE staging", "IMPORT INTO raw FROM '"+url+"'", part+remainder)
	}
	first, second := c.write("a.csv", numbered(0, 4)), c.write("b.csv", numbered(4, 8))
	for _, attached := range []string{"0", "1"} {
		stage(first, "0")
		require.Equal(t, attached, c.job(labelled)["attached"])
	}
	stage(second, "0")
	c.refused(labelled, "other rows since")
	stage(second, "1")
	c.run(fromStaging)
	stage(first, "1")
	c.refused(labelled, "other rows since")
}

func TestTheLabelOfACopyDoesNotVouchForAFirstStageThatStatementsRefilled(t *testing.T) {
	t.Parallel()
	const labelled, part = fromStaging + " WITH label = 'n'", "IMPORT INTO staging FROM TABLE raw WHERE id > 0"
	c := connect(t, shared.Get(t), notes, keyedStaging, "CREATE TABLE raw LIKE t")
	c.run("INSERT INTO raw (id) VALUES (1)", part, labelled, "TRUNCATE raw", "INSERT INTO raw (id) VALUES (2)", "TRUNCATE staging", part)
	c.refused(labelled, "other rows since")
}

func TestTheLabelsOfSlicesAttachIfTheirSourceIsFromAnotherCluster(t *testing.T) {
	const slices = 12 // more than a record lists
	old := connect(t, shared.Get(t), keyedStaging)
	stage := intoStaging(old.write("a.csv", numbered(0, slices)))
	for range 2 * slices { // its job must have a higher id than any slice's
		old.run(stage + " WITH dry_run")
	}
	old.run(stage, "BACKUP TABLE staging TO '"+old.url("backup")+"'")
	c := connect(t, testcluster.Start(t, testcluster.Options{Nodes: 1}), notes)
	require.NoError(t, os.CopyFS(c.path("backup"), os.DirFS(old.path("backup"))))
	c.run("RESTORE TABLE " + old.name + ".staging AS " + c.name + ".staging FROM '" + c.url("backup") + "'")
	for id := range 2 * slices {
		c.run(fmt.Sprintf(fromStaging+" WHERE id = %[1]d WITH label = '%[1]d'", id%slices))
	}
	c.requireCount(slices)
}

func TestTheLabelOfACopyDoesNotVouchForOlderRowsThatWereStagedLater(t *testing.T) {
	t.Parallel()
	const labelled, part = fromStaging + " WITH label = 'n'", "IMPORT INTO staging FROM TABLE raw WHERE id = "
	c := connect(t, shared.Get(t), notes, keyedStaging, "CREATE TABLE raw LIKE t", "INSERT INTO raw (id) VALUES (1)", "INSERT INTO raw (id) VALUES (2)")
	c.run(part+"1", labelled, "TRUNCATE staging", part+"1", labelled, "TRUNCATE staging", part+"2")
	c.refused(labelled, "other rows since")
}
