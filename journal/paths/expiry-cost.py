"""Measures what an expiry costs each of three members: bench.py DEPOT CORE,CORE,CORE steady|plain|backlog SECONDS WINDOWS"""
import http.client, json, os, random, subprocess, sys, tempfile, time
from datetime import UTC, datetime

depot, cores, mode, seconds = sys.argv[1], sys.argv[2].split(","), sys.argv[3], int(sys.argv[4])
windows = int(sys.argv[5])
names, RATE, BATCH = ["york", "leeds", "hull"], 5000, 100
folder = tempfile.TemporaryDirectory(); os.chdir(folder.name)
open("m.txt", "w").write("".join(f"{n} 127.0.0.1:{23401 + 2 * i}\n" for i, n in enumerate(names)))
subprocess.run([depot, "cluster", "init", "c", "--members", "m.txt"], check=True, capture_output=True)
members = [subprocess.Popen(["taskset", "-c", cores[i], depot, "serve", "--dir", f"c/{n}", "--listen", f"127.0.0.1:{23400 + 2 * i}"],
                            stderr=subprocess.DEVNULL) for i, n in enumerate(names)]
os.sched_setaffinity(0, {int(cores[2])})
headers = {"Authorization": "Bearer " + open("c/admin/token").read().strip()}

def call(method, path, body=None, member=0):
    conn = http.client.HTTPConnection("127.0.0.1", 23400 + 2 * member)
    conn.request(method, path, body and json.dumps(body), headers)
    answer = conn.getresponse(); text = answer.read()
    assert answer.status < 300, text
    return json.loads(text)

def cpu():
    return [sum(map(int, open(f"/proc/{m.pid}/stat").read().split()[13:15])) / 100 for m in members]

written = 0
def write(at):
    global written
    ops = [{"op": "patch", "key": f"reading/{random.randrange(20000):05}/{written + i:09}",
            "patch": {"at": at, "axle": i % 4, "celsius": random.randrange(200, 900) / 10, "site": f"d{random.randrange(600)}"}} for i in range(BATCH)]
    call("POST", "/v1/batch", {"ops": ops}, member=2); written += BATCH

def feed(duration):
    began = time.monotonic()
    for n in range(duration * RATE // BATCH):
        time.sleep(max(0, began + n * BATCH / RATE - time.monotonic()))
        write(datetime.now(UTC).isoformat())

def declare(): call("PUT", "/v1/expiries/r", {"prefix": "reading/", "field": "/at", "grace": "30s", "by": ["york"]})
def deleted(): return call("GET", "/v1/status")["overdue_deleted"]
try:
    time.sleep(4)
    if mode == "backlog":
        for _ in range(seconds * RATE // BATCH): write("2020-01-01T00:00:00Z")
        time.sleep(15)
    else:
        if mode == "steady": declare()
        feed(70)
    for _ in range(windows):
        before, began, gone = cpu(), time.monotonic(), deleted()
        if mode == "backlog":
            declare()
            while deleted() < written * 0.98: time.sleep(1)
            print(f"98% of {written} deleted after {time.monotonic() - began:.0f} s"); time.sleep(20)
        else:
            feed(seconds)
        took, gone = time.monotonic() - began, deleted() - gone
        print(mode, f"{took:.0f} s, {gone} deleted, {written - deleted()} left;",
              *(f"{n} {100 * (b - a) / took:.1f}%" + (f" ({1e6 * (b - a) / gone:.1f} us a delete)" if mode == "backlog" else "") for n, a, b in zip(names, before, cpu())), flush=True)
finally:
    for m in members: m.terminate(); m.wait()
