package admin

import (
	"context"
	"fmt"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/sql/statement"
)

// submitOnce heeds the option request, with which an account's repeat of a statement gets the job of the first.
// During an upgrade the option is unknown, since the repeat could reach a node that lacks it.
func (a *Admin) submitOnce(
	call *statement.Call, name string, options map[string]string, submit func(*statement.Call, map[string]string) ([]catalog.Job, error),
) ([]catalog.Job, error) {
	request, given := options["request"]
	if !given {
		return submit(call, options)
	}
	delete(options, "request")
	who := call.Access()
	request = fmt.Sprintf("%q", []string{who.User, who.AccountID, name, call.Query(), request})
	return a.Catalog.SubmitOnce(call, request, func(ctx context.Context) ([]catalog.Job, error) {
		named := *call
		named.Context = call.WithContext(ctx)
		return submit(&named, options)
	})
}
