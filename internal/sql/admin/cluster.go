package admin

import (
	"context"
	"encoding/json"

	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/sql/statement"
)

var status = result[[]byte]{{"status", types.LongText, func(report []byte) any { return string(report) }}}

func (a *Admin) showStatus() ast.Statement {
	return status.query("SHOW CLUSTER STATUS", func(call *statement.Call) ([][]byte, error) {
		report, err := a.Survey(call)
		if err != nil {
			return nil, err
		}
		text, err := json.Marshal(report)
		return [][]byte{text}, err
	})
}

func changeMember(name string, change func(context.Context, string) error) ast.Statement {
	return statement.Exec("member change", func(call *statement.Call) error {
		return change(call.UnderLocks(), name)
	})
}

func (a *Admin) finishUpgrade() ast.Statement {
	return statement.Exec("FINISH UPGRADE", func(call *statement.Call) error { return a.Catalog.FinishUpgrade(call) })
}

func (a *Admin) giveUpMeta(name string) ast.Statement {
	return statement.Exec("GIVE UP META", func(call *statement.Call) error { return a.Catalog.GiveUpMeta(call, name) })
}
