package admin

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/admission"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/upload"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// A job's record has all of its files, and so bounds them and their names.
const mostSentFiles, longestSentName = 500, 512

// FileReader asks a client for its file of a name, and gives that to read.
type FileReader func(ctx *sql.Context, name string, read func(io.Reader) error) error

// Client is a connection's way to send files, and those that it has sent for an import to come.
type Client struct {
	admin *Admin
	read  FileReader
	sent  map[string]source.Object
	// places are those of the files in sent, until the connection writes to a table.
	places  map[string]sentPlace
	heardAt atomic.Pointer[time.Time]
	// inLine has each of a statement's tables, from EnterLine to LeaveLine.
	inLine []*job.Pending
}

type clientKey struct{}

// WithClient returns the context for a connection's statements. The connection must Release its Client when it ends.
func (a *Admin) WithClient(ctx context.Context, read FileReader) (*Client, context.Context) {
	c := &Client{admin: a, read: read, sent: map[string]source.Object{}, places: map[string]sentPlace{}}
	return c, context.WithValue(ctx, clientKey{}, c)
}

func clientOf(call *statement.Call) *Client { return call.Value(clientKey{}).(*Client) }

// HoldsAny reports whether a file waits for its import.
func (c *Client) HoldsAny() bool { return len(c.sent) > 0 }

// Release drops the files that no import has taken.
func (c *Client) Release() {
	c.leavePlaces()
	c.admin.release(slices.Collect(maps.Values(c.sent))...)
	clear(c.sent)
}

func (a *Admin) release(files ...source.Object) {
	for _, file := range files {
		a.Uploads.Release(file)
	}
}

// take leaves out the files that were not sent. The caller must release the others.
func (c *Client) take(urls []string) (files []source.Object) {
	for _, url := range urls {
		if file, sent := c.sent[url]; sent {
			files = append(files, file)
			delete(c.sent, url)
		}
	}
	return files
}

// receive stores what pass makes of the client's file, under another name. The caller must release it.
func (c *Client) receive(call *statement.Call, theirs, ours string, use upload.Use, pass func(io.Writer, io.Reader) error,
) (source.Object, error) {
	if len(ours) > longestSentName {
		return source.Object{}, fault.New(fault.BadInput, "the file's name is longer than %d bytes", longestSentName)
	}
	admission.MarkBegun(call) // a pipe can be read only once
	return c.admin.Uploads.Receive(call, ours, use, func(out io.Writer) error {
		return c.read(call.Context, theirs, func(in io.Reader) error { return pass(out, heard{c, in}) })
	})
}

// readSend reads the rest of SEND LOCAL INFILE 'file' [AS 'name'] FOR TABLE table, ... [WITHOUT option, ...].
// Drivers answer one request for a file in a statement, and then take no rows. So each file has a statement before its import's.
func (a *Admin) readSend(t *tokens) ast.Statement {
	theirs, ours, tables, without := readSendClauses(t)
	return statement.As(session.Defines, statement.Exec("SEND LOCAL INFILE", func(call *statement.Call) error {
		if len(tables) > fence.MaxJointTables { // every node would keep their names
			return fault.NotSupported("an import of more than %d tables", fence.MaxJointTables)
		}
		names := make([]statement.Name, len(tables))
		for i, table := range tables {
			var err error
			if names[i], err = authorizeImport(call, table); err != nil {
				return err
			} else if _, err := call.Table(names[i]); err != nil {
				return err
			}
		}
		client, url := clientOf(call), source.LocalScheme+ours
		client.leave(nil, url)
		if a.release(client.take([]string{url})...); len(client.sent) == mostSentFiles {
			return fault.New(fault.BadInput, "a connection can send %d files for one import", mostSentFiles)
		}
		announced := fence.Place{
			Kind: fence.Import, Name: names[0], Also: names[1:], Corrects: !without["on_duplicate"], Replaces: !without["replace_where"],
		}
		if err := client.enqueue(call, url, announced); err != nil {
			return err
		}
		file, err := client.receive(call, theirs, ours, upload.ForJob, func(out io.Writer, in io.Reader) error {
			_, err := io.Copy(out, in)
			return err
		})
		if err != nil {
			client.leave(err, url)
			return err
		}
		client.sent[url] = file
		return nil
	}))
}

func readSendClauses(t *tokens) (theirs, ours string, tables []ast.TableName, without map[string]bool) {
	t.need("LOCAL", "INFILE")
	theirs = t.literal("the file's name")
	if ours = theirs; t.take("AS") {
		ours = t.literal("the file's name in the import")
	}
	t.need("FOR", "TABLE")
	for more := true; more; more = t.take(",") {
		tables = append(tables, t.table())
	}
	return theirs, ours, tables, readWithout(t)
}

// readWithout reads the options that a file's import will not have, so that fewer jobs need wait for the file.
func readWithout(t *tokens) map[string]bool {
	without := map[string]bool{}
	for more := t.take("WITHOUT"); more; more = t.take(",") {
		switch {
		case t.take("REPLACE_WHERE"):
			without["replace_where"] = true
		case t.take("ON_DUPLICATE"):
			without["on_duplicate"] = true
		default:
			t.fail("replace_where or on_duplicate")
		}
	}
	return without
}

// Precede is told of each statement that may change a table, before it runs.
func (c *Client) Precede(stmt ast.Statement) {
	if own, _ := stmt.(ast.InjectedStatement); !statement.Is(own, "SEND LOCAL INFILE", "IMPORT INTO") {
		c.leavePlaces()
	}
}
