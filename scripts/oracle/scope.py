"""What names, numbers and formulas come to, given the constants of a configuration and the variables of some loops."""

from __future__ import annotations

import operator
import re
from dataclasses import dataclass, field, replace
from fractions import Fraction
from functools import reduce
from typing import Iterator

from .model import Formula
from .net import SIGNS

SECONDS = {"us": Fraction(1, 10**6), "ms": Fraction(1, 1000), "s": 1, "min": 60, "h": 3600}
OPERATORS = {"+": operator.add, "-": operator.sub, "*": operator.mul, "mod": operator.mod}
TRUE, FALSE = ("compare", (), "==", 0), ("compare", (), "!=", 0)

# A number, or the name of a value of an enumeration or a mode.
Value = int | str


def seconds(time: str) -> Fraction:
    return sum(Fraction(count) * SECONDS[suffix] for count, suffix in re.findall(r"([\d.]+)([a-z]+)", time))


def element(array: str, indices: list[Value]) -> str:
    return f"{array}[{','.join(map(str, indices))}]" if indices else array


def joined(word: str, parts: list[Formula]) -> Formula:
    return reduce(lambda left, right: (word, left, right), parts) if parts else TRUE if word == "and" else FALSE


@dataclass(frozen=True)
class Scope:
    unit: Fraction | None
    # By name, the values of an enumeration or a mode, or the text of a range.
    types: dict[str, list[str] | tuple]
    # By name, the text of each definition with the variables of its brackets.
    constants: dict[str, tuple[tuple, dict]]
    # The lines that name a condition.
    conditions: list[tuple]
    # For each configuration, and each value of a mode or array of configurations, the configurations that it means.
    configurations: dict[str, list[str]]
    parameters: dict[str, Value] = field(default_factory=dict)
    variables: dict[str, Value] = field(default_factory=dict)

    def with_variables(self, variables: dict[str, Value]) -> Scope:
        return replace(self, variables={**self.variables, **variables})

    def outside(self, variables: dict[str, Value]) -> Scope:
        return replace(self, parameters={}, variables=variables)

    def name(self, written: tuple) -> str:
        return element(written[1], list(map(self.value, written[2])))

    def path(self, written: list) -> str:
        return ".".join(map(self.name, written))

    def is_number(self, name: str) -> bool:
        return name in {**self.constants, **self.parameters, **self.variables} or self.position(name) is not None

    def position(self, name: str) -> int | None:
        lists = [values for values in self.types.values() if isinstance(values, list) and name in values]
        return lists[0].index(name) if lists else None

    def value(self, term: tuple) -> Value:
        if term[0] == "literal":
            units = Fraction(term[1]) if term[1].isdigit() else seconds(term[1]) / self.unit
            assert units.denominator == 1, term
            return int(units)
        if term[0] != "name":
            return OPERATORS[term[0]](self.number(term[1]), self.number(term[2]))
        name, known = self.name(term), {**self.parameters, **self.variables}
        if name in known:
            return known[name]
        if name in self.constants:
            definition, variables = self.constants[name]
            return self.outside(variables).number(definition)
        return name

    def number(self, term: tuple | None, default: int | None = None) -> int | None:
        value = default if term is None else self.value(term)
        return self.position(value) if isinstance(value, str) else value

    def range(self, first: tuple, last: tuple | None) -> list[Value]:
        if last:
            return list(range(self.number(first), self.number(last) + 1))
        values = self.types.get(first[1]) if first[0] == "name" else None
        if values is None:
            return [self.value(first)]
        return values if isinstance(values, list) else self.outside({}).range(*values[1:])

    def turns(self, loop: tuple | None) -> Iterator[tuple[Scope, list[Value]]]:
        """Yields the scope and the indices of each turn. Without a loop there is one."""
        ranges, test = loop or ([], None)
        if not ranges:
            yield from [(self, [])] * (test is None or self.decides(test))
            return
        variable, first, last = ranges[0]
        variable = variable or (first[1] if not last and first[0] == "name" and first[1] in self.types else None)
        for value in self.range(first, last):
            inner = self.with_variables({variable: value} if variable else {})
            yield from ((scope, [value, *rest]) for scope, rest in inner.turns((ranges[1:], test)))

    def elements(self, declared: tuple) -> Iterator[tuple[str, Scope]]:
        return ((element(declared[0], indices), scope) for scope, indices in self.turns(declared[1]))

    def each(self, items: list[tuple]) -> Iterator[tuple[object, Scope]]:
        """Yields the items of a list in which some stand behind `all`, `any` or `sum`."""
        return ((item, scope) for _, loop, item in items for scope, _ in self.turns(loop))

    def definitions(self, assignments: list[tuple]) -> dict[str, tuple[tuple, dict]]:
        return {name: (value, scope.variables) for left, value in assignments for name, scope in self.elements(left)}

    def unrolled(self, lines: list[tuple]) -> Iterator[tuple[tuple, Scope]]:
        for line in lines:
            if line[0] == "for":
                for scope, _ in self.turns(line[1]):
                    yield from scope.unrolled(line[2])
            elif line[0] == "if":
                yield from self.unrolled(line[2] if self.decides(line[1]) else line[3])
            else:
                yield line, self

    def decides(self, test: tuple) -> bool:
        if test[0] == "compare":
            left, right = (sum(scope.number(term[0]) for term, scope in self.each(side)) for side in test[1::2])
            return SIGNS[test[2]](left, right)
        parts = list(map(self.decides, test[1:]))
        return not parts[0] if test[0] == "not" else any(parts) if test[0] == "or" else all(parts)

    def formula(self, written: tuple | None) -> Formula | None:
        if written is None or written[0] == "deadlock":
            return written
        kind, first, *rest = written
        if kind == "(":
            return self.formula(first)
        if kind in ("all", "any"):
            parts = [scope.formula(rest[0]) for scope, _ in self.turns(first)]
            return joined("and" if kind == "all" else "or", parts)
        if kind == "in":
            return joined("or", [("in", name) for name in self.configurations[self.name(first)]])
        if kind == "live":
            return kind, self.path(first)
        if kind == "path":
            return self.condition(self.path(first))
        if kind == "compare":
            (places, added), (others, bound) = self.sum(first), self.sum(rest[1])
            assert not others, "the oracle compares places only with a number"
            return kind, places, rest[0], bound - added
        return kind, *map(self.formula, written[1:])

    def condition(self, path: str) -> Formula:
        for _, declared, formula in self.conditions:
            for name, scope in replace(self, variables={}).elements(declared):
                if name == path:
                    return scope.formula(formula)
        return "name", path

    def sum(self, side: list[tuple]) -> tuple[tuple[str, ...], int]:
        places, total = [], 0
        for term, scope in self.each(side):
            if term[0][0] == "literal" or scope.is_number(scope.path(term)):
                total += scope.number(term[0])
            else:
                places.append(scope.path(term))
        return tuple(places), total
