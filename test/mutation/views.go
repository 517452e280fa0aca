package mutation

// Each of these lets a view show what it should not in test/sql.
var views = []Mutation{
	{"no-privilege-on-a-view", "sql/planner/view.go", "fail(b.ask(ast.AuthType_SELECT, name))", "if !MUTATED { fail(b.ask(ast.AuthType_SELECT, name)) }"},
	{"no-hidden-columns", "sql/planner/from.go", "if s.shown != nil {", "if s.shown != nil && !MUTATED {"},
	{"no-invokers", "sql/planner/view.go", "!v.Invoker && !actor", "(!v.Invoker || MUTATED) && !actor"},
	{"temporary-tables-in-a-view", "sql/planner/view.go", "b.ctx = session.WithoutTemporary(ctx)", "if !MUTATED { b.ctx = session.WithoutTemporary(ctx) }"},
	{"no-guard-of-definers", "sql/admin/views.go", "if v.Definer == caller {", "if v.Definer == caller || MUTATED {"},
	{"no-new-definer-in-a-restore", "bulk/snapshot/restore.go", "if !spec.KeepsDefiners {", "if !spec.KeepsDefiners && !MUTATED {"},
	{"later-grants-on-earlier-names", "sql/admin/pastaccess.go", "!isOpen ||", "!isOpen || MUTATED ||"},
	{"unfolded-views-may-change", "sql/admin/select_view.go", "if len(j.views) == 0 {", "if len(j.views) == 0 || MUTATED {"},
	{"selected-columns-may-change", "sql/gateway/create_select.go", "view.Defined == first.Defined {", "view.Defined == first.Defined || MUTATED {"},
	{"no-views-in-a-swap", "cluster/catalog/tables/rename.go", "v.FindView(name); isView {", "v.FindView(name); isView && !MUTATED {"},
}
