"""Real edges for rig.py's cluster, each with a relay to each parent, and a few tools for damage."""

import base64
from pathlib import Path

from rig import *


class Line:
    """An edge's line to one member's API. It is "up", "down", or "deaf", which carries requests and loses answers."""

    def __init__(self, edge, member):
        self.member, self.mode, self.sockets = member, "up", []
        self.listener = socket.create_server((edge.ip, 0))
        self.url = "http://{}:{}".format(*(self.listener.getsockname()))
        threading.Thread(target=self.relay, daemon=True).start()

    def relay(self):
        while True:
            try:
                caller = self.listener.accept()[0]
            except OSError:
                return
            try:
                if self.mode == "down":
                    raise OSError
                callee = socket.create_connection((self.member.ip, 7400))
            except OSError:
                caller.close()
                continue
            self.sockets += [caller, callee]
            threading.Thread(target=self.pump, args=(caller, callee, False), daemon=True).start()
            threading.Thread(target=self.pump, args=(callee, caller, True), daemon=True).start()

    def pump(self, a, b, answers):
        try:
            while chunk := a.recv(65536):
                if not (answers and self.mode == "deaf"):
                    b.sendall(chunk)
        except OSError:
            pass
        hang_up((a, b))

    def set(self, mode):
        self.mode = mode
        if mode != "deaf":
            sockets, self.sockets = self.sockets, []
            hang_up(sockets)


def hang_up(sockets):
    for s in sockets:
        try:
            s.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


class Edge(Member):
    def __init__(self, cluster, name, prefix, parents):
        self.c, self.name, self.proc = cluster, name, None
        cluster.count += 1
        self.ip = f"{cluster.net}.{cluster.count}"
        self.url = f"http://{self.ip}:7400"
        self.dir = os.path.join(cluster.root, "machines", name)
        self.data, self.log = os.path.join(self.dir, "data"), os.path.join(cluster.root, name + ".log")
        cluster.must(cluster.cli("edge", "add", name, "--prefix", prefix))
        shutil.copytree(os.path.join(cluster.hollin, name), self.dir)
        self.token = cluster.must(
            cluster.cli("token", "create", "--edge", name, "--name", "crew", "--rights", "read,write")
        ).stdout.strip()
        self.lines = {m: Line(self, m) for m in parents}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill()
        for line in self.lines.values():
            line.listener.close()

    def start(self, *flags):
        parents = [word for line in self.lines.values() for word in ("--parent", line.url)]
        self.proc = spawn(
            self.log,
            [self.c.program, "edge", "serve", "--dir", self.dir, "--listen", self.ip + ":7400", *parents, *flags],
            env=ENV,
        )
        wait(
            lambda: self.proc.poll() is not None or self.call("GET", "/healthz")[0] == 200, 20, self.name + " to start"
        )
        return self

    def fill(self, *flags):
        self.start(*flags)
        wait(lambda: self.call("GET", "/readyz")[0] == 200, 30, self.name + " to fill")
        return self

    def call(self, method, path, body=None, headers=None, timeout=20):
        if headers is None:
            headers = {}
        return super().call(method, path, body, {"Authorization": "Bearer " + self.token, **headers}, timeout)

    def outbox(self):
        """The number of writes that the edge still keeps."""
        for line in self.call("GET", "/metrics")[1].decode().splitlines():
            if line.startswith("depot_edge_outbox_operations"):
                return float(line.split()[-1])


def values(site, key, headers=None):
    """A key's values, in order, or None if the read was refused."""
    if headers is None:
        headers = {}
    code, body, _ = site.get(key, headers=headers)
    return sorted(s.get("value", "") for s in body["siblings"]) if code in (200, 404) else None


def context(site, key, space="kv"):
    code, body, _ = site.get(key, space)
    if code not in (200, 404):
        raise Setup(f"read {key} at {site.name}: {code} {body}")
    return {"Depot-Context": body["context"]}


def batch(site, ops, headers=None):
    if headers is None:
        headers = {}
    answer = site.call("POST", "/v1/batch", json.dumps({"ops": ops}), headers)
    if answer[0] != 200:
        raise Setup(f"a batch at {site.name}: {answer[0]} {answer[1]}")
    return answer


def noise(size):
    return base64.b64encode(os.urandom(size)).decode()


def stock(site, prefix, count, size=200):
    """Writes values that do not compress."""
    for first in range(0, count, 25):
        batch(
            site,
            [
                {"op": "put", "key": f"{prefix}{i:06d}", "value_base64": noise(size)}
                for i in range(first, min(count, first + 25))
            ],
        )


def flip(path, offset):
    with open(path, "r+b") as f:
        f.seek(offset)
        byte = f.read(1)[0]
        f.seek(offset)
        f.write(bytes([byte ^ 4]))


def damage_value(site, value):
    """Flips one bit of a value that does not compress, in each table that has it."""
    found = [(path, at) for path in tables(site) if (at := Path(path).read_bytes().find(value[20:52])) >= 0]
    if not found:
        raise Setup(f"the value is in none of {site.name}'s tables")
    for path, at in found:
        flip(path, at)
    return len(found)
