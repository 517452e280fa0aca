package account

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"
)

func TestEscapedGrantOfAnEarlierReleaseTakesEffect(t *testing.T) {
	root, app := &Caller{Name: Name{"root", "%"}}, Name{"app", "%"}
	granted := mysql_db.NewPrivilegeSet()
	granted.AddDatabase(`my\_db`, sql.PrivilegeType_Select) // as 0.4 stored it
	granted.AddTable(`my\_db`, "t", sql.PrivilegeType_Insert)
	var stored record
	db := mysql_db.CreateEmptyMySQLDb()
	db.SetPersister(&stored)
	editor := db.Editor()
	defer editor.Close()
	editor.PutUser(&mysql_db.User{User: root.User, Host: root.Host, PrivilegeSet: mysql_db.NewPrivilegeSetWithAllPrivileges()})
	editor.PutUser(&mysql_db.User{User: app.User, Host: app.Host, PrivilegeSet: granted})
	require.NoError(t, db.Persist(nil, editor))

	has := func(database, table string, privilege sql.PrivilegeType) bool {
		s, err := Load(stored.data)
		require.NoError(t, err)
		return s.Caller(app, "").Has(catalog.Name{Database: database, Table: table}, privilege)
	}
	run := func(text string) {
		stmt, err := ast.Parse(text)
		require.NoError(t, err)
		stored.data, err = Change(stored.data, root, "", stmt)
		require.NoError(t, err)
	}
	require.True(t, has("my_db", "t", sql.PrivilegeType_Select))
	require.False(t, has("my_db", "t", sql.PrivilegeType_Insert), "a grant on a table has no escapes")

	run("GRANT DELETE ON `my\\\\_db`.* TO app")
	run("REVOKE SELECT ON `my\\_db`.* FROM app")
	require.False(t, has("my_db", "t", sql.PrivilegeType_Select))
	require.False(t, has("my_db", "t", sql.PrivilegeType_Delete), "a name is unescaped once")
	require.True(t, has(`my\_db`, "t", sql.PrivilegeType_Delete))
	require.True(t, has(`my\_db`, "t", sql.PrivilegeType_Insert))
}
