# The same flags everywhere, so that builds, tests and linters share compiled packages.
export CGO_ENABLED := 0
export GOFLAGS += -trimpath
TAGS    := gms_pure_go
BIN     := $(CURDIR)/bin
VERSION := $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
BUILD   := go build -tags $(TAGS) -ldflags '-w -X main.version=$(VERSION)'
RELEASE := bulkhead-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)

.PHONY: build demo test lint bench release manual clean

build:
	$(BUILD) -o bin/bulkhead ./cmd/bulkhead

demo: build
	bin/bulkhead demo

bench: build
	bin/bulkhead bench run

# Linux may divide the processor evenly among sessions, and each member of a test's cluster is one. So each package's
# tests get one too, or all of them together would have the share of one member in hundreds. They end with make.
SESSION := setsid --fork --wait setpriv --pdeathsig KILL
EXEC     = $(shell $(SESSION) true 2>/dev/null && echo "-exec '$(SESSION)'")

# One package's clusters fill the machine. With all packages at once, members wait for a core for most of a job's 30 s.
PACKAGES_AT_ONCE := 5

# Packages begin in the order given. These two would otherwise run on alone at the end.
LONGEST := ./test/sources ./test/simulation

test: bin/versitygw bin/goose bin/migrate
	go build -tags $(TAGS),testhooks ./...
	go test $(EXEC) -p $(PACKAGES_AT_ONCE) -vet=off -ldflags=-w -tags $(TAGS),testhooks -timeout 40m $(LONGEST) ./...

lint: bin/golangci-lint
	bin/golangci-lint run ./...
	go vet -tags $(TAGS) ./...

STAGE := dist/$(RELEASE)

release: manual
	$(BUILD) -o $(STAGE)/bulkhead ./cmd/bulkhead
	tar -C dist -czf dist/$(RELEASE).tar.gz $(RELEASE)
	rm -r $(STAGE)

# The source files that the pages link to go with them.
manual:
	mkdir -p $(STAGE)
	grep -rohE '\]\((\.\./)*(cmd|internal|test)/[^)#]+' README.md CHANGELOG.md docs | sed 's/^[](./]*//' | sort -u | \
		tar -cf - README.md CHANGELOG.md docs journal deploy -T - | tar -xf - -C $(STAGE)

clean:
	rm -rf bin dist

bin/versitygw:
	GOBIN=$(BIN) go install github.com/versity/versitygw/cmd/versitygw@v1.8.0

bin/goose:
	GOBIN=$(BIN) go install -tags no_clickhouse,no_libsql,no_mssql,no_postgres,no_sqlite3,no_vertica,no_ydb,no_azuresql \
		github.com/pressly/goose/v3/cmd/goose@v3.30.2

bin/migrate:
	GOBIN=$(BIN) go install -tags mysql github.com/golang-migrate/migrate/v4/cmd/migrate@v4.20.1

bin/golangci-lint:
	GOBIN=$(BIN) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
