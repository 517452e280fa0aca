// Package fault sorts errors by what the caller does next. A kind survives RPC
// and the catalog, and decides the code that a SQL client sees.
package fault

import (
	"errors"
	"fmt"
	"slices"
)

// Kind is stored in job records, so its values never change.
type Kind string

const (
	Internal      Kind = "internal"       // a bug or an unclassified failure: stop
	Unavailable   Kind = "unavailable"    // a member is out of reach, and may have acted: retry
	NotLeader     Kind = "not_leader"     // nothing was done: ask another replica
	Fenced        Kind = "fenced"         // the caller's epoch is over: stop, change nothing
	SchemaChanged Kind = "schema_changed" // the fence moved: re-plan
	LockWait      Kind = "lock_wait"      // waited too long for a table (1205): retry
	Conflict      Kind = "conflict"       // lost to a transaction, migration or import (1213): retry
	Duplicate     Kind = "duplicate"      // a unique key is taken (1062)
	BadInput      Kind = "bad_input"      // the statement or a source file must be fixed
	Unsupported   Kind = "unsupported"    // refused by name (1235)
	NotFound      Kind = "not_found"
	Exists        Kind = "exists"
	Denied        Kind = "denied"
	SourceDown    Kind = "source_down"   // the object store or mount stayed out of reach: submit the import again later
	FilesMissing  Kind = "files_missing" // none or too few match, and the upload may be late: submit the import again later
	Cancelled     Kind = "cancelled"
	Corrupt       Kind = "corrupt"  // stored or sent bytes fail their check: make them again
	NoSpace       Kind = "no_space" // a disk is full, or would be
	TooOld        Kind = "too_old"  // the snapshot is below the safe point: begin again
)

// Reason tells errors of one kind apart, where a caller acts on the difference. It survives RPC, but is not stored.
type Reason string

const (
	Overwritten  Reason = "overwritten"   // a Conflict with a version that the transaction could not see
	Abandoned    Reason = "abandoned"     // a Conflict of a commit that has stalled
	BeingLoaded  Reason = "being_loaded"  // a Conflict with a key that a running job has staged
	BeingRemoved Reason = "being_removed" // a Conflict with the condition of a removal
	SlowLink     Reason = "slow_link"     // Unavailable, since the node's link is far slower than its peers'
	Overloaded   Reason = "overloaded"    // Unavailable, and nothing was done, since the wait would be too long
)

// CodeUnknownOutcome is the MySQL error number of a statement that may or may not take effect.
const CodeUnknownOutcome = 1180

// StateOverloaded is the SQLSTATE by which a client knows the reason Overloaded.
const StateOverloaded = "53000"

// Error is a failure of a known kind.
type Error struct {
	Kind    Kind   `json:"kind"`
	Message string `json:"message"`
	// Code is the MySQL error number, where the kind alone doesn't give it.
	Code int `json:"code,omitempty"`
	// Stored says that the message may quote a table's rows, so that only their readers should see it.
	Stored bool   `json:"stored,omitempty"`
	Reason Reason `json:"reason,omitempty" since:"7"`

	cause error
}

func (e *Error) Error() string { return e.Message }
func (e *Error) Unwrap() error { return e.cause }

// New makes an error of the given kind. The format may wrap a cause with %w.
// The error is Stored if it repeats one that is, and has the Reason of its cause.
func New(kind Kind, format string, args ...any) *Error {
	err := fmt.Errorf(format, args...)
	stored := slices.ContainsFunc(args, quotesStored)
	return &Error{Kind: kind, Message: err.Error(), Stored: stored, Reason: reasonOf(err), cause: errors.Unwrap(err)}
}

// AboutStored marks a failure to read or judge a table's rows as Stored. It returns nil for nil.
func AboutStored(err error) error {
	if err == nil {
		return nil
	}
	return aboutStored{err}
}

// aboutStored adds no kind, so callers still act on the cause's.
type aboutStored struct{ error }

func (e aboutStored) Unwrap() error { return e.error }

func quotesStored(value any) bool {
	switch err := value.(type) {
	case aboutStored:
		return true
	case *Error:
		return err != nil && err.Stored
	case interface{ Unwrap() error }:
		return quotesStored(err.Unwrap())
	case interface{ Unwrap() []error }:
		return slices.ContainsFunc(err.Unwrap(), func(err error) bool { return quotesStored(err) })
	}
	return false
}

// NotSupported refuses a feature by name.
func NotSupported(format string, args ...any) error {
	return New(Unsupported, format+" is not supported", args...)
}

// Undecided is for a change to the catalog whose answer did not come.
func Undecided(cause error) error {
	return New(Unavailable, "the change may or may not have been made: %w", cause).WithCode(CodeUnknownOutcome)
}

// WithCode sets the MySQL error number.
func (e *Error) WithCode(code int) *Error {
	e.Code = code
	return e
}

// Because sets the reason.
func (e *Error) Because(reason Reason) *Error {
	e.Reason = reason
	return e
}

// Has reports whether err has one of reasons.
func Has(err error, reasons ...Reason) bool { return slices.Contains(reasons, reasonOf(err)) }

func reasonOf(err error) Reason {
	if known, ok := errors.AsType[*Error](err); ok && known != nil {
		return known.Reason
	}
	return ""
}

// From flattens err into a value that can be sent or stored, keeping its
// outermost kind and its whole message. It returns nil for nil.
func From(err error) *Error {
	if err == nil {
		return nil
	}
	flat := &Error{Kind: Internal, Message: err.Error(), Stored: quotesStored(err), Reason: reasonOf(err), cause: err}
	if known, ok := errors.AsType[*Error](err); ok {
		flat.Kind, flat.Code = known.Kind, known.Code
	}
	return flat
}

// Is reports whether err's outermost kind is one of kinds.
func Is(err error, kinds ...Kind) bool {
	known, ok := errors.AsType[*Error](err)
	return ok && slices.Contains(kinds, known.Kind)
}
