"""Judges `P leads to Q`, and measures its times."""

from __future__ import annotations

from typing import Callable

from .ctl import View
from .graph import Edge, Graph
from .model import Formula, Property
from .paths import after, before, fair_loops, loops, owed


def is_step(graph: Graph, side: Formula) -> bool:
    return side[0] == "name" and any(side[1] in (*net.transitions, *net.events) for net in graph.nets.values())


def fires(graph: Graph, edge: Edge, side: Formula) -> bool:
    return bool(edge.step & graph.net(edge.source).drivers(side[1]))


def carries_over(graph: Graph, name: str, edge: Edge) -> bool:
    """Tells whether a wait of the local property with this name outlasts a switch."""
    source, kept = graph.net(edge.source), graph.kept(edge.switch)
    if not kept or name not in source.texts or source.texts[name] != graph.net(edge.target).texts.get(name):
        return False
    return all(source.places_behind(path) <= kept.keys() for path in source.properties[name].paths())


def times(starts: set[int], edges: list[Edge], best: Callable) -> dict[int, int]:
    """Returns the shortest time to each state if `best` is min, and the longest, which must exist, if it is max."""
    known, changed = dict.fromkeys(starts, 0), True
    while changed:
        changed = False
        for edge in edges:
            if edge.source in known:
                time = known[edge.source] + best(edge.waits)
                if edge.target not in known or best(time, known[edge.target]) != known[edge.target]:
                    known[edge.target], changed = time, True
    return known


class Waits:
    """All waits of a property: of one at the top level, or those of a local one that begin in a configuration."""

    def __init__(self, graph: Graph, name: str, claim: Property, configuration: str | None) -> None:
        self.graph, self.claim = graph, claim
        on_step = is_step(graph, claim.response)
        readings = {None: claim}
        if configuration:
            text = graph.nets[configuration].texts[name]
            readings = {net.name: net.properties[name] for net in graph.nets.values() if net.texts.get(name) == text}
        answered = set().union(
            *(View(graph, where).satisfying(own.response) for where, own in readings.items() if not on_step)
        )
        answered = answered.union(
            *(View(graph, where).satisfying(own.unless) for where, own in readings.items() if own.unless)
        )
        starts, own_response = self.beginnings(View(graph, configuration))
        self.at_once = own_response or bool(starts & answered)
        self.starts = starts - answered
        going_on, responses, cuts = [], [], []
        for edge in (edge for edges in graph.edges for edge in edges):
            if configuration and edge.switch and not carries_over(graph, name, edge):
                cuts.append(edge)
            elif edge.target in answered or (on_step and fires(graph, edge, claim.response)):
                responses.append(edge)
            else:
                going_on.append(edge)
        self.waiting = after(self.starts, going_on)
        self.going_on, self.responses, self.cuts = (
            [edge for edge in edges if edge.source in self.waiting] for edges in (going_on, responses, cuts)
        )

    def beginnings(self, view: View) -> tuple[set[int], bool]:
        """Returns the states in which a wait begins, and whether some step is its own response."""
        graph, cause, response = self.graph, self.claim.first, self.claim.response
        if not is_step(graph, cause):
            return view.satisfying(cause), False
        starts, own_response = set(), False
        for edge in (edge for edge in view.edges if fires(graph, edge, cause)):
            drivers = graph.net(edge.source).drivers
            if is_step(graph, response) and fires(graph, edge, response) and drivers(cause[1]) != drivers(response[1]):
                own_response = True
            else:
                starts.add(edge.target)
        return starts, own_response

    def can_last_for_ever(self) -> bool:
        if any(not owed(self.graph, state) for state in self.waiting & self.graph.at_rest):
            return True
        if any(edge.step or max(edge.waits) for loop in fair_loops(self.graph, self.going_on) for edge in loop):
            return True
        progress = self.responses + self.cuts + [edge for edge in self.going_on if edge.step or max(edge.waits)]
        return bool(self.waiting - before((edge.source for edge in progress), self.going_on))

    def longest(self) -> int | None:
        if self.waiting & self.graph.at_rest or any(max(edge.waits) for loop in loops(self.going_on) for edge in loop):
            return None
        known = times(self.starts, self.going_on, max)
        ends = [known[edge.source] + max(edge.waits) for edge in self.responses + self.cuts]
        return max([0, *known.values(), *ends])

    def shortest(self) -> int | None:
        known = times(self.starts, self.going_on, min)
        spans = [known[edge.source] + min(edge.waits) for edge in self.responses]
        return 0 if self.at_once else min(spans, default=None)

    def verdict(self) -> dict[str, object]:
        claim, endless = self.claim, self.can_last_for_ever()
        value = None if endless else self.longest()
        least = None if claim.after is None else self.shortest()
        too_slow = claim.within is not None and (value is None or value > claim.within)
        too_quick = least is not None and least < claim.after
        return {"holds": not (endless or too_slow or too_quick), "value": value, "least": least}
