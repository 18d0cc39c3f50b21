"""The calls for roles, issuers, blocks and schemas."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from urllib.parse import quote

from .errors import DepotError
from .queries import named_path
from .records import Json
from .spelling import encode
from .transport import VALIDATE_PATH, Transport


class AccessCalls:
    """A part of :class:`Client`. Declarations are the API's own JSON objects. Every call but ``validate`` needs admin rights."""

    _transport: Transport

    def put_role(self, name: str, grants: Iterable[Json]) -> Json:
        """Declares a role, in place of any of that name. A grant is like ``{"prefix": "stock/{depot}/", "rights": ["write"]}``."""
        return self._declare("roles", name, {"grants": list(grants)})

    def get_role(self, name: str) -> Json:
        return self._declaration("roles", name)

    def roles(self) -> list[Json]:
        return self._declarations("roles")

    def delete_role(self, name: str) -> None:
        self._transport.call("DELETE", named_path("roles", name), parse=bytes)

    def put_issuer(
        self,
        name: str,
        *,
        issuer: str,
        audience: str,
        jwks: Json,
        roles_claim: str = "groups",
        name_claim: str = "sub",
        admin_roles: list[str] | None = None,
    ) -> Json:
        """Accepts the tokens of an OpenID provider, in place of any issuer of that name.

        A role with the admin right gives its tokens nothing, unless it is among admin_roles.
        """
        claims: Json = {"roles_claim": roles_claim, "name_claim": name_claim}
        if admin_roles:
            claims["admin_roles"] = admin_roles
        return self._declare("issuers", name, {"issuer": issuer, "audience": audience, "jwks": jwks, **claims})

    def get_issuer(self, name: str) -> Json:
        return self._declaration("issuers", name)

    def issuers(self) -> list[Json]:
        return self._declarations("issuers")

    def delete_issuer(self, name: str) -> None:
        self._transport.call("DELETE", named_path("issuers", name), parse=bytes)

    def block(self, person: str) -> None:
        """Refuses every provider's token that names a person, in upper or lower case."""
        self._transport.call("PUT", _block_path(person))

    def unblock(self, person: str) -> None:
        self._transport.call("DELETE", _block_path(person), parse=bytes)

    def blocks(self) -> list[str]:
        """Lists the people who are shut out."""
        return [block["person"] for block in self._declarations("blocks")]

    def put_schema(self, name: str, schema: Json | bool, *, prefix: str) -> Json:
        """Declares a JSON Schema for the documents under a prefix, in place of any of that name."""
        return self._declare("schemas", name, {"prefix": prefix, "schema": schema})

    def get_schema(self, name: str) -> Json:
        return self._declaration("schemas", name)

    def schemas(self) -> list[Json]:
        return self._declarations("schemas")

    def delete_schema(self, name: str) -> None:
        self._transport.call("DELETE", named_path("schemas", name), parse=bytes)

    def validate(self, docs: Mapping[str, Json]) -> list[Json]:
        """Checks up to 1,000 whole documents, by key, and writes nothing. Returns each invalid one's ``key``, ``path`` and ``detail``."""
        body = encode({"docs": [{"key": key, "doc": doc} for key, doc in docs.items()]})
        findings: list[Json] = self._transport.call("POST", VALIDATE_PATH, body)[0]["invalid"]
        return findings

    def _declare(self, kind: str, name: str, body: Json) -> Json:
        stored: Json = self._transport.call("PUT", named_path(kind, name), encode(body))[0]
        return stored

    def _declaration(self, kind: str, name: str) -> Json:
        stored: Json = self._transport.call("GET", named_path(kind, name))[0]
        return stored

    def _declarations(self, kind: str) -> list[Json]:
        stored: list[Json] = self._transport.call("GET", "/v1/" + kind)[0][kind]
        return stored


def _block_path(person: str) -> str:
    if not person.strip("."):  # which a proxy would turn into another path
        raise DepotError("bad_request", f"{person!r} is not a person's name")
    return "/v1/blocks/" + quote(person, safe="")
