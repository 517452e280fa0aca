package shipments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
)

// Night is one night's export. Its bytes depend on these fields alone. Nights
// with the same Seed and Rows share no id, tracking number or invoice.
type Night struct {
	Number int // from 1
	Rows   int64
	Files  int
	Seed   uint64
	Shape  Shape
	Format string // one of Formats
	// Resends adds a fiftieth of the first night's files, with ResentCents more for each row. The sums leave them out.
	Resends bool

	surcharge uint64
	// batchStart is the serial number of a Batch's first row, or 0.
	batchStart uint64
	randomIDs  bool
	// badPosition, unless 0, is that of a row with a value that is too long.
	badPosition int64
}

// ResentCents tells a row that was sent again from the one that it corrects.
const ResentCents = 1

// Slice is one of several equal shares of a night's files, so that each machine can make its own.
type Slice struct{ Part, Of int } // Part counts from 1

// Whole is the slice of all files.
var Whole = Slice{1, 1}

// Check refuses a night that cannot be written.
func (n Night) Check() error {
	if n.Number < 1 || n.Rows < 1 || n.Files < 1 || n.Rows > maxID/int64(n.Number) {
		return fault.New(fault.BadInput, "night, rows and files must be at least 1, and night times rows at most %d", int64(maxID))
	}
	if n.Shape.interleaved && n.Number > interleavedNights {
		return fault.New(fault.BadInput, "at most %d nights interleave", interleavedNights)
	}
	if !slices.Contains(Formats, n.Ending()) {
		return fault.New(fault.BadInput, "the formats are %s", strings.Join(Formats, ", "))
	}
	return nil
}

// Write puts a slice of the night's files into dir.
func (n Night) Write(ctx context.Context, dir string, slice Slice) (Sums, error) {
	if err := n.Check(); err != nil {
		return Sums{}, err
	}
	if slice.Part < 1 || slice.Part > slice.Of {
		return Sums{}, fault.New(fault.BadInput, "there is no part %d of %d", slice.Part, slice.Of)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return Sums{}, err
	}
	if n.Resends && slice.Part == 1 {
		again := n
		again.Number, again.surcharge = 1, ResentCents
		if _, err := again.writeFiles(ctx, dir, 0, max(n.Files/50, 1)); err != nil {
			return Sums{}, err
		}
	}
	return n.writeFiles(ctx, dir, (slice.Part-1)*n.Files/slice.Of, slice.Part*n.Files/slice.Of)
}

func (n Night) writeFiles(ctx context.Context, dir string, first, end int) (Sums, error) {
	starts := n.fileStarts()
	return SumEach(end-first, func(i int) (Sums, error) {
		if err := ctx.Err(); err != nil {
			return Sums{}, err
		}
		file := first + i
		return n.writeFile(filepath.Join(dir, fmt.Sprintf("night%d-%06d.%s", n.Number, file, n.Ending())), starts[file], starts[file+1])
	})
}

// fileStarts gives each file's first position in the night, and then the end.
// Sizes are skewed, as real exports' are: from a twenty-fifth of the mean to five times it.
func (n Night) fileStarts() []int64 {
	random := rand.New(rand.NewPCG(n.Seed, uint64(n.Number)))
	weights := make([]int64, n.Files+1)
	for i := range n.Files {
		weights[i+1] = weights[i] + 1000 + int64(-25000*math.Log(1-0.993*random.Float64()))
	}
	starts := make([]int64, n.Files+1)
	for i, weight := range weights {
		starts[i] = int64(float64(weight) / float64(weights[n.Files]) * float64(n.Rows))
	}
	return starts
}

func (n Night) writeFile(path string, start, end int64) (sums Sums, err error) {
	file, err := os.Create(path)
	if err != nil {
		return sums, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	return n.writeRows(file, start, end)
}

func (n Night) writeRows(file io.Writer, start, end int64) (sums Sums, err error) {
	out, err := newRowWriter(file, n.Ending(), n.Shape)
	if err != nil {
		return sums, err
	}
	if sums, err = n.appendRows(out, start, end); err != nil {
		return sums, err
	}
	return sums, out.Close()
}

func (n Night) appendRows(out rowWriter, start, end int64) (sums Sums, err error) {
	rows := n.newRowMaker(start)
	for position := start; position < end; position++ {
		row := rows.next(position)
		row[chargeColumn].number += n.surcharge
		sums.Add(SumsOf(row[trackingColumn].text, int64(row[customerColumn].number), int64(row[chargeColumn].number)))
		if err := out.write(row); err != nil {
			return sums, err
		}
	}
	return sums, nil
}

// Ending is how the files' names end, without the first dot.
func (n Night) Ending() string { return cmp.Or(n.Format, Formats[0]) }
