package shipments

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"os"
)

const (
	// SmallestBatch is the fewest rows that a partner sends.
	SmallestBatch = 100
	// correctedShare is the part of a night that its corrections send again.
	correctedShare = 100
)

// WriteCorrections puts a hundredth of the night's files into dir, with ResentCents more for each row.
func (n Night) WriteCorrections(ctx context.Context, dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	n.surcharge = ResentCents
	_, err := n.writeFiles(ctx, dir, 0, n.correctedFiles())
	return err
}

func (n Night) correctedFiles() int { return max(n.Files/correctedShare, 1) }

// CorrectedRows is how many rows WriteCorrections writes.
func (n Night) CorrectedRows() int64 { return n.fileStarts()[n.correctedFiles()] }

// Batch is one file from a partner. It shares no key with a night, or with another batch of the same season.
type Batch struct{ night Night }

// Batch returns one of those that arrive beside the night, counted from 0. Their sizes are log-uniform up to mostRows.
func (n Night) Batch(number int, mostRows int64) Batch {
	spread := float64(mostRows) / SmallestBatch
	n.Rows = int64(SmallestBatch * math.Pow(spread, rand.New(rand.NewPCG(^n.Seed, uint64(number))).Float64()))
	n.batchStart = maxID - uint64(number+1)*uint64(mostRows) // the nights count up from the other end
	return Batch{n}
}

// Write writes the batch's file.
func (b Batch) Write(file io.Writer) (Sums, error) { return b.night.writeRows(file, 0, b.night.Rows) }
