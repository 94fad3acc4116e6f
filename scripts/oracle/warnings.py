"""The warnings that depend on the reachable states, each as its kind and subject."""

from __future__ import annotations

from typing import Iterator

from .ctl import View
from .graph import Graph
from .model import Property, Switch, instances_of
from .waits import fires, is_step

KINDS = ("never_entered", "never_fires", "switch_only", "vacuous_property", "not_kept")
# Those that the text alone shows.
TEXT_KINDS = ("answers_itself",)


def is_vacuous(view: View, claim: Property) -> bool:
    if claim.response and is_step(view.graph, claim.first):
        return not any(fires(view.graph, edge, claim.first) for edge in view.edges)
    if claim.response:
        return not view.satisfying(claim.first)
    return claim.first[0] == "AG" and claim.first[1][0] == "implies" and not view.satisfying(claim.first[1][1])


def away_at(graph: Graph, rule: Switch) -> set[str]:
    """Returns the instances that are away from their declared marking in some state in which a switch is open."""
    source = graph.nets[rule.source]
    states = [state for state in graph.states if state.configuration == rule.source and source.holds(rule.when, state)]
    return instances_of(
        place
        for state in states
        for (place, declared), tokens in zip(source.declared.items(), state.tokens)
        if tokens != declared
    )


def not_kept(graph: Graph) -> Iterator[str]:
    for number, rule in enumerate(graph.model.switches):
        if rule.keep and ("not_kept", rule.source) not in graph.model.allowed:
            lost = away_at(graph, rule) & set(graph.keepable(rule)) - set(rule.keep)
            yield from (f"{name} at {rule.name or f's{number}'}" for name in lost)


def answering_themselves(graph: Graph) -> Iterator[str]:
    for net in graph.nets.values():
        for name, claim in [*net.properties.items(), *((claim.name, claim) for claim in graph.model.properties)]:
            if claim.response and claim.first[0] == claim.response[0] == "name":
                causes, responses = net.drivers(claim.first[1]), net.drivers(claim.response[1])
                if causes & responses and causes != responses:
                    yield name


def declarations(graph: Graph, configuration: str) -> dict[str, tuple[str, str | int]]:
    """Tells apart the transitions that have one path, but come from different modules."""
    parts = graph.model.walk(graph.nets[configuration].top)
    return {
        prefix + rule.name: (prefix + rule.name, part.written_module or id(part))
        for prefix, part, _ in parts
        for rule in part.transitions
        if rule.name not in part.may_never_fire
    }


def warnings(graph: Graph) -> dict[str, set[str]]:
    whole = View(graph)
    views = {name: View(graph, name) for name in {state.configuration for state in graph.states}}
    claims = [((claim.name, None), claim, whole) for claim in graph.model.properties]
    for net, view in ((graph.nets[name], view) for name, view in views.items()):
        claims += [((name, net.texts[name]), claim, view) for name, claim in net.properties.items()]
    meaningful = {which for which, claim, view in claims if not is_vacuous(view, claim)}
    declared = {name: declarations(graph, name) for name in views}
    fired = {declared[name].get(path) for name, view in views.items() for edge in view.edges for path in edge.step}
    found = {
        "never_entered": graph.nets.keys() - views.keys(),
        "never_fires": {path for known in declared.values() for path, which in known.items() if which not in fired},
        "switch_only": {name for name, view in views.items() if view.deadlocks - whole.deadlocks - graph.urgent},
        "vacuous_property": {which[0] for which, _, _ in claims if which not in meaningful},
        "not_kept": set(not_kept(graph)),
        "answers_itself": set(answering_themselves(graph)),
    }
    return {kind: {name for name in names if (kind, name) not in graph.model.allowed} for kind, names in found.items()}
