// Package account holds the rules of users, roles and grants, free of I/O. An account is an exact user and host,
// and only a login matches patterns. The engine lends its encoding and its mysql tables, and decides nothing.
package account

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/mysql_db/serial"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
)

// Name names a user or a role.
type Name struct{ User, Host string }

func nameOf(user *mysql_db.User) Name { return Name{user.User, user.Host} }

func (n Name) String() string { return n.quoted("'") }

func (n Name) quoted(quote string) string {
	return mysql_db.User{User: n.User, Host: n.Host}.UserHostToString(quote)
}

func compareNames(a, b Name) int {
	return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.Host, b.Host))
}

// attributes are kept in an account's User_attributes.
type attributes struct {
	ID       string          `json:"id"`
	Metadata json.RawMessage `json:"metadata,omitempty"`
}

// ID tells an account from an earlier one of its name. It is empty for the first root, and for accounts of 0.4 or before.
func ID(user *mysql_db.User) string {
	var stored attributes
	if user.Attributes != nil {
		_ = json.Unmarshal([]byte(*user.Attributes), &stored) // what has no id gives none
	}
	return stored.ID
}

// Set is one version of all the accounts. Once loaded, it does not change.
type Set struct {
	users map[Name]*mysql_db.User
	// roles has those that were granted to each account, and whether WITH ADMIN OPTION.
	roles   map[Name]map[Name]bool
	tables  *mysql_db.MySQLDb
	callers sync.Map // of Name to *Caller
}

// Load reads the record that the catalog stores.
func Load(data []byte) (*Set, error) {
	s := &Set{users: map[Name]*mysql_db.User{}, roles: map[Name]map[Name]bool{}, tables: mysql_db.CreateEmptyMySQLDb()}
	s.tables.SetPersister(&mysql_db.NoopPersister{})
	editor := s.tables.Editor()
	defer editor.Close()
	if err := s.tables.OverwriteUsersAndGrantData(nil, editor, data); err != nil {
		return nil, err
	}
	editor.VisitUsers(func(user *mysql_db.User) {
		// The engine files what it loads by its spelling, and looks for it in lower case. A copy mends that.
		user.PrivilegeSet = respelled(user.PrivilegeSet, unescaped)
		s.users[nameOf(user)] = user
	})
	// The engine stores the admin option, but does not read it back.
	record := serial.GetRootAsMySQLDb(data, 0)
	for i := range record.RoleEdgesLength() {
		var stored serial.RoleEdge
		record.RoleEdges(&stored, i)
		edge := mysql_db.LoadRoleEdge(&stored)
		editor.RemoveRoleEdge(mysql_db.RoleEdgesPrimaryKey{FromUser: edge.FromUser, FromHost: edge.FromHost, ToUser: edge.ToUser, ToHost: edge.ToHost})
		edge.WithAdminOption = stored.WithAdminOption()
		editor.PutRoleEdge(edge)
		s.addRole(Name{edge.FromUser, edge.FromHost}, Name{edge.ToUser, edge.ToHost}, edge.WithAdminOption)
	}
	return s, nil
}

// First returns the record of a new cluster, whose one account is root.
func First(password string) ([]byte, error) {
	root := &mysql_db.User{User: "root", Host: "%", PrivilegeSet: mysql_db.NewPrivilegeSetWithAllPrivileges(), IsSuperUser: true}
	if err := setPassword(root, &ast.Authentication{Password: password}); err != nil {
		return nil, err
	}
	return (&Set{users: map[Name]*mysql_db.User{nameOf(root): root}}).encode()
}

type record struct{ data []byte }

func (r *record) Persist(_ *sql.Context, data []byte) error {
	r.data = data
	return nil
}

func (s *Set) encode() ([]byte, error) {
	var encoded record
	db := mysql_db.CreateEmptyMySQLDb()
	db.SetPersister(&encoded)
	editor := db.Editor()
	defer editor.Close()
	for name, user := range s.users {
		stored := *user
		stored.PrivilegeSet = respelled(user.PrivilegeSet, escaped)
		editor.PutUser(&stored)
		for role, admin := range s.roles[name] {
			editor.PutRoleEdge(&mysql_db.RoleEdge{FromUser: role.User, FromHost: role.Host, ToUser: name.User, ToHost: name.Host, WithAdminOption: admin})
		}
	}
	err := db.Persist(nil, editor)
	return encoded.data, err
}

// Tables shows the accounts as the database mysql.
func (s *Set) Tables() sql.Database { return s.tables }

// resolve spells a statement's name for an account as it is stored, if it is. A host has no case.
func (s *Set) resolve(given ast.AccountName) Name {
	if name := (Name{given.Name, given.Host}); !given.AnyHost && s.users[name] != nil {
		return name
	}
	name := Name{given.Name, cmp.Or(given.Host, "%")}
	for _, stored := range slices.SortedFunc(maps.Keys(s.users), compareNames) {
		if stored.User == name.User && strings.EqualFold(stored.Host, name.Host) {
			return stored
		}
	}
	return name
}

func (s *Set) addRole(role, to Name, admin bool) {
	if s.roles[to] == nil {
		s.roles[to] = map[Name]bool{}
	}
	s.roles[to][role] = s.roles[to][role] || admin
}

// withRoles lists an account, its roles, their roles, and so on.
func (s *Set) withRoles(name Name) []Name {
	all := []Name{name}
	for i := 0; i < len(all); i++ {
		for role := range s.roles[all[i]] {
			if !slices.Contains(all, role) && s.users[role] != nil {
				all = append(all, role)
			}
		}
	}
	return all
}

// Error numbers of MySQL's.
const (
	erDatabaseDenied   = 1044
	erAccessDenied     = 1045
	erNoSuchGrant      = 1141
	erTableDenied      = 1142
	erIllegalGrant     = 1144
	erNoSuchTableGrant = 1147
	erPrivilegeNeeded  = 1227
	erCannotUser       = 1396
	erGrantCreatesUser = 1410
	erNameTooLong      = 1470
	erPluginNotLoaded  = 1524
	erUnknownAccount   = 3523
	erRoleNotGranted   = 3530
	erBadAttribute     = 3982
	erRoleLoop         = 4027
)

func refusal(code int, format string, args ...any) error {
	return fault.New(fault.BadInput, format, args...).WithCode(code)
}
