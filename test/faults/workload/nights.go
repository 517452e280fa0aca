package workload

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"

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

func (r *Round) writeNight(night int) (dir string, err error) {
	dir = filepath.Join(r.Dir, fmt.Sprint("night-", night))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	rows := smallRows
	switch night {
	case BaseNight, RacedNight:
		rows = r.Rows
	case history.EditedNight:
		rows = editedRows
	}
	for file := range filesPerNight {
		records := [][]string{history.Columns}
		for i := file * rows / filesPerNight; i < (file+1)*rows/filesPerNight; i++ {
			row := r.row(night, i)
			if night == doomedNight && i == rows-1 {
				row[history.Code] = r.row(BaseNight, int(r.Seed%uint64(r.Rows)))[history.Code]
			}
			records = append(records, row)
		}
		var text bytes.Buffer
		if err := csv.NewWriter(&text).WriteAll(records); err != nil {
			return "", err
		}
		if err := os.WriteFile(filepath.Join(dir, fmt.Sprintf("part-%02d.csv", file)), text.Bytes(), 0o644); err != nil {
			return "", err
		}
	}
	return dir, nil
}

// InPlace is Config.Publish for nodes whose file root holds the folder.
func InPlace(_ context.Context, dir string) (string, error) { return "file://" + dir, nil }
