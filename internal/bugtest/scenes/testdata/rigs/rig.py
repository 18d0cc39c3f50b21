"""Real members on loopback, with a relay in front of each peer port that can cut or slow a pair."""

import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
from pathlib import Path

DEPOT = os.environ.get("DEPOT", "depot")
CONTROL = os.environ.get("BUG_CONTROL") == "1"
ENV = {k: v for k, v in os.environ.items() if not k.startswith("DEPOT")}


class Setup(Exception):
    """The steps could not be carried out, which says nothing of the bug."""


def wait(test, seconds, what=None):
    end = time.time() + seconds
    while True:
        try:
            got = test()
        except (OSError, http.client.HTTPException):
            got = None
        if got:
            return got
        if time.time() > end:
            if what:
                raise Setup("timed out waiting for " + what)
            return None
        time.sleep(0.05)


def spawn(log, command, **options):
    """Starts a process that appends its standard error to a file."""
    with open(log, "a") as stderr:
        return subprocess.Popen(command, stderr=stderr, **options)


def tables(site):
    """Maps the paths of the store's tables to their sizes, the largest first. A running site removes tables as they are listed."""
    sizes = {}
    for path in Path(site.data, "store").glob("*.sst"):
        with contextlib.suppress(FileNotFoundError):
            sizes[str(path)] = path.stat().st_size
    return dict(sorted(sizes.items(), key=lambda table: -table[1]))


def claim_network():
    """Returns the first three bytes of addresses that no other scene has, and the socket that keeps them."""
    for _ in range(100):
        net = f"127.{random.randrange(20, 100)}.{random.randrange(1, 255)}"
        with contextlib.suppress(OSError):
            return net, socket.create_server((net + ".254", 7400))
    raise Setup("no addresses are free")


class Member:
    def __init__(self, cluster, name):
        self.c, self.name, self.proc = cluster, name, None
        cluster.count += 1
        self.ip = f"{cluster.net}.{cluster.count}"
        self.address, self.url = self.ip + ":7401", f"http://{self.ip}:7400"
        self.dir = os.path.join(cluster.root, "machines", name)
        self.data = os.path.join(self.dir, "data")
        self.log = os.path.join(cluster.root, name + ".log")
        self.listener = socket.create_server((self.ip, 7401))
        threading.Thread(target=self.relay, daemon=True).start()

    def relay(self):
        while True:
            try:
                caller, (source, _) = self.listener.accept()
            except OSError:
                return
            pair = frozenset((source, self.ip))
            try:
                if pair in self.c.cuts:
                    raise OSError
                callee = socket.create_connection((self.ip, 7402))
            except OSError:
                caller.close()
                continue
            threading.Thread(target=self.carry, args=(pair, caller, callee), daemon=True).start()

    def carry(self, pair, caller, callee):
        with caller, callee:
            for s in (caller, callee):
                s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.c.sockets.append((pair, caller, callee))
            back = threading.Thread(target=self.pump, args=(pair, callee, caller), daemon=True)
            back.start()
            self.pump(pair, caller, callee)
            back.join()

    def pump(self, pair, a, b):
        try:
            while (chunk := a.recv(16384)) and pair not in self.c.cuts:
                if rate := self.c.rates.get(pair):
                    time.sleep(len(chunk) / rate)
                b.sendall(chunk)
        except OSError:
            pass
        for s in (a, b):
            try:
                s.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def install(self):
        shutil.copytree(os.path.join(self.c.hollin, self.name), self.dir)
        shutil.rmtree(os.path.join(self.c.hollin, self.name, "data"), ignore_errors=True)

    def start(self, *flags, program=None):
        self.proc = spawn(
            self.log,
            [
                program or self.c.program,
                "serve",
                "--dir",
                self.dir,
                "--listen",
                self.ip + ":7400",
                "--peer-listen",
                self.ip + ":7402",
                *self.c.flags,
                *flags,
            ],
            env=ENV,
        )
        wait(
            lambda: self.proc.poll() is not None or self.call("GET", "/healthz")[0] == 200, 20, self.name + " to start"
        )
        return self

    def stop(self, how=signal.SIGTERM):
        if self.proc and self.proc.poll() is None:
            self.proc.send_signal(how)
            self.proc.send_signal(signal.SIGCONT)
            self.proc.wait(30)

    def kill(self):
        self.stop(signal.SIGKILL)

    @contextlib.contextmanager
    def paused(self):
        """Holds every thread still, so that no file comes or goes while the folder is read."""
        self.proc.send_signal(signal.SIGSTOP)
        try:
            threads = Path(f"/proc/{self.proc.pid}/task")
            wait(lambda: all(") T " in t.read_text() for t in threads.glob("*/stat")), 30, self.name + " to pause")
            yield
        finally:
            self.proc.send_signal(signal.SIGCONT)

    def lose_disk(self):
        self.kill()
        shutil.rmtree(self.data)

    def call(self, method, path, body=None, headers=None, timeout=20):
        if headers is None:
            headers = {}
        conn = http.client.HTTPConnection(self.ip, 7400, timeout=timeout)
        try:
            conn.request(method, path, body, {"Authorization": "Bearer " + self.c.token, **headers})
            answer = conn.getresponse()
            text = answer.read()
            return answer.status, json.loads(text) if text.startswith(b"{") else text, answer.headers
        finally:
            conn.close()

    def get(self, key, space="kv", headers=None):
        if headers is None:
            headers = {}
        return self.call("GET", "/v1/{}/{}".format(space, urllib.parse.quote(key, safe="")), None, headers)

    def write(self, method, key, body, space="kv", headers=None):
        if headers is None:
            headers = {}
        return self.call(method, "/v1/{}/{}".format(space, urllib.parse.quote(key, safe="")), body, headers)

    def put(self, key, value, headers=None):
        if headers is None:
            headers = {}
        answer = self.write("PUT", key, value, headers=headers)
        if answer[0] != 200:
            raise Setup(f"put {key} at {self.name}: {answer[0]} {answer[1]}")
        return answer

    def patch(self, key, patch, headers=None):
        if headers is None:
            headers = {}
        answer = self.write("PATCH", key, json.dumps(patch), "docs", headers)
        if answer[0] != 200:
            raise Setup(f"patch {key} at {self.name}: {answer[0]} {answer[1]}")
        return answer

    def delete(self, key, space="kv"):
        answer = self.write("DELETE", key, None, space, {"Depot-Context": self.get(key, space)[1]["context"]})
        if answer[0] != 200:
            raise Setup(f"delete {key} at {self.name}: {answer[0]} {answer[1]}")

    def keys(self, prefix="", space="kv"):
        found, after = [], ""
        while True:
            code, page, _ = self.call(
                "GET",
                "/v1/{}?limit=1000&{}".format(
                    space, urllib.parse.urlencode({k: v for k, v in (("prefix", prefix), ("after", after)) if v})
                ),
            )
            if code != 200:
                raise Setup(f"scan at {self.name}: {code} {page}")
            found += [item["key"] for item in page["items"]]
            if not (after := page.get("next")):
                return found

    def status(self):
        return self.call("GET", "/v1/status")[1]

    def conditions(self):
        return {c["code"]: c["problem"] for c in self.status()["conditions"] if c["code"] != "bbr_missing"}

    def states(self):
        return {m["name"]: m["state"] for m in self.call("GET", "/v1/members")[1]["members"]}

    def ready(self):
        return self.status()["state"] == "ready"

    def cli(self, *args, **kw):
        return self.c.cli(*args, "--url", self.url, **kw)


class Cluster:
    def __init__(self, names, flags=("--gossip-interval", "200ms"), program=DEPOT):
        self.root, self.flags, self.program = tempfile.mkdtemp(), flags, program
        (self.net, self.claim), self.count = claim_network(), random.randrange(100)
        self.hollin = os.path.join(self.root, "hollin")
        self.cuts, self.rates, self.sockets = set(), {}, []
        self.members = [Member(self, name) for name in names]
        listing = "".join(f"{m.name} {m.address}\n" for m in self.members)
        subprocess.run(
            [program, "cluster", "init", self.hollin, "--members", "-"],
            input=listing.encode(),
            check=True,
            stdout=subprocess.DEVNULL,
            env=ENV,
        )
        self.token = Path(os.path.join(self.hollin, "admin", "token")).read_text().strip()
        for m in self.members:
            m.install()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for m in self.members:
            m.kill()
            m.listener.close()
        if os.environ.get("KEEP"):
            print("kept", self.root)
        else:
            shutil.rmtree(self.root)

    def start(self):
        for m in self.members:
            m.start()
        for m in self.members:
            wait(
                lambda m=m: m.ready() and set(m.states().values()) == {"current"}, 30, m.name + " to see all the others"
            )
        return list(self.members)

    def cli(self, *args, timeout=150, program=None):
        return subprocess.run(
            [program or self.program, *args],
            capture_output=True,
            check=False,
            text=True,
            timeout=timeout,
            env={**ENV, "DEPOT_CLUSTER": self.hollin},
        )

    def must(self, done):
        if done.returncode:
            raise Setup("{}: exit {}: {}".format(" ".join(done.args[1:]), done.returncode, done.stderr.strip()))
        return done

    def add(self, name, at):
        m = Member(self, name)
        self.members.append(m)
        self.must(at.cli("member", "add", name, m.address))
        m.install()
        return m

    def cut(self, some, others=None):
        for a in some:
            for b in others or [m for m in self.members if m not in some]:
                self.cuts.add(frozenset((a.ip, b.ip)))
        for pair, *sockets in list(self.sockets):
            for s in sockets if pair in self.cuts else ():
                try:
                    s.shutdown(socket.SHUT_RDWR)
                except OSError:
                    pass

    def slow(self, a, b, bytes_a_second):
        self.rates[frozenset((a.ip, b.ip))] = bytes_a_second

    def heal(self):
        self.cuts.clear()

    def level(self, members, seconds=30, what="the members to be level"):
        def same():
            now = [m.status() for m in members]
            return all(s["state"] == "ready" for s in now) and len({s["clock_digest"] for s in now}) == 1

        return wait(same, seconds, what)


def run(main):
    """main returns (held, what was seen). The exit code is 0 if the promise held, 1 if not, and 2 if the steps failed."""
    try:
        held, seen = main()
    except Setup as e:
        print("SETUP FAILED:", e)
        sys.exit(2)
    print(("ok: " if held else "BUG: ") + seen)
    sys.exit(0 if held else 1)
