//go:build linux

package memory

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"bulkhead/test/margin"
	"bulkhead/test/testcluster"
)

// tenfold runs work on a new node at a size that fills its share of the memory, and then at ten times that size.
// The second run is refused, or its peak is the first's but for some garbage.
func tenfold(t *testing.T, size int, prepare func(*workload), work func(w *workload, size int) (refused bool)) {
	const mebibytes, garbage = 256, 64
	// At the collector's usual pace any long run reaches the limit with garbage alone. Four files keep every worker busy.
	w := startWith(t, mebibytes, 1, 2, "GOGC=20", "GOMAXPROCS=3")
	prepare(w)
	work(w, size)
	first := w.peak()
	refused := work(w, 10*size)
	t.Logf("peak MiB: %.0f, then %.0f; refused: %t", first, w.peak(), refused)
	w.requirePeakBelow(mebibytes)
	if !refused {
		margin.Below(t, w.peak(), first+garbage, "MiB")
	}
}

func TestTenTimesTheRowsGiveAnAggregateTheSamePeak(t *testing.T) {
	for _, aggregate := range []string{"MAX(%s)", "COUNT(DISTINCT %s)", "JSON_ARRAYAGG(%s)", "JSON_OBJECTAGG(id, %s)", "GROUP_CONCAT(%s)", "GROUP_CONCAT(id ORDER BY %s)"} {
		for shape, most := range map[string]int{"a group for each row": 30_000, "two groups": 2} {
			t.Run(aggregate+" in "+shape, func(t *testing.T) {
				tenfold(t, 3000, func(w *workload) { w.fillNumbers(30_000) }, func(w *workload, rows int) bool {
					var groups int
					query := "SELECT COUNT(a) FROM (SELECT " + aggregate + " a FROM t WHERE id < %d GROUP BY id MOD %d) g"
					err := w.dbs[0].QueryRowContext(w.ctx, fmt.Sprintf(query, "CONCAT(id, SPACE(30000))", rows, most)).Scan(&groups)
					if code := testcluster.ErrorCode(err); code == 1038 || code == 1301 { // the latter for JSON past max_allowed_packet
						return true
					}
					require.NoError(w, err)
					require.Equal(w, min(rows, most), groups)
					return false
				})
			})
		}
	}
}

// parquetOf is a file whose columns c0, c1 and so on all hold one value, in every row.
func parquetOf(t *testing.T, rows, columns int, kind parquet.Node, value any) []byte {
	fields, row := parquet.Group{}, map[string]any{}
	for _, name := range numbered(columns, "c%d") {
		fields[name], row[name] = kind, value
	}
	var file bytes.Buffer
	require.NoError(t, parquet.Write(&file, slices.Repeat([]map[string]any{row}, rows),
		parquet.NewSchema("wide", fields), parquet.Compression(&parquet.Zstd), parquet.PageBufferSize(4<<20)))
	return file.Bytes()
}

func TestTenTimesTheParquetGivesTheSamePeak(t *testing.T) {
	padded := fmt.Sprintf("%-1000s", "x") // the spaces are cut off, so little is stored
	plain := parquet.Encoded(parquet.String(), &parquet.Plain)
	create := func(w *workload) { w.do("CREATE TABLE wide (" + listOf(12, "c%d CHAR(4)") + ")") }
	load := func(w *workload, files, rows int) bool {
		file, before := parquetOf(t, rows, 12, plain, padded), w.number("SELECT COUNT(*) FROM wide")
		for part := range files {
			w.WriteFile(fmt.Sprintf("%d-%d/%d.parquet", files, rows, part), file)
		}
		w.do("IMPORT INTO wide FROM '" + w.URL(fmt.Sprintf("%d-%d/*.parquet", files, rows)) + "' WITH reload")
		require.Equal(w, before+files*rows, w.number("SELECT COUNT(*) FROM wide"))
		return false
	}
	t.Run("files", func(t *testing.T) {
		tenfold(t, 4, create, func(w *workload, files int) bool { return load(w, files, 4000) })
	})
	t.Run("rows", func(t *testing.T) {
		tenfold(t, 8000, create, func(w *workload, rows int) bool { return load(w, 1, rows) })
	})
	t.Run("lists in a row", func(t *testing.T) {
		list := slices.Repeat([]string{strings.Repeat("x", 1000)}, 2200) // three make the longest row that the node takes
		tenfold(t, 3, func(*workload) {}, func(w *workload, columns int) bool {
			table := fmt.Sprint("lists", columns)
			w.do("CREATE TABLE " + table + " (" + listOf(columns, "c%d LONGTEXT") + ")")
			url := w.WriteFile(table+".parquet", parquetOf(t, 1, columns, parquet.Repeated(parquet.Encoded(parquet.String(), &parquet.RLEDictionary)), list))
			_, err := w.dbs[0].ExecContext(w.ctx, "IMPORT INTO "+table+" FROM '"+url+"'")
			if err != nil {
				require.ErrorContains(w, err, "the row takes more than 16 MiB")
			}
			return err != nil
		})
	})
}
