"""An edge behind a tunnel that drops full-size packets in silence never fills or sends, and nothing names the cause.

Promise: B2 and D52, as in Public14.

Trigger: each edge's line drops packets of over 1,400 bytes, going up, coming down or both. Each calls with TLS, whose
handshake then stalls, or without, so that it stalls only at its first large message.
"""

import contextlib
import ssl

from edge_rig import *
from tunnel_rig import enter_tunnel

# The port at which each edge calls its parent.
UP, DOWN, BOTH, PLAIN_UP, PLAIN_DOWN = range(7501, 7506)


class Tunnel(Line):
    """A line at a port of its own, which ends TLS as a proxy would if it has a certificate."""

    def __init__(self, edge, member, port, tls):
        self.member, self.down, self.hold_pulls, self.rate, self.sockets = member, False, False, 0, set()
        self.listener, self.tls = socket.create_server(("127.0.0.1", port)), tls
        self.url = f"http{'s' if tls else ''}://127.0.0.1:{port}"
        threading.Thread(target=self.accept, daemon=True).start()

    def carry(self, caller):
        with contextlib.suppress(OSError):
            super().carry(self.tls.wrap_socket(caller, server_side=True) if self.tls else caller)


def main():
    with Cluster(["york"]) as c, contextlib.ExitStack() as edges:
        (york,) = c.start()
        cert, key = c.root + "/cert.pem", c.root + "/key.pem"
        request = ["-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=york", "-addext", "subjectAltName=IP:127.0.0.1"]
        subprocess.run(["openssl", "req", *request, "-out", cert, "-keyout", key], check=True, capture_output=True)
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(cert, key)
        york.put("wagon/7", os.urandom(50_000).hex())
        began, seen = time.time(), {}

        def play(edge):
            if wait(lambda: values(edge, "wagon/7"), 120):
                edge.put("wagon/" + edge.name, os.urandom(50_000).hex())
                if wait(lambda: values(york, "wagon/" + edge.name), 120):
                    seen[edge.name] = (round(time.time() - began), "packets_dropped" in edge.conditions())

        ports = {"up": UP, "down": DOWN, "both": BOTH, "plain-up": PLAIN_UP, "plain-down": PLAIN_DOWN}
        plays = []
        for name, port in ports.items():
            edge = edges.enter_context(Edge(c, name, ["wagon/7", "wagon/" + name], []))
            edge.lines[york] = Tunnel(edge, york, port, None if name.startswith("plain") else tls)
            plays.append(threading.Thread(target=play, args=(edge.start("--parent-ca", cert),)))
            plays[-1].start()
        for thread in plays:
            thread.join()
        # If not even the small end of a message arrives, only a second stall shows the cause.
        held = len(seen) == len(ports) and all(seen[name][1] for name in ("up", "both", "plain-down"))
        return held, f"of {list(ports)}, these got through in so many seconds, and said why or not: {seen}"


enter_tunnel(f"tcp dport {{ {UP}, {BOTH}, {PLAIN_UP} }}", f"tcp sport {{ {DOWN}, {BOTH}, {PLAIN_DOWN} }}")
run(main)
