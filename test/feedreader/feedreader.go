// Package feedreader applies a changefeed's steps of JSON Lines, as a user's program would, and holds them to all that
// the manual promises of them. It shares no code with the product.
package feedreader

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Row has the values that are not NULL, as JSON, by their columns' names.
type Row map[string]string

func (r Row) String() string {
	var members []string
	for _, name := range slices.Sorted(maps.Keys(r)) {
		members = append(members, name+"="+r[name])
	}
	return strings.Join(members, " ")
}

// Reader follows the feed in a folder.
type Reader struct {
	Dir string
	// Key names the columns of the primary key.
	Key []string
	// Inexact allows rows that change nothing, as a feed has which ignores something or has no initial scan.
	Inexact bool
	// Rows is the table after the steps so far, by key.
	Rows map[string]Row
	// Steps has what each step's files held when it was read, by name.
	Steps []map[string]string
}

func (r *Reader) folder(step int) string { return filepath.Join(r.Dir, fmt.Sprintf("%010d", step)) }

const marker = "_SUCCESS"

// load returns a step's marker and the files that it lists, or nil if it has no marker.
func (r *Reader) load(step int) (map[string]string, error) {
	text, err := os.ReadFile(filepath.Join(r.folder(step), marker))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var list struct{ Files map[string]int }
	if err := errors.Join(err, json.Unmarshal(text, &list)); err != nil || len(list.Files) == 0 {
		return nil, fmt.Errorf("step %d has the marker %q: %w", step, text, err)
	}
	files := map[string]string{marker: string(text)}
	for name, size := range list.Files {
		content, err := os.ReadFile(filepath.Join(r.folder(step), name))
		if err != nil || len(content) != size {
			return nil, fmt.Errorf("in step %d, %s has %d bytes of %d: %w", step, name, len(content), size, err)
		}
		files[name] = string(content)
	}
	return files, nil
}

// Next applies the next step, if it is there, and returns its changes in order, such as "upsert id=1 v=2".
func (r *Reader) Next() (changes []string, found bool, _ error) {
	step := len(r.Steps) + 1
	files, err := r.load(step)
	if files == nil {
		return nil, false, err
	}
	if r.Steps = append(r.Steps, files); r.Rows == nil {
		r.Rows = map[string]Row{}
	}
	changed := map[string]bool{}
	for name, content := range files {
		for line := range bytes.Lines([]byte(content)) {
			if name == marker {
				break
			}
			change, err := r.apply(line, changed)
			if err != nil {
				return nil, true, fmt.Errorf("in step %d, %s: %w", step, bytes.TrimSpace(line), err)
			}
			changes = append(changes, change)
		}
	}
	if len(changes) == 0 && step > 1 {
		return nil, true, fmt.Errorf("step %d has no change", step)
	}
	slices.Sort(changes)
	return changes, true, nil
}

func (r *Reader) apply(line []byte, changed map[string]bool) (change string, _ error) {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(line, &members); err != nil {
		return "", err
	}
	op, row, key := strings.Trim(string(members["_op"]), `"`), Row{}, ""
	delete(members, "_op")
	for name, value := range members {
		if string(value) != "null" {
			row[name] = string(value)
		}
	}
	for _, name := range r.Key {
		key += row[name] + " "
	}
	was, existed := r.Rows[key]
	switch {
	case changed[key]:
		return "", errors.New("the step has another row with that key")
	case op == "upsert" && (r.Inexact || !maps.Equal(was, row)):
		r.Rows[key] = row
	case op == "delete" && (r.Inexact || existed) && len(members) == len(r.Key) && len(row) == len(r.Key):
		delete(r.Rows, key)
	default:
		return "", fmt.Errorf("that is no change of %v", was)
	}
	changed[key] = true
	return op + " " + row.String(), nil
}

// Audit fails if a step has changed since it was read. It returns the files that belong to no step which has been.
func (r *Reader) Audit() (strays []string, _ error) {
	counted := map[string]bool{filepath.Join(r.Dir, "_changefeed"): true}
	for i, was := range r.Steps {
		if is, err := r.load(i + 1); err != nil || !maps.Equal(is, was) {
			return nil, errors.Join(fmt.Errorf("step %d has changed", i+1), err)
		}
		for name := range was {
			counted[filepath.Join(r.folder(i+1), name)] = true
		}
	}
	err := filepath.WalkDir(r.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !counted[path] {
			strays = append(strays, path)
		}
		return nil // the feed may be removing it
	})
	return strays, err
}
