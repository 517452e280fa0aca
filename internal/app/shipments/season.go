package shipments

import (
	"context"
	"os"
)

// correctedShare is the part of a night that its corrections send again.
const correctedShare = 100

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
