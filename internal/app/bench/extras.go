package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"bulkhead/internal/app/shipments"
	"bulkhead/internal/base/fault"
)

const correctionsFolder = "corrections"

// extrasTime is the time of all such files, so that like folders on several machines pass for one shared mount.
var extrasTime = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Extras are the files of a season other than its nights: the partners' batches, and the last night's corrections.
// Their bytes depend on these fields alone.
type Extras struct {
	// Night is the season's last.
	Night   shipments.Night
	Batches int
	// Partners needs no Lag.
	Partners shipments.Partners
}

// Check refuses sizes that make no sense.
func (e Extras) Check() error {
	const mostBatchRows = 1 << 40 // in all
	if e.Batches < 0 || e.Partners.MostRows < shipments.SmallestBatch || int64(e.Batches) > mostBatchRows/e.Partners.MostRows {
		return fault.New(fault.BadInput, "there must be 0 or more batches, of at least %d rows each and at most %d in all",
			shipments.SmallestBatch, int64(mostBatchRows))
	}
	for _, share := range []float64{e.Partners.RandomKeys, e.Partners.Resending, e.Partners.Bad} {
		if share < 0 || share > 1 {
			return fault.New(fault.BadInput, "a share of the batches is from 0 to 1")
		}
	}
	return e.Night.Check()
}

func (e Extras) batch(number int) shipments.Batch {
	// A correction waits for what it corrects. This is five seconds of a rush hour, so it seldom has to.
	const mostLag = 250
	e.Partners.Lag = min(1+e.Batches/10, mostLag)
	return e.Night.Batch(number, e.Partners)
}

func (e Extras) batchName(number int) string {
	return fmt.Sprintf("batch-%06d.%s", number, e.Night.Ending())
}

// Write puts the files into a new folder.
func (e Extras) Write(ctx context.Context, dir string) error {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	if err := e.Night.WriteCorrections(ctx, filepath.Join(dir, correctionsFolder)); err != nil {
		return err
	}
	_, err := e.sumBatches(ctx, e.Batches, func(number int, batch shipments.Batch) (shipments.Sums, error) {
		file, err := os.Create(filepath.Join(dir, e.batchName(number)))
		if err != nil {
			return shipments.Sums{}, err
		}
		sums, err := batch.Write(file)
		return sums, errors.Join(err, file.Close())
	})
	if err != nil {
		return err
	}
	return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return os.Chtimes(path, extrasTime, extrasTime)
	})
}

// sums returns those of the first batches. It makes their rows again, since only the cluster may be able to read the files.
func (e Extras) sums(ctx context.Context, batches int) (shipments.Sums, error) {
	return e.sumBatches(ctx, batches, func(_ int, batch shipments.Batch) (shipments.Sums, error) { return batch.Write(io.Discard) })
}

func (e Extras) sumBatches(ctx context.Context, count int, write func(int, shipments.Batch) (shipments.Sums, error)) (shipments.Sums, error) {
	return shipments.SumEach(count, func(number int) (shipments.Sums, error) {
		if err := ctx.Err(); err != nil {
			return shipments.Sums{}, err
		}
		return write(number, e.batch(number))
	})
}
