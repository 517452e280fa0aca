package promises

import (
	"fmt"
	"math"
	"time"

	"github.com/anishathalye/porcupine"
)

// Outcome is what a client may conclude from an answer.
type Outcome string

// The outcomes of a request.
const (
	Done      Outcome = "done"
	Attached  Outcome = "attached"  // a label or skip_loaded found the batch loaded
	Violation Outcome = "violation" // a key or a constraint refused it
	Reloaded  Outcome = "reloaded"  // refused, since the file was loaded before
	Retry     Outcome = "retry"     // nothing was done
	Aborted   Outcome = "aborted"   // its job gave up, which one lost member must not cause
	Unknown   Outcome = "unknown"   // it may take effect at any later time
	Surprise  Outcome = "surprise"  // an error that the manual does not give for it
)

// Request is one statement or command, with its answer.
type Request struct {
	Text       string
	Node       string
	Sent, Back time.Time
	Accepted   time.Time `json:",omitzero"` // when a detached job's number came back
	Outcome    Outcome
	Error      string `json:",omitempty"`
	Job        string `json:",omitempty"`
	Rows       int    `json:",omitempty"` // that it says it stored or removed
}

const clock = "15:04:05.000"

func (r Request) String() string {
	return fmt.Sprintf("%s to %s on %s: %s: %s (job %q, %d rows) %s",
		r.Sent.Format(clock), r.Back.Format(clock), r.Node, r.Text, r.Outcome, r.Job, r.Rows, r.Error)
}

func (r Request) unknown() bool { return r.Outcome == Unknown || r.Outcome == Surprise }

// operation is an event that took effect during the request or, if its outcome is not known, at any later time.
func (r Request) operation(event any) porcupine.Operation {
	back := r.Back.UnixNano()
	if r.unknown() {
		back = math.MaxInt64
	}
	return porcupine.Operation{Input: event, Call: r.Sent.UnixNano(), Return: back}
}

// Verdict is a kind of finding.
type Verdict string

// Late and GaveUp are about time, and the others about answers.
const (
	Partial    Verdict = "part of a batch"
	Impossible Verdict = "no order explains the answers"
	Stale      Verdict = "stale read"
	Forked     Verdict = "snapshots in two orders"
	Mixed      Verdict = "mixed snapshot"
	Miscounted Verdict = "wrong count of rows"
	Unsound    Verdict = "unsound table"
	LostUpdate Verdict = "lost update"
	Unexpected Verdict = "unexpected error"
	GaveUp     Verdict = "job gave up"
	Late       Verdict = "late"
)

// Finding is a broken promise with its evidence.
type Finding struct {
	Verdict  Verdict
	Evidence string
	// Aborted is the request whose job gave up.
	Aborted Request
}

type findings []Finding

func (f *findings) add(verdict Verdict, format string, args ...any) {
	*f = append(*f, Finding{Verdict: verdict, Evidence: fmt.Sprintf(format, args...)})
}

// Deadline is the time in which a job or a migration must end.
const Deadline = 2 * time.Minute

// judgeAlone finds what is wrong with a request, whatever the others did.
func (f *findings) judgeAlone(r Request) {
	switch r.Outcome {
	case Surprise:
		f.add(Unexpected, "%s", r)
	case Aborted:
		*f = append(*f, Finding{GaveUp, r.String(), r})
	}
	if r.Back.Sub(r.Sent) > Deadline {
		f.add(Late, "%s", r)
	}
}

// Record is all that the clients of one round sent and got.
type Record interface {
	Judge() []Finding
	Requests() []Request
}
