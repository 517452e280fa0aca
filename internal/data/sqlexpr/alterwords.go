package sqlexpr

import "github.com/dolthub/vitess/go/vt/sqlparser"

// AlterWords are the clauses of an ALTER TABLE that the engine's parser takes for others.
type AlterWords struct {
	// Force is FORCE, and Convert is CONVERT TO CHARACTER SET.
	Force, Convert bool
}

// FindAlterWords looks at the first statement of a text, and returns where that ends if it is an ALTER.
func FindAlterWords(text string, options sqlparser.ParserOptions) (words AlterWords, end int) {
	var last token
	for t := range statementTokens(text, options) {
		switch {
		case t.kind == commentToken:
			continue
		case last.text == "" && !t.is("alter"):
			return words, 0
		case t.text == ";":
			return words, t.at + 1
		}
		words.Force = words.Force || t.is("force") && last.text != "."
		words.Convert = words.Convert || t.is("to") && last.is("convert")
		last = t
	}
	return words, len(text)
}
