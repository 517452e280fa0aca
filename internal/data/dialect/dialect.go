// Package dialect makes the SQL engine answer as MySQL does, where by itself it gives a wrong answer.
// Queries, writes, imports' CHECK constraints and the nodes' filters all go through it.
//
// A statement passes six stages. Each file's name starts with that of its stage.
//
//  1. parser: [Parser] respells text that the engine would misread or refuse.
//  2. tree: [CorrectTree] mends what the engine would lose of the parsed statement,
//     and marks the expressions that it would give a wrong type.
//  3. function, operator: as the engine builds expressions, [Function] stands in for its
//     functions, and the marked operators get MySQL's types.
//  4. protect: [Protect] hides from the planner what it would rewrite wrongly.
//  5. plan: [Correct] mends comparisons, keys and nodes. It comes after the planner,
//     which finds no index for a corrected comparison.
//  6. print: [ScaleTimes] and [Printable] give the result MySQL's text.
//
// The other files serve all stages. Most corrections find an expression (expression.go) and wrap it in a call (call.go),
// which converts its values (value.go, decimal.go, json.go) or compares them as an index does (collation.go).
//
// A correction's comment says what the engine gets wrong. MySQL's answers are in test/sql/testdata.
package dialect
