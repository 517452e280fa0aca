package fence

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"bulkhead/internal/cluster/catalog/kv"
)

// Leftover is what a backup may have in its place. It is noted before the first file, and goes when the job succeeds or
// the files have been dealt with. So whoever next comes to the place can do that for a coordinator that was lost.
type Leftover struct {
	Job   uint64
	Token string
	// ID is the backup's, from when its manifest may be written.
	ID uint64 `cbor:",omitempty"`
}

// mostLeftovers bounds those of a place whose store lets nothing be removed.
const mostLeftovers = 100

func leftoversOf(place string) string {
	sum := sha256.Sum256([]byte(place))
	return "leftover/" + hex.EncodeToString(sum[:]) + "/"
}

// NoteLeftover is Fenced once the hold is over.
func NoteLeftover(tx *kv.Tx, hold Hold, place, token string, id uint64) error {
	if _, err := held(tx, hold); err != nil {
		return err
	}
	left := Leftover{hold.Job, token, id}
	var stored Leftover
	if tx.Get(leftoversOf(place)+token, &stored) && stored == left {
		return nil
	}
	if ended := EndedLeftovers(tx, place); len(ended) >= mostLeftovers {
		ForgetLeftover(tx, place, ended[0].Token)
	}
	tx.Put(leftoversOf(place)+token, left)
	return nil
}

// EndedLeftovers lists those whose jobs have ended, oldest first.
func EndedLeftovers(tx *kv.Tx, place string) (ended []Leftover) {
	for _, entry := range tx.Peek(leftoversOf(place)) {
		var left Leftover
		tx.Decode(entry, &left)
		if job, found := activeJob(tx, left.Job); !found || job.Ended() {
			ended = append(ended, left)
		}
	}
	slices.SortFunc(ended, func(a, b Leftover) int { return cmp.Compare(a.Job, b.Job) })
	return ended
}

// ForgetLeftover is safe to repeat.
func ForgetLeftover(tx *kv.Tx, place, token string) { tx.Delete(leftoversOf(place) + token) }
