"""The warnings that depend on the reachable states, each as its kind and subject."""

from __future__ import annotations

from typing import Iterator

from .ctl import View
from .graph import Graph
from .model import Property
from .waits import fires, is_step

KINDS = ("never_entered", "never_fires", "switch_only", "vacuous_property", "not_kept")


def is_vacuous(view: View, claim: Property) -> bool:
    if claim.response and is_step(view.graph, claim.first):
        return not any(fires(view.graph, edge, claim.first) for edge in view.edges)
    if claim.response:
        return not view.satisfying(claim.first)
    return claim.first[0] == "AG" and claim.first[1][0] == "implies" and not view.satisfying(claim.first[1][1])


def not_kept(graph: Graph) -> Iterator[str]:
    for number, rule in enumerate(graph.model.switches):
        source, target = graph.nets[rule.source], graph.nets[rule.target]
        shared = {name for name, part in source.top.instances.items() if target.top.instances.get(name) == part}
        for state in graph.states if rule.keep else []:
            if state.configuration == rule.source and source.holds(rule.when, state):
                away = [
                    place for place, tokens in zip(source.declared, state.tokens) if tokens != source.declared[place]
                ]
                forgotten = {place.partition(".")[0] for place in away} & shared - set(rule.keep)
                yield from (f"{name} at s{number}" for name in forgotten)


def declarations(graph: Graph, configuration: str) -> dict[str, tuple[str, int]]:
    """Tells apart the transitions that have one path, but come from different modules."""
    parts = graph.model.walk(graph.nets[configuration].top)
    return {prefix + rule.name: (prefix, id(rule)) for prefix, part, _ in parts for rule in part.transitions}


def warnings(graph: Graph) -> dict[str, set[str]]:
    whole = View(graph)
    views = {name: View(graph, name) for name in {state.configuration for state in graph.states}}
    claims = [(claim.name, claim, whole) for claim in graph.model.properties]
    claims += [(*entry, view) for name, view in views.items() for entry in graph.nets[name].properties.items()]
    meaningful = {name for name, claim, view in claims if not is_vacuous(view, claim)}
    declared = {name: declarations(graph, name) for name in views}
    fired = {declared[name][path] for name, view in views.items() for edge in view.edges for path in edge.step}
    return {
        "never_entered": graph.nets.keys() - views.keys(),
        "never_fires": {path for known in declared.values() for path, which in known.items() if which not in fired},
        "switch_only": {name for name, view in views.items() if view.deadlocks - whole.deadlocks - graph.urgent},
        "vacuous_property": {name for name, _, _ in claims} - meaningful,
        "not_kept": set(not_kept(graph)),
    }
