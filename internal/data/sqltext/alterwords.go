package sqltext

import "github.com/dolthub/vitess/go/vt/sqlparser"

// AlterWords are the clauses of an ALTER TABLE that the engine's parser takes for others.
type AlterWords struct {
	// Force is FORCE, Convert is CONVERT TO CHARACTER SET, and Instant is ALGORITHM = INSTANT.
	Force, Convert, Instant bool
}

// FindAlterWords looks at the first statement of a text, and returns where that ends if it is an ALTER.
func FindAlterWords(text string, options sqlparser.ParserOptions) (words AlterWords, end int) {
	var last Token
	for t := range StatementTokens(text, options) {
		switch {
		case t.Kind == CommentToken, t.Text == "=":
			continue
		case last.Text == "" && !t.Is("alter"):
			return words, 0
		case t.Text == ";":
			return words, t.At + 1
		}
		words.Force = words.Force || t.Is("force") && last.Text != "."
		words.Convert = words.Convert || t.Is("to") && last.Is("convert")
		words.Instant = words.Instant || t.Is("instant") && last.Is("algorithm")
		last = t
	}
	return words, len(text)
}
