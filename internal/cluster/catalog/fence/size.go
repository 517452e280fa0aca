package fence

import (
	"strings"

	"github.com/klauspost/compress/s2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

const (
	// maxStatement bounds what a job keeps of its statement. Every step and takeover stores that again.
	maxStatement = kv.MaxWrite / 2
	// maxError bounds the message with which a job ends, since it may quote a value.
	maxError = 16 << 10
	// maxSource bounds what the history and a label keep of a job's source, which may list thousands of URLs.
	maxSource = 4 << 10
	// shortStatement is the most that a job may have of one while the catalog lacks room.
	shortStatement = 16 << 10
)

// CheckSize refuses a new job whose record would leave its later steps no room.
func (j Job) CheckSize() error {
	if len(j.Spec)+len(j.Source) <= maxStatement {
		return nil
	}
	return fault.New(fault.BadInput, "the statement is too long to run as a job, which takes up to %d MiB", maxStatement>>20)
}

// shortageKey says why the catalog lacks room, while it does.
const shortageKey = "no-room"

// NoteShortage is how the elected meta has the jobs with long statements refused. An empty cause ends that.
func NoteShortage(tx *kv.Tx, cause string) {
	if cause != "" {
		tx.Put(shortageKey, cause)
	} else if tx.Get(shortageKey, nil) {
		tx.Delete(shortageKey)
	}
}

// checkRoom lets short statements by, since a DELETE may be the way to make room.
func (j Job) checkRoom(tx *kv.Tx) error {
	var cause string
	if len(j.Spec)+len(j.Source) <= shortStatement || !tx.Get(shortageKey, &cause) {
		return nil
	}
	return fault.New(fault.NoSpace, "%s, and has no room for a job with so long a statement: try again in some minutes, or shorten it", cause)
}

// abridgedSource ends a long list of URLs with an item that is none, so that nobody takes the list for whole.
func abridgedSource(source string) string {
	if len(source) <= maxSource {
		return source
	}
	start := source[:maxSource]
	if end := strings.LastIndex(start, ", "); end > 0 {
		start = start[:end]
	}
	return strings.ToValidUTF8(start, "") + ", …"
}

// abridged is what a job's record keeps of an error. It leaves out the reason, and the middle of a long message.
func abridged(cause *fault.Error) *fault.Error {
	if cause == nil {
		return nil
	}
	short, text := *cause, cause.Message
	short.Reason = ""
	if len(text) > maxError {
		short.Message = strings.ToValidUTF8(text[:maxError/2]+" … "+text[len(text)-maxError/4:], "")
	}
	return &short
}

// MaxNaming bounds the NamingSize of a restore's tables, unless they get nameplates. The rest of its last write fits into an ordinary one.
const MaxNaming = kv.MaxReservedWrite - kv.MaxWrite

// NamingSize is at least what NameRestored writes for a table: its definition, a compressed copy, and some names.
func NamingSize(t *schema.Table) int {
	const keysAndNames = 512
	encoded, _ := wire.Marshal(tables.FirstGeneration(t, t.ID)) // it has just been decoded
	return len(encoded) + len(s2.EncodeBetter(nil, encoded)) + keysAndNames
}

// NameplateSize is NamingSize for a table that gets a nameplate.
func NameplateSize(name order.Name) int {
	const keys, copies = 192, 4
	return keys + copies*len(name.String())
}
