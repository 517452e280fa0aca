//go:build linux

package promises

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"github.com/parquet-go/parquet-go"
)

// playLakes imports a Delta table and an Iceberg table again and again while their writers change them.
// Each import is a bill, which must be exactly one of the versions that were current while it ran.
func playLakes(c *cluster, name string, random *rand.Rand) Record {
	keys := pick(random, "KEY (tag)", "PRIMARY KEY (bill, id), UNIQUE (code, bill)")
	b := newBilling(c, name, "id BIGINT NOT NULL, bill INT NOT NULL, code VARCHAR(40) NOT NULL, tag BIGINT, "+keys)
	lakes := []*lake{newLake(b, random, "delta", &deltaLog{}), newLake(b, random, "iceberg", newIcebergLog(random))}
	load := func(random *rand.Rand) { b.loadLakes(random, lakes) }
	migrate := func(random *rand.Rand) {
		time.Sleep(upTo(random, 8*time.Second))
		clause := pick(random, " FORCE", " ADD UNIQUE (id, bill)")
		a := b.note(b.send("ALTER TABLE " + pick(random, b.tables...) + clause))
		if a.Outcome == Violation {
			b.flaw("no bill repeats an id, but %s", a.Request)
		}
	}
	b.race(random, lakes[0].change, lakes[1].change, load, load, migrate, b.count)
	return b.finish()
}

// loadLakes imports one lake into its table, or both together.
func (b *billing) loadLakes(random *rand.Rand, lakes []*lake) {
	time.Sleep(upTo(random, 2*time.Second))
	number, bill, sides := b.nextNumber(), &Bill{}, pick(random, []int{0}, []int{1}, random.Perm(len(lakes)))
	var parts []string
	var visits [2]visit
	for _, i := range sides {
		visits[i] = lakes[i].visit()
		const into = "INTO %s SET bill = %d FROM '%s' WITH format = '%s', label = '%[2]d', reload, ignore_unknown_columns"
		parts = append(parts, fmt.Sprintf(into, b.tables[i], number, visits[i].url, lakes[i].format))
	}
	a := b.insist("IMPORT " + strings.Join(parts, " ALSO "))
	bill.Tallies = [2][]Tally{{{}}, {{}}}
	for _, i := range sides {
		versions, vacuumed := lakes[i].since(visits[i])
		bill.Tallies[i] = versions
		if vacuumed {
			a.tolerate("which does not exist", "was deleted")
		}
	}
	b.keep(number, bill, lakes[sides[0]].format, a)
}

// lake is the only writer of a table in a lake. It follows the formats' specifications as far as a reader needs.
type lake struct {
	bucket
	format, key, root string
	log               lakeLog

	mu       sync.Mutex
	files    []dataFile // of the current version
	versions []Tally
	garbage  []string // files that the current version does not need
	names    int
	vacuums  int
}

// lakeLog is what differs between the formats.
type lakeLog interface {
	// commit makes the files the next version, whose number is len(l.versions).
	commit(l *lake, random *rand.Rand, files []dataFile)
	// location gives the URL to import, and whether that stands for the current version alone.
	location(l *lake) (url string, fixed bool)
}

// dataFile is a Parquet file in a partition. Only the log has the partition's tag.
type dataFile struct {
	name      string
	tag, size int64
	added     int64 // by this version
	rows      []lakeRow
	deletions []*roaring64.Bitmap // of positions, by each commit that deleted some
}

type lakeRow struct {
	ID   int64  `parquet:"id,id(1)"`
	Code string `parquet:"code,id(2)"`
	// Filler is not imported. It makes a file large enough to be read in pieces.
	Filler string `parquet:"filler,id(3)"`
}

func newLake(b *billing, random *rand.Rand, format string, log lakeLog) *lake {
	l := &lake{bucket: b.bucket, format: format, key: b.name + "/" + format, log: log}
	l.root = pick(random, "s3://"+bucketName+"/"+l.key, b.URL(l.key))
	l.commit(random, []dataFile{l.newRows(random, pick(random, 100, 9000, 20_000))})
	return l
}

func (l *lake) newName(pattern string) string {
	l.names++
	return fmt.Sprintf(pattern, l.names)
}

func (l *lake) write(name string, content []byte) (size int64) {
	l.put(l.key+"/"+name, content)
	return int64(len(content))
}

func parquetOf[T any](rows []T) []byte {
	var out bytes.Buffer
	must(parquet.Write(&out, rows, parquet.MaxRowsPerRowGroup(1500)))
	return out.Bytes()
}

func (l *lake) newFile(tag int64, rows []lakeRow) dataFile {
	file := dataFile{name: l.newName("data/%d.parquet"), tag: tag, added: int64(len(l.versions)), rows: rows}
	file.size = l.write(file.name, parquetOf(rows))
	return file
}

func (l *lake) newRows(random *rand.Rand, count int) dataFile {
	rows, filler := make([]lakeRow, count), strings.Repeat("-", 200)
	for i := range rows {
		id := int64(l.names*span + i)
		rows[i] = lakeRow{id, fmt.Sprint("C", id), filler}
	}
	return l.newFile(random.Int64N(3), rows)
}

// live returns the file's rows that are not deleted.
func (f dataFile) live() (rows []lakeRow) {
	deleted := roaring64.FastOr(f.deletions...)
	for position, row := range f.rows {
		if !deleted.ContainsInt(position) {
			rows = append(rows, row)
		}
	}
	return rows
}

// deleteSome returns the rows that it deletes. It always leaves the first, so that no version is empty.
func (f *dataFile) deleteSome(random *rand.Rand) (rows []lakeRow) {
	earlier, now := roaring64.FastOr(f.deletions...), roaring64.New()
	for position, row := range f.rows {
		if position > 0 && !earlier.ContainsInt(position) && random.IntN(10) == 0 {
			now.AddInt(position)
			rows = append(rows, row)
		}
	}
	if len(rows) > 0 {
		f.deletions = append(slices.Clip(f.deletions), now)
	}
	return rows
}

// change appends, deletes, updates, compacts or vacuums.
func (l *lake) change(random *rand.Rand) {
	time.Sleep(upTo(random, time.Second))
	l.mu.Lock()
	defer l.mu.Unlock()
	files := slices.Clone(l.files)
	file := &files[pick(random, 0, random.IntN(len(files)))]
	switch way := random.IntN(12); {
	case way < 3:
		files = append(files, l.newRows(random, pick(random, 1, 60, 900)))
	case way < 6:
		file.deleteSome(random)
	case way < 9:
		updated := file.deleteSome(random)
		for i, row := range updated {
			updated[i].Code = fmt.Sprint("C", row.ID, " of version ", len(l.versions))
		}
		files = append(files, l.newFile(file.tag, updated))
	case way < 11:
		l.garbage = append(l.garbage, file.name)
		*file = l.newFile(file.tag, file.live())
	default:
		l.vacuum()
		return
	}
	l.commit(random, files)
}

func (l *lake) commit(random *rand.Rand, files []dataFile) {
	l.log.commit(l, random, files)
	var tally Tally
	for _, file := range files {
		for _, row := range file.live() {
			tally.addBilled(row.ID, row.Code, file.tag)
		}
	}
	l.files, l.versions = files, append(l.versions, tally)
}

func (l *lake) vacuum() {
	for _, name := range l.garbage {
		must(os.Remove(filepath.Join(l.folder, l.key, name)))
		l.vacuums++
	}
	l.garbage = nil
}

// visit is how a lake stood just before an import.
type visit struct {
	url              string
	fixed            bool
	version, vacuums int
}

func (l *lake) visit() visit {
	l.mu.Lock()
	defer l.mu.Unlock()
	url, fixed := l.log.location(l)
	return visit{url, fixed, len(l.versions) - 1, l.vacuums}
}

// since returns the versions that an import may have read, and whether any file has been removed meanwhile.
func (l *lake) since(v visit) (versions []Tally, vacuumed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	versions = l.versions[v.version:]
	if v.fixed {
		versions = versions[:1]
	}
	return versions, l.vacuums > v.vacuums
}
