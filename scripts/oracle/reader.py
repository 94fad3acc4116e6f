"""Reads a model's text as the manual says, with its units, arrays, loops, modes and `set`.

Each instance gets a module of its own, in which all numbers are worked out. Constants and types must be declared before an
index uses them."""

from __future__ import annotations

from dataclasses import replace
from math import prod
from pathlib import Path
from typing import Iterator

from .model import Arc, Block, Instance, Model, Property, Switch, Transition
from .scope import Scope, element, seconds
from .syntax import parse

# The library is itself a model's text.
LIBRARY = Path(__file__).parents[2] / "src/main/resources/org/reachline/model/language/expansion/standard.tnces"


class Reader:
    def __init__(self, text: str, settings: dict[str, int]) -> None:
        lines = parse(text)
        said = {line[0]: line[1] for line in lines}
        self.model = Model(concurrent=said.get("firing") == "concurrent", earliest=said.get("timing") == "earliest")
        library = parse(LIBRARY.read_text(encoding="utf-8")) if ("import", "standard") in lines else []
        self.modules = {line[1]: line[2:] for line in library + lines if line[0] == "module"}
        unit = said.get("unit") and seconds(said["unit"] if said["unit"][0].isdigit() else "1" + said["unit"])
        self.top = Scope(unit, {}, {}, [line for line in lines if line[0] == "condition"], {})
        # For each value of a mode, that mode and the constants that the value sets.
        self.mode_values: dict[str, tuple[str, dict]] = {}
        for line in lines:
            self.define(line, settings)
        # For each configuration, its line, the scope of that, and its indices.
        self.heads: dict[str, tuple[tuple, Scope, list]] = {}
        unrolled = list(self.top.unrolled(lines))
        for line, scope in unrolled:
            if line[0] == "configuration":
                self.add_heads(line, scope)
        first = self.top.name(said["initial"]) if "initial" in said else next(iter(self.heads))
        for name in dict.fromkeys([first, *self.heads]):
            self.model.configurations[name] = self.configuration(name, self.constants(name))
        for line, scope in unrolled:
            self.add_outside(line, scope)

    def define(self, line: tuple, settings: dict[str, int]) -> None:
        if line[0] == "constant":
            for name, definition in self.top.definitions(line[1]).items():
                self.top.constants[name] = (("literal", str(settings[name])), {}) if name in settings else definition
        elif line[0] == "subrange":
            self.top.types[line[1]] = line[2]
        elif line[0] in ("type", "mode"):
            values = {n: scope.definitions(sets) for value, sets in line[2] for n, scope in self.top.elements(value)}
            self.top.types[line[1]] = list(values)
            if line[0] == "mode":
                self.mode_values.update({name: (line[1], sets) for name, sets in values.items()})
                self.top.configurations.update({name: [] for name in values})

    def add_heads(self, line: tuple, scope: Scope) -> None:
        for inner, indices in scope.turns(line[1][1]):
            name = element(line[1][0], indices)
            self.heads[name] = line, inner, indices
            for meaning in {name, line[1][0], *(index for index in indices if index in self.mode_values)}:
                self.top.configurations.setdefault(meaning, []).append(name)

    def modes(self, configuration: str) -> dict[str, str]:
        return {
            self.mode_values[index][0]: index for index in self.heads[configuration][2] if index in self.mode_values
        }

    def constants(self, configuration: str) -> dict:
        (_, _, base, body), scope, _ = self.heads[configuration]
        constants = dict(self.constants(scope.name(base)) if base else self.top.constants)
        for value in self.modes(configuration).values():
            constants.update(self.mode_values[value][1])
        for line in body:
            constants.update(scope.definitions(line[1]) if line[0] == "set" else {})
        return constants

    def configuration(self, name: str, constants: dict) -> Block:
        (_, _, base, body), scope, _ = self.heads[name]
        block = self.configuration(scope.name(base), constants) if base else Block()
        self.fill(block, body, replace(scope, constants=constants))
        return block

    def instance(self, module: str, arguments: list[tuple], outer: Scope) -> Instance:
        parameters, body, *_ = self.modules[module]
        values = dict(zip(parameters, map(outer.value, arguments)))
        conditions = [line for line in body if line[0] == "condition"]
        key = f"{module} {len(self.model.modules)}"
        written = element(module, [values[name] for name in self.sizes(module)])
        self.model.modules[key] = Block(written_module=written)
        self.fill(self.model.modules[key], body, replace(outer, conditions=conditions, parameters=values, variables={}))
        return Instance(key, 0, written, tuple(map(outer.number, arguments)))

    def sizes(self, module: str) -> list[str]:
        """Returns the parameters that stand in an index, a range or a test of numbers, or are passed to one that does."""
        parameters, _, deciding, passed = self.modules[module]
        for part, position, words in passed:
            deciding = deciding | words if self.modules[part][0][position] in self.sizes(part) else deciding
        return [name for name in parameters if name in deciding]

    def fill(self, block: Block, body: list[tuple], outer: Scope) -> None:
        for (kind, *line), scope in outer.unrolled(body):
            if kind == "input":
                names = [name for declared in line[2] for name, _ in scope.elements(declared)]
                (block.event_inputs if line[0] == "event" else block.condition_inputs).extend(names)
                block.required += names * line[1]
            elif kind == "place":
                for declared, tokens in line[0]:
                    block.places.update({name: inner.number(tokens, 0) for name, inner in scope.elements(declared)})
            elif kind == "connect":
                block.connections += [(scope.path(line[0]), scope.path(target)) for target in line[1]]
            elif kind == "idle":
                block.may_never_fire += [name for declared in line[0] for name, _ in scope.elements(declared)]
            elif kind in ("fair", "rare"):
                block.fairness.append((kind, scope.path(line[0])))
            elif kind not in ("set", "condition"):
                for name, inner in scope.elements(line[0]):
                    self.add_member(block, kind, name, line[1:], inner)

    def add_member(self, block: Block, kind: str, name: str, line: list, scope: Scope) -> None:
        if kind == "event":
            block.event_outputs[name] = [inner.path(source) for source, inner in scope.each(line[0])]
        elif kind == "signal":
            block.condition_outputs[name] = scope.formula(line[0])
        elif kind == "invariant":
            block.invariants[name] = scope.formula(line[0])
        elif kind == "property":
            block.properties = [old for old in block.properties if old.name != name] + [claim(name, line[0], scope)]
        elif kind == "instance":
            block.instances[name] = self.instance(*line, scope)
        else:
            takes, puts, guard, events, *flags = line
            on = [inner.name(event) for event, inner in scope.each(events)]
            block.transitions.append(
                Transition(name, arcs(takes, scope), arcs(puts, scope), scope.formula(guard), on, *flags)
            )

    def add_outside(self, line: tuple, scope: Scope) -> None:
        model, kind = self.model, line[0]
        if kind == "property":
            model.properties += [claim(name, line[2], inner) for name, inner in scope.elements(line[1])]
        elif kind in ("fair", "rare"):
            model.fairness.append((kind, scope.path(line[1])))
        elif kind == "allow":
            where = scope.configurations[scope.name(line[2])] if line[2] else model.configurations
            model.allowed += [(scope.path(line[1]), name) for name in where]
        elif kind == "deny":
            model.denied.append(line[1])
        elif kind == "switch":
            for name, inner in scope.elements(line[1]):
                model.switches += self.switches(name, line[2:], inner)

    def switches(self, name: str, line: tuple, scope: Scope) -> Iterator[Switch]:
        source, both_ways, target, guard, keep, by_clock, urgent = line
        sides = [[(is_any, scope.name(word)) for is_any, word in side] for side in (source, target)]
        single = [len(side) == 1 and side[0][1] in self.heads for side in sides]
        changing = {word if is_any else self.mode_values.get(word, [None])[0] for is_any, word in sides[1]}
        loops = sides[0] == sides[1] and not any(is_any for is_any, _ in sides[0])
        pairs = []
        for old in self.meant(sides[0]):
            for new in self.meant(sides[1]):
                same_array = self.heads[old][0][1][0] == self.heads[new][0][1][0]
                keeps_rest = single[1] or not same_array or self.rest(old, changing) == self.rest(new, changing)
                if keeps_rest and (old != new or loops):
                    pairs += [(old, new)] + [(new, old)] * both_ways
        for old, new in dict.fromkeys(pairs):
            inner = replace(scope, constants=self.constants(old)).with_variables(self.modes(old))
            kept = [n for declared in keep or [] if keep != "all" for n, _ in inner.elements(declared)]
            full_name = name if all(single) and not both_ways else element(name, [old, new])
            yield Switch(old, new, inner.formula(guard), urgent, kept, keep == "all", by_clock, full_name)

    def meant(self, side: list[tuple[bool, str]]) -> list[str]:
        return [
            name
            for name in self.heads
            if all(
                word in self.modes(name) if is_any else name in self.top.configurations[word] for is_any, word in side
            )
        ]

    def rest(self, configuration: str, modes: set[str]) -> list:
        changed = [value for mode, value in self.modes(configuration).items() if mode in modes]
        return [index for index in self.heads[configuration][2] if index not in changed]


def arcs(side: list[tuple], outer: Scope) -> list[Arc]:
    return [
        Arc(scope.name(place), prod(map(scope.number, weight)), scope.number(earliest, 0), scope.number(latest))
        for (place, weight, earliest, latest), scope in outer.each(side)
    ]


def claim(name: str, line: tuple, scope: Scope) -> Property:
    *sides, after, within, unless = line
    return Property(name, *map(scope.formula, sides), scope.number(after), scope.number(within), scope.formula(unless))


def read(text: str, settings: dict[str, int]) -> Model:
    return Reader(text, settings).model
