package admin

import (
	"cmp"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

const erNotInEvents, erEventRecursion = 1314, 1576

// checkEventBody refuses a statement that does not parse, that needs a client, that could take effect after its run
// was lost, or that has a password.
func (a *Admin) checkEventBody(call *statement.Call, body string, options ast.ParserOptions) error {
	parsed, _, _, err := a.engine.Parser.ParseWithOptions(call, body, ';', false, options)
	if err != nil {
		return statement.SyntaxError("%v", err)
	}
	if err := statement.Refusal(parsed); err != nil {
		return err
	}
	for token := range sqltext.StatementTokens(body, options) { // its runs would take the name for another table's
		if name := strings.Trim(token.Text, "`\""); session.Of(call.Context).HasTemporaryNamed(name) {
			return statement.RefuseTemporary(name)
		}
	}
	own, _ := parsed.(ast.InjectedStatement)
	refused := cmp.Or(statement.Unfenced(own), verbForClients(parsed, newTokens(body, options)))
	switch t := newTokens(body, options); {
	case statement.Is(own, "CREATE EVENT"), statement.Is(own, "ALTER EVENT") && hasWord(body, options, "DO"):
		return fault.New(fault.BadInput, "Recursion of EVENT DDL statements is forbidden when body is present").WithCode(erEventRecursion)
	case statement.Is(own, "account change") && hasWord(body, options, "IDENTIFIED"), t.take("SET") && t.take("PASSWORD"):
		return fault.New(fault.BadInput, "a password is not allowed in an event, whose text is shown and backed up as it is").WithCode(erNotInEvents)
	case refused != "":
		return fault.New(fault.BadInput, "%s is not allowed in an event", refused).WithCode(erNotInEvents)
	}
	return nil
}

// verbForClients returns the first word of a statement that acts on connections, and "" for any other.
func verbForClients(parsed ast.Statement, t *tokens) string {
	if _, kills := parsed.(*ast.Kill); kills {
		return "KILL"
	}
	for verb := range strings.FieldsSeq("USE LOAD SEND LOCK UNLOCK PREPARE") {
		if t.take(verb) {
			return verb
		}
	}
	return ""
}

func hasWord(text string, options ast.ParserOptions, word string) bool {
	for t := newTokens(text, options); t.kind != 0 && t.kind != ast.LEX_ERROR; t.next() {
		if t.take(word) {
			return true
		}
	}
	return false
}
