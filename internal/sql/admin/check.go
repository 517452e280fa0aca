package admin

import (
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/check"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/planner"
	"bulkhead/internal/sql/statement"
	"bulkhead/internal/storage/scrub"
)

// checkMessage is a line of CHECK TABLE's result.
type checkMessage struct {
	table      statement.Name
	kind, text string
}

var checkMessages = result[checkMessage]{
	{"Table", types.Text, func(m checkMessage) any { return m.table.String() }},
	{"Op", types.Text, func(checkMessage) any { return "check" }},
	{"Msg_type", types.Text, func(m checkMessage) any { return m.kind }},
	{"Msg_text", types.Text, func(m checkMessage) any { return m.text }},
}

func (a *Admin) checkTables(tables []ast.TableName) ast.Statement {
	return checkMessages.query("CHECK TABLE", func(call *statement.Call) (messages []checkMessage, err error) {
		for _, table := range tables {
			name, err := call.Authorize(table, sql.PrivilegeType_Select)
			if err != nil {
				return nil, err
			}
			if v, err := planner.FindView(call.Context, table); err != nil {
				return nil, err
			} else if v != nil {
				messages = append(messages, a.checkView(call, v)...)
				continue
			}
			replicas, rows, err := a.checkNamed(call, name)
			if err != nil {
				return nil, err
			}
			for _, unread := range replicas.Unread {
				call.Warn(1105, "%s", unread)
			}
			for _, warning := range append(replicas.Outvoted, rows.Warnings...) {
				messages = append(messages, checkMessage{name, "warning", warning})
			}
			verdict := checkMessage{name, "status", "OK"}
			for _, problem := range append(replicas.Disputed, rows.Problems...) {
				messages = append(messages, checkMessage{name, "error", problem})
				verdict = checkMessage{name, "error", "Corrupt"}
			}
			messages = append(messages, verdict)
		}
		return messages, nil
	})
}

// checkNamed begins again if another table takes the name meanwhile, as in a TRUNCATE.
func (a *Admin) checkNamed(call *statement.Call, name statement.Name) (replicas scrub.Findings, rows check.Verdict, err error) {
	for tried := schema.TableID(0); ; {
		t, missing := call.Table(name)
		if missing != nil || t.ID == tried {
			return replicas, rows, cmp.Or(missing, err)
		}
		tried = t.ID
		if replicas, rows, err = a.checkTable(call, t.ID, showProgress(call, name)); !fault.Is(err, fault.NotFound) {
			return replicas, rows, err
		}
	}
}

// showProgress keeps a check's progress in the State that SHOW PROCESSLIST gives for it.
func showProgress(call *statement.Call, name statement.Name) check.CheckProgress {
	shown := 0
	return func(done, total int) {
		call.ProcessList.AddTableProgress(call.Pid(), name.String(), int64(total))
		call.ProcessList.UpdateTableProgress(call.Pid(), name.String(), int64(done-shown))
		shown = done
	}
}

// checkTable compares the replicas, which mostly waits for disks, while it checks the indexes, which mostly computes.
func (a *Admin) checkTable(
	ctx context.Context, id schema.TableID, progress check.CheckProgress,
) (replicas scrub.Findings, rows check.Verdict, err error) {
	early, cancel := context.WithCancel(ctx)
	defer cancel()
	var indexes goroutines.Group
	indexes.Go(func() (err error) {
		rows, err = a.Bulk.Checks.Check(early, id, progress)
		return err
	})
	if replicas, err = a.Scrubber.CompareTable(ctx, id, a.Bulk.Checks.CheckReplicas); err == nil && len(replicas.Outvoted) == 0 {
		err = indexes.Wait()
		return replicas, rows, err
	}
	cancel()
	if _ = indexes.Wait(); err == nil { // it may have read a replica that no longer serves
		rows, err = a.Bulk.Checks.Check(ctx, id, progress)
	}
	return replicas, rows, err
}
