#!/usr/bin/env python3
"""Runs `bench season` on many processes, loses a zone with its meta, restarts another node, and brings the zone back.

It prints how long each step kept a scan of every shard waiting, and what the members logged meanwhile.
"""
import argparse
import collections
import json
import os
import pathlib
import signal
import subprocess
import time

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binary")
parser.add_argument("dir", type=pathlib.Path, help="a new folder, in which the logs stay")
parser.add_argument("--nodes", type=int, default=30)
parser.add_argument("--memory", default="300MiB")
parser.add_argument("--freeze", action="store_true", help="pause the zone instead of killing it")
parser.add_argument("--gap", type=float, default=10, help="seconds from the loss to the restart")
parser.add_argument("--away", type=float, default=30, help="seconds from the restart to the zone's return")
parser.add_argument("--rebuild", type=int, default=300, help="replica_rebuild_seconds")
parser.add_argument("--rate", type=int, default=0, help="bulk_rate_limit after the restart, to draw a rebuild out")
parser.add_argument("--season", default="--nights 4 --rows 500000 --files 100 --batch-rate 1 --batch-rows 2000 "
                    "--batches 200 --reads 100 --writes 100 --quiet 90s")
args = parser.parse_args()
cluster = args.dir / "cluster"
gateways = []  # the SQL addresses of the nodes that stay up


def run(*words, **options):
    where = ["--addr", ",".join(gateways)] if gateways and words[0] == "sql" else ["--dir", cluster]
    return subprocess.run([args.binary, *words, *where], capture_output=True, text=True, **options)


def described():
    return json.loads((cluster / "cluster.json").read_text())


def members():
    return described()["processes"]


def await_success(*words):
    began = time.time()
    while run(*words).returncode != 0:
        assert time.time() - began < 120, run("status").stdout
        time.sleep(0.2)
    return time.time() - began


def report(step, seconds):
    messages = collections.Counter()
    for log in logs:
        for line in log.readlines():
            if line.startswith("{") and line.endswith("}\n"):
                messages[json.loads(line).get("msg")] += 1
    print(f"{time.strftime('%T')} {step}: {seconds:.1f} s", flush=True)
    for message, count in messages.most_common(12):
        print(f"  {count:6} {message}", flush=True)


def start(name):
    with open(cluster / "logs" / f"{name}.log", "a") as log:
        children.append(subprocess.Popen(commands[name], stderr=log))


def scan():
    return await_success("sql", "SELECT COUNT(*) FROM probe.t WHERE id > 0")


def disturb():
    elected = next(meta["name"] for meta in json.loads(run("status", "--json").stdout)["metas"] if meta["elected"])
    zone = next(m["zone"] for m in members() if m["name"] == elected)
    lost = [m for m in members() if m["zone"] == zone]
    *staying, victim = [m for m in members() if m["zone"] != zone and m["role"] == "node"]
    gateways.extend(m["sql_addr"] for m in staying)
    os.environ["BULKHEAD_PASSWORD"] = described()["password"]
    with open(args.dir / "season.json", "w") as out, open(args.dir / "season.log", "w") as err:
        season = subprocess.Popen([args.binary, "bench", "season", "--addr", ",".join(gateways), "--work", args.dir,
                                   *args.season.split()], stdout=out, stderr=err)
    children.append(season)
    while season.poll() is None and "batch" not in run("jobs", "--json").stdout:
        time.sleep(1)
    report("loaded", 0)
    time.sleep(8)
    report("calm", scan())

    for member in lost:
        os.kill(member["pid"], signal.SIGSTOP if args.freeze else signal.SIGKILL)
    time.sleep(args.gap)
    report("zone lost", args.gap)

    os.kill(victim["pid"], signal.SIGKILL)
    time.sleep(1)
    start(victim["name"])
    report("served after the restart", scan())
    run("sql", f"SET GLOBAL bulk_rate_limit = {args.rate}", check=True)
    time.sleep(args.away)
    report("zone still away", scan())

    for member in lost:
        if args.freeze:
            os.kill(member["pid"], signal.SIGCONT)
        else:
            start(member["name"])
    report("at rest after the zone's return", await_success("status", "--wait", "20s"))
    run("sql", "SET GLOBAL bulk_rate_limit = 0", check=True)
    began = time.time()
    report(f"the season ended with {season.wait()}", time.time() - began)


args.dir.mkdir()
children = []
run("up", "--nodes", str(args.nodes), "--shards", str(2 * args.nodes), "--zones", "3", "--port", "0",
    "--memory", args.memory, "--file-root", args.dir, check=True)
try:
    logs = [open(path) for path in cluster.glob("logs/*.log")]
    commands = {m["name"]: pathlib.Path(f"/proc/{m['pid']}/cmdline").read_text().split("\0")[:-1] for m in members()}
    run("sql", "CREATE DATABASE probe", "CREATE TABLE probe.t (id INT PRIMARY KEY)",
        f"SET GLOBAL replica_rebuild_seconds = {args.rebuild}", check=True)
    disturb()
finally:
    for child in children:
        child.kill()
    run("down")
