package encode

import "bulkhead/internal/base/fault"

const codeKeyTooLong = 1071

// tooLongForUnfinishedIndex stops a task, since only the outcome of the index's build can tell whether the row is bad.
// A dry run does not wait for that, and takes the row.
func (r *rows) tooLongForUnfinishedIndex() error {
	if r.recipe.Options.DryRun {
		return nil
	}
	return fault.New(fault.SchemaChanged, "a key is too long for an index that is being built").WithCode(codeKeyTooLong)
}

// IsTooLongForUnfinishedIndex reports whether a task stopped at a row whose key is too long only for a write-only index.
func IsTooLongForUnfinishedIndex(err error) bool {
	return fault.Is(err, fault.SchemaChanged) && fault.From(err).Code == codeKeyTooLong
}
