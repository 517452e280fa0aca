package encode

import "bulkhead/internal/base/fault"

// codeUnfinished is MySQL's for a key that is too long, which is the usual cause.
const codeUnfinished = 1071

// refusedByUnfinished stops a task, since only the outcome of a running migration can tell whether the row is bad.
// A dry run does not wait for that, and takes the row.
func (r *rows) refusedByUnfinished(cause string) error {
	if r.recipe.Options.DryRun {
		return nil
	}
	return RefusalByUnfinished(cause)
}

// RefusalByUnfinished is an error that has a job wait for the running migration, and then begin again.
func RefusalByUnfinished(cause string) error {
	return fault.New(fault.SchemaChanged, "%s", cause).WithCode(codeUnfinished)
}

// IsRefusedByUnfinished reports whether a task stopped at a row that only a write-only index or a pending column refuses.
func IsRefusedByUnfinished(err error) bool {
	return fault.Is(err, fault.SchemaChanged) && fault.From(err).Code == codeUnfinished
}
