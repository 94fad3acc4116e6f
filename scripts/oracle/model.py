"""A model as plain data. Names and paths are written as in the model's text."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Iterable, Iterator

# An operator and its operands, such as ("and", p, q), ("AG", p) or ("EU", p, q). The atoms are
# ("name", PATH), ("compare", PATHS, SIGN, NUMBER), ("in", CONFIGURATION) and ("deadlock",).
# That NUMBER may also be the name of a place, a parameter or a constant.
Formula = tuple


@dataclass
class Arc:
    place: str
    weight: int = 1
    earliest: int = 0
    latest: int | None = None
    # Whether the module's parameter is added to both ends of the interval.
    delayed: bool = False


@dataclass
class Transition:
    name: str
    takes: list[Arc]
    puts: list[Arc]
    guard: Formula | None = None
    on: list[str] = field(default_factory=list)
    on_all: bool = False
    anytime: bool = False


@dataclass
class Property:
    """`live PATH` if `first` is ("live", PATH), `first leads to response` if it has a response, and else CTL."""

    name: str
    first: Formula
    response: Formula | None = None
    after: int | None = None
    within: int | None = None
    unless: Formula | None = None

    def paths(self) -> set[str]:
        return paths(self.first) | paths(self.response) | paths(self.unless)


@dataclass
class Instance:
    module: str
    delay: int
    # In a model that was read, `module` is its own copy. These are the module with its sizes, and the arguments, as written.
    written_module: str | None = None
    arguments: tuple[int, ...] = ()

    def declared_module(self) -> str:
        return (self.written_module or self.module).partition("[")[0]

    def has_module_of(self, other: Instance) -> bool:
        return (self.written_module or self.module) == (other.written_module or other.module)


@dataclass
class Block:
    """A module or a configuration. Each module has one parameter, `delay`."""

    # The module with its sizes, if this is one instance's copy of it.
    written_module: str | None = None
    event_inputs: list[str] = field(default_factory=list)
    required: list[str] = field(default_factory=list)
    condition_inputs: list[str] = field(default_factory=list)
    event_outputs: dict[str, list[str]] = field(default_factory=dict)
    condition_outputs: dict[str, Formula] = field(default_factory=dict)
    places: dict[str, int] = field(default_factory=dict)
    transitions: list[Transition] = field(default_factory=list)
    instances: dict[str, Instance] = field(default_factory=dict)
    connections: list[tuple[str, str]] = field(default_factory=list)
    invariants: dict[str, Formula] = field(default_factory=dict)
    properties: list[Property] = field(default_factory=list)
    # Pairs of "fair" or "rare", and a transition's path.
    fairness: list[tuple[str, str]] = field(default_factory=list)
    may_never_fire: list[str] = field(default_factory=list)
    extends: str | None = None
    removed_properties: list[str] = field(default_factory=list)
    removed_invariants: list[str] = field(default_factory=list)
    removed_instances: list[str] = field(default_factory=list)
    disconnected: list[tuple[str, str]] = field(default_factory=list)


@dataclass
class Switch:
    source: str
    target: str
    when: Formula | None = None
    urgent: bool = False
    keep: list[str] = field(default_factory=list)
    keep_all: bool = False
    # `restarting changed clocks`
    by_clock: bool = False
    name: str | None = None


@dataclass
class Model:
    """The first configuration is the initial one."""

    concurrent: bool = False
    earliest: bool = False
    modules: dict[str, Block] = field(default_factory=dict)
    configurations: dict[str, Block] = field(default_factory=dict)
    switches: list[Switch] = field(default_factory=list)
    properties: list[Property] = field(default_factory=list)
    fairness: list[tuple[str, str]] = field(default_factory=list)
    # Pairs of the full name of a local or built-in property, and a configuration.
    allowed: list[tuple[str, str]] = field(default_factory=list)
    denied: list[str] = field(default_factory=list)
    # Each is a sum of numbers and other constants.
    constants: dict[str, list[int | str]] = field(default_factory=dict)
    # What `--set` gives.
    settings: dict[str, int] = field(default_factory=dict)
    queries: list[Property] = field(default_factory=list)

    def number(self, term: int | str) -> int:
        if isinstance(term, int):
            return term
        return self.settings[term] if term in self.settings else sum(map(self.number, self.constants[term]))

    def configuration(self, name: str) -> Block:
        """Returns a configuration with all that it inherits."""
        own = self.configurations[name]
        if own.extends is None:
            return own
        base = self.configuration(own.extends)
        gone = own.removed_properties + [claim.name for claim in own.properties]

        def stay(mentioned: Iterable[str]) -> bool:
            return instances_of(mentioned).isdisjoint(own.removed_instances)

        invariants = {n: f for n, f in base.invariants.items() if n not in own.removed_invariants and stay(paths(f))}
        return Block(
            instances={**{n: part for n, part in base.instances.items() if stay([n])}, **own.instances},
            connections=[ends for ends in base.connections if stay(ends) and ends not in own.disconnected]
            + own.connections,
            invariants={**invariants, **own.invariants},
            properties=[claim for claim in base.properties if claim.name not in gone and stay(claim.paths())]
            + own.properties,
        )

    def walk(self, block: Block, prefix: str = "", delay: int = 0) -> Iterator[tuple[str, Block, int]]:
        """Yields a block and each instance below it, with what its paths start with, and its argument."""
        yield prefix, block, delay
        for name, instance in block.instances.items():
            yield from self.walk(self.modules[instance.module], f"{prefix}{name}.", instance.delay)


def instances_of(mentioned: Iterable[str]) -> set[str]:
    """Returns the top-level instances that some paths start with."""
    return {path.partition(".")[0] for path in mentioned}


def paths(formula: Formula | None) -> set[str]:
    """Returns the paths that a formula names."""
    if formula is None or formula[0] == "in":
        return set()
    if formula[0] in ("name", "live"):
        return {formula[1]}
    if formula[0] == "compare":
        return {*formula[1], formula[3]} if "." in str(formula[3]) else set(formula[1])
    return set().union(*map(paths, formula[1:]))


def prefixed(prefix: str, formula: Formula | None, hiding: dict[str, int | str] | None = None) -> Formula | None:
    """Returns a formula of an instance as it reads from the top level. `hiding` has the names that are no constants there."""
    if formula is None:
        return None
    if formula[0] in ("name", "live"):
        return formula[0], prefix + formula[1]
    if formula[0] == "compare":
        return (
            "compare",
            tuple(prefix + path for path in formula[1]),
            formula[2],
            (hiding or {}).get(formula[3], formula[3]),
        )
    return formula[0], *(prefixed(prefix, operand, hiding) for operand in formula[1:])


def unordered(formula: Formula) -> Formula:
    """Returns the same for formulas that differ only in the order within `and`, `or` and sums."""
    kind = formula[0]
    if kind == "compare":
        return kind, tuple(sorted(formula[1])), *formula[2:]
    if kind in ("name", "in", "live"):
        return formula
    operands = [unordered(operand) for operand in formula[1:]]
    if kind in ("and", "or"):
        operands = sorted((term for part in operands for term in (part[1:] if part[0] == kind else [part])), key=repr)
    return kind, *operands
