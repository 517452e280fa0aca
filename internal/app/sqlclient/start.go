package sqlclient

import (
	"context"
	"database/sql"
	"maps"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
)

// Start submits a BACKUP, RESTORE or EXPORT with some options, and returns its job.
// Those have no label, so it sends the statement only once.
func Start(ctx context.Context, db *sql.DB, statement string, options map[string]string) (Job, error) {
	clauses := []string{statement + " WITH detached"}
	for _, name := range slices.Sorted(maps.Keys(options)) {
		if !optionName.MatchString(name) {
			return Job{}, fault.New(fault.BadInput, "%q is not an option's name", name)
		} else if name != "detached" {
			clauses = append(clauses, name+" = "+QuoteText(options[name]))
		}
	}
	if err := reach(ctx, db); err != nil {
		return Job{}, err
	}
	jobs, err := jobsOf(queryWatched(ctx, db, strings.Join(clauses, ", ")))
	if err != nil {
		return Job{}, err
	}
	return jobs[0], nil
}

var textEscapes = strings.NewReplacer(`\`, `\\`, `'`, `''`)

// QuoteText spells a string constant.
func QuoteText(text string) string { return "'" + textEscapes.Replace(text) + "'" }
