package workload

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"bulkhead/test/faults/history"
)

// The jobs on the corrected night, in their order.
const (
	uncorrected = history.FirstCorrection + iota
	Replace
	Skip
	DeleteWhere
	ReplaceWhere
	FromTable
	DeleteRange
	afterCorrections
)

const (
	// The corrected night's ids fall into so many parts, with two hot rows in each.
	parts = 12
	// The parts that the job Replace loads.
	firstReplaced, endReplaced = 4, 10
	// A row's customer is this plus the number of the job that loaded it. Other nights' customers are lower.
	customerBase = 1000
)

// partRows is a multiple of 8, so that no part or condition divides the rows that trade their codes.
func (r *Round) partRows() int { return max(r.Rows/64, 1) * 8 }

// correctedID numbers the night's rows so that the hot ones' ids are multiples of half a part.
func (r *Round) correctedID(i int) int64 {
	return int64(history.CorrectedNight*idsPerNight/r.partRows()*r.partRows() + r.partRows() + i)
}

// Replaces reports whether the job Replace loads a row with this id.
func (r *Round) Replaces(id int64) bool {
	return r.correctedID(firstReplaced*r.partRows()) <= id && id < r.correctedID(endReplaced*r.partRows())
}

// correctedRow is the i-th row as a job loads it. From one job to the next, of every four rows one keeps its code,
// two trade theirs, and one gets a new one. Hot rows are of the first sort.
func (r *Round) correctedRow(job, i int) []string {
	code := fmt.Sprint("kept-", i)
	switch i % 4 {
	case 1, 2:
		code = fmt.Sprint("traded-", i/4, "-", (i+job)%2)
	case 3:
		code = fmt.Sprint("new-", i, "-", job)
	}
	return []string{
		fmt.Sprint(r.correctedID(i)), strconv.Itoa(history.CorrectedNight), code, fmt.Sprint("job-", job, "-", i),
		strconv.Itoa(customerBase + job), r.row(history.CorrectedNight, i)[history.Note],
	}
}

// beginCorrections writes the jobs' input, and loads the night. Each job meets rows of earlier ones, and leaves some for the audit.
func (r *Round) beginCorrections(ctx context.Context) error {
	within := func(from, to, customer int) *history.Condition {
		return &history.Condition{First: r.correctedID(from * r.partRows()), Last: r.correctedID(to*r.partRows()) - 1, Customer: customer}
	}
	r.history.Corrections.HotEvery = int64(r.partRows() / 2)
	for n, job := range []struct {
		history.Correction
		from, to int // the parts that it loads
	}{
		{history.Correction{}, 0, 8},
		{history.Correction{OnDuplicate: "replace"}, firstReplaced, endReplaced},
		{history.Correction{OnDuplicate: "skip"}, 7, parts},
		{history.Correction{Delete: true, Removes: within(0, 8, customerBase+Replace)}, 0, 0},
		{history.Correction{Removes: within(2, 6, 0)}, 3, 6},
		{history.Correction{OnDuplicate: "replace", FromTable: true}, 5, 9},
		{history.Correction{Delete: true, Removes: within(11, parts, 0)}, 0, 0},
	} {
		var rows [][]string
		for i := job.from * r.partRows(); i < job.to*r.partRows(); i++ {
			rows = append(rows, r.correctedRow(uncorrected+n, i))
		}
		if err := r.addCorrection(ctx, job.Correction, rows); err != nil {
			return err
		}
	}
	r.jobText[doomedNight] += ", on_duplicate = 'replace'" // which removes no row for its code
	return r.Load(ctx, uncorrected)
}

func (r *Round) addCorrection(ctx context.Context, job history.Correction, rows [][]string) error {
	n := len(r.history.Corrections.Jobs)
	r.history.Corrections.Jobs = append(r.history.Corrections.Jobs, job)
	if job.Delete {
		r.jobText[uncorrected+n] = "DELETE FROM $db.parcels WHERE " + where(job.Removes)
		return nil
	}
	options := fmt.Sprintf("label = 'night-%d'", uncorrected+n)
	if job.OnDuplicate != "" {
		options += ", on_duplicate = '" + job.OnDuplicate + "'"
	}
	if job.Removes != nil {
		options += fmt.Sprintf(", replace_where = 'night = %d AND %s'", history.CorrectedNight, where(job.Removes))
	}
	if job.OnDuplicate != "" && !job.FromTable {
		rows = withRepeats(rows)
	}
	pattern, err := r.writeFiles(ctx, fmt.Sprint("correction-", n), rows, filesPerNight)
	source := "'" + pattern + "'"
	if err == nil && job.FromTable {
		source, err = "TABLE $db.fixes", r.loadAside(ctx, "fixes", source)
	}
	r.jobText[uncorrected+n] = "IMPORT INTO $db.parcels FROM " + source + " WITH " + options
	return err
}

// withRepeats sends some rows again with other tags: in the first file, on the next line, or in the last file.
func withRepeats(rows [][]string) [][]string {
	var first, middle, last [][]string
	for i, row := range rows {
		middle = append(middle, row)
		if i%5 == 0 {
			again := slices.Clone(row)
			again[history.Tag] += "-again"
			place := []*[][]string{&first, &middle, &last}[i%3]
			*place = append(*place, again)
		}
	}
	return slices.Concat(first, middle, last)
}

func where(c *history.Condition) string {
	text := fmt.Sprintf("id BETWEEN %d AND %d", c.First, c.Last)
	if c.Customer != 0 {
		text = fmt.Sprintf("customer = %d AND id + 0 BETWEEN %d AND %d", c.Customer, c.First, c.Last) // no range of the primary key
	}
	return text
}

// loadAside imports into a new table with the columns of parcels.
func (r *Round) loadAside(ctx context.Context, name, source string) error {
	if err := r.addTable(ctx, name, parcelColumns); err != nil {
		return err
	}
	_, err := r.insist(ctx, "IMPORT INTO $db."+name+" FROM "+source+" WITH label = 'aside', ignore_unknown_columns")
	return err
}

func (r *Round) deletes(night int) bool { return strings.HasPrefix(r.jobText[night], "DELETE") }

// deleteOf knows a DELETE, which has no label, by the numbers in its condition. The server spells the rest its own way.
func (r *Round) deleteOf(source string) int {
	numbers := integer.FindAllString(source, -1)
	for _, job := range []int{DeleteWhere, DeleteRange} {
		if r.deletes(job) && slices.Equal(numbers, integer.FindAllString(r.jobText[job], -1)) {
			return job
		}
	}
	if strings.Contains(strings.ToUpper(source), "BETWEEN") {
		return history.NightsCut
	}
	return history.DeleteOfOneRow
}

var integer = regexp.MustCompile(`\b\d+\b`)

// neverAJob ends a DELETE that must be a transaction even where all others are jobs.
func (r *Round) neverAJob() string {
	if r.DeletesAreJobs {
		return " LIMIT 100000"
	}
	return ""
}

// CorrectBefore sees the corrections through that come before the given one. It does nothing for any other job.
func (r *Round) CorrectBefore(ctx context.Context, job int) error {
	for earlier := Replace; r.Corrections && earlier < job; earlier++ {
		if err := r.Load(ctx, earlier); err != nil {
			return err
		}
	}
	return nil
}

// Correct sees every correction through.
func (r *Round) Correct(ctx context.Context) error { return r.CorrectBefore(ctx, afterCorrections) }

// Copy imports parcels into another table, and records what that got as one read of parcels.
func (r *Round) Copy(ctx context.Context) error {
	op := history.Op{Kind: history.Survey, Outcome: history.OK, Start: history.Now()}
	if err := r.loadAside(ctx, "copied", "TABLE $db.parcels"); err != nil {
		return err
	}
	op.End = history.Now()
	err := r.readCorrected(&op, "copied", "", func(statement string) (table, error) { return r.insist(ctx, statement) })
	if err == nil {
		r.add(op)
	}
	return err
}

// correctionSteps keeps readers apart from writers, who wait for a job.
func (r *Round) correctionSteps() [][]step {
	if !r.Corrections {
		return nil
	}
	writes := []step{client.amend, client.amend, client.amend, client.erase, client.put, client.put}
	return [][]step{writes, writes, {client.fetch, client.fetch, client.fetch, client.survey}}
}

// hot records a statement about a hot row. The row comes with a new tag, and a customer that DeleteWhere may or may not remove.
func (c client) hot(kind history.Kind, do func(op *history.Op, row []string) error) {
	row := c.correctedRow(Replace+c.random.IntN(2), c.random.IntN(2*parts)*c.partRows()/2)
	row[history.Tag] = fmt.Sprint("hot-", c.serial.Add(1))
	op := history.Op{Kind: kind, Node: c.node, Key: int64(number(row[history.ID])), Row: row}
	c.record(op, func(op *history.Op) error { return do(op, row) })
}

func (c client) amend(ctx context.Context) {
	c.hot(history.Amend, func(op *history.Op, row []string) (err error) {
		op.Changed, err = c.change(ctx, "UPDATE "+c.Database+".parcels SET tag = ?, customer = ? WHERE id = ?", row[history.Tag], row[history.Customer], op.Key)
		return err
	})
}

func (c client) erase(ctx context.Context) {
	c.hot(history.Erase, func(op *history.Op, _ []string) (err error) {
		op.Changed, err = c.change(ctx, "DELETE FROM "+c.Database+".parcels WHERE id = ?"+c.neverAJob(), op.Key)
		return err
	})
}

func (c client) put(ctx context.Context) {
	c.hot(history.Put, c.inserting(ctx))
}

func (c client) fetch(ctx context.Context) {
	c.hot(history.Fetch, c.finding(ctx))
}

// survey reads the whole night in one transaction, by its primary key or through an index.
func (c client) survey(ctx context.Context) {
	c.record(history.Op{Kind: history.Survey, Node: c.node}, func(op *history.Op) error {
		conn, err := c.connect(ctx, c.node)
		if err != nil {
			return err
		}
		defer conn.Close()
		ask := func(statement string) (table, error) { return c.query(ctx, conn, statement) }
		if _, err = ask("BEGIN"); err == nil {
			err = c.readCorrected(op, "parcels", []string{"FORCE INDEX (PRIMARY)", "FORCE INDEX (by_customer)"}[c.random.IntN(2)], ask)
		}
		if _, unended := ask("ROLLBACK"); errors.Join(err, unended) != nil {
			hangUp(conn)
		}
		return err
	})
}

func (r *Round) readCorrected(op *history.Op, name, hint string, ask func(string) (table, error)) error {
	from := fmt.Sprintf(" FROM $db.%s %s WHERE customer >= %d AND id BETWEEN %d AND %d AND id %% %d",
		name, hint, customerBase, r.correctedID(0), r.correctedID(parts*r.partRows()), r.partRows()/2)
	digest, err := ask("SELECT COUNT(*), CAST(COALESCE(SUM(CRC32(CONCAT_WS(',', " + rowColumns + "))), 0) AS UNSIGNED)" + from + " <> 0")
	if err != nil {
		return err
	}
	hot, err := ask("SELECT " + rowColumns + from + " = 0")
	op.Value, op.Rows = strings.Join(digest.rows[0], " "), hot.rows
	return err
}
