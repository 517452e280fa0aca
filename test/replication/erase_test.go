package replication

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestDeletedKeysLeaveEveryFileOfEveryNode(t *testing.T) {
	c := start(t, testcluster.Options{})
	c.exec(1, "CREATE TABLE customers (email VARBINARY(64) PRIMARY KEY)")
	random := rand.New(rand.NewPCG(1, 2))
	var emails [][]byte
	for range 40 {
		emails = append(emails, fmt.Appendf(nil, "%016x", random.Uint64()))
	}
	url := c.WriteFile("customers.csv", fmt.Appendf(nil, "email\n%s\n", bytes.Join(emails[1:], []byte("\n"))))
	c.exec(1, "IMPORT INTO customers FROM '"+url+"'")
	c.exec(1, "INSERT INTO customers VALUES (?), ('stays')", emails[0])
	holders := func(t require.TestingT) (paths []string) {
		for node := 1; node <= 3; node++ {
			disk := os.DirFS(c.Node(node).DataDir)
			require.NoError(t, fs.WalkDir(disk, ".", func(path string, entry fs.DirEntry, err error) error {
				var content []byte
				if err == nil && entry.Type().IsRegular() {
					content, err = fs.ReadFile(disk, path)
				}
				if slices.ContainsFunc(emails, func(email []byte) bool { return bytes.Contains(content, email) }) {
					paths = append(paths, fmt.Sprint(node, ": ", path))
				}
				if errors.Is(err, fs.ErrNotExist) {
					return nil
				}
				return err
			}))
		}
		return paths
	}
	require.NotEmpty(t, holders(t))

	c.exec(1, "DELETE FROM customers WHERE email <> 'stays'")
	c.exec(1, "SET GLOBAL version_retention_seconds = 1")
	c.exec(1, "SET GLOBAL erase_deleted_seconds = 4")
	require.EventuallyWithT(t, func(t *assert.CollectT) { require.Empty(t, holders(t)) }, 2*patience, time.Second)
}
