#!/usr/bin/python3
"""An application for load.application: one PostgreSQL connection and thread per client."""

import os
import queue
import sys
import threading
import time
from pathlib import Path

import psycopg2

ADDRESSES = os.environ["LOSSMETER_ADDRESSES"].split(",")
ATTEMPT = os.environ["LOSSMETER_ATTEMPT"]
# Each answer must reach lossmeter within load.timeout.
TIMEOUT_SECONDS = int(os.environ["LOSSMETER_TIMEOUT_MILLIS"]) / 1000 / 2
INSERT = "INSERT INTO payments VALUES (%s, %s, %s) RETURNING inet_server_addr(), inet_server_port()"

lock = threading.Lock()
# By (client ID, sequence number), the deadline of each write that has no answer yet.
deadlines: dict[tuple[int, int], float] = {}
# The application's own list of acks, to compare with `lossmeter writes`.
ack_list = open(f"{sys.argv[1]}/{ATTEMPT}.acks", "a", buffering=1) if sys.argv[1:] else None


def send_answer(outcome: str, write: tuple[int, int], address: str = "") -> None:
    """Answers `write` unless it has an answer already."""
    with lock:
        if deadlines.pop(write, None) is not None:
            if ack_list and outcome == "acknowledged":
                print(*write, file=ack_list)
            print(outcome, *write, address, flush=True)


def expire_writes() -> None:
    while True:
        time.sleep(0.05)
        with lock:
            expired = [write for write, deadline in deadlines.items() if deadline < time.monotonic()]
        for write in expired:
            send_answer("unanswered", write)


def connect_primary() -> tuple[psycopg2.extensions.connection | None, str]:
    for address in ADDRESSES:
        host, port = address.rsplit(":", 1)
        try:
            connection = psycopg2.connect(
                host=host.strip("[]"),
                port=port,
                user=os.environ["LOSSMETER_USER"],
                dbname=os.environ["LOSSMETER_DATABASE"],
                password=Path(os.environ["LOSSMETER_PASSWORD_FILE"]).read_text(),
                target_session_attrs="read-write",
                connect_timeout=2,
            )
        except psycopg2.OperationalError:
            continue
        connection.autocommit = True
        return connection, address
    return None, ""


def run_client(writes: queue.SimpleQueue[tuple[int, int]]) -> None:
    connection = None
    while write := writes.get():
        if write not in deadlines:
            continue
        if connection is None:
            connection, address = connect_primary()
        if connection is None:
            send_answer("rejected", write)  # It was never sent, so it cannot be stored.
            continue
        try:
            with connection.cursor() as cursor:
                cursor.execute(INSERT, (ATTEMPT, *write))
                # A single address is a router's, so only the server can name itself.
                server = address if ADDRESSES[1:] else "{}:{}".format(*cursor.fetchone())
            send_answer("acknowledged", write, server)
        except psycopg2.Error:
            send_answer("unanswered", write)  # It may have been committed.
            connection.close()
            connection = None


def main() -> None:
    threading.Thread(target=expire_writes, daemon=True).start()
    queues: dict[int, queue.SimpleQueue[tuple[int, int]]] = {}
    for line in sys.stdin:
        client_id, sequence = map(int, line.split()[1:])
        if client_id not in queues:
            queues[client_id] = queue.SimpleQueue()
            threading.Thread(target=run_client, args=(queues[client_id],), daemon=True).start()
        with lock:
            deadlines[client_id, sequence] = time.monotonic() + TIMEOUT_SECONDS
        queues[client_id].put((client_id, sequence))


if __name__ == "__main__":
    main()
