"""The states that satisfy a CTL formula."""

from __future__ import annotations

from .graph import Graph
from .model import Formula
from .paths import before, fair_loops, owed


class View:
    """What a formula sees: the whole graph, or the steps of one configuration."""

    def __init__(self, graph: Graph, configuration: str | None = None) -> None:
        self.graph = graph
        self.states = {n for n, state in enumerate(graph.states) if configuration in (None, state.configuration)}
        self.edges = [edge for n in sorted(self.states) for edge in graph.edges[n] if edge.step or not configuration]
        self.deadlocks = self.states - {edge.source for edge in self.edges}

    def until(self, way: set[int], goals: set[int]) -> set[int]:
        return before(goals, [edge for edge in self.edges if edge.source in way])

    def always(self, way: set[int]) -> set[int]:
        """Returns the states from which some fair path stays on the way."""
        inner = [edge for edge in self.edges if edge.source in way and edge.target in way]
        ends = {state for state in way & (self.graph.at_rest | self.deadlocks) if not owed(self.graph, state)}
        return before(ends | {edge.source for loop in fair_loops(self.graph, inner) for edge in loop}, inner)

    def can_fire(self, path: str) -> set[int]:
        """Returns the states from which some path fires a transition, or one of an instance."""
        firing = {edge.source for edge in self.edges if any(f"{name}.".startswith(f"{path}.") for name in edge.step)}
        return before(firing, self.edges)

    def satisfying(self, formula: Formula) -> set[int]:
        kind, everything = formula[0], self.states
        if kind in ("name", "compare"):
            return {n for n in everything if self.graph.net(n).holds(formula, self.graph.states[n])}
        if kind == "in":
            return {n for n in everything if self.graph.net(n).name == formula[1]}
        if kind == "deadlock":
            return self.deadlocks
        operands = [self.satisfying(operand) for operand in formula[1:]]
        p, q = operands[0], operands[-1]
        return {
            "not": lambda: everything - p,
            "and": lambda: p & q,
            "or": lambda: p | q,
            "implies": lambda: (everything - p) | q,
            "EX": lambda: {edge.source for edge in self.edges if edge.target in p},
            "AX": lambda: everything - {edge.source for edge in self.edges if edge.target not in p},
            "EF": lambda: before(p, self.edges),
            "AG": lambda: everything - before(everything - p, self.edges),
            "EG": lambda: self.always(p),
            "AF": lambda: everything - self.always(everything - p),
            "EU": lambda: self.until(p, q),
            "AU": lambda: everything - self.always(everything - q) - self.until(everything - q, everything - p - q),
        }[kind]()
