"""The three clients, built from the checkout, and the things that may stand between them and a member."""

from rig import *

sys.dont_write_bytecode = True
PYTHON_CLIENT = os.path.abspath("clients/python/src")
sys.path.insert(0, PYTHON_CLIENT)


def tool(command, folder):
    try:
        subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True)
    except (OSError, subprocess.CalledProcessError) as e:
        raise Setup("{}: {} {}".format(" ".join(command), e, getattr(e, "stderr", "")))


def node_program(root, source):
    """Builds clients/js, and returns the command that runs a module which imports "./dist/index.js"."""
    folder = os.path.join(root, "js")
    if not os.path.isdir(folder):
        shutil.copytree("clients/js", folder, ignore=shutil.ignore_patterns("node_modules", "dist"))
        tool(["npm", "ci", "--no-audit", "--no-fund"], folder)
        tool(["npm", "run", "build"], folder)
    with tempfile.NamedTemporaryFile("w", suffix=".mjs", dir=folder, delete=False) as f:
        f.write(source)
    return ["node", f.name]


def go_program(root, source):
    """Builds a program in a module of its own, with the checkout's client, and returns the command that runs it."""
    folder = tempfile.mkdtemp(dir=root)
    with open(os.path.join(folder, "go.mod"), "w") as f:
        f.write(
            "module ledger\ngo 1.24\nrequire depotledger.example/depot/client v0.0.0\nreplace depotledger.example/depot/client => {}\n".format(
                os.path.abspath("client")
            )
        )
    with open(os.path.join(folder, "main.go"), "w") as f:
        f.write(source)
    tool(["go", "build", "-buildvcs=false", "-o", "ledger", "."], folder)
    return [os.path.join(folder, "ledger")]


def python_program(root, source):
    with tempfile.NamedTemporaryFile("w", suffix=".py", dir=root, delete=False) as f:
        f.write(source)
    return [sys.executable, "-B", f.name]


def launch(command, url, token):
    return subprocess.Popen(
        command,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        start_new_session=True,
        env={**ENV, "DEPOT_URL": url, "DEPOT_TOKEN": token, "PYTHONPATH": PYTHON_CLIENT},
    )


def finish(process, seconds):
    """Returns its exit code, output and errors. The code is None if it had to be killed."""
    try:
        out, err = process.communicate(timeout=seconds)
        return process.returncode, out.strip(), err.strip()
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        out, err = process.communicate()
        return None, out.strip(), err.strip()


def save(root, name, content):
    path = os.path.join(root, name)
    with open(path, "wb") as f:
        f.write(content if isinstance(content, bytes) else content.encode())
    return path


def shown(site, key, path):
    """Every value that a document shows for a field at its top level."""
    body = site.get(key, "docs")[1]
    found = [v["value"] for c in body.get("conflicts") or [] if c["path"] == "/" + path for v in c["values"]]
    return found + ([body["doc"][path]] if path in (body.get("doc") or {}) else [])


class Nginx:
    """nginx in front of a member, set up as docs/deploy.md says, with some more lines for its server block."""

    def __init__(self, member, more="", port=8080):
        self.folder, self.url = tempfile.mkdtemp(dir=member.c.root), f"http://{member.ip}:{port}/york"
        temporary = "".join(
            f"{kind}_temp_path {self.folder}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        )
        conf = save(
            self.folder,
            "nginx.conf",
            f"daemon off; master_process off; pid {self.folder}/pid; events {{}}\n            http {{ access_log off; {temporary} server {{ listen {member.ip}:{port}; root {self.folder}; {more}\n                location /york/ {{ proxy_pass {member.url}/; proxy_http_version 1.1; proxy_set_header X-Forwarded-For $remote_addr; client_max_body_size 8m; }} }} }}\n            ",
        )
        try:
            self.proc = subprocess.Popen(
                [
                    shutil.which("nginx") or "/usr/sbin/nginx",
                    "-c",
                    conf,
                    "-p",
                    self.folder,
                    "-e",
                    self.folder + "/errors",
                ]
            )
        except OSError as e:
            raise Setup(f"cannot start nginx: {e}")
        if not wait(lambda: not socket.create_connection((member.ip, port)).close(), 10):
            self.__exit__()
            raise Setup("nginx did not start")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.proc.kill()
        self.proc.wait()
