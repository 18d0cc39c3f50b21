"""Plays every short history of one field across a cut, under three rules for a first increment. See bug Buffer1b."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import product

RULES = ("today", "base of 0", "base that only imports meet")


@dataclass
class Field:
    # By name: a number, and whether it is a "set", a "base" or an "import".
    versions: dict[str, tuple[int, str]] = field(default_factory=dict)
    removed: set[str] = field(default_factory=set)
    # Each increment adds 10. A running sum less its offset is those of its increments that are not removed.
    increments: set[str] = field(default_factory=set)

    def join(self, other: "Field") -> "Field":
        return Field(self.versions | other.versions, self.removed | other.removed, self.increments | other.increments)

    def added(self) -> int:
        return 10 * len(self.increments - self.removed)

    def shown(self, rule: str) -> set[int]:
        live = [version for name, version in self.versions.items() if name not in self.removed]
        if rule == RULES[2] and all(kind != "import" for _, kind in live):
            live = [version for version in live if version[1] != "base"]
        bases = {number for number, _ in live} or ({0} if self.added() else set())
        return {base + self.added() for base in bases}

    def play(self, site: str, steps: tuple[str, ...], rule: str) -> "Field":
        after = self.join(Field())
        for i, step in enumerate(steps):
            name = f"{site}{i}"
            if step == "add":
                if rule != "today" and not after.shown(rule):
                    after.versions[name] = (0, "base")
                after.increments.add(name)
                continue
            after.removed |= after.increments | set(after.versions)
            if step == "set":
                after.versions[name] = (7, "set")
        return after


def runs(longest: int) -> Iterator[tuple[str, ...]]:
    for length in range(longest + 1):
        yield from product(("add", "set", "delete"), repeat=length)


def judge(rule: str, before: tuple[str, ...], cut_off: tuple[str, ...], others: tuple[str, ...]) -> Iterator[str]:
    def sides(rule: str) -> tuple[Field, Field]:
        common = Field().play("common", before, rule)
        return common.play("york", cut_off, rule), common.play("leeds", others, rule)

    york, leeds = sides(rule)
    yield "histories"
    if len(york.join(leeds).shown(rule)) > len(Field.join(*sides("today")).shown("today")):
        yield "new conflicts with no import"
    exported = york.shown(rule)
    if len(exported) != 1 or leeds.added() or exported <= leeds.shown(rule):
        return  # the import writes nothing
    leeds.versions["import"] = (min(exported), "import")
    healed = york.join(leeds)
    if healed.added() and len(healed.shown(rule)) == 1:
        yield "doubled in silence"
        if "delete" in others:
            yield "of which after a delete at the importing site"


for each in RULES:
    print(each, dict(Counter(word for history in product(runs(2), runs(3), runs(2)) for word in judge(each, *history))))
