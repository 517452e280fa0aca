package sqlgen

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-sql-driver/mysql"
)

// Outcome is how a server's answer stands to the reference's.
type Outcome string

const (
	Same       Outcome = "the same"
	BothFailed Outcome = "an error from both"
	// OtherScale is the same numbers with other trailing zeros. MySQL's depend on whether its plan has a temporary table.
	OtherScale Outcome = "other trailing zeros"
	Refused    Outcome = "refused by name"
	Failed     Outcome = "an error, but not from the reference"
	Accepted   Outcome = "an error from the reference alone"
	// Retracted is a different answer, which the reference gives up for the server's under another plan of its own.
	Retracted Outcome = "the same under another plan of the reference"
	// FailedToo is an error that the reference meets only under another plan.
	FailedToo Outcome = "an error from both under another plan of the reference"
	Different Outcome = "a different answer"
	// OtherTypes is a result whose columns are described otherwise, or make another table.
	OtherTypes Outcome = "columns of other types"
)

// Finding is a statement's outcome, with both answers.
type Finding struct {
	Outcome
	Statement, Got, Want string
}

// Compare runs a case on a server and on a reference, in a database that it names for the seed and leaves.
// The case ends early if their tables may have come to differ.
func Compare(ctx context.Context, subject, reference *sql.DB, seed uint64, statements int) (findings []Finding, err error) {
	var p pair
	for i, db := range []*sql.DB{subject, reference} {
		if p[i], err = db.Conn(ctx); err != nil {
			return nil, err
		}
		defer p[i].Close()
	}
	g, setup := New(seed)
	name := fmt.Sprint("seed", seed)
	if err := p.exec(ctx, append([]string{
		"SET NAMES utf8mb4 COLLATE utf8mb4_0900_bin", "SET time_zone = '+00:00'",
		"DROP DATABASE IF EXISTS " + name, "CREATE DATABASE " + name + " COLLATE utf8mb4_0900_bin", "USE " + name,
	}, setup...)...); err != nil {
		return nil, err
	}
	_, _ = p[1].ExecContext(ctx, optimized) // only MySQL has the variable
	for range statements {
		s := g.Next()
		found, err := p.step(ctx, g, s)
		if err == nil && s.Altered == nil && !s.Typed && found.Statement == s.Text && (found.Outcome == Different || found.Outcome == Failed) {
			found.Outcome, err = p.underOtherPlans(ctx, g, name, s, found.Outcome)
		}
		if findings = append(findings, found); err != nil || found.Outcome != Same && found.Outcome != BothFailed && found.Outcome != Refused && s.Altered != nil {
			return findings, err
		}
	}
	return findings, nil
}

// pair is a connection to the subject and one to the reference.
type pair [2]*sql.Conn

func (p pair) exec(ctx context.Context, statements ...string) error {
	return errors.Join(execOn(ctx, p[0], statements...), execOn(ctx, p[1], statements...))
}

func execOn(ctx context.Context, conn *sql.Conn, statements ...string) error {
	for _, statement := range statements {
		if _, err := conn.ExecContext(ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}

// step keeps a write only if both made the same of it.
func (p pair) step(ctx context.Context, g *Generator, s Statement) (Finding, error) {
	if s.Typed {
		return p.compareTyped(ctx, s, g.chance(10))
	} else if s.Writes {
		if err := p.exec(ctx, "BEGIN"); err != nil {
			return Finding{}, err
		}
	}
	found := p.compare(ctx, s)
	if found.Outcome == Same && s.selects() {
		found = p.compareDefinitions(ctx, s)
	} else if s.Altered != nil && found.Outcome == Same {
		s.Altered()
	}
	for _, audit := range g.Audits() {
		if found.Outcome == Same && (s.Writes || s.Altered != nil) {
			found = p.compare(ctx, Statement{Text: audit})
			found.Statement = s.Text + "; " + audit
		}
	}
	switch {
	case !s.Writes:
		return found, nil
	case found.Outcome == Same:
		return found, p.exec(ctx, "COMMIT")
	default:
		return found, p.exec(ctx, "ROLLBACK")
	}
}

const notSupported = 1235

// spareZeros matches the end of a fraction.
var spareZeros = regexp.MustCompile(`(\.\d*[1-9])0+"|\.0+"`)

func (p pair) compare(ctx context.Context, s Statement) Finding { return p.compareWith(ctx, s, s) }

// compareWith gives the subject a statement of its own, which means the same.
func (p pair) compareWith(ctx context.Context, own, s Statement) Finding {
	got, gotErr := answer(ctx, p[0], own.spelling(asOf))
	if isRefusal(gotErr) { // the reference must not carry it out either
		return Finding{Refused, s.Text, gotErr.Error(), ""}
	}
	want, wantErr := answer(ctx, p[1], s.spelling(asCopy))
	spell := func(rows []string, change func(string) string) string {
		rows = slices.Clone(rows)
		for i, row := range rows {
			rows[i] = change(row)
		}
		if !s.Ordered {
			slices.Sort(rows)
		}
		return strings.Join(rows, " ")
	}
	trim := func(row string) string { return spareZeros.ReplaceAllString(row, `$1"`) }
	found := Finding{Different, s.Text, spell(got, strings.Clone), spell(want, strings.Clone)}
	switch failing, failed := failure(found, gotErr, wantErr); {
	case failed:
		return failing
	case found.Got == found.Want:
		found.Outcome = Same
	case spell(got, trim) == spell(want, trim):
		found.Outcome = OtherScale
	}
	return found
}

func isRefusal(err error) bool { return errors.Is(err, &mysql.MySQLError{Number: notSupported}) }

// failure puts the errors in the place of the answers, if there are any.
func failure(found Finding, gotErr, wantErr error) (_ Finding, failed bool) {
	switch {
	case isRefusal(gotErr):
		found.Outcome, found.Got = Refused, gotErr.Error()
	case gotErr != nil && wantErr != nil:
		found.Outcome, found.Got, found.Want = BothFailed, gotErr.Error(), wantErr.Error()
	case gotErr != nil:
		found.Outcome, found.Got = Failed, gotErr.Error()
	case wantErr != nil:
		found.Outcome, found.Want = Accepted, wantErr.Error()
	}
	return found, gotErr != nil || wantErr != nil
}

// answer spells each row, or for a write how many it changed.
func answer(ctx context.Context, conn *sql.Conn, s Statement) (spelled []string, err error) {
	text, values := withParameters(s.Text)
	if s.Writes {
		result, err := conn.ExecContext(ctx, text, values...)
		if err != nil {
			return nil, err
		}
		count, err := result.RowsAffected()
		return []string{fmt.Sprint(count, " rows")}, err
	}
	rows, err := conn.QueryContext(ctx, text, values...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	names, err := rows.Columns()
	for err == nil && rows.Next() {
		cells := make([]any, len(names))
		for i := range cells {
			cells[i] = new(sql.NullString)
		}
		err = rows.Scan(cells...)
		spelled = append(spelled, "("+list(len(cells), func(i int) string { return spellCell(cells[i].(*sql.NullString), s.Folded) })+")")
	}
	return spelled, errors.Join(err, rows.Err())
}

var accents = strings.NewReplacer("é", "e")

func spellCell(cell *sql.NullString, folded bool) string {
	switch {
	case !cell.Valid:
		return "NULL"
	case folded:
		return fmt.Sprintf("%q", strings.TrimRight(accents.Replace(strings.ToLower(cell.String)), " "))
	default:
		return fmt.Sprintf("%q", cell.String)
	}
}
