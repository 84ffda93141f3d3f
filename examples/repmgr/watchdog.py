#!/usr/bin/python3
"""Does the two jobs on a node that repmgr leaves to its user.

It answers HAProxy's health check: the status is 200 only on a primary, and the body is its
timeline. It also stops a primary once that reaches another primary on a later timeline.
"""

import os
import subprocess
import threading
import time
from contextlib import suppress
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.request import urlopen

import psycopg2

PORT = 8008
HOST = os.environ["LOSSMETER_HOST"]
TIMELINE_QUERY = """
    SELECT CASE WHEN pg_is_in_recovery() THEN 0
      ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int END
"""


class CheckHandler(BaseHTTPRequestHandler):
    timeout = 1
    session = None

    @classmethod
    def query_timeline(cls) -> int:
        """Returns 0 unless the local server is a primary."""
        try:
            if cls.session is None:
                cls.session = psycopg2.connect(connect_timeout=2)
                cls.session.autocommit = True
            with cls.session.cursor() as cursor:
                cursor.execute(TIMELINE_QUERY)
                return cursor.fetchone()[0]
        except psycopg2.Error:
            cls.session = None
            return 0

    def do_GET(self) -> None:
        timeline = self.query_timeline()
        with suppress(OSError):
            self.send_response_only(200 if timeline else 503)
            self.end_headers()
            self.wfile.write(str(timeline).encode())


def request_timeline(host: str) -> int:
    """Returns 0 unless `host` replies that it is a primary."""
    try:
        with urlopen(f"http://{host}:{PORT}/", timeout=1) as response:
            return int(response.read())
    except (OSError, HTTPException, ValueError):
        return 0


def main() -> None:
    threading.Thread(target=HTTPServer((HOST, PORT), CheckHandler).serve_forever).start()
    peers = {address.split(":")[0] for address in os.environ["LOSSMETER_ADDRESSES"].split(",")}
    while True:
        timeline = request_timeline(HOST)
        if timeline and max(map(request_timeline, peers - {HOST})) > timeline:
            print(f"Stopping this primary, because timeline {timeline} has ended", flush=True)
            # An immediate shutdown waits for no standby.
            subprocess.run(["lossmeter-server", "stop", "QUIT"], check=False)
        time.sleep(1)


if __name__ == "__main__":
    main()
