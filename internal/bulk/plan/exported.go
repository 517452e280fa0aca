package plan

import (
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/export"
	"bulkhead/internal/bulk/source"
)

// FitExport sets the options for the files of an EXPORT, unless the statement names a dialect itself.
// Its text files spell values as PostgreSQL's CSV does, and every line after the header is a row.
func (r *Recipe) FitExport(files []source.Object) error {
	o := &r.Options
	exported := slices.IndexFunc(files, export.Wrote)
	if exported < 0 || o.Dialect.Exporter != "" {
		return nil
	}
	for _, file := range files {
		if !export.Wrote(file) {
			return fault.New(fault.BadInput, "%s is from an export, and %s may spell its values in another way: import them apart", files[exported].URL, file.URL)
		}
	}
	r.KeepZeroID = true // such a 0 was stored, and asks for no new id
	r.Exported = true
	known, err := ParseOptions(map[string]string{"dialect": "postgresql", "repeated_header": "load"})
	d, given := known.Dialect, o.Dialect
	d.Kind, d.Compression, d.IgnoreUnknownColumns, d.NullFolder = given.Kind, given.Compression, given.IgnoreUnknownColumns, given.NullFolder
	o.Dialect, o.DecimalSeparator = d, known.DecimalSeparator
	return err
}
