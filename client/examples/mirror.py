#!/usr/bin/env python3
"""Mirrors a fleet into SQLite: every edit, and the present calls of its berth plans.

    TESSERA_TOKEN=... mirror.py fleet.db http://HOST:PORT [http://HOST:PORT ...]

Each page of the feed is stored in one transaction with its cursor, so the program can be killed at
any moment, and then neither misses nor repeats anything.
"""
import http.client
import itertools
import json
import os
import sqlite3
import sys
import time
import urllib.error
import urllib.request

SCHEMA = """
create table if not exists place(id primary key, cursor);
create table if not exists boards(board primary key, app, seq, deleted default 0);
create table if not exists calls(board, id, vessel, berth, start, "end", primary key(board, id));
create table if not exists edits(board, seq, time, subject, client, n, ops);
create table if not exists gaps(board, seq, reason);
"""
COLUMNS = ("vessel", "berth", "start", "end")


def book(db, board, call):
    row = (board, call["id"], call.get("vessel", ""), call["berth"], call["start"], call["end"])
    db.execute("insert into calls values(?, ?, ?, ?, ?, ?)", row)


def change_plan(db, board, op):
    if op["op"] == "book":
        book(db, board, op["call"])
    elif op["op"] == "cancel":
        db.execute("delete from calls where board = ? and id = ?", (board, op["id"]))
    elif op["op"] == "amend":
        for column in op["set"].keys() & COLUMNS:
            update = f'update calls set "{column}" = ? where board = ? and id = ?'
            db.execute(update, (op["set"][column], board, op["id"]))


def store(db, event):
    kind, board = event["type"], event["board"]
    if kind in ("created", "snapshot"):
        db.execute("insert or ignore into boards(board) values(?)", (board,))
        db.execute("update boards set app = ?, seq = ? where board = ?", (event["app"], event["seq"], board))
        db.execute("delete from calls where board = ?", (board,))
        for call in event["state"]["calls"].values() if event["app"] == "berth-plan" else ():
            book(db, board, call)
        if event.get("reason") in ("gone", "jump"):
            db.execute("insert into gaps values(?, ?, ?)", (board, event["seq"], event["reason"]))
    elif kind == "edit":
        who = (event.get("time"), event["subject"], event["client"], event["n"])
        db.execute("insert into edits values(?, ?, ?, ?, ?, ?, ?)", (board, event["seq"], *who, json.dumps(event["ops"])))
        db.execute("update boards set seq = ? where board = ?", (event["seq"], board))
        (app,) = db.execute("select app from boards where board = ?", (board,)).fetchone()
        for op in event["ops"] if app == "berth-plan" else ():
            change_plan(db, board, op)
    elif kind in ("deleted", "undeleted"):
        db.execute("update boards set deleted = ? where board = ?", (kind == "deleted", board))
    elif kind == "purged":
        db.execute("delete from boards where board = ?", (board,))
        db.execute("delete from calls where board = ?", (board,))


def next_page(urls, cursor):
    """Asks the servers in turn until one answers. A refusal for good ends the program."""
    body = json.dumps({"cursor": cursor, "waitMs": 5000}).encode()
    headers = {"Authorization": "Bearer " + os.environ["TESSERA_TOKEN"]}
    for url in itertools.cycle(list(urls)):
        try:
            with urllib.request.urlopen(urllib.request.Request(url + "/v1/changes", body, headers), timeout=12) as answer:
                page = json.load(answer)
            urls.sort(key=lambda other: other != url)  # The next request begins with this server.
            return page
        except urllib.error.HTTPError as error:
            if error.code < 500:
                sys.exit(error.read().decode())
        except (OSError, http.client.HTTPException) as error:
            print(f"{url}: {error}", file=sys.stderr)
        time.sleep(0.2)


def main(path, *urls):
    db, urls = sqlite3.connect(path), list(urls)
    db.executescript("pragma journal_mode = wal;" + SCHEMA)
    (cursor,) = db.execute("select cursor from place").fetchone() or (None,)
    while True:
        page = next_page(urls, cursor)
        cursor = page["cursor"]
        with db:
            for event in page["events"]:
                store(db, event)
            db.execute("insert or replace into place values(0, ?)", (cursor,))


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 2 else sys.exit(__doc__)
