package workload

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"bulkhead/test/faults/history"
)

const (
	filesPerNight = 24
	idsPerNight   = 1_000_000_000
	smallRows     = 500
	editedRows    = 4 * history.KeptRows
)

// row makes a night's i-th row. Its keys are unique, and in no order.
func (r *Round) row(night, i int) []string {
	id := night*idsPerNight + i
	if night >= history.FirstSmallNight {
		id = history.FirstSmallNight*idsPerNight + i*r.SmallNights + night
	}
	random := rand.New(rand.NewPCG(r.Seed, uint64(id)))
	const letters = "abcdefghijklmnopqrstuvwxyz ,\"\n"
	note := []byte{'n'}
	for range r.NoteSize {
		note = append(note, letters[random.IntN(len(letters))])
	}
	return []string{
		strconv.Itoa(id), strconv.Itoa(night),
		fmt.Sprintf("%08x-%d", random.Uint32(), id), fmt.Sprintf("%08x-%d", random.Uint32(), id),
		strconv.Itoa(random.IntN(1000)), string(note),
	}
}

// newRow makes a row whose keys no other has.
func (r *Round) newRow() []string {
	return r.row(history.InsertedNight, registers+int(r.serial.Add(1)))
}

func (r *Round) writeNight(ctx context.Context, night int) (pattern string, err error) {
	rows, files := smallRows, filesPerNight
	switch night {
	case BaseNight, RacedNight:
		rows, files = r.Rows, cmp.Or(r.Files, files)
	case history.EditedNight:
		rows = editedRows
	}
	records := make([][]string, rows)
	for i := range records {
		records[i] = r.row(night, i)
	}
	if night == doomedNight {
		records[rows-1][history.Code] = r.row(BaseNight, int(r.Seed%uint64(r.Rows)))[history.Code]
	}
	if night == history.SecondTwin {
		records[0][history.Code] = r.row(history.FirstTwin, int(r.Seed%smallRows))[history.Code]
	}
	pattern, err = r.writeFiles(ctx, fmt.Sprint("night-", night), records, files)
	if err != nil || night != RacedNight || !r.Transformed {
		return pattern, err
	}
	// The checker takes the night's rows from the plain files.
	return r.writeFiles(ctx, "untransformed", untransformed(records), files)
}

// transformingImport undoes untransformed.
const transformingImport = `IMPORT INTO $db.parcels SET id = -id, night = %[2]d, code = LOWER(@code)
	FROM '%[1]s' WHERE @night <> 'TEST' WITH label = 'night-%[2]d'`

// untransformed respells rows, and repeats every third as a test row.
func untransformed(rows [][]string) (records [][]string) {
	for i, row := range rows {
		row[0], row[1], row[history.Code] = "-"+row[0], "REAL", strings.ToUpper(row[history.Code])
		records = append(records, row)
		if i%3 == 0 {
			records = append(records, slices.Replace(slices.Clone(row), 1, 2, "TEST"))
		}
	}
	return records
}

// writeFiles spreads rows over files whose names keep their order, and returns the pattern that the nodes find them by.
func (r *Round) writeFiles(ctx context.Context, folder string, rows [][]string, files int) (pattern string, err error) {
	dir := filepath.Join(r.Dir, folder)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	for file := range files {
		var text bytes.Buffer
		records := append([][]string{history.Columns}, rows[file*len(rows)/files:(file+1)*len(rows)/files]...)
		if err := csv.NewWriter(&text).WriteAll(records); err != nil {
			return "", err
		}
		if err := os.WriteFile(filepath.Join(dir, fmt.Sprintf("part-%04d.csv", file)), text.Bytes(), 0o644); err != nil {
			return "", err
		}
	}
	url, err := r.Publish(ctx, dir)
	return url + "/*.csv", err
}

// InPlace is Config.Publish for nodes whose file root holds the folder.
func InPlace(_ context.Context, dir string) (string, error) { return "file://" + dir, nil }
