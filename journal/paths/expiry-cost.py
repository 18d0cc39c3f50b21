"""Measures what an expiry costs each of three members.

expiry-cost.py DEPOT CORE,CORE,CORE steady|plain|backlog SECONDS WINDOWS

york sweeps, hull takes the readings and shares its core with this program, and leeds only receives.
"""

from __future__ import annotations

import http.client
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

NAMES, RATE, BATCH, PORT = ["york", "leeds", "hull"], 5000, 100, 23400


class Cluster:
    def __init__(self, depot: str, cores: list[str]) -> None:
        Path("m.txt").write_text("".join(f"{name} 127.0.0.1:{PORT + 1 + 2 * i}\n" for i, name in enumerate(NAMES)))
        subprocess.run([depot, "cluster", "init", "c", "--members", "m.txt"], check=True, capture_output=True)
        self.headers = {"Authorization": "Bearer " + Path("c/admin/token").read_text().strip()}
        self.written = 0
        self.members = []
        for i, name in enumerate(NAMES):
            serve = [depot, "serve", "--dir", f"c/{name}", "--listen", f"127.0.0.1:{PORT + 2 * i}"]
            self.members.append(subprocess.Popen(["taskset", "-c", cores[i], *serve], stderr=subprocess.DEVNULL))

    def call(self, method: str, path: str, body: object = None, member: int = 0) -> Any:
        conn = http.client.HTTPConnection("127.0.0.1", PORT + 2 * member)
        conn.request(method, path, json.dumps(body) if body else None, self.headers)
        answer = conn.getresponse()
        text = answer.read()
        assert answer.status < 300, text
        return json.loads(text)

    def cpu_seconds(self) -> list[float]:
        return [sum(map(int, Path(f"/proc/{m.pid}/stat").read_text().split()[13:15])) / 100 for m in self.members]

    def write(self, at: str) -> None:
        ops = []
        for i in range(BATCH):
            celsius, site = random.randrange(200, 900) / 10, f"d{random.randrange(600)}"
            key = f"reading/{random.randrange(20000):05}/{self.written + i:09}"
            reading = {"at": at, "axle": i % 4, "celsius": celsius, "site": site}
            ops.append({"op": "patch", "key": key, "patch": reading})
        self.call("POST", "/v1/batch", {"ops": ops}, member=2)
        self.written += BATCH

    def feed(self, seconds: int) -> None:
        began = time.monotonic()
        for n in range(seconds * RATE // BATCH):
            time.sleep(max(0, began + n * BATCH / RATE - time.monotonic()))
            self.write(datetime.now(timezone.utc).isoformat())

    def declare(self) -> None:
        self.call("PUT", "/v1/expiries/r", {"prefix": "reading/", "field": "/at", "grace": "30s", "by": ["york"]})

    def deleted(self) -> int:
        return int(self.call("GET", "/v1/status")["overdue_deleted"])


def measure(c: Cluster, mode: str, seconds: int) -> None:
    before, began, gone = c.cpu_seconds(), time.monotonic(), c.deleted()
    if mode == "backlog":
        c.declare()
        while c.deleted() < c.written * 0.98:
            time.sleep(1)
        print(f"98% of {c.written} deleted after {time.monotonic() - began:.0f} s")
        time.sleep(20)  # for the trimming and the compaction
    else:
        c.feed(seconds)
    took, gone, after = time.monotonic() - began, c.deleted() - gone, c.cpu_seconds()
    shares = [f"{name} {100 * (after[i] - before[i]) / took:.1f}%" for i, name in enumerate(NAMES)]
    print(mode, f"{took:.0f} s, {gone} deleted, {c.written - c.deleted()} left;", *shares, flush=True)


def main(depot: str, cores: list[str], mode: str, seconds: int, windows: int) -> None:
    c = Cluster(depot, cores)
    try:
        os.sched_setaffinity(0, {int(cores[2])})
        time.sleep(4)
        if mode == "backlog":
            for _ in range(seconds * RATE // BATCH):
                c.write("2020-01-01T00:00:00Z")
            time.sleep(15)
        else:
            if mode == "steady":
                c.declare()
            c.feed(70)
        for _ in range(windows):
            measure(c, mode, seconds)
    finally:
        for member in c.members:
            member.terminate()
            member.wait()


if __name__ == "__main__":
    program = os.path.abspath(sys.argv[1])
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        main(program, sys.argv[2].split(","), sys.argv[3], int(sys.argv[4]), int(sys.argv[5]))
