"""The built-in properties."""

from __future__ import annotations

from typing import Iterator

from .ctl import View
from .graph import Graph
from .model import Formula, Model, Property, instances_of, paths
from .paths import before, fair_loops, loops, owed
from .warnings import away_at

NAMES = (
    "no_standstill",
    "keep_all_loses_nothing",
    "no_invariant_dropped",
    "every_target_entered",
    "no_time_lock",
    "fair_path_exists",
    "no_event_lost",
)


def speaks_of_fair_paths(formula: Formula | None) -> bool:
    if formula is None or formula[0] in ("name", "compare", "in", "live"):
        return False
    return formula[0] in ("AF", "AU", "EG") or any(map(speaks_of_fair_paths, formula[1:]))


def heeds_fairness(claim: Property) -> bool:
    return bool(claim.response) or speaks_of_fair_paths(claim.first)


def without_local_path(graph: Graph, name: str) -> set[int]:
    view, claims = View(graph, name), graph.nets[name].properties.values()
    pathless = view.states - view.always(view.states) if any(map(heeds_fairness, claims)) else set()
    if any(speaks_of_fair_paths(side) for claim in claims for side in (claim.first, claim.response)):
        return pathless
    return pathless - before(graph.urgent, view.edges)


def without_fair_path(graph: Graph, claims: list[Property]) -> set[int]:
    """Returns the states that have no path through the whole graph, in a model with these properties."""
    whole = View(graph)
    if not any(claim.response for claim in claims):
        return whole.states - whole.always(whole.states)
    ends = {state for state in graph.at_rest if not owed(graph, state)}
    ends |= whole.states - before((edge.source for edge in whole.edges if edge.step), whole.edges)
    ends |= {edge.source for loop in fair_loops(graph, whole.edges) for edge in loop if edge.step or max(edge.waits)}
    return whole.states - before(ends, whole.edges)


def standstills(graph: Graph) -> set[int]:
    whole, by_itself = View(graph), []
    for edge in whole.edges:
        rules = [graph.net(edge.source).transitions[path] for path in edge.step]
        by_itself += [edge.source for rule in rules if not rule.on and not rule.anytime]
    astray = {state for state in whole.deadlocks if ("deadlock", graph.net(state).name) not in graph.model.allowed}
    astray |= {edge.source for loop in loops(whole.edges) for edge in loop}
    return before(astray, whole.edges) - whole.deadlocks - before(by_itself, whole.edges)


def drops_invariant(model: Model, name: str) -> bool:
    own = model.configurations[name]
    if own.extends is None:
        return False
    base, removed = model.configuration(own.extends), set(own.removed_instances)
    mentions = [paths(f) for n, f in base.invariants.items() if n not in [*own.invariants, *own.removed_invariants]]
    meant = own.removed_properties + [claim.name for claim in own.properties]
    mentions += [claim.paths() for claim in base.properties if claim.name not in meant]
    return any(named & removed and named - removed for named in map(instances_of, mentions))


def losing_by_keep_all(graph: Graph) -> Iterator[str]:
    for rule in (rule for rule in graph.model.switches if rule.keep_all):
        old, new = (graph.nets[name].top.instances for name in (rule.source, rule.target))
        lost = away_at(graph, rule) & new.keys() - set(graph.keepable(rule))
        if any(old[name].declared_module() == new[name].declared_module() for name in lost):
            yield rule.source


def failures(graph: Graph) -> set[tuple[str, str]]:
    """Returns pairs of a built-in property and a configuration in which it fails."""
    model, whole = graph.model, View(graph)
    steps = [edge for edge in whole.edges if edge.step]
    claims = model.properties + [claim for net in graph.nets.values() for claim in net.properties.values()]
    pathless = without_fair_path(graph, claims)
    failing = {
        "no_standstill": standstills(graph),
        "no_time_lock": whole.states - before(graph.unhurried | graph.urgent, steps),
        "no_event_lost": {edge.source for edge in steps if graph.net(edge.source).loses_event(edge.step)},
        "fair_path_exists": pathless.union(*(without_local_path(graph, name) for name in graph.nets)),
    }
    found = {(name, graph.net(state).name) for name, states in failing.items() for state in states}
    entered = {state.configuration for state in graph.states}
    found |= {("every_target_entered", rule.target) for rule in model.switches if rule.target not in entered}
    found |= {("no_invariant_dropped", name) for name in model.configurations if drops_invariant(model, name)}
    found |= {("keep_all_loses_nothing", name) for name in losing_by_keep_all(graph)}
    return found - set(model.allowed)
