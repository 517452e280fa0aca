package sources_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const freight = `CREATE TABLE t (id INT PRIMARY KEY, depot VARCHAR(30), charge DECIMAL(10,2), due DATE, paid BOOLEAN NOT NULL DEFAULT 0)`

func gzipped(t testing.TB, content string) string {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, err := w.Write([]byte(content))
	require.NoError(t, err)
	require.NoError(t, w.Close())
	return out.String()
}

func TestOneTableAsManyProgramsSaveIt(t *testing.T) {
	const clean = "id,depot,charge,due,paid\n1,\"Köln, Süd\",1250.50,2027-04-03,1\n2,,-0.25,2027-12-25,0\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(
		"id\tdepot\tcharge\tdue\tpaid\r\n1\tKöln, Süd\t1250.5\t2027-04-03\t1\r\n2\t\t-0.25\t2027-12-25\t0\r\n")
	require.NoError(t, err)
	for _, file := range []struct{ name, content, options, skipped string }{
		{"clean.csv", clean, "", "0"},
		{"members.csv.gz", gzipped(t, clean[:30]) + gzipped(t, clean[30:]), "", "0"},
		{"old-mac.csv", strings.ReplaceAll(clean, "\n", "\r"), "", "0"},
		{"unicode.txt", utf16, "format = 'tsv'", "0"},
		{"american.csv", "\uFEFFCharges for April,,,,\r\n,,,,\r\nID, Depot ,CHARGE,Due,Paid\r\n1,\"Köln, Süd\",\"1,250.50\",4/3/2027,TRUE\r\n\r\n2,,(0.25),12/25/2027,FALSE\r\n,,,,\r\n",
			"date_format = '%m/%d/%Y'", "4"},
		{"german.csv", "sep=;\r\nid;depot;charge;due;paid;\r\n1;K\xf6ln, S\xfcd;1.250,50;03.04.2027;1;\r\n2;;-0,25;25.12.2027;0;\r\n",
			"encoding = 'windows-1252', date_format = 'DD.MM.YYYY'", "1"},
		{"dump.txt", "x\n1|Köln, Süd|1250,5|3 Apr 2027|1\n2|-|-0,25|25 Dec 2027|0\n",
			"format = 'csv', header = false, skip_rows = 1, delimiter = '|', null = '-', decimal_separator = ','", "1"},
		{"events.jsonl", `{"id":1,"depot":"K\u00f6ln, Süd","charge":1250.5,"due":"2027-04-03","paid":true,"by":[1]}` + "\n\n" + `{"due":"2027-12-25","id":2,"charge":-25e-2}`,
			"ignore_unknown_columns, decimal_separator = ','", "1"},
	} {
		t.Run(file.name, func(t *testing.T) {
			t.Parallel()
			c := connect(t, shared.Get(t), freight)
			job := c.load(c.write(file.name, file.content), file.options)
			require.Equal(t, []string{"1|Köln, Süd|1250.50|2027-04-03|1", "2|<null>|-0.25|2027-12-25|0"}, c.lines("SELECT * FROM t ORDER BY id"))
			require.Equal(t, file.skipped, job["skipped_lines"])
		})
	}
}

func TestRefusalsNameThePlaceAndTheCause(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), freight)
	whole := gzipped(t, "id\n1\n2\n")
	for _, file := range []struct {
		name, content, options string
		mentions               []string
	}{
		{"date.csv", "id,due\n1,2027-01-01\n2,03/04/2027\n", "", []string{"line 3", "due", "03/04/2027", "date_format"}},
		{"number.csv", "id,charge\n1,\"1,250\"\n", "", []string{"line 2", "charge", "1,250", "decimal_separator"}},
		{"latin.csv", "id,depot\n1,K\xf6ln\n", "", []string{"line 2", "depot", "encoding"}},
		{"unknown.csv", "Report\nid,depot,colour\n", "", []string{"line 2", "colour", "ignore_unknown_columns"}},
		{"keyless.csv", "depot,charge\nx,1\n", "", []string{"line 1", "column id"}},
		{"headless.csv", "1,x,1,2027-01-01,1\n", "", []string{"line 1", "header = false"}},
		{"row-first.csv", "1,x\nid,depot\n2,y\n", "", []string{"line 1", "skip_rows"}},
		{"quote.csv", "id,depot\n1,x\n2,\"y\n3,z\n", "max_bad_rows = 10", []string{"line 3", "depot", "never closed"}},
		{"short.csv.gz", whole[:len(whole)-4], "max_bad_rows = 10", []string{"cut short"}},
		{"broken.jsonl", "{\"id\":1}\n{\"id\":2,\"depot\":x}\n", "", []string{"line 2", "depot", "invalid JSON"}},
		{"text.parquet", "id\n1\n", "max_bad_rows = 10", []string{"Parquet"}},
		{"sheet.xlsx", "PK", "", []string{"format option"}},
	} {
		c.refused(importOf(c.write(file.name, file.content), file.options), append(file.mentions, file.name)...)
	}
	c.refused(importOf(c.url("absent-*.csv"), ""), "no file matches")
	c.refused(importOf(c.url("date.csv"), "delimeter = ';'"), "delimeter")
	c.requireCount(0)
	c.load(c.write("good.csv", "id\n1\n"), "")
	c.requireCount(1)
}

func TestHugeFileWithLineBreaksInQuotes(t *testing.T) {
	t.Parallel()
	const rows = 150_000
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, note MEDIUMTEXT)")
	var content strings.Builder
	content.WriteString("id,note\n")
	lines, length := 1, 0
	for id := range rows {
		// Each note reads as rows, and the long ones mislead any guess that lands in them.
		copies := 1 + id%9
		if id%50_000 == 7 {
			copies = 250_000
		}
		fmt.Fprintf(&content, "%d,\"%s\"\n", id, strings.Repeat("-1,not a row\n", copies))
		lines, length = lines+copies+1, length+13*copies
	}
	c.refused(importOf(c.write("bad.csv", content.String()+"last,x\n"), ""), fmt.Sprintf("line %d", lines+1), "last")
	c.load(c.write("good.csv", content.String()), "")
	require.Equal(t, []string{fmt.Sprintf("%d|0|%d", rows, length)}, c.lines("SELECT COUNT(*), MIN(id), SUM(LENGTH(note)) FROM t"))
}

func TestParquetByRowGroup(t *testing.T) {
	t.Parallel()
	type row struct {
		ID   int64    `parquet:"id"`
		Note string   `parquet:"note"`
		Tags []string `parquet:"tags,list"`
	}
	rows := make([]row, 100_000)
	for i := range rows {
		rows[i] = row{int64(i), fmt.Sprintf("%040d", i), []string{"a", fmt.Sprint(i)}}
	}
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, note CHAR(40), tags JSON)")
	write := func(name string) string {
		var out bytes.Buffer
		require.NoError(t, parquet.Write(&out, rows, parquet.MaxRowsPerRowGroup(7000)))
		return c.write(name, out.String())
	}
	good := write("good.parquet")
	rows[90_000].Note += "too long"
	c.refused(importOf(write("bad.parquet"), ""), "bad.parquet", "row 90001", "note")
	c.load(good, "")
	c.requireCount(len(rows))
	require.Equal(t, []string{rows[77_777].Note + `|["a", "77777"]`}, c.lines("SELECT note, tags FROM t WHERE id = 77777"))
}

func TestFoldersFillColumns(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, day DATE, depot VARCHAR(9) DEFAULT 'none', PRIMARY KEY (day, id))")
	c.write("mixed/day=2027-01-05/depot=a%2Fb/part.csv", "id\n1\n")
	c.write("mixed/day=2027-01-06/depot=__HIVE_DEFAULT_PARTITION__/part.json", `{"id":1}`)
	c.write("mixed/day=2027-01-07/part.csv", "id\n1\n")
	c.load(c.url("mixed/**"), "")
	c.load(c.write("day=2027-01-08/000000_0", "1\x01hive\n"), "dialect = 'hive'")
	c.job("IMPORT INTO t (depot, id) FROM '%s' WITH dialect = 'hive'", c.write("day=2027-01-09/000000_0", "listed\x011\n"))
	c.job("IMPORT INTO t (day, id) FROM '%s'", c.write("day=2027-01-10/depot=unlisted/part.csv", "id\n1\n"))
	require.Equal(t, []string{"5|a/b", "6|<null>", "7|none", "8|hive", "9|listed", "10|none"}, c.lines("SELECT DAY(day), depot FROM t ORDER BY day"))
	c.refused(importOf(c.write("day=soon/part.csv", "id\n1\n"), ""), "day=soon/part.csv", "column day")
}

func TestFilesOutsideTheRootAreRefused(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	secret := filepath.Join(t.TempDir(), "secret.csv")
	require.NoError(t, os.WriteFile(secret, []byte(numbered(0, 1)), 0o600))
	dir := filepath.Dir(strings.TrimPrefix(c.write("a.txt", ""), "file://"))
	require.NoError(t, os.Symlink(secret, filepath.Join(dir, "link.csv")))
	for _, url := range []string{"file://" + secret, "file://" + dir + strings.Repeat("/..", 20) + secret, c.url("*.csv")} {
		c.refused(importOf(url, ""), "--file-root")
	}
	c.requireCount(0)
}
