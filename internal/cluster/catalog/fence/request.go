package fence

import (
	"errors"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/data/mvcc"
)

// Sending is one try of a request: a statement that a client may send again, through any node. All its tries share one
// receipt, which has the job of the first that was accepted, or 0 once the request is withdrawn.
type Sending struct {
	Request string
	// Revision, unless 0, is one that the client read before its first try.
	Revision int64
	// IsRepeat says that an earlier try may still be on its way.
	IsRepeat bool
	// Overwrites, unless nil, names the table in which the job replaces stored rows.
	Overwrites *order.Name
}

var (
	errRequestHasJob = fault.New(fault.Exists, "the request already has a job")
	errWithdrawn     = fault.New(fault.Conflict, "the request has been refused since it was sent, and has changed nothing")
	errRepeatPassed  = fault.New(fault.Conflict, "the import has lost its place, and could now replace rows that have come since: "+
		"it has changed nothing, so run it again if that is meant")
	errRequestExpired = fault.Undecided(errors.New("the request is too old to tell whether it has had a job"))
)

// Once runs a submission that leaves its job's id under the token. It fails instead if another call has made the
// request's job, since only that call may coordinate it.
func (s Sending) Once(tx *kv.Tx, token string, submit func() error) error {
	if _, own := receipts.Find(tx, token); own {
		return submit()
	} else if _, ended := receipts.Find(tx, s.Request); ended {
		return errRequestHasJob
	} else if err := s.check(tx); err != nil {
		return err
	}
	err := submit()
	if job, found := receipts.Find(tx, token); found {
		receipts.Put(tx, s.Request, job)
	}
	return err
}

func (s Sending) check(tx *kv.Tx) error {
	if s.hasExpired(tx) {
		return errRequestExpired
	} else if !s.IsRepeat || s.Overwrites == nil {
		return nil
	}
	isPassed, err := MayHaveImportSince(tx, *s.Overwrites, order.LineAt(mvcc.At(s.Revision, 0)))
	if isPassed {
		return errRepeatPassed
	}
	return err
}

func (s Sending) hasExpired(tx *kv.Tx) bool {
	return s.Revision != 0 && receipts.Horizon(tx) > s.Revision+1
}

// Refused follows a try that has failed, and returns the job that another has made. If there is none and the client
// will take the refusal as final, it withdraws the request, so that no earlier try runs after all.
func (s Sending) Refused(tx *kv.Tx, isFinal bool) (_ []Job, _ error) {
	switch id, ended := receipts.Find(tx, s.Request); {
	case id != 0:
		job, err := acceptedJob(tx, id)
		return []Job{job}, err
	case ended:
		return nil, errWithdrawn
	case s.hasExpired(tx):
		return nil, errRequestExpired
	case s.IsRepeat && isFinal:
		tx.UseReserve()
		receipts.Put(tx, s.Request, 0)
	}
	return nil, nil
}

// acceptedJob is FindJob for one that a receipt names. The history may have dropped it, whatever its outcome was.
func acceptedJob(tx *kv.Tx, id uint64) (Job, error) {
	job, err := FindJob(tx, id)
	if fault.Is(err, fault.NotFound) {
		return job, fault.New(fault.NotFound, "job %d may or may not have succeeded: it has ended, and is no longer in the history", id).
			WithCode(fault.CodeUnknownOutcome)
	}
	return job, err
}
