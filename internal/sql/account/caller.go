package account

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/tasks"
)

// Caller is an account at work, with the privileges of all its roles.
type Caller struct {
	Name
	ID   string
	held mysql_db.PrivilegeSet
	// administers has the roles that it may grant.
	administers map[Name]bool
	gone        bool
}

// Caller returns the account that logged in. If that has been dropped, it may do nothing.
func (s *Set) Caller(name Name, id string) *Caller {
	if known, ok := s.callers.Load(name); ok && known.(*Caller).ID == id {
		return known.(*Caller)
	}
	c := &Caller{Name: name, ID: id, held: mysql_db.NewPrivilegeSet(), administers: map[Name]bool{}}
	if user := s.users[name]; user == nil || ID(user) != id {
		c.gone = true
		return c
	}
	for _, holder := range s.withRoles(name) {
		c.held.UnionWith(s.users[holder].PrivilegeSet)
		for role, admin := range s.roles[holder] {
			c.administers[role] = c.administers[role] || admin
		}
	}
	s.callers.Store(name, c)
	return c
}

// Named returns whichever account has the name now, as a view's definer is known.
func (s *Set) Named(name Name) *Caller {
	if user := s.users[name]; user != nil {
		return s.Caller(name, ID(user))
	}
	return s.Caller(name, "")
}

// Unchecked is no account, and may do anything.
var Unchecked = &Caller{held: mysql_db.NewPrivilegeSetWithAllPrivileges()}

// AuthorizationQueryStateImpl lets the engine carry a Caller.
func (*Caller) AuthorizationQueryStateImpl() {}

// Error tells that the account has been dropped.
func (c *Caller) Error() error {
	if c.gone {
		return fault.New(fault.Denied, "Access denied for user '%s'", c.User).WithCode(erAccessDenied)
	}
	return nil
}

// Privileges are those that were granted, to the account or its roles.
func (c *Caller) Privileges() sql.PrivilegeSet { return c.held }

// Has reports whether the caller holds a privilege on a table, a database or the cluster.
func (c *Caller) Has(on catalog.Name, privilege sql.PrivilegeType) bool {
	database := c.held.Database(on.Database)
	return c.held.Has(sql.PrivilegeType_Super) || c.held.Has(privilege) ||
		on.Database != "" && database.Has(privilege) || on.Table != "" && database.Table(on.Table).Has(privilege)
}

// Sees reports whether the caller may know of a database, or of a table and its definition.
func (c *Caller) Sees(on catalog.Name) bool {
	if on.Table == "" {
		return c.held.Count() > 0 || c.held.Database(on.Database).HasPrivileges()
	}
	return slices.ContainsFunc(tablePrivileges, func(privilege sql.PrivilegeType) bool { return c.Has(on, privilege) })
}

// Require refuses a caller who lacks any of the privileges.
func (c *Caller) Require(on catalog.Name, privileges ...sql.PrivilegeType) error {
	for _, privilege := range privileges {
		if c.Has(on, privilege) {
			continue
		}
		code := erPrivilegeNeeded
		if on.Table != "" {
			code = erTableDenied
		} else if on.Database != "" {
			code = erDatabaseDenied
		}
		return cmp.Or[error](c.Error(),
			fault.New(fault.Denied, "Access denied for user '%s': this needs the %s privilege on %s", c.User, privilege, on).WithCode(code))
	}
	return nil
}

// Owns reports whether the caller submitted a job. Of a job of 0.4 or before only the user's name is known.
func (c *Caller) Owns(job catalog.Job) bool {
	return !c.gone && job.User == c.User && job.AccountID == c.ID && (job.Host == c.Host || job.Host == "")
}

// Created reports whether the caller is a standing task's creator.
func (c *Caller) Created(t tasks.Task) bool {
	return c.Owns(catalog.Job{User: t.Creator.User, Host: t.Creator.Address, AccountID: t.Creator.AccountID})
}

// cluster is what a global privilege is held on.
var cluster catalog.Name
