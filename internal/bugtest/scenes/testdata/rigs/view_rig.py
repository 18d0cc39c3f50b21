"""Queries, the feed and examples/archive, for the clusters of rig.py."""

from rig import *

SMALL_LOG = ("--log-limit", "256KiB")


def ok(answer, what):
    if answer[0] not in (200, 204):
        raise Setup(f"{what}: {answer[0]} {answer[1]}")
    return answer[1]


def seen(site, key):
    """The header with the context of a fresh read of a document."""
    return {"Depot-Context": site.get(key, "docs")[1]["context"]}


def patch_all(site, patches):
    ops = [{"op": "patch", "key": key, "patch": patch} for key, patch in patches.items()]
    for i in range(0, len(ops), 1000):
        ok(site.call("POST", "/v1/batch", json.dumps({"ops": ops[i : i + 1000]})), "a batch")


def overflow_log(member, prefix="photo/"):
    """Writes more than SMALL_LOG holds, so that a member which is away must catch up by copying records."""
    for i in range(60):
        member.put(f"{prefix}{i}", os.urandom(20000))


def declare(member, name, prefix, *fields):
    ok(member.call("PUT", "/v1/indexes/" + name, json.dumps({"prefix": prefix, "fields": fields})), "declare " + name)
    await_index(member, name)


def await_index(member, name):
    wait(
        lambda: member.call("GET", "/v1/indexes/" + name)[1].get("state") == "ready", 60, "the index at " + member.name
    )


def query(member, **body):
    """One page. It waits out a 503."""
    end = time.time() + 30
    while (answer := member.call("POST", "/v1/query", json.dumps(body)))[0] == 503 and time.time() < end:
        time.sleep(0.2)
    return answer[:2]


def changes(member, **parameters):
    return member.call("GET", "/v1/changes?" + urllib.parse.urlencode(parameters))[:2]


def all_changes(member, after, prefix=""):
    found, more = [], True
    while more:
        page = ok(changes(member, after=after, prefix=prefix, limit=1000), "the feed")
        found, after, more = found + page["changes"], page["next"], page["more"]
    return found


class Archive:
    """Runs examples/archive from the working folder, against one member."""

    def __init__(self, member):
        self.member, self.file = member, os.path.join(member.c.root, "archive.db")

    def __call__(self, *args):
        paths = os.pathsep.join(os.path.abspath(p) for p in ("clients/python", "clients/python/src"))
        done = subprocess.run(
            [sys.executable, "examples/archive/archive.py", self.file, *args],
            capture_output=True,
            text=True,
            timeout=100,
            env={
                **ENV,
                "PYTHONPATH": paths,
                "PYTHONDONTWRITEBYTECODE": "1",
                "DEPOT_URL": self.member.url,
                "DEPOT_TOKEN": self.member.c.token,
            },
        )
        if done.returncode:
            raise Setup(f"archive.py {args[0]}: {done.stderr.strip()[-500:]}")
        return done.stdout.splitlines()


class Edge(Member):
    def __init__(self, cluster, name, prefix, parent):
        Member.__init__(self, cluster, name)
        self.parent = parent
        cluster.must(cluster.cli("edge", "add", name, "--prefix", prefix))
        self.token = cluster.must(
            cluster.cli("token", "create", "--edge", name, "--name", "crew", "--rights", "read,write")
        ).stdout.strip()
        self.install()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill()
        self.listener.close()

    def start(self):
        self.proc = spawn(
            self.log,
            [
                self.c.program,
                "edge",
                "serve",
                "--dir",
                self.dir,
                "--listen",
                self.ip + ":7400",
                "--parent",
                self.parent.url,
            ],
            env=ENV,
        )
        wait(lambda: self.call("GET", "/readyz")[0] == 200, 30, self.name + " to fill")
        return self

    def call(self, method, path, body=None, headers=None, timeout=20):
        if headers is None:
            headers = {}
        return Member.call(self, method, path, body, {"Authorization": "Bearer " + self.token, **headers}, timeout)
