package fence

import (
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/receipts"
)

// A statement that has waited for an election comes after all imports that the old meta has numbered. That is wrong if its
// node was cut off while the old meta worked on, which only those imports can show. Some of them have no record yet.
// So both write to one key, and the second of the two finds the first: the statement is then in doubt, or the import needs a new number.
//
// The times are by the clocks of different members.

const (
	termsKey  = "terms"
	termsKept = 16
	// lastUploadToken names the receipt that has the time of the newest upload, in microseconds.
	lastUploadToken = "last upload"
)

// ErrNumberLapsed refuses an import's number. The new meta can give it another for the time at which it was sent.
var ErrNumberLapsed = fault.New(fault.Conflict, "the import has lost its place in an election of the metas, and has changed nothing: send it again")

// term is what is known of the time before an election.
type term struct {
	// Elected is the revision of the election.
	Elected int64
	// Worked is when the last import was sent that has an older number, of those recorded since.
	Worked time.Time `cbor:",omitzero"`
	// Idle is when the first statement was sent that comes after all older numbers.
	Idle time.Time `cbor:",omitzero"`
}

// readTerms returns the latest, oldest first.
func readTerms(tx *kv.Tx) (terms []term) {
	tx.Get(termsKey, &terms)
	return terms
}

// BeginTerm must be committed before LastAccepted is read.
func BeginTerm(tx *kv.Tx, elected int64) {
	if terms := readTerms(tx); len(terms) == 0 || terms[len(terms)-1].Elected < elected {
		tx.Put(termsKey, append(terms[max(0, len(terms)+1-termsKept):], term{Elected: elected}))
	}
}

// LastAccepted returns when the newest import was. It leaves out the jobs that were settled before a revision.
func LastAccepted(tx *kv.Tx, revision int64) time.Time {
	uploaded, _ := receipts.Find(tx, lastUploadToken)
	last := time.UnixMicro(int64(uploaded))
	for _, entry := range slices.Concat(tx.Peek(activePrefix), tx.PeekSince(historyPrefix, revision)) {
		var job Job
		if tx.Decode(entry, &job); job.Kind == Import && job.Created.After(last) {
			last = job.Created
		}
	}
	return last
}

// PresumeIdle takes the times, after LastAccepted, at which some statements were sent before an election.
// It returns the time from which statements may come after all older numbers, or the zero time if none may.
func PresumeIdle(tx *kv.Tx, elected int64, sent []time.Time) time.Time {
	terms := readTerms(tx)
	if len(terms) == 0 || terms[len(terms)-1].Elected != elected {
		return time.Time{}
	}
	t := &terms[len(terms)-1]
	for _, at := range sent {
		if at.After(t.Worked) && (t.Idle.IsZero() || at.Before(t.Idle)) {
			t.Idle = at
			tx.Put(termsKey, terms)
		}
	}
	return t.Idle
}

// mayBePresumedEarlier is false for a pipeline's file, which has the place that its pipeline gives it.
func (j Job) mayBePresumedEarlier() bool { return j.Sent != 0 && !j.SentAt.IsZero() && !j.isPiped() }

// checkTerms refuses a batch if a statement that was sent before it has got a higher number.
func (j Job) checkTerms(tx *kv.Tx) error {
	if !j.mayBePresumedEarlier() {
		return nil
	}
	terms := readTerms(tx)
	for i, t := range terms {
		mayBeForgotten := i == 0 && len(terms) == termsKept
		if j.Sent.Revision() <= t.Elected && (mayBeForgotten || !t.Idle.IsZero() && j.SentAt.After(t.Idle)) {
			return ErrNumberLapsed
		}
	}
	return nil
}

// noteSent is part of the write that first records a batch.
func (j *Job) noteSent(tx *kv.Tx) {
	if j.mayBePresumedEarlier() {
		terms := readTerms(tx)
		if last := len(terms) - 1; last >= 0 && j.Sent.Revision() <= terms[last].Elected && j.SentAt.After(terms[last].Worked) {
			terms[last].Worked = j.SentAt
			tx.Put(termsKey, terms)
		}
	}
	j.SentAt = time.Time{}
}
