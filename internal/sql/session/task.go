package session

import (
	"context"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/cluster/catalog/tasks"
)

func taskVariables(s *tasks.Session) []struct {
	name  string
	value *string
} {
	return []struct {
		name  string
		value *string
	}{{"time_zone", &s.TimeZone}, {"sql_mode", &s.SQLMode}, {"character_set_client", &s.Charset}, {"collation_connection", &s.Collation}}
}

// ForTask returns the settings that a standing task takes from its creator's session.
func ForTask(ctx *sql.Context) tasks.Session {
	s := tasks.Session{Database: ctx.GetCurrentDatabase()}
	for _, v := range taskVariables(&s) {
		*v.value = fmt.Sprint(variable[any](ctx, v.name))
	}
	return s
}

// WorkFor makes a new session one of a task's owner, whose statements take effect only during the epoch of the record.
func WorkFor(ctx *sql.Context, t tasks.Task) error {
	s := Of(ctx)
	s.AccountID, s.Task = t.Creator.AccountID, t.Access()
	ctx.SetCurrentDatabase(t.Session.Database)
	for _, v := range taskVariables(&t.Session) {
		if err := ctx.SetSessionVariable(ctx, v.name, *v.value); err != nil {
			return err
		}
	}
	return ctx.SetSessionVariable(ctx, sql.AutoCommitSessionVar, int8(1))
}

type equalitiesKey struct{}

// WithEqualities tells a table of information_schema which of its columns the query wants to equal some text.
func WithEqualities(ctx *sql.Context, equal map[string]string) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, equalitiesKey{}, equal))
}

// Equalities returns them, by the columns' names in lower case.
func Equalities(ctx context.Context) map[string]string {
	equal, _ := ctx.Value(equalitiesKey{}).(map[string]string)
	return equal
}
