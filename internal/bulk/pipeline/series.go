package pipeline

import (
	"path"
	"regexp"
	"strings"
	"unicode"
)

// A series is the files of one writer, whose names are expected to rise. Names alone say which belong to one, and that
// is a guess: a wrong one costs some requests or some time, and never a file.

var (
	// serialFolder is a date, a counter or a random name. A short number at the top is more likely a partner's.
	serialFolder = regexp.MustCompile(`(?i)(^|\D)(19|20)\d\d([-_.]?[01]\d|$)|^\d{4,}$|\d{6}|[\da-f]{8}-|^[\da-f]{16,}$|` +
		`^(year|month|week|day|date|dt|night|hour|hr|minute|batch|run|step|part|chunk)[-_=]?\d+$`)
	number = regexp.MustCompile(`^[-_\d]+$`)
)

// classifier remembers the last folder, since a page has few.
type classifier struct{ folders, masked string }

// seriesOf takes a path below a pattern's fixed part. It leaves out of it whatever changes from one file to the next.
func (c *classifier) seriesOf(name string) string {
	folders, file := path.Split(name)
	if folders != c.folders {
		c.folders, c.masked = folders, ""
		for folder := range strings.SplitSeq(strings.TrimSuffix(folders, "/"), "/") {
			if serialFolder.MatchString(folder) || c.masked != "" && number.MatchString(folder) {
				folder = "*"
			}
			if folder != "" {
				c.masked += folder + "/"
			}
		}
	}
	return c.masked + stemOf(file) + " " + kindOf(file)
}

// kindOf keeps a marker or a checksum out of the series of the files that it lies beside.
func kindOf(file string) string {
	if ending := path.Ext(file); strings.HasPrefix(file, "_") {
		return "_"
	} else if len(ending) <= len(".manifest") && !strings.ContainsFunc(ending, unicode.IsDigit) {
		return ending
	}
	return ""
}

// stemOf returns the words that begin a file's name, and a last one that runs into its number.
func stemOf(file string) string {
	file, _, _ = strings.Cut(file, ".")
	for end := 0; ; {
		rest := file[end:]
		length := strings.IndexAny(rest, "-_ ")
		if length < 0 {
			if letters := strings.TrimRightFunc(rest, unicode.IsDigit); letters != rest && isWord(letters) && !isHex(rest) {
				end += len(letters)
			}
			return file[:end]
		} else if !isWord(rest[:length]) {
			return file[:end]
		}
		end += length + 1
	}
}

// isWord is true of letters that a short number may follow.
func isWord(text string) bool {
	const longestNumber = 5
	letters := strings.TrimRightFunc(text, unicode.IsDigit)
	isOther := func(r rune) bool { return !unicode.IsLetter(r) }
	return letters != "" && !strings.ContainsFunc(letters, isOther) && len(text)-len(letters) <= longestNumber && !isHex(text)
}

func isHex(text string) bool {
	return len(text) >= 8 && strings.Trim(text, "0123456789abcdefABCDEF") == ""
}

// spotOf is seriesOf without the guesses about folders.
func spotOf(name string) string {
	folders, file := path.Split(name)
	return folders + stemOf(file)
}

// compareCounts orders names as those of a counter with no padding rise, by their folders and then by their lengths alone.
func compareCounts(a, b string) int {
	if order := strings.Compare(a[:strings.LastIndex(a, "/")], b[:strings.LastIndex(b, "/")]); order != 0 {
		return order
	}
	return len(a) - len(b)
}

// endsInNumber is true of a name that may be a counter's.
func endsInNumber(url string) bool {
	file, _, _ := strings.Cut(url[strings.LastIndex(url, "/")+1:], ".")
	return file != "" && unicode.IsDigit(rune(file[len(file)-1]))
}
