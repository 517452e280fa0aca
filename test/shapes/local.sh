#!/usr/bin/env bash
# Times one CSV file as an import, as `import --local` and as LOAD DATA, on three local nodes. It needs the mysql client and jq.
# Usage, after make build: test/shapes/local.sh [ROWS [ROUNDS]]
set -euo pipefail
rows=${1:-2000000} rounds=${2:-3}
work=$(mktemp -d)
bulkhead() { bin/bulkhead "$1" --dir "$work/cluster" "${@:2}"; }
trap 'bulkhead down >/dev/null; rm -rf "$work"' EXIT

bin/bulkhead bench data "$work/files" --rows "$rows" --files 1 >/dev/null
file=$(find "$work/files" -name '*.csv')
bulkhead up --port 0 --meta 1 --nodes 3 --memory 2GiB --file-root "$work/files" >/dev/null
bulkhead sql 'CREATE DATABASE timed' 'SET GLOBAL version_retention_seconds = 5' >/dev/null
port=$(jq -r '[.. | .sql_addr? // empty][0] | split(":")[1]' "$work/cluster/cluster.json")

import() { bulkhead import timed.t "$file"; }
sent() { bulkhead import timed.t "$file" --local; }
load_data() {
  MYSQL_PWD=$(cat "$work/cluster/certs/root.password") mysql --no-defaults -h127.0.0.1 -P"$port" -uroot --local-infile -e \
    "LOAD DATA LOCAL INFILE '$file' INTO TABLE timed.t FIELDS TERMINATED BY ',' ENCLOSED BY '\"' ESCAPED BY '' IGNORE 1 LINES"
}
for _ in $(seq "$rounds"); do
  for way in import sent load_data; do
    bulkhead sql 'DROP TABLE IF EXISTS timed.t' 'CREATE TABLE timed.t (id BIGINT PRIMARY KEY, tracking_number VARCHAR(32) NOT NULL UNIQUE,
      invoice_ref VARCHAR(40), customer_id BIGINT, origin CHAR(5), destination CHAR(5), status VARCHAR(16), weight_kg DECIMAL(12,3),
      charge DECIMAL(12,2), shipped_at DATETIME, note VARCHAR(200), KEY (customer_id, shipped_at))' >/dev/null
    began=$(date +%s%N)
    "$way" >"$work/output" 2>&1 || { cat "$work/output"; exit 1; }
    echo "$way $((($(date +%s%N) - began) / 1000000)) ms $(bulkhead sql --json 'SELECT COUNT(*) AS n, SUM(charge) AS charge FROM timed.t' | jq -c '.[0]')"
  done
done | sort -s -k1,1
