package sources_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func deltaCommit(version int) string { return fmt.Sprintf("_delta_log/%020d.json", version) }

// deltaHead has the protocol and the metadata of a table with the column id, and one other.
func deltaHead(t *testing.T, name, kind, more string) string {
	schema, err := json.Marshal(fmt.Sprintf(`{"fields": [{"name": "id", "type": "long"}, {"name": %q, "type": %q}]}`, name, kind))
	require.NoError(t, err)
	return fmt.Sprintf(`{"protocol": {"minReaderVersion": 1}} {"metaData": {"format": {"provider": "parquet"}, "schemaString": %s%s}}`, schema, more)
}

func deltaAdd(name, more string) string {
	return fmt.Sprintf(`{"add": {"path": %q, "modificationTime": 1000%s}}`, name, more)
}

type pricedRow struct {
	ID    int64 `parquet:"id"`
	Price int64 `parquet:"price"`
}

func TestADeltaTablesColumnsAreFoundAsItsProtocolSays(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, price INT)")
	head := deltaHead(t, "price", "long", `, "configuration": {"delta.columnMapping.mode": "name"}`)
	table := files{"a.parquet": parquetOf(t, []pricedRow{{1, 5}}), deltaCommit(0): head + deltaAdd("a.parquet", "")}
	c.refused(importOf(c.place("other", with(table, "a.parquet", parquetOf(t, []lakeRow{{}}))), "format = 'delta'"), "none of the columns")
	c.load(c.place("lake", table), "format = 'delta'")
	require.Equal(t, []string{"1|5"}, c.lines("SELECT * FROM t"))
}

func TestABooleanPartitionIsSpeltForItsColumn(t *testing.T) {
	t.Parallel()
	table := files{
		"a.parquet": parquetOf(t, []pricedRow{{ID: 1}}), "b.parquet": parquetOf(t, []pricedRow{{ID: 2}}),
		deltaCommit(0): deltaHead(t, "paid", "boolean", `, "partitionColumns": ["paid"]`) +
			deltaAdd("a.parquet", `, "partitionValues": {"paid": "true"}`) + deltaAdd("b.parquet", `, "partitionValues": {"paid": "false"}`),
	}
	for kind, want := range map[string][]string{"ENUM('false', 'true')": {"true", "false"}, "ENUM('0', '1')": {"1", "0"}, "TEXT": {"1", "0"}} {
		c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, paid "+kind+")")
		c.load(c.place("lake", table), "format = 'delta'")
		require.Equal(t, want, c.lines("SELECT paid FROM t ORDER BY id"), kind)
	}
}

func TestDeltaFilesOfOneSecondAreInTheOrderOfTheirCommits(t *testing.T) {
	t.Parallel()
	const older, newer = "part-0-e4a00000-0000-0000-0000-000000000000.parquet", "part-0-19cd0000-0000-0000-0000-000000000000.parquet"
	const checkpoint, options = "_delta_log/00000000000000000001.checkpoint.00000000-0000-0000-0000-000000000000.json", "format = 'delta', on_duplicate = 'replace'"
	first := deltaHead(t, "price", "long", "") + deltaAdd(older, "")
	table := files{
		older: parquetOf(t, []pricedRow{{1, 100}}), newer: parquetOf(t, []pricedRow{{1, 200}}),
		deltaCommit(0): first, deltaCommit(1): deltaAdd(newer, ""),
	}
	checkpointed := with(table, checkpoint, first+deltaAdd(newer, ""))
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, price INT)")
	c.refused(importOf(c.place("expired", with(with(checkpointed, deltaCommit(0), ""), deltaCommit(1), "")), options), "have the same time")
	for name, table := range map[string]files{"plain": table, "checkpointed": checkpointed} {
		c.run("TRUNCATE t", importOf(c.place(name, table), options))
		require.Equal(t, []string{"200"}, c.lines("SELECT price FROM t"), name)
	}
}

// icebergOfFile is a table with the given fields and properties, and one file.
func icebergOfFile(t *testing.T, data, fields, properties string) files {
	const home = "s3://lake/t/"
	file := map[string]any{"file_path": home + "a.parquet", "file_format": "PARQUET", "partition": map[string]any{}, "file_size_in_bytes": len(data)}
	return files{
		"a.parquet": data,
		"metadata/m.avro": avroOf(t, `{"type": "record", "name": "e", "fields": [{"name": "status", "type": "int"},
			{"name": "data_file", "type": {"type": "record", "name": "f", "fields": [
				{"name": "file_path", "type": "string"}, {"name": "file_format", "type": "string"}, {"name": "file_size_in_bytes", "type": "long"},
				{"name": "partition", "type": {"type": "record", "name": "p", "fields": []}}]}}]}`, map[string]any{"status": 1, "data_file": file}),
		"metadata/list.avro": avroOf(t, `{"type": "record", "name": "m", "fields": [{"name": "manifest_path", "type": "string"}]}`,
			map[string]any{"manifest_path": home + "metadata/m.avro"}),
		"metadata/v1.metadata.json": fmt.Sprintf(`{"format-version": 2, "location": %q, "current-schema-id": 0, "current-snapshot-id": 5,
			"schemas": [{"fields": [%s]}], "properties": {%s}, "snapshots": [{"snapshot-id": 5, "manifest-list": "%[1]smetadata/list.avro"}]}`,
			home, fields, properties),
	}
}

func TestAnIcebergNameMappingIsExact(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (weight_lb INT, weight INT)")
	const fields = `{"id": 1, "name": "weight_lb", "type": "long"}, {"id": 2, "name": "weight", "type": "long"}`
	mapping := fmt.Sprintf(`"schema.name-mapping.default": %q`, `[{"field-id": 1, "names": ["Weight", "weight_lb"]}, {"field-id": 2, "names": ["weight"]}]`)
	c.load(c.place("lake", icebergOfFile(t, parquetOf(t, []struct{ Weight int64 }{{220}}), fields, mapping)), "format = 'iceberg'")
	require.Equal(t, []string{"220|" + null}, c.lines("SELECT * FROM t"))
}

func TestAnIcebergStructHasTheFieldsOfItsTable(t *testing.T) {
	t.Parallel()
	type parcel struct {
		Kg int64 `parquet:"kg,id(3)"`
	}
	data := parquetOf(t, []struct {
		Parcels []parcel `parquet:"parcels,list,id(1)"`
	}{{[]parcel{{7}}}})
	c := connect(t, shared.Get(t), "CREATE TABLE t (parcels JSON)")
	load := func(id int, name string) string {
		fields := fmt.Sprintf(`{"id": 1, "name": "parcels", "type": {"type": "list", "element-id": 2,
			"element": {"type": "struct", "fields": [{"id": %d, "name": %q, "type": "long"}]}}}`, id, name)
		return importOf(c.place(fmt.Sprint(name, id), icebergOfFile(t, data, fields, "")), "format = 'iceberg'")
	}
	for want, statement := range map[string]string{`[{"kg": 7}]`: load(3, "kg"), `[{"net_kg": 7}]`: load(3, "net_kg"), `[{"kg": null}]`: load(4, "kg")} {
		c.run("TRUNCATE t", statement)
		require.Equal(t, []string{want}, c.lines("SELECT * FROM t"))
	}
}

func TestDeltaFilesKeepTheirOrderOrAreRefused(t *testing.T) {
	t.Parallel()
	const checkpoint, options = "_delta_log/00000000000000000009.checkpoint.00000000-0000-0000-0000-000000000000.json", "format = 'delta', on_duplicate = 'replace'"
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, price INT)")
	head := deltaHead(t, "price", "long", "")
	data := files{"old": parquetOf(t, []pricedRow{{1, 100}}), "new": parquetOf(t, []pricedRow{{1, 200}}), "other": parquetOf(t, []pricedRow{{2, 300}})}
	c.refused(importOf(c.place("tie", with(data, checkpoint, head+deltaAdd("old", "")+deltaAdd("new", ""))), options), "have the same time")
	c.load(c.place("harmless", with(data, checkpoint, head+deltaAdd("old", "")+deltaAdd("other", ""))), options)
	for version, commit := range []string{head + deltaAdd("old", ""), deltaAdd("new", ""), `{"remove": {"path": "old"}}`, deltaAdd("old", "")} {
		data[deltaCommit(version)] = commit
	}
	c.load(c.place("restored", data), options)
	require.Equal(t, []string{"200", "300"}, c.lines("SELECT price FROM t ORDER BY id"))
}

func TestALakesColumnThatMatchesNothingNeedsAReason(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, cost INT)")
	data := parquetOf(t, []pricedRow{{1, 5}})
	delta := func(head, partition string) files {
		return files{"a.parquet": data, deltaCommit(0): deltaHead(t, "cost", "long", head) + deltaAdd("a.parquet", partition)}
	}
	iceberg := func(more, names string) files {
		return icebergOfFile(t, data, `{"id": 1, "name": "id", "type": "long"}, {"id": 2, "name": "cost", "type": "long"`+more+"}",
			fmt.Sprintf(`"schema.name-mapping.default": %q`, `[{"field-id": 1, "names": [`+names+`]}]`))
	}
	for i, k := range []struct {
		table           files
		format, refusal string
	}{
		{delta("", ""), "delta", "does not explain"},
		{delta(`, "partitionColumns": ["cost"]`, `, "partitionValues": {"col-7": "5"}`), "delta", "other columns"},
		{iceberg(`, "required": true`, `"id"`), "iceberg", "requires"},
		{iceberg("", `"id", "price"`), "iceberg", "for certain"},
	} {
		c.refused(importOf(c.place(fmt.Sprint(i), k.table), "format = '"+k.format+"'"), k.refusal)
	}
}

func TestALakesValuesHaveItsPresentTypes(t *testing.T) {
	t.Parallel()
	type parcel struct {
		Kg   int64  `parquet:"col-kg"`
		Seal []byte `parquet:"col-seal"`
	}
	data := parquetOf(t, []struct {
		Weight float32 `parquet:"col-weight"`
		Seen   int64   `parquet:"col-seen,timestamp(microsecond:local)"`
		Parcel *parcel `parquet:"col-parcel"`
	}{{0.1, 0, &parcel{7, []byte{0xff}}}, {0.5, 1e6, nil}})
	field := func(name, kind string) string {
		return fmt.Sprintf(`{"name": %q, "type": %s, "metadata": {"delta.columnMapping.physicalName": "col-%[1]s"}}`, name, kind)
	}
	structOf := func(fields ...string) string {
		return `{"type": "struct", "fields": [` + strings.Join(fields, ",") + "]}"
	}
	schema := structOf(field("weight", `"double"`), field("seen", `"timestamp"`), field("rate", `"double"`),
		field("parcel", structOf(field("kg", `"long"`), field("added", `"long"`))))
	log := fmt.Sprintf(`{"protocol": {"minReaderVersion": 2}} {"metaData": {"format": {"provider": "parquet"}, "schemaString": %q,
		"partitionColumns": ["rate"], "configuration": {"delta.columnMapping.mode": "name"}}}`, schema)
	c := connect(t, shared.Get(t), "CREATE TABLE t (weight DOUBLE, seen DATETIME, parcel JSON, rate TEXT, again TEXT)")
	c.db.SetMaxOpenConns(1)
	c.lines("SET time_zone = '+02:00'")
	url := c.place("lake", files{"a": data, deltaCommit(0): log + deltaAdd("a", `, "partitionValues": {"col-rate": "1.0E7"}`)})
	c.job("IMPORT INTO t SET again = CONCAT(@weight, @parcel) FROM '%s' WITH format = 'delta'", url)
	require.Equal(t, []string{
		`0.10000000149011612|1970-01-01 02:00:00|{"kg": 7, "added": null}|10000000|0.10000000149011612{"kg":7,"added":null}`,
		"0.5|1970-01-01 02:00:01|<null>|10000000|<null>",
	}, c.lines("SELECT * FROM t ORDER BY weight"))
}

func TestOnDuplicateDoesNotTakeRewrittenRowsForNewOnes(t *testing.T) {
	t.Parallel()
	const checkpoint = "_delta_log/00000000000000000009.checkpoint.00000000-0000-0000-0000-000000000000.json"
	const remove, overwrite = `{"remove": {"path": "old"}}`, `{"commitInfo": {"operation": "WRITE"}}`
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, price INT)")
	head := deltaHead(t, "price", "long", "")
	table := func(commits ...string) files {
		table := files{"merged": parquetOf(t, []pricedRow{{1, 200}, {1, 100}})}
		for name, price := range map[string]int64{"old": 100, "moved": 100, "again": 100, "new": 200, "newest": 300} {
			table[name] = parquetOf(t, []pricedRow{{1, price}})
		}
		for version, commit := range commits {
			table[deltaCommit(version)] = commit
		}
		return table
	}
	first, second, moved := head+deltaAdd("old", ""), deltaAdd("new", ""), remove+deltaAdd("moved", "")
	for name, k := range map[string]struct {
		table         files
		replace, skip string
	}{
		"moved":       {table(first, second, moved), "", ""},
		"merged":      {table(first, second, remove+`{"remove": {"path": "new"}}`+deltaAdd("merged", "")), "", ""},
		"expired":     {with(table(), checkpoint, head+second+`{"add": {"path": "moved", "modificationTime": 2000}}`), "", ""},
		"rearranged":  {table(first, second, overwrite+remove+deltaAdd("moved", `, "dataChange": false`)), "", ""},
		"corrected":   {table(first, second, moved, deltaAdd("newest", "")), "300", ""},
		"appended":    {table(first, moved, second), "200", "100"},
		"equal":       {table(first, deltaAdd("again", ""), moved), "100", "100"},
		"overwritten": {table(first, second, overwrite+moved), "100", "200"},
	} {
		url := c.place(name, k.table)
		for option, want := range map[string]string{"replace": k.replace, "skip": k.skip} {
			c.run("TRUNCATE t")
			if statement := importOf(url, "format = 'delta', on_duplicate = '"+option+"'"); want == "" {
				c.refused(statement, "may hold older rows")
				c.refused(statement+", dry_run", "may hold older rows")
			} else {
				c.run(statement)
				require.Equal(t, []string{want}, c.lines("SELECT price FROM t"), "%s under %s", name, option)
			}
		}
	}
}

func TestARewriteThatHasExpiredIsNotTakenForNew(t *testing.T) {
	t.Parallel()
	const checkpoint = "_delta_log/00000000000000000002.checkpoint.00000000-0000-0000-0000-000000000000.json"
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, price INT)")
	// Version 0 added the price 100, 1 added 200, and 2 moved the first. An empty version 0 and two appends leave the same log.
	table := files{
		"moved": parquetOf(t, []pricedRow{{1, 100}}), "new": parquetOf(t, []pricedRow{{1, 200}}), "newest": parquetOf(t, []pricedRow{{1, 300}}),
		checkpoint: deltaHead(t, "price", "long", "") + deltaAdd("new", "") + `{"add": {"path": "moved", "modificationTime": 2000}}`,
	}
	const options = "format = 'delta', on_duplicate = 'replace'"
	c.refused(importOf(c.place("lake", table), options), "its commit has expired")
	c.load(c.place("corrected", with(table, deltaCommit(3), deltaAdd("newest", ""))), options)
	require.Equal(t, []string{"300"}, c.lines("SELECT price FROM t"))
	c.load(c.place("distinct", with(table, "new", parquetOf(t, []pricedRow{{2, 200}}))), options)
	require.Equal(t, []string{"100", "200"}, c.lines("SELECT price FROM t ORDER BY id"))
}

func TestADeltaPartitionsTimestampIsInItsWritersZone(t *testing.T) {
	t.Parallel()
	const checkpoint = "_delta_log/00000000000000000001.checkpoint.00000000-0000-0000-0000-000000000000.json"
	const rust, spark = `{"commitInfo": {"engineInfo": "delta-rs:py-1.5.0"}}`, `{"commitInfo": {"engineInfo": "Apache-Spark/3.5.0 Delta-Lake/3.2.0"}}`
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, seen DATETIME)")
	c.db.SetMaxOpenConns(1)
	c.lines("SET time_zone = '+02:00'")
	type row struct {
		ID int64 `parquet:"id"`
	}
	head := func(kind string) string { return deltaHead(t, "seen", kind, `, "partitionColumns": ["seen"]`) }
	add := func(name string) string {
		return deltaAdd(name, `, "partitionValues": {"seen": "2027-01-05 10:00:00.000000"}`)
	}
	both := head("timestamp") + add("a") + add("b")
	for name, k := range map[string]struct {
		log   files
		hours []string
	}{
		"mixed":        {files{deltaCommit(0): head("timestamp") + add("a") + rust, deltaCommit(1): spark + add("b")}, []string{"12", "10"}},
		"checkpointed": {files{deltaCommit(0): head("timestamp") + add("a") + rust, deltaCommit(1): spark + add("b"), checkpoint: both}, []string{"12", "10"}},
		"expired":      {files{deltaCommit(1): rust + add("b"), checkpoint: both}, []string{"12", "12"}},
		"zoneless":     {files{deltaCommit(0): head("timestamp_ntz") + add("a") + rust}, []string{"10"}},
	} {
		k.log["a"], k.log["b"] = parquetOf(t, []row{{1}}), parquetOf(t, []row{{2}})
		c.run("TRUNCATE t", importOf(c.place(name, k.log), "format = 'delta'"))
		require.Equal(t, k.hours, c.lines("SELECT HOUR(seen) FROM t ORDER BY id"), name)
	}
	c.run("TRUNCATE t", "SET time_zone = DEFAULT")
	c.refused(importOf(c.url("mixed"), "format = 'delta'"), "SET time_zone")
	c.run("DROP TABLE t", "CREATE TABLE t (id INT, seen TEXT)", importOf(c.url("expired"), "format = 'delta'"))
	require.Equal(t, []string{"2027-01-05 10:00:00+00:00"}, c.lines("SELECT DISTINCT seen FROM t"))
}

func TestAnIcebergFileWithOnlySomeIDs(t *testing.T) {
	t.Parallel()
	data := parquetOf(t, []struct {
		ID    int64 `parquet:"id,id(1)"`
		Price int64 `parquet:"cost"`
	}{{1, 5}})
	const fields = `{"id": 1, "name": "id", "type": "long"}, {"id": 2, "name": "price", "type": "long"}`
	const mapping = `"schema.name-mapping.default": "[{\"field-id\": 2, \"names\": [\"cost\"]}]"`
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, price INT)")
	c.refused(importOf(c.place("unmapped", icebergOfFile(t, data, fields, "")), "format = 'iceberg'"), `"cost" with no id`)
	c.load(c.place("mapped", icebergOfFile(t, data, fields, mapping)), "format = 'iceberg'")
	require.Equal(t, []string{"1|5"}, c.lines("SELECT * FROM t"))
}
