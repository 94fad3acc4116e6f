"""One configuration with its instances written out, and the manual's rules for its steps."""

from __future__ import annotations

import operator
from dataclasses import replace
from itertools import combinations
from typing import NamedTuple

from .model import Arc, Formula, Model, Property, Transition, paths, prefixed, unordered

SIGNS = {"<": operator.lt, "<=": operator.le, "==": operator.eq, "!=": operator.ne, ">=": operator.ge, ">": operator.gt}

# The full paths of the transitions that fire together.
Step = frozenset


class State(NamedTuple):
    configuration: str
    tokens: tuple[int, ...]
    clocks: tuple[int, ...]


class Net:
    def __init__(self, model: Model, name: str) -> None:
        self.model, self.name, self.top = model, name, model.configuration(name)
        self.declared: dict[str, int] = {}
        self.transitions: dict[str, Transition] = {}
        # For each event port and each condition port, what defines it.
        self.events: dict[str, list[str]] = {}
        self.conditions: dict[str, Formula] = {}
        self.required: list[str] = []
        self.basic_inputs: set[str] = set()
        self.invariants: dict[str, Formula] = {}
        self.properties: dict[str, Property] = {}
        # The formulas of each local property with the values of their constants, in a fixed order.
        self.texts: dict[str, tuple] = {}
        self.fairness = set(model.fairness)
        self.connections: list[tuple[str, str]] = []
        self.write_out()
        self.index = {place: number for number, place in enumerate(self.declared)}
        takes = [arc for rule in self.transitions.values() for arc in rule.takes]
        ends = [(arc.place, arc.earliest if arc.latest is None else arc.latest + 1) for arc in takes]
        self.stops = [max((end for owner, end in ends if owner == place), default=0) for place in self.declared]
        self.spontaneous = [path for path, rule in self.transitions.items() if not rule.on]
        self.triggers = {path: list(map(self.drivers, rule.on)) for path, rule in self.transitions.items() if rule.on}

    def write_out(self) -> None:
        for prefix, block, delay in self.model.walk(self.top):
            self.declared.update({prefix + place: tokens for place, tokens in block.places.items()})
            for rule in block.transitions:
                self.transitions[prefix + rule.name] = replace(
                    rule,
                    takes=[placed(prefix, arc, delay) for arc in rule.takes],
                    puts=[placed(prefix, arc, delay) for arc in rule.puts],
                    guard=prefixed(prefix, rule.guard),
                    on=[prefix + event for event in rule.on],
                )
            for port, sources in {**dict.fromkeys(block.event_inputs, []), **block.event_outputs}.items():
                self.events[prefix + port] = [prefix + source for source in sources]
            self.conditions.update({prefix + n: prefixed(prefix, f) for n, f in block.condition_outputs.items()})
            self.required += [prefix + port for port in block.required]
            self.basic_inputs.update(prefix + port for port in block.event_inputs if not block.instances)
            hiding = {"delay": delay, **{place: prefix + place for place in block.places}} if prefix else {}
            constants = {name: self.model.number(name) for name in self.model.constants if name not in hiding}
            self.invariants.update({prefix + n: prefixed(prefix, f, hiding) for n, f in block.invariants.items()})
            for claim in block.properties:
                if (prefix + claim.name, self.name) not in self.model.allowed:
                    first, response = prefixed(prefix, claim.first, hiding), prefixed(prefix, claim.response, hiding)
                    excuse = prefixed(prefix, claim.unless, hiding)
                    self.properties[prefix + claim.name] = replace(claim, first=first, response=response, unless=excuse)
                    sides = (prefixed("", s, constants) for s in (claim.first, claim.response, claim.unless) if s)
                    self.texts[prefix + claim.name] = tuple(map(unordered, sides))
            self.fairness.update((kind, prefix + path) for kind, path in block.fairness)
            self.connections += [(prefix + source, prefix + target) for source, target in block.connections]
        for source, target in self.connections:
            if target in self.events:
                self.events[target].append(source)
            else:
                self.conditions[target] = "name", source

    def intervals(self, place: str) -> list[tuple[int, int | None]]:
        return [
            (arc.earliest, arc.latest) for rule in self.transitions.values() for arc in rule.takes if arc.place == place
        ]

    def untimed(self, instance: str) -> list:
        """Returns all that a top-level instance says, but for its intervals and properties."""
        parts = self.model.walk(self.model.modules[self.top.instances[instance].module])
        return [
            (
                block.places,
                block.condition_outputs,
                block.invariants,
                [(rule.guard, [arc.weight for arc in rule.takes + rule.puts]) for rule in block.transitions],
            )
            for _, block, _ in parts
        ]

    def drivers(self, path: str) -> Step:
        if path in self.transitions:
            return Step([path])
        return Step().union(*map(self.drivers, self.events.get(path, [])))

    def places_behind(self, path: str) -> set[str]:
        """Returns the places that a place or condition stands for, or that a step takes from or puts into."""
        if path in self.declared:
            return {path}
        if path in self.conditions:
            return set().union(*map(self.places_behind, paths(self.conditions[path])))
        rules = [self.transitions[driver] for driver in self.drivers(path)]
        return {arc.place for rule in rules for arc in rule.takes + rule.puts}

    def holds(self, formula: Formula | None, state: State) -> bool:
        """Judges a formula that speaks only of the marking. What this configuration lacks is empty, or false."""
        if formula is None:
            return True
        kind, first, *others = formula
        if kind == "name" and first in self.conditions:
            return self.holds(self.conditions[first], state)
        if kind == "name":
            return first in self.index and state.tokens[self.index[first]] > 0
        if kind == "compare":
            total = sum(state.tokens[self.index[place]] for place in first if place in self.index)
            sign, right = others
            return SIGNS[sign](
                total, state.tokens[self.index[right]] if right in self.index else self.model.number(right)
            )
        if kind == "not":
            return not self.holds(first, state)
        left, right = self.holds(first, state), self.holds(others[0], state)
        return {"and": left and right, "or": left or right, "implies": not left or right}[kind]

    def feasible(self, step: Step, state: State) -> bool:
        left = list(state.tokens)
        for path in step:
            for arc in self.transitions[path].takes:
                place = self.index[arc.place]
                left[place] -= arc.weight
                late = arc.latest is not None and state.clocks[place] > arc.latest
                if left[place] < 0 or state.clocks[place] < arc.earliest or late:
                    return False
        return all(self.holds(self.transitions[path].guard, state) for path in step)

    def steps(self, state: State) -> set[Step]:
        ready = [path for path in self.spontaneous if self.feasible(Step([path]), state)]
        sizes = range(1, len(ready) + 1) if self.model.concurrent else [1]
        starts = [Step(chosen) for size in sizes for chosen in combinations(ready, size)]
        return {step for start in starts if self.feasible(start, state) for step in self.completions(start, state)}

    def completions(self, step: Step, state: State) -> set[Step]:
        ends: set[Step] = set()
        for path, events in self.triggers.items():
            triggered = (all if self.transitions[path].on_all else any)(step & drivers for drivers in events)
            if path not in step and triggered and self.feasible(step | {path}, state):
                ends |= self.completions(step | {path}, state)
        return ends or {step}

    def fire(self, step: Step, state: State) -> State:
        tokens, clocks = list(state.tokens), list(state.clocks)
        for path in step:
            for sign, arcs in ((-1, self.transitions[path].takes), (1, self.transitions[path].puts)):
                for arc in arcs:
                    tokens[self.index[arc.place]] += sign * arc.weight
                    clocks[self.index[arc.place]] = 0
        return State(self.name, tuple(tokens), tuple(clocks))

    def is_due(self, path: str, state: State) -> bool:
        rule = self.transitions[path]
        windows = [arc for arc in rule.takes if arc.latest is not None and not self.model.earliest]
        still_open = windows and all(state.clocks[self.index[arc.place]] < arc.latest for arc in windows)
        return not rule.anytime and not still_open and self.feasible(Step([path]), state)

    def tick(self, state: State) -> State:
        running = zip(state.tokens, state.clocks, self.stops)
        return state._replace(clocks=tuple(min(clock + 1, stop) if tokens else 0 for tokens, clock, stop in running))

    def arrivals(self, port: str) -> set[str]:
        """Returns the inputs of basic instances at which the event of an input arrives."""
        if port in self.basic_inputs:
            return {port}
        return set().union(*(self.arrivals(target) for source, target in self.connections if source == port))

    def loses_event(self, step: Step) -> bool:
        for port in self.required:
            if step & self.drivers(port):
                inputs = self.arrivals(port)
                reacting = {owner(path) for path in step if inputs & set(self.transitions[path].on)}
                if not inputs or reacting != set(map(owner, inputs)):
                    return True
        return False


def owner(path: str) -> str:
    return path.rpartition(".")[0]


def placed(prefix: str, arc: Arc, delay: int) -> Arc:
    delay *= arc.delayed
    return Arc(prefix + arc.place, arc.weight, arc.earliest + delay, None if arc.latest is None else arc.latest + delay)
