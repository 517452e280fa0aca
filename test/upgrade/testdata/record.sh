#!/usr/bin/env bash
# Records a release's data folders: record.sh COMMIT. It needs git history, GNU tar and zstd.
# The hooks in its build only hold jobs and commits still, so that the stop catches them midway.
set -euo pipefail
commit=$1
cd "$(dirname "$0")/../../.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

git archive "$commit" | tar -x -C "$work"
CGO_ENABLED=0 go -C "$work" build -trimpath -tags gms_pure_go,testhooks -o bulkhead ./cmd/bulkhead
go test -tags gms_pure_go,recorder ./test/upgrade -run TestRecord -count 1 -v -args -binary "$work/bulkhead" -release "$commit"
