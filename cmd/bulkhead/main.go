// Command bulkhead is the whole product: both kinds of member, the local cluster and the clients.
package main

import (
	"os"

	"bulkhead/internal/app/cli"
)

// version is set by the Makefile.
var version string

func main() { os.Exit(cli.Main(version)) }
