package format

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
)

type counter struct{ rows int }

func (c *counter) Rows(batch *Batch) error { c.rows += len(batch.Lines); return nil }

func (c *counter) BadRow(_ int, line int64, _, cause string) error {
	return fmt.Errorf("line %d: %s", line, cause)
}

type shipment struct {
	ID          int64     `parquet:"id" json:"id"`
	Tracking    string    `parquet:"tracking" json:"tracking"`
	Invoice     string    `parquet:"invoice" json:"invoice"`
	Customer    int32     `parquet:"customer" json:"customer"`
	Origin      string    `parquet:"origin,dict" json:"origin"`
	Destination string    `parquet:"destination,dict" json:"destination"`
	Status      string    `parquet:"status,dict" json:"status"`
	Weight      int32     `parquet:"weight,decimal(3:9)" json:"weight"`
	Charge      int64     `parquet:"charge,decimal(2:12)" json:"charge"`
	Shipped     time.Time `parquet:"shipped,timestamp(millisecond)" json:"shipped"`
	Note        string    `parquet:"note,optional" json:"note"`
}

const shipmentColumns = "id tracking invoice customer origin destination status weight charge shipped note"

// shipmentFiles writes the same rows, of about 125 bytes as CSV, in each format.
func shipmentFiles(t testing.TB, count int) map[string]string {
	random := rand.New(rand.NewPCG(1, 1))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	var plain, quoted, lines strings.Builder
	header := strings.ReplaceAll(shipmentColumns, " ", ",") + "\n"
	rows := make([]shipment, count)
	for i := range rows {
		s := shipment{
			1e10 + random.Int64N(1e8), fmt.Sprint("1ZX94A", 1e15+random.Int64N(1e15)), fmt.Sprint("INV-", random.Int64N(1e15)), random.Int32N(2e6),
			pick("GBFXT", "AEJEA"), pick("USATL", "JPTYO"), pick("DELIVERED", "IN_TRANSIT", "HELD"), random.Int32N(2e4), random.Int64N(2e4),
			time.Unix(17e8+random.Int64N(1e6), 0).UTC(), "",
		}
		if random.IntN(10) == 0 {
			s.Note = pick("leave at the door", "fragile, keep dry", "Zürich depot")
		}
		rows[i] = s
		fields := []string{
			fmt.Sprint(s.ID), s.Tracking, s.Invoice, fmt.Sprint(s.Customer), s.Origin, s.Destination, s.Status,
			fmt.Sprintf("%.3f", float64(s.Weight)/1000), fmt.Sprintf("%.2f", float64(s.Charge)/100), s.Shipped.Format(time.DateTime), s.Note,
		}
		require.NoError(t, csv.NewWriter(&plain).WriteAll([][]string{fields}))
		quoted.WriteString(`"` + strings.Join(fields, `","`) + "\"\r\n")
		require.NoError(t, json.NewEncoder(&lines).Encode(s))
	}
	return map[string]string{
		"plain.csv": header + plain.String(), "quoted.csv": header + quoted.String(), "plain.jsonl": lines.String(),
		"plain.csv.gz": gzipped(header + plain.String()), "plain.csv.zst": zstandard(header + plain.String()),
		"snappy.parquet": parquetFile(t, rows, parquet.Compression(&parquet.Snappy)),
	}
}

func TestRowsAreReadWithoutAllocating(t *testing.T) {
	const rows = 20_000
	for name, content := range shipmentFiles(t, rows) {
		reader, pieces := input{name: name, content: content, columns: shipmentColumns}.open(t, t.TempDir())
		allocations := testing.AllocsPerRun(1, func() {
			var c counter
			_, err := reader.Read(t.Context(), pieces, &c)
			require.NoError(t, err)
			require.Equal(t, rows, c.rows)
		})
		require.Less(t, allocations, rows/10.0, name)
	}
}

func BenchmarkRead(b *testing.B) {
	const rows = 100_000
	files := shipmentFiles(b, rows)
	perRow := func(b *testing.B) { b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row") }
	for name, content := range files {
		for table, samples := range map[string]bool{"keyed": false, "keyless": true} {
			b.Run(name+"/"+table, func(b *testing.B) {
				reader, pieces := input{name: name, content: content, columns: shipmentColumns}.open(b, b.TempDir())
				reader.columns.SamplesAllRows, reader.columns.KeyFields = samples, []int{0}
				for b.Loop() {
					_, err := reader.Read(b.Context(), pieces, &counter{})
					require.NoError(b, err)
				}
				perRow(b)
			})
		}
	}
	plain := []byte(files["plain.csv"])
	b.Run("standard library", func(b *testing.B) {
		for b.Loop() {
			reader := csv.NewReader(bytes.NewReader(plain))
			reader.ReuseRecord = true
			for range rows {
				if _, err := reader.Read(); err != nil {
					b.Fatal(err)
				}
			}
		}
		perRow(b)
	})
}

// BenchmarkTinyFile shows what a file costs before its first row.
func BenchmarkTinyFile(b *testing.B) {
	reader, pieces := input{name: "in.csv", content: shipmentFiles(b, 1)["plain.csv"], columns: shipmentColumns}.open(b, b.TempDir())
	for b.Loop() {
		_, err := reader.Read(b.Context(), pieces, &counter{})
		require.NoError(b, err)
	}
}
