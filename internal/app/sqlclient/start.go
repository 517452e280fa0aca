package sqlclient

import (
	"cmp"
	"context"
	"crypto/rand"
	"database/sql"
	"maps"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
)

// Start submits a BACKUP, RESTORE, EXPORT or UNDO with some options, and returns its job.
// It names the statement as one request, so that it is safe to send again when the reply is lost.
func Start(ctx context.Context, db *sql.DB, statement string, options map[string]string) (Job, error) {
	clauses := []string{statement + " WITH detached"}
	for _, name := range slices.Sorted(maps.Keys(options)) {
		if !optionName.MatchString(name) {
			return Job{}, fault.New(fault.BadInput, "%q is not an option's name", name)
		} else if name != "detached" && name != "request" {
			clauses = append(clauses, name+" = "+QuoteText(options[name]))
		}
	}
	statement = strings.Join(clauses, ", ")
	jobs, err := jobsOf(Repeat(ctx, db, statement+", request = "+QuoteText(cmp.Or(options["request"], rand.Text()))))
	if err != nil {
		return Job{}, err
	}
	return jobs[0], nil
}

var textEscapes = strings.NewReplacer(`\`, `\\`, `'`, `''`)

// QuoteText spells a string constant.
func QuoteText(text string) string { return "'" + textEscapes.Replace(text) + "'" }
