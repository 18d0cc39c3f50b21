"""Real edges for rig.py, with a relay between an edge and each parent that can cut the line."""

from rig import *


class Line:
    """Carries an edge's calls to one member. While hold_pulls is set, the bytes of pulls' answers are delayed."""

    def __init__(self, edge, member):
        self.member, self.down, self.hold_pulls, self.rate, self.sockets = member, False, False, 0, set()
        self.listener = socket.create_server((edge.ip, 0))
        self.url = "http://{}:{}".format(*(self.listener.getsockname()))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            try:
                caller, _ = self.listener.accept()
            except OSError:
                return
            threading.Thread(target=self.carry, args=(caller,), daemon=True).start()

    def carry(self, caller):
        with caller:
            try:
                if self.down:
                    return
                callee = socket.create_connection((self.member.ip, 7400))
            except OSError:
                return
            with callee:
                call = {"pull": False}
                self.sockets |= {caller, callee}
                for s in (caller, callee):
                    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                back = threading.Thread(target=self.pump, args=(callee, caller, call, True), daemon=True)
                back.start()
                self.pump(caller, callee, call, False)
                back.join()
                self.sockets -= {caller, callee}

    def pump(self, a, b, call, answering):
        try:
            while chunk := a.recv(16384):
                if not answering and chunk.startswith((b"POST /", b"GET /")):
                    call["pull"] = chunk.startswith(b"POST /v1/sync/pull")
                while answering and call["pull"] and self.hold_pulls and not self.down:
                    time.sleep(0.01)
                if self.rate:
                    time.sleep(len(chunk) / self.rate)
                if self.down:
                    break
                b.sendall(chunk)
        except (OSError, ZeroDivisionError):
            pass
        shut(a, b)

    def cut(self):
        self.down = True
        shut(*list(self.sockets))

    def heal(self):
        self.down = self.hold_pulls = False


def shut(*sockets):
    for s in sockets:
        try:
            s.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


class Edge(Member):
    def __init__(self, cluster, name, prefixes, parents):
        self.c, self.name, self.proc, self.mounted = cluster, name, None, False
        cluster.count += 1
        self.ip = f"{cluster.net}.{cluster.count}"
        self.url = f"http://{self.ip}:7400"
        self.dir = os.path.join(cluster.root, "machines", name)
        self.data, self.log = os.path.join(self.dir, "data"), os.path.join(cluster.root, name + ".log")
        self.grant(prefixes)
        self.token = self.new_token()
        self.lines = {m: Line(self, m) for m in parents}

    def grant(self, prefixes, *flags):
        """Runs `depot edge add`, and copies identity/ to the edge's machine."""
        self.c.must(self.c.cli("edge", "add", self.name, *[word for p in prefixes for word in ("--prefix", p)], *flags))
        self.copy_identity()

    def copy_identity(self):
        shutil.copytree(
            os.path.join(self.c.hollin, self.name, "identity"), os.path.join(self.dir, "identity"), dirs_exist_ok=True
        )

    def new_token(self, name="crew", *flags):
        return self.c.must(
            self.c.cli("token", "create", "--edge", self.name, "--name", name, *(flags or ("--rights", "read,write")))
        ).stdout.strip()

    def small_disk(self, size):
        os.makedirs(self.data, exist_ok=True)
        done = subprocess.run(
            ["mount", "-t", "tmpfs", "-o", ("remount," if self.mounted else "") + "size=" + size, "tmpfs", self.data],
            capture_output=True,
            text=True,
        )
        if done.returncode:
            raise Setup("cannot mount a small disk: " + done.stderr.strip())
        self.mounted = True

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill()
        for line in self.lines.values():
            line.cut()
            line.listener.close()
        if self.mounted:
            subprocess.run(["umount", self.data])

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

    def sync(self):
        return self.status()["edge"]

    def cut(self):
        for line in self.lines.values():
            line.cut()

    def heal(self):
        for line in self.lines.values():
            line.heal()


def values(site, key, headers=None):
    """A key's values, in order, or None if the read was refused."""
    if headers is None:
        headers = {}
    code, body, _ = site.get(key, headers=headers)
    return sorted(s.get("value", s.get("value_base64", "")) for s in body["siblings"]) if code in (200, 404) else None


def context(site, key, space="kv"):
    code, body, _ = site.get(key, space)
    if code not in (200, 404):
        raise Setup(f"read {key} at {site.name}: {code} {body}")
    return {"Depot-Context": body["context"]}


def batch(site, ops, headers=None):
    if headers is None:
        headers = {}
    return site.call("POST", "/v1/batch", json.dumps({"ops": ops}), headers)


class Mirror:
    """Mirrors a prefix as docs/api.md says: open the watch, then scan, and scan again at each reset."""

    def __init__(self, site, prefix, space="kv"):
        self.site, self.prefix, self.space = site, prefix, space
        self.records, self.events, self.last, self.open, self.stopped = {}, [], None, False, False
        threading.Thread(target=self.follow, daemon=True).start()
        wait(lambda: self.open, 10, "the watch to open")

    def shown(self, item):
        if self.space == "kv":
            return sorted(s.get("value", s.get("value_base64", "")) for s in item["siblings"]) or None
        conflicts = sorted(
            (c["path"], sorted(json.dumps(v.get("value"), sort_keys=True) for v in c["values"]))
            for c in item.get("conflicts") or []
        )
        return (item["doc"], conflicts) if item.get("doc") is not None else None

    def scan(self, site=None):
        found, after = {}, ""
        while True:
            query = urllib.parse.urlencode(
                {k: v for k, v in (("prefix", self.prefix), ("after", after), ("limit", 1000)) if v}
            )
            code, page, _ = (site or self.site).call("GET", f"/v1/{self.space}?{query}")
            if code != 200:
                raise OSError(f"scan: {code} {page}")
            found.update({item["key"]: self.shown(item) for item in page["items"]})
            if not (after := page.get("next")):
                return found

    def follow(self):
        while not self.stopped:
            conn = http.client.HTTPConnection(self.site.ip, 7400, timeout=60)
            try:
                conn.request(
                    "GET",
                    "/v1/watch?prefix={}{}".format(self.prefix, "&docs=true" * (self.space == "docs")),
                    None,
                    {
                        "Authorization": "Bearer " + self.site.token,
                        **({"Last-Event-ID": self.last} if self.last else {}),
                    },
                )
                answer, event = conn.getresponse(), {}
                while answer.status == 200 and (line := answer.readline()).endswith(b"\n"):
                    if line.strip():
                        name, _, text = line.decode().rstrip("\r\n").partition(":")
                        event[name] = text.strip()
                    else:
                        self.take(event)
                        event = {}
            except (OSError, http.client.HTTPException):
                pass
            conn.close()
            time.sleep(0.1)

    def take(self, event):
        kind = event.get("event")
        if kind == "reset" or kind == "ready" and not self.last:
            self.records = self.scan()
            self.events.append(kind)
        elif kind == "change":
            item = json.loads(event["data"])
            self.events.append((item["key"], self.shown(item)))
            self.records[item["key"]] = self.shown(item)
            if self.shown(item) is None:
                del self.records[item["key"]]
        self.last, self.open = event.get("id", self.last), True


def take_photos(edge, count=None):
    """Replaces one value of 200 kB so many times, or else until the disk has stayed full for some seconds."""
    taken, refused, seen = 0, 0, {}
    while taken != count and refused < 4:
        code, body, _ = edge.write("PUT", "wagon/7/photo", os.urandom(200000), headers=seen)
        if code == 200 and taken < 3000:
            taken, refused, seen = taken + 1, 0, {"Depot-Context": body["context"]}
        elif body.get("code") == "disk_full":
            refused += 1
            time.sleep(1)
        else:
            raise Setup(f"photo {taken}: {code} {body}")
    return taken
