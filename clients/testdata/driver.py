"""Makes the suite's calls through the Python client: one JSON request and one answer a line."""

import base64
import hashlib
import io
import json
import sys
import time
from unittest import mock

from depot_ledger import Client, DepotError, Item, Op

client = watch = None


def record(r):
    shown = {"key": r.key, "context": r.context, "etag": r.etag, "partial": r.partial}
    if isinstance(r, Item):
        return {**shown, "values": [base64.b64encode(v).decode() for v in r.values], "authors": [s.author for s in r.siblings]}
    return {**shown, "doc": r.doc, "conflicts": {c.path: [v.value for v in c.values] for c in r.conflicts}}


def written(w):
    return vars(w) if w else {}


def op(o):
    value = {"put": [base64.b64decode(o.get("value", ""))], "patch": [o.get("patch")]}.get(o["call"], [])
    made, given = getattr(Op, o["call"])(o["key"], *value, o.get("context", "")), o.get("options", {})
    return made.if_match(given["if_match"]) if "if_match" in given else made.if_absent() if given else made


def numbered(value):
    return {int(name) if name.isdigit() else name: numbered(v) for name, v in value.items()} if isinstance(value, dict) else value


def change(doc, assign, append):
    for name, element in append.items():
        doc[name].append(element)
    doc.update(numbered(assign))


def in_turn(tokens):
    def ask():
        if token := tokens.pop(0) if len(tokens) > 1 else tokens[0]:
            return token
        raise OSError("the provider is out of reach")

    return ask


def files(call, key, context, value, options, times=1, kind="", part={}, **q):
    source = io.BytesIO(base64.b64decode(value) * times)
    if call == "keep_files":
        client.put_keepers(q["index"], q["keys"], prefix=key)
        return {"count": len(client.keepers())}
    if call == "put_file":
        return written(client.put_file(key, source, context, type=kind, **options))
    if call == "attach_file":
        told = []
        client.batch([Op.put_file(key, client.upload(source, progress=told.append), type=kind), Op.put(key, b"attached")])
        return {"count": told[-1]}
    if call == "get_file":
        with client.open_file(key, **part) as file:
            return {"etag": hashlib.sha256(file.read()).hexdigest(), "kind": file.type, "count": file.size, "context": file.context}
    if call == "stat_file":
        return {"keys": [file.id for file in client.stat_file(key).siblings]}
    if call == "delete_file":
        return written(client.delete_file(key, context))
    return {"keys": [item.key for item in client.scan_files(key, page_size=2)]}


def answer(call, key="", context="", value="", patch=None, ops=(), docs=False, after="", options={}, **q):
    global client, watch
    if call == "connect":
        client = Client(q["url"], q.get("token") or in_turn(q["tokens"]), retry_for=q["retry_seconds"], timeout=q.get("timeout_seconds", 30))
        return {}
    if call == "declare":
        getattr(client, "put_" + q["kind"])(key, **patch)
        return {"doc": [getattr(client, "get_" + q["kind"])(key), getattr(client, q["kind"] + "s")()]}
    if call == "undeclare":
        return getattr(client, "delete_" + q["kind"])(key) or {}
    if call == "validate":
        return {name: value for name, value in client.validate({key: patch})[0].items() if name != "index"}
    if call in ("block", "unblock"):
        return getattr(client, call)(key) or {"keys": client.blocks()}
    if "_file" in call:
        return files(call, key, context, value, options, **q)
    if call == "set_session":
        client.session = after
        return {}
    if call == "state":
        return {"session": client.session, "behind": client.behind is not None}
    if call in ("get", "get_doc"):
        return record(getattr(client, call)(key))
    if call == "put":
        return written(client.put(key, base64.b64decode(value), context, **options))
    if call in ("delete", "delete_doc"):
        return written(getattr(client, call)(key, context, **options))
    if call == "patch":
        with mock.patch("time.sleep", lambda seconds, sleep=time.sleep: sleep(seconds + q.get("pause_seconds", 0))):
            return written(client.patch(key, patch, context, **options))
    if call == "update":
        return written(client.update(key, lambda doc: change(doc, patch or {}, q.get("append", {})), **options))
    if call == "batch":
        return {"keys": [o["key"] for o, _ in zip(ops, client.batch(map(op, ops)))]}
    if call == "read":
        found = client.read(docs=q["keys"], values=q["keys"])
        return {"records": [record(r) for r in found.docs + found.values]}
    if call == "scan_keys":
        return {"keys": list(client.scan_keys(key, docs=docs, until=q.get("until", ""), reverse=q.get("reverse", False), page_size=2))}
    if call == "scan":
        found = list((client.scan_docs if docs else client.scan)(key, until=q.get("until", ""), reverse=q.get("reverse", False), page_size=2, conflicts=q.get("conflicts", False), contexts=not q.get("no_contexts")))
        return {"keys": [r.key for r in found], "context": "".join(r.context for r in found), "etag": "".join(r.etag for r in found)}
    if call == "query":
        found = list(client.query(key, page_size=2, **q))
        return {"keys": [r.key for r in found], "context": "".join(r.context for r in found)}
    if call == "count":
        return {"count": client.count(key, **q)}
    if call == "groups":
        return {"groups": [vars(g) for g in client.groups(key, q["where"], by=q["fields"][0])]}
    if call == "sum":
        total = client.sum(key, q["where"], of=q["fields"][0], scan=True)
        return {"keys": [f"{total.count} {total.sum} {total.skipped}"]}
    if call == "sums":
        totals = client.sums(key, q["where"], of=q["fields"][0], by=q["fields"][1])
        return {"keys": [f"{json.dumps(t.value)} {t.count} {t.sum} {t.skipped}" for t in totals]}
    if call == "csv":
        shape = {"of": q["fields"][0], "by": q["fields"][1], "scan": True} if q.get("scan") else {"fields": q.get("fields")}
        return {"kind": client.csv(key, q["where"], **shape).decode()}
    if call == "create_index":
        return {"kind": client.create_index(q["index"], q["fields"], prefix=key).name}
    if call == "delete_index":
        return client.delete_index(q["index"]) or {}
    if call == "indexes":
        return {"keys": [f"{i.name} {i.state}" for i in client.indexes()]}
    if call == "changes":
        page = client.changes(after, prefix=key)
        return {"keys": [c.key for c in page.changes], "next": page.next}
    if call == "await_changes":
        page = client.changes(after, prefix=key, wait=30, include_docs=True)
        return {"records": [{"key": c.key, "kind": c.batch, "doc": c.document.doc} for c in page.changes]}
    if call == "watch":
        watch = client.watch(key, after=after, docs=docs, contexts=not q.get("no_contexts"))
    event = next(watch)
    return {"kind": event.kind, "next": event.id, **(record(event.record) if event.record else {})}


for line in sys.stdin:
    try:
        reply = answer(**json.loads(line))
    except DepotError as error:
        reply = {"error": error.code, "key": error.key, "path": error.path, "next": error.resume, "kind": error.declare and error.declare["name"]}
    print(json.dumps(reply), flush=True)
