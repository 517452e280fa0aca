#!/usr/bin/env python3
"""Measures a table under steady expiry, on one node. It needs only Linux and Python 3.

It loads --kept nights. Then each of --nights further nights is imported, may correct 1% of a night's rows, and
deletes the oldest day. It prints the node's CPU for each part, the disk in use and the time of cold reads, and
checks the count and a sum against the files. Every third night is also imported into an empty table, so that the two
costs are compared under the same load.
"""
import argparse, collections, datetime, json, multiprocessing, os, random, re, shutil, subprocess, sys, tempfile, time

p = argparse.ArgumentParser(description=__doc__)
p.add_argument("--binary", default="bin/bulkhead")
p.add_argument("--kept", type=int, default=100)
p.add_argument("--nights", type=int, default=30)
p.add_argument("--rows", type=int, default=200_000)
p.add_argument("--memory", default="256MiB")
p.add_argument("--random-key", action="store_true", help="make invoice_ref the primary key")
p.add_argument("--late", action="store_true", help="date 1%% of each night up to a week earlier")
p.add_argument("--corrections", action="store_true", help="replace 1%% of a night, spread over the last week")
p.add_argument("--together", type=int, default=1, help="send so many of the kept nights back to back")
p.add_argument("--pause", type=float, default=6, help="seconds after each expiry")
p.add_argument("--beside", action="store_true", help="only show how the kept nights' upkeep shares the node with reads")
a = p.parse_args()

TABLE = """CREATE TABLE shipments (id BIGINT NOT NULL, tracking_number VARCHAR(32) NOT NULL,
 invoice_ref VARCHAR(24) NOT NULL, customer_id BIGINT NOT NULL, origin CHAR(5) NOT NULL, destination CHAR(5) NOT NULL,
 status VARCHAR(16) NOT NULL, weight_kg DECIMAL(10,3) NOT NULL, charge DECIMAL(12,2) NOT NULL,
 shipped_at DATETIME NOT NULL, note VARCHAR(200), PRIMARY KEY (%s),
 UNIQUE KEY by_tracking (tracking_number), KEY by_customer (customer_id, shipped_at))"""
HEADER = "id,tracking_number,invoice_ref,customer_id,origin,destination,status,weight_kg,charge,shipped_at,note\n"
KEY = "invoice_ref" if a.random_key else "id"
work = tempfile.mkdtemp()
cluster, data = work + "/cluster", work + "/data"
rnd = random.Random(1)
rows_of_day, cents_of_day = collections.Counter(), collections.Counter()
samples = {}  # some rows of each night, as lists of fields
spent, first_imports = collections.Counter(), []


def run(*args):
    done = subprocess.run([a.binary, *map(str, args)], capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stderr)
    return done.stdout


def sql(*statements):
    return run("sql", "--dir", cluster, "-D", "freight", "--json", *statements)


def usage():
    stat = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
    io = dict(line.split(": ") for line in open(f"/proc/{pid}/io"))
    return {"wall": time.time(), "cpu": (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"),
            "read": int(io["rchar"]), "written": int(io["write_bytes"])}


def measure(action, *args):
    before = usage()
    action(*args)
    return {k: v - before[k] for k, v in usage().items()}


def charge(part, action, *args):
    used = measure(action, *args)
    spent[part + " CPU s"] += used["cpu"]
    spent["MB written"] += used["written"] / 1e6


def settle(quiet):
    """Waits until the node has been idle for so many seconds. Its upkeep has a round every three."""
    busy = time.time()
    while time.time() - busy < quiet:
        if measure(time.sleep, 0.25)["cpu"] > 0.035:
            busy = time.time()


def read_for(seconds):
    end = time.time() + seconds
    while time.time() < end:
        sql("SELECT * FROM shipments WHERE tracking_number = 'none'")
        time.sleep(0.4)


def stored_files():
    for folder, _, names in os.walk(cluster):
        if "/store/data" in folder or "/store/filters" in folder:
            yield from (os.path.join(folder, name) for name in names)


def each_file(action):
    results = []
    for path in stored_files():
        try:
            with open(path) as f:
                results.append(action(f.fileno()))
        except FileNotFoundError:
            pass
    return results


def disk():
    return sum(each_file(lambda fd: os.fstat(fd).st_size))


def day(night):
    return str(datetime.date(2026, 1, 1) + datetime.timedelta(night - 1))


def survey(path, night):
    """Makes some of a file's rows late. Returns its rows and cents by day, and a sample."""
    text = open(path).read()
    if a.late:
        first, *rest = text.split(day(night))
        own = random.Random(f"{night} {os.path.basename(path)}")
        days = own.choices([day(night - back) for back in range(8)], [693] + [1] * 7, k=len(rest))
        text = first + "".join(map(str.__add__, days, rest))
        open(path, "w").write(text)
    rows, cents = collections.Counter(), collections.Counter()
    for whole, fraction, date in re.findall(r",(\d+)\.(\d\d),(20\d\d-\d\d-\d\d) ", text):
        rows[date] += 1
        cents[date] += int(whole + fraction)
    plain = [line for line in text.split("\n")[1::300] if line.endswith(",") and line.count(",") == 10 and '"' not in line]
    return rows, cents, [line.split(",") for line in plain]


def write(night):
    """Writes a night's files, and returns the survey of each."""
    folder = f"{data}/{night}"
    run("bench", "data", folder, "--rows", a.rows, "--files", max(a.rows // 18750, 1), "--night", night)
    return [survey(f"{folder}/{name}", night) for name in sorted(os.listdir(folder))]


def import_into(table, night):
    return f"IMPORT INTO {table} FROM 'file://{data}/{night}/*.csv'"


def load(*nights):
    shutil.rmtree(data, ignore_errors=True)
    for night, surveys in zip(nights, writers.map(write, nights)):
        samples[night] = []
        for rows, cents, sample in surveys:
            rows_of_day.update(rows)
            cents_of_day.update(cents)
            samples[night] += sample
    charge("import", sql, *(import_into("shipments", night) for night in nights))


def load_as_first(night):
    sql("CREATE TABLE fresh LIKE shipments")
    first_imports.append(measure(sql, import_into("fresh", night))["cpu"])
    sql("DROP TABLE fresh")


def correct(night):
    rows = rnd.sample([row for earlier in range(night - 7, night) for row in samples[earlier]], a.rows // 100)
    for row in rows:
        cents = int(row[8].replace(".", "")) + 1
        row[8] = f"{cents // 100}.{cents % 100:02}"
        cents_of_day[row[9][:10]] += 1
    with open(f"{work}/correction-{night}.csv", "w") as f:
        f.write(HEADER + "".join(",".join(row) + "\n" for row in rows))
    charge("correction", sql, f"IMPORT INTO shipments FROM 'file://{f.name}' WITH on_duplicate = 'replace'")


def cold_reads(oldest, newest):
    rows = [rnd.choice(samples[rnd.randint(oldest, newest)]) for _ in range(200)]
    customers = sorted({row[3] for row in rows})[:100]
    kinds = {
        "key": [f"invoice_ref = '{row[2]}'" if a.random_key else f"id = {row[0]}" for row in rows],
        "tracking": [f"tracking_number = '{row[1]}'" for row in rows],
        "customer": [f"customer_id = {customer} ORDER BY shipped_at DESC LIMIT 10" for customer in customers],
    }
    start, found = measure(sql, "SELECT 1")["wall"], {}
    for kind, conditions in kinds.items():
        each_file(lambda fd: os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED))
        used = measure(sql, *("SELECT * FROM shipments WHERE " + c for c in conditions))
        found[kind + " ms"] = (used["wall"] - start) * 1e3 / len(conditions)
        found[kind + " CPU ms"] = used["cpu"] * 1e3 / len(conditions)
        found[kind + " kB"] = used["read"] / 1e3 / len(conditions)
    totals = {"date": f"shipped_at >= '{day(newest)}'", "id": f"id >= {min(int(row[0]) for row in samples[newest])}"}
    for kind, condition in totals.items():
        found[f"totals by {kind} CPU ms"] = measure(sql, *["SELECT SUM(charge) FROM shipments WHERE " + condition] * 2)["cpu"] * 500
    return found


def report(title, sums, n):
    print(title + ":", ", ".join(f"{k} {v / n:.4g}" for k, v in sums.items()), flush=True)


writers = multiprocessing.get_context("fork").Pool(min(a.together, len(os.sched_getaffinity(0))))
try:
    run("up", "--dir", cluster, "--file-root", work, "--nodes", 1, "--meta", 1, "--shards", 2, "--memory", a.memory, "--port", 0)
    pid = next(m["pid"] for m in json.load(open(cluster + "/cluster.json"))["processes"] if m["role"] == "node")
    run("sql", "--dir", cluster, "CREATE DATABASE freight")
    sql(TABLE % KEY, "SET GLOBAL version_retention_seconds = 1")  # so that a few seconds stand for a day
    for night in range(1, a.kept + 1, a.together):
        load(*range(night, min(night + a.together, a.kept + 1)))
        if a.beside and night + a.together > a.kept:
            used = [measure(read_for, 3) for _ in range(10)]
            print("cores in use beside reads, every 3 s:", *(f"{u['cpu'] / u['wall']:.2f}" for u in used))
            sys.exit()
        charge("upkeep", settle, 0.25 if night + a.together <= a.kept else 7)
    report(f"mean of the first {a.kept} nights", spent, a.kept)
    full, sizes, reads, probes = disk(), [], collections.Counter(), 0
    spent.clear()
    for night in range(a.kept + 1, a.kept + a.nights + 1):
        oldest = night - a.kept + 1
        load(night)
        if a.corrections:
            correct(night)
        charge("expiry", sql, f"DELETE FROM shipments WHERE shipped_at < '{day(oldest)}'")
        charge("upkeep", lambda: (time.sleep(a.pause), settle(0.5 if night < a.kept + a.nights else 7)))
        sizes.append(disk() / full)
        if night % 3 == 0:
            reads.update(cold_reads(oldest, night))
            load_as_first(night)
            probes += 1
    report("a night under expiry", spent, a.nights)
    first = sum(first_imports) / probes
    nightly = (spent["import CPU s"] + spent["expiry CPU s"] + spent["upkeep CPU s"]) / a.nights
    print(f"import, expiry and upkeep: {nightly / first:.2f} times a first import of {first:.3g} CPU s")
    report("reads", reads, probes)
    print(f"disk: {full / 1e6:.0f} MB before expiry, then {sum(sizes) / len(sizes):.2f} times that, and {max(sizes):.2f} at most")
    kept = [date for date in rows_of_day if date >= day(oldest)]
    want = f"{sum(rows_of_day[d] for d in kept)} {sum(cents_of_day[d] for d in kept)}"
    got = sql("SELECT CONCAT(COUNT(*), ' ', CAST(SUM(charge) * 100 AS SIGNED)) FROM shipments")
    before = usage()["cpu"]
    if f'"{want}"' not in got or '"OK"' not in sql("CHECK TABLE shipments"):
        sys.exit(f"WRONG: got {got}, want {want}")
    per_row = (usage()["cpu"] - before) * 1e9 / sum(rows_of_day[d] for d in kept)
    print(f"the count, the sum and CHECK TABLE are right; the check took {per_row:.0f} ns of CPU a row")
finally:
    run("down", "--dir", cluster)
    shutil.rmtree(work)
