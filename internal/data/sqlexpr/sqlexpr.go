// Package sqlexpr evaluates SQL's scalar expressions as MySQL 8.4 does, on go-mysql-server's parser and types.
// Queries, writes, the nodes' filters, and the defaults and CHECK constraints of imports all use it, so they agree.
//
// An expression is made in four steps:
//
//  1. [Parser] respells text that the engine would misread or refuse.
//  2. [CorrectTree] marks the operators in the parsed statement.
//  3. As the engine builds the expression, it gets its functions from [Function], and the marked operators are replaced.
//  4. [CorrectExpression] converts the operands of comparisons and conditions.
//
// [Printable] then gives its values MySQL's text, and [Declarer] the type that MySQL tells a client.
//
// A function is a builtin (builtin.go, function_*.go) that names a conversion for each argument (conversion.go). The conversions
// read values by MySQL's rules (packages sqlvalue and sqljson). No result may be longer than max_allowed_packet.
// MySQL's answers are in test/sql/testdata.
package sqlexpr
