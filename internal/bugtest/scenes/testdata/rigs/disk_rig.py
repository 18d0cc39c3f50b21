"""Small disks, damage and real edges for rig.py's cluster."""

import base64
import contextlib
import glob
from pathlib import Path

from rig import *

MB = 1 << 20


def shell(*words):
    done = subprocess.run(words, capture_output=True, text=True)
    if done.returncode:
        raise Setup("{}: {}".format(" ".join(words), done.stderr.strip()))
    return done.stdout


@contextlib.contextmanager
def small_disk(site, options):
    """Moves a site's folder, before its first start, to a tmpfs of its own. This needs root."""
    os.rename(site.dir, site.dir + ".moved")
    os.mkdir(site.dir)
    shell("mount", "-t", "tmpfs", "-o", options, "tmpfs", site.dir)
    try:
        shutil.copytree(site.dir + ".moved", site.dir, dirs_exist_ok=True)
        yield
    finally:
        site.kill()
        subprocess.run(["umount", site.dir])


def free(site):
    return shutil.disk_usage(site.dir).free


def leave_free(site, room):
    """Another program's file grows or shrinks until the disk has that many bytes free."""
    with open(os.path.join(site.dir, "other"), "ab") as f:
        size = max(0, f.tell() + free(site) - room)
        f.truncate(min(size, f.tell()))
        if size:
            os.posix_fallocate(f.fileno(), 0, size)


class Line:
    """An edge's line to one member's API."""

    def __init__(self, edge, member):
        self.member, self.up, self.sockets = member, True, []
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
                if not self.up:
                    raise OSError
                callee = socket.create_connection((self.member.ip, 7400))
            except OSError:
                caller.close()
                continue
            self.sockets += [caller, callee]
            for ends in ((caller, callee), (callee, caller)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, a, b):
        with contextlib.suppress(OSError):
            while chunk := a.recv(65536):
                b.sendall(chunk)
        hang_up((a, b))


def hang_up(sockets):
    for s in sockets:
        with contextlib.suppress(OSError):
            s.shutdown(socket.SHUT_RDWR)


class Edge(Member):
    def __init__(self, cluster, name, prefix, parent):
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
        self.line = Line(self, parent)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill()
        self.line.listener.close()

    def command(self, *flags):
        return [
            self.c.program,
            "edge",
            "serve",
            "--dir",
            self.dir,
            "--listen",
            self.ip + ":7400",
            "--parent",
            self.line.url,
            *flags,
        ]

    def start(self, *flags):
        self.proc = spawn(self.log, self.command(*flags), env=ENV)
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

    def cut(self):
        self.line.up = False
        sockets, self.line.sockets = self.line.sockets, []
        hang_up(sockets)

    def heal(self):
        self.line.up = True


def noise(size):
    return base64.b64encode(os.urandom(size)).decode()


def batch(site, ops, headers=None):
    if headers is None:
        headers = {}
    return site.call("POST", "/v1/batch", json.dumps({"ops": ops}), headers, timeout=40)


def stock(site, prefix, count, size=200, each=25):
    """Writes values that do not compress."""
    for first in range(0, count, each):
        answer = batch(
            site,
            [
                {"op": "put", "key": f"{prefix}{i:06d}", "value_base64": noise(size)}
                for i in range(first, min(count, first + each))
            ],
        )
        if answer[0] != 200:
            raise Setup(f"a batch at {site.name}: {answer[0]} {answer[1]}")


def values(site, key):
    """A key's values as bytes, or None if the read was refused."""
    code, body, _ = site.get(key)
    if code in (200, 404):
        return sorted(
            s["value"].encode() if "value" in s else base64.b64decode(s["value_base64"]) for s in body["siblings"]
        )


def segments(site, stream="window"):
    return sorted(glob.glob(os.path.join(site.data, "log", stream, "*.log")))


def flip(path, offset):
    with open(path, "r+b") as f:
        f.seek(offset)
        byte = f.read(1)[0]
        f.seek(offset)
        f.write(bytes([byte ^ 4]))


def flip_value(paths, value):
    """Flips one bit of a value that does not compress, in the first of the files that has it."""
    for path in paths:
        if (at := Path(path).read_bytes().find(value[20:52])) >= 0:
            flip(path, at)
            return path
    raise Setup("the value is in none of the files")


def last_words(site):
    """The last line that the program logged, without the temporary folder's name."""
    return Path(site.log).read_text(errors="replace").strip().splitlines()[-1].replace(site.c.root, "")[:300]


def write_offline(edge):
    """Cuts an edge off, makes five writes there, and stops it."""
    edge.cut()
    keys = [f"wagon/note/{i}" for i in range(5)]
    for key in keys:
        edge.put(key, b"pads replaced")
    edge.stop()
    return keys


def rescue(edge, parent, keys):
    """Starts a stopped edge with its line up, and then exports its outbox. Each key must come out one way or the other."""
    edge.heal()
    started = edge.start().proc.poll() is None
    wait(lambda: all(values(parent, key) for key in keys), 40 if started else 0)
    why = "the edge started" if started else f"the edge exits ({last_words(edge)})"
    edge.stop()
    export = os.path.join(edge.c.root, "outbox.json")
    done = edge.c.cli("edge", "outbox", "--dir", edge.dir, "--export", export)
    text = Path(export).read_text() if os.path.exists(export) else ""
    lost = [key for key in keys if not values(parent, key) and key not in text]
    return (
        not lost,
        f"{len(lost)} of {len(keys)} acknowledged writes are neither at the parent nor in the export, which exits with {done.returncode}; {why}",
    )


class Ext4:
    """Moves a site's folder, before its first start, to an ext4 image of its own. This needs root, and e2fsprogs."""

    def __init__(self, site):
        self.site, self.image = site, site.dir + ".img"

    def __enter__(self):
        if not shutil.which("mkfs.ext4") or not shutil.which("debugfs"):
            raise Setup("e2fsprogs is not installed")
        os.rename(self.site.dir, self.site.dir + ".moved")
        os.mkdir(self.site.dir)
        with open(self.image, "w") as f:
            f.truncate(256 * MB)
        shell("mkfs.ext4", "-q", "-b", "4096", "-O", "metadata_csum", self.image)
        self.mount()
        shutil.copytree(self.site.dir + ".moved", self.site.dir, dirs_exist_ok=True)
        return self

    def __exit__(self, *_):
        self.site.kill()
        subprocess.run(["umount", self.site.dir])

    def mount(self):
        shell("mount", "-o", "loop,errors=continue", self.image, self.site.dir)

    def flip_inode(self, path):
        """Flips one bit of a file's access time on the disk, so that its inode fails its checksum. The site must be stopped."""
        shell("umount", self.site.dir)
        words = (
            shell("debugfs", "-R", "imap " + os.path.relpath(path, self.site.dir), self.image).replace(",", "").split()
        )
        flip(self.image, int(words[-3]) * 4096 + int(words[-1], 16) + 8)
        self.mount()
        if os.path.exists(path):
            raise Setup("the file system can still read the inode")

    def flip_under_cache(self, path, offset):
        """Flips one bit of a file on the disk itself, as rot does, and so not in the system's memory."""
        shell("fsfreeze", "-f", self.site.dir)
        try:
            block = int(
                shell(
                    "debugfs",
                    "-R",
                    f"bmap {os.path.relpath(path, self.site.dir)} {offset // 4096}",
                    self.image,
                ).split()[0]
            )
            flip(self.image, block * 4096 + offset % 4096)
        finally:
            shell("fsfreeze", "-u", self.site.dir)
