package model

import (
	"fmt"
	"regexp"
	"time"
)

// step is one statement or transaction: what it means, and what its client saw.
type step struct {
	text string
	// tables are those that it reads or writes.
	tables []string
	// effect returns all that may come of the step at one moment.
	effect func(moment) []result
	// observes says that effect never changes the state.
	observes bool
	// readsEarlier says that it reads a snapshot, and takes effect at some later moment.
	readsEarlier bool
	// refusals are the errors that it may get without a fault. A duplicate key needs no entry.
	refusals []refusal
	place    place
	// reloads says that it may store rows a second time.
	reloads bool
	// renames says that its files are copies of a batch's, under other names.
	renames bool
	// batches names the files that it imports, each with its table.
	batches []string

	number    int
	operation string
	// It had its place in the order of its tables' work by placed, at the latest.
	sent, placed, ended time.Duration
	outcome             outcome
	err                 error
	// answer is compared with a result's, unless it is empty.
	answer string
	// asOf is the earlier time that it has read, if any.
	asOf time.Duration
	// job is 0 unless it is known to have run as one.
	job int64
}

type outcome int

const (
	done    outcome = iota
	refused         // nothing has changed
	unknown         // it takes effect whole or not at all, by the time that the cluster has settled
)

// moment is where the checker tries a step. read is now, unless the step readsEarlier.
type moment struct {
	step      *step
	read, now state
}

type result struct {
	state  state
	answer string
	// wrong says why a success is not possible after all.
	wrong string
}

func only(s state) []result { return []result{{state: s}} }

func impossible(format string, args ...any) []result {
	return []result{{wrong: fmt.Sprintf(format, args...)}}
}

// refusal is an error that is right if its cause holds at some moment while the statement runs.
type refusal struct {
	message *regexp.Regexp
	cause   func(moment) bool
}

func refusedIf(message string, cause func(moment) bool) refusal {
	return refusal{regexp.MustCompile(message), cause}
}

func mayBeRefused(message string) refusal {
	return refusedIf(message, func(moment) bool { return true })
}

var (
	duplicateKey = regexp.MustCompile(`^Error 1062\b`)
	conflict     = mayBeRefused(`^Error 1213\b`)
)

// isJustified reports whether the step's error is right at a moment.
func (s *step) isJustified(m moment) bool {
	for _, r := range s.refusals {
		if r.message.MatchString(s.err.Error()) && r.cause(m) {
			return true
		}
	}
	if duplicateKey.MatchString(s.err.Error()) {
		for _, r := range s.effect(m) {
			if r.state.hasDuplicate() {
				return true
			}
		}
	}
	return false
}

func (s *step) String() string {
	const longest = 400
	ending := "ok " + s.answer
	if s.err != nil {
		ending = fmt.Sprint([]string{refused: "REFUSED ", unknown: "UNKNOWN "}[s.outcome], s.err)
	}
	if s.job != 0 {
		ending += fmt.Sprintf(" [job %d]", s.job)
	}
	return fmt.Sprintf("#%d %.4f-%.4f %s: %.*s -> %s", s.number, s.sent.Seconds(), s.ended.Seconds(), s.operation, longest, s.text, ending)
}
