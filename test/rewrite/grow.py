#!/usr/bin/env python3
"""Grows three nodes to NODES under inserts and batches, and spreads a table over them by ALTER TABLE FORCE.

It prints each step's seconds, with the longest write and batch meanwhile. A node is killed during the first rewrite.
Usage: grow.py NODES. It needs mysqlclient, and a free port 4000.
"""
import concurrent.futures
import itertools
import json
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import threading
import time

import MySQLdb

BULKHEAD = pathlib.Path(__file__).resolve().parents[2] / "bin/bulkhead"
NODES, ROWS, BATCH_ROWS = int(sys.argv[1]), 2_000_000, 1000
stopped = threading.Event()
spans = {"write": [], "batch": []}


def bulkhead(*args):
    subprocess.run([BULKHEAD, *args, "--dir", "cluster"], check=True, stdout=subprocess.DEVNULL)


def cluster():
    return json.loads(pathlib.Path("cluster/cluster.json").read_text())


def connect(port):
    return MySQLdb.connect("127.0.0.1", "root", cluster()["password"], port=port, autocommit=True).cursor()


def load(first, rows):
    lines = (f"{i},c{i},{i % 50}\n" for i in range(first, first + rows))
    pathlib.Path(f"{first}.csv").write_text("id,code,zone\n" + "".join(lines))
    return f"IMPORT INTO d.t FROM 'file://{first}.csv' WITH label = '{first}'"


def send(kind, port, pause, statements):
    cursor = connect(port)
    while not stopped.wait(pause):
        statement, began = next(statements), time.time()
        cursor.execute(statement)
        spans[kind].append((began, time.time()))


def step(name, work):
    began = time.time()
    work()
    took = time.time() - began
    time.sleep(4)  # for the statements that are still under way
    longest = {kind: max(end - start for start, end in sent if end > began) for kind, sent in spans.items()}
    print(f"{name} {took:.1f} s, write {longest['write']:.2f} s, batch {longest['batch']:.2f} s", flush=True)


def run():
    db = connect(4000)
    db.execute("CREATE DATABASE d")
    db.execute("CREATE TABLE d.t (id BIGINT PRIMARY KEY, code VARCHAR(20) UNIQUE, zone INT, KEY (zone))")
    db.execute(load(0, ROWS))
    inserts = (f"INSERT INTO d.t VALUES (-{i}, 'w{i}', 1)" for i in itertools.count(1))
    batches = (load(first, BATCH_ROWS) for first in itertools.count(ROWS, BATCH_ROWS))
    pool = concurrent.futures.ThreadPoolExecutor()
    senders = [pool.submit(send, "write", 4001, 0.01, inserts), pool.submit(send, "batch", 4002, 1, batches)]

    def grow():
        bulkhead("up", "--nodes", str(NODES))
        db.execute(f"SET GLOBAL shards = {4 * NODES}")
        bulkhead("status", "--wait", "2m")

    def spread():
        victim = next(member["pid"] for member in cluster()["processes"] if member["name"] == "node-9")
        threading.Timer(1, os.kill, (victim, signal.SIGKILL)).start()
        db.execute("ALTER TABLE d.t FORCE")

    step("grow", grow)
    step("spread", spread)
    step("rewrite again", lambda: db.execute("ALTER TABLE d.t FORCE"))
    stopped.set()
    for sender in senders:
        sender.result()
    db.execute("SELECT COUNT(*) FROM d.t")
    assert db.fetchone()[0] == ROWS + len(spans["write"]) + BATCH_ROWS * len(spans["batch"])
    db.execute("CHECK TABLE d.t")
    assert db.fetchone()[3] == "OK"


with tempfile.TemporaryDirectory() as work:
    os.chdir(work)
    bulkhead("up", "--file-root", ".", "--memory", "256MiB")
    try:
        run()
    finally:
        stopped.set()
        bulkhead("down")
