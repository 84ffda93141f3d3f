"""Waits for a successor's synchronous standby, then makes Patroni's sync key name database-1."""

import base64
import json
import sys
import time
import urllib.request


def encode_text(text):
    return base64.b64encode(text.encode()).decode()


def call_etcd(method, **fields):
    body = json.dumps({"key": encode_text("/service/lossmeter/sync"), **fields})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{sys.argv[1]}:2379/v3/kv/{method}", body.encode()) as response:
        return json.load(response)


def has_successor_with_standby():
    state = json.loads(base64.b64decode(call_etcd("range")["kvs"][0]["value"]))
    return state["leader"] != "database-1" and state["sync_standby"]


while not has_successor_with_standby():
    time.sleep(0.05)
call_etcd("put", value=encode_text(json.dumps({"leader": "database-1", "sync_standby": None})))
