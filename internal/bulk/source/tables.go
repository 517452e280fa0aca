package source

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
)

// tableFormat keeps deleted, superseded or uncommitted files among its current ones. Only a log in the
// table's root folder says which count, so a wildcard would load rows that the table does not have.
type tableFormat struct {
	name string
	// log is the name of the log's folder.
	log string
	// entry, if set, must match a file in that folder, because other folders have the same name.
	entry *regexp.Regexp
	// landmarks are files that a log usually has, for credentials that may not list it.
	landmarks []string
	// keepsLandmark is set if every log has one of them.
	keepsLandmark bool
	// dataFile matches the paths, from the root folder, that the format's writers give to a table's files.
	dataFile *regexp.Regexp
	// option is the value of the format option under which it is read, if it is.
	option string
}

const partitionFolders, uuidInName = `([^/=]+=[^/]*/)*`, `[^/]*[-\da-f]{36}[^/]*`

var tableFormats = []tableFormat{
	{
		name: "a Delta table", log: "_delta_log", option: "delta", landmarks: []string{"00000000000000000000.json", "_last_checkpoint"}, keepsLandmark: true,
		// A converted table keeps any names, and Trino's have no ending. Two random characters may stand for the partitions.
		dataFile: regexp.MustCompile(`^` + partitionFolders + `([^/]+\.parquet|\d{8}_\d{6}_[^/.]+)$|` +
			`^[[:alnum:]]{2}/part-` + uuidInName + `\.parquet$`),
	},
	{
		name: "a Hudi table", log: ".hoodie", landmarks: []string{"hoodie.properties"}, keepsLandmark: true,
		dataFile: regexp.MustCompile(`_\d+-\d+-\d+_\d{14,17}\.parquet$`),
	},
	{
		name: "a Spark streaming sink", log: "_spark_metadata", landmarks: []string{"0", "9.compact"},
		dataFile: regexp.MustCompile(`^` + partitionFolders + `part-` + uuidInName + `$`),
	},
	{
		name: "an Iceberg table", log: "metadata", option: "iceberg", landmarks: []string{"version-hint.text"},
		entry:    regexp.MustCompile(`^((v\d+|\d+-[^/]+)(\.gz)?\.metadata\.json(\.gz)?|version-hint\.text|snap-\d+-[^/]+\.avro|[-\da-f]{36}-m\d+\.avro)$`),
		dataFile: regexp.MustCompile(`^data/(.+/)?\d{5}-\d+-[-\da-f]{36}[^/]*$`),
	},
}

// note takes the URL of every file that a listing meets, matched or not, and of every folder, with its last slash.
func (l *listing) note(url string) {
	for _, format := range tableFormats {
		if !strings.Contains(url, format.log) {
			continue
		}
		for root := range foldersOf(url) {
			entry, inLog := strings.CutPrefix(url[len(root):], format.log+"/")
			if inLog && (format.entry == nil || format.entry.MatchString(entry)) {
				l.tables.Store(root, format)
			}
		}
	}
}

// foldersOf yields the folders that hold a file, from the nearest up. Each ends in a slash.
func foldersOf(url string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for at := strings.LastIndex(url, "/"); at >= 0 && yield(url[:at+1]); {
			at = strings.LastIndex(url[:at], "/")
		}
	}
}

// refuseTables fails if a matched file lies in a table's folder, other than in its log.
func (l *listing) refuseTables() error {
	tables := map[string]tableFormat{}
	for root, format := range l.tables.Range {
		tables[root.(string)] = format.(tableFormat)
	}
	for i := 0; i < len(l.objects) && len(tables) > 0; i++ {
		url := l.objects[i].URL
		for root := range foldersOf(url) {
			if format, ok := tables[root]; ok && !strings.HasPrefix(url, root+format.log+"/") {
				return fault.New(fault.BadInput, "%s belongs to %s, and only its %s folder says which files count. A wildcard would "+
					"also load deleted, replaced and uncommitted rows: %s", url, format.name, format.log, format.remedy())
			}
		}
	}
	return nil
}

// judgeUnlisted goes by the paths of the matched files, where the store hides whether they have a log. One that lies
// where a writer would have put it is refused. Others are left to be judged by what they hold, or no policy could keep a node to one folder.
func (l *listing) judgeUnlisted() error {
	logs := map[string]tableFormat{}
	for log, format := range l.unlisted.Range {
		logs[log.(string)] = format.(tableFormat)
	}
	fromTheTop := func(a, b string) int { return cmp.Or(strings.Count(a, "/")-strings.Count(b, "/"), cmp.Compare(a, b)) }
	for _, log := range slices.SortedFunc(maps.Keys(logs), fromTheTop) {
		format := logs[log]
		root := strings.TrimSuffix(log, format.log)
		for _, o := range l.objects {
			if name, isBelow := strings.CutPrefix(o.URL, root); isBelow && format.dataFile.MatchString(name) && !l.isInPlainFolder(root, name) {
				return fault.New(fault.BadInput, "%s may belong to %s, and the nodes may not list %s/, which would say whether it "+
					"still counts: allow that, or name the files in full or in a manifest", o.URL, format.name, log)
			}
		}
	}
	if len(logs) == 0 {
		return nil
	}
	doubt := ""
	if at := slices.IndexFunc(l.objects, func(o Object) bool { return strings.HasSuffix(o.URL, ".parquet") || strings.Contains(o.URL, "/part-") }); at >= 0 {
		doubt = "the nodes may not look for a table's log above " + l.objects[at].URL +
			": if it has one, the wildcard has also matched deleted and uncommitted files"
	}
	l.noteDoubt(doubt, l.objects)
	return l.add(nil, nil)
}

var shortFolder, shortWord = regexp.MustCompile(`^[[:alnum:]]{2}/`), regexp.MustCompile(`^[a-z]{2}/`)

// isInPlainFolder tells a short folder from a random prefix. It has Spark's marker, or is a word such as in/ at the top of a bucket.
func (l *listing) isInPlainFolder(root, name string) bool {
	folder := shortFolder.FindString(name)
	_, isExport := l.markers.Load(root + folder + SuccessMarker)
	return folder != "" && isExport || strings.Count(root, "/") == strings.Count(s3Scheme, "/")+1 && shortWord.MatchString(name)
}

func (f tableFormat) remedy() string {
	if f.option == "" {
		return "export the current rows to another folder, and import that"
	}
	return "name the table's folder, and give format = '" + f.option + "'"
}

// findTablesAbove looks for a log in each folder that the listing starts below or sees only a part of.
func (l *lister) findTablesAbove(ctx context.Context, group *goroutines.Group) {
	for folder := range foldersOf("/" + l.keys.prefix) {
		for _, format := range tableFormats {
			query := pageQuery{prefix: folder[1:] + format.log + "/", size: 1}
			if strings.HasPrefix(query.prefix, l.keys.prefix) && (l.keys.deep || format.entry == nil) {
				continue // the listing itself shows it
			}
			if format.entry != nil {
				query.delimiter, query.size = "/", pageSize
			}
			group.Go(func() error {
				_, refused, err := l.look(ctx, query)
				if err != nil || !refused {
					return err
				}
				return l.findLandmarks(ctx, folder[1:], format)
			})
		}
	}
}

// look notes what a query lists. The credentials may be good for the pattern's own prefix alone, so a refusal is no error.
func (l *lister) look(ctx context.Context, query pageQuery) (p page, refused bool, err error) {
	refused, err = l.probe(ctx, func() (err error) {
		p, err = l.requestPage(ctx, query)
		return err
	})
	l.note(p)
	return p, refused, err
}

// probe repeats a request until the store grants or refuses it.
func (l *lister) probe(ctx context.Context, request func() error) (refused bool, _ error) {
	err := retry(ctx, l.pattern, func() error {
		err := request()
		if refused = err != nil; refused && transient(err) && !errors.Is(err, errNotPublic) {
			return err
		}
		return nil
	})
	return refused, err
}

// findLandmarks asks for single files of a log that cannot be listed.
func (l *lister) findLandmarks(ctx context.Context, folder string, format tableFormat) error {
	bucket := s3Scheme + l.bucket + "/"
	log := folder + format.log
	isUnknown := !format.keepsLandmark
	for _, name := range format.landmarks {
		var answer error
		key := log + "/" + name
		refused, err := l.probe(ctx, func() error {
			answer = l.call(ctx, func(client *s3.Client, options func(*s3.Options)) error {
				_, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &l.bucket, Key: &key}, options)
				return err
			})
			return answer
		})
		if err != nil {
			return err
		} else if !refused {
			l.found.note(bucket + key)
			return nil
		}
		isUnknown = isUnknown || refusalIn(answer).status != http.StatusNotFound
	}
	if isUnknown {
		l.found.unlisted.Store(bucket+log, format)
	}
	return nil
}

// findTables looks for a log in a folder, and in each above it, up to the root. It does so both
// along the path as given and along the real one, since a link may lead into a table or out of one.
func (w *walk) findTables(ctx context.Context, dir, resolved string) {
	for _, path := range []string{dir, resolved} {
		for folder := range foldersOf(path + "/") {
			if !within(w.given, folder) && !within(w.real, folder) {
				break
			}
			format, known := w.formats.Load(folder)
			if !known {
				format = w.formatOf(ctx, folder)
				w.formats.Store(folder, format)
			}
			if format := format.(*tableFormat); format != nil && !within(folder+format.log, path) {
				w.found.tables.Store(fileScheme+strings.TrimSuffix(dir, "/")+"/", *format)
			}
		}
	}
}

// formatOf returns nil unless the folder is a table's root.
func (w *walk) formatOf(ctx context.Context, folder string) (found *tableFormat) {
	for i, format := range tableFormats {
		if info, err := os.Stat(folder + format.log); err != nil || !info.IsDir() {
			if errors.Is(err, fs.ErrPermission) {
				w.found.unlisted.Store(fileScheme+folder+format.log, format)
			}
			continue
		}
		if format.entry == nil {
			return &tableFormats[i]
		}
		if log, err := w.resolve(filepath.Join(folder, format.log)); err == nil {
			_, err = w.readDir(ctx, log, func(entries []fs.DirEntry) {
				for _, entry := range entries {
					if format.entry.MatchString(entry.Name()) {
						found = &tableFormats[i]
					}
				}
			})
			if err != nil {
				w.found.unlisted.Store(fileScheme+folder+format.log, format)
			}
		}
	}
	return found
}
