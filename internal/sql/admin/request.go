package admin

import (
	"context"
	"fmt"
	"maps"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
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
	sending := fence.Sending{Request: requestOf(call, name, call.Query(), request)}
	return a.send(call, sending, func(call *statement.Call) ([]catalog.Job, error) { return submit(call, options) })
}

func requestOf(call *statement.Call, parts ...string) string {
	who := call.Access()
	return fmt.Sprintf("%q", append([]string{who.User, who.AccountID}, parts...))
}

func (a *Admin) send(call *statement.Call, s fence.Sending, submit func(*statement.Call) ([]catalog.Job, error)) ([]catalog.Job, error) {
	return a.Catalog.SubmitOnce(call, s, func(ctx context.Context) ([]catalog.Job, error) {
		named := *call
		named.Context = call.WithContext(ctx)
		return submit(&named)
	})
}

var revision = result[int64]{{"revision", types.Int64, func(revision int64) any { return revision }}}

// showRevision gives the import command its request_revision.
func (a *Admin) showRevision() ast.Statement {
	return revision.query("SHOW CLUSTER REVISION", func(call *statement.Call) ([]int64, error) {
		now, _, err := a.Catalog.Now(call)
		return []int64{now.Revision()}, err
	})
}

// importOnce is submitOnce for the import command, whose options are the parts of a fence.Sending: request,
// request_revision and request_repeated. They are unknown to an import that waits, or has several tables.
func (a *Admin) importOnce(call *statement.Call, requests []importRequest) ([]catalog.Job, error) {
	r := requests[0]
	request, given := r.options["request"]
	if !given || len(requests) > 1 || r.options["detached"] != "true" {
		return a.runImport(call, requests)
	}
	r.options = maps.Clone(r.options)
	s := fence.Sending{Request: requestOf(call, "IMPORT INTO", r.table.String(), fmt.Sprint(r.urls), request)}
	var err error
	if s.Revision, err = strconv.ParseInt(r.options["request_revision"], 10, 64); err != nil || s.Revision <= 0 {
		return nil, fault.New(fault.BadInput, "an import with the option request needs the request_revision that SHOW CLUSTER REVISION gives")
	}
	if s.IsRepeat, err = takeSwitch(r.options, "request_repeated"); err != nil {
		return nil, err
	}
	delete(r.options, "request")
	delete(r.options, "request_revision")
	if plan.Overwrites(r.options) {
		name, err := authorizeImport(call, r.table)
		if err != nil {
			return nil, err
		}
		s.Overwrites = &name
	}
	return a.send(call, s, func(call *statement.Call) ([]catalog.Job, error) { return a.runImport(call, []importRequest{r}) })
}
