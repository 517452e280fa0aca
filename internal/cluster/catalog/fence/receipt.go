package fence

import (
	"time"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/schema"
)

// Receipt asks a job's publication to leave word under a key, which the job's sender deletes.
// Neither the history nor the table's ledger would do for that: the one forgets, and the other goes with a TRUNCATE.
type Receipt struct {
	Key  string
	Note []byte
}

// Received is what a Receipt's key then holds.
type Received struct {
	Note              []byte
	Job               uint64
	Rows, SkippedRows int64
	Content           [16]byte
	Runs              string
	Table             schema.TableID
	At                time.Time
}

// Received is what a job that has succeeded leaves for a note.
func (j Job) Received(note []byte) Received {
	return Received{
		Note: note, Job: j.ID, Rows: j.Progress.Rows, SkippedRows: j.Progress.SkippedRows,
		Content: j.Progress.Content, Runs: j.Progress.Runs, Table: j.Table, At: j.Finished,
	}
}

func leaveReceipt(tx *kv.Tx, job Job) {
	if job.Receipt.Key != "" && job.State == Succeeded {
		tx.Put(job.Receipt.Key, job.Received(job.Receipt.Note))
	}
}
