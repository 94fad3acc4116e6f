"""What a check must say of a model, and what it has said, both as facts that can be compared one by one."""

from __future__ import annotations

from typing import Iterator

from .ctl import View
from .graph import Graph
from .model import Model, Property
from .paths import before
from .waits import Waits
from .warnings import KINDS, warnings

# Keyed by the subject and what is said of it, such as ("a.cycle in C0", "least"). A fact that is None is left out.
Facts = dict

BUILT_IN = ("no_standstill", "no_time_lock", "every_target_entered", "no_event_lost", "fair_path_exists")
NOT_JUDGED = ("keep_all_loses_nothing", "no_invariant_dropped")


def title(name: str, configuration: str | None) -> str:
    return f"{name} in {configuration}" if configuration else name


def judge(graph: Graph, name: str, claim: Property, configuration: str | None) -> dict[str, object]:
    if claim.response:
        return Waits(graph, name, claim, configuration).verdict()
    view = View(graph, configuration)
    if claim.first[0] == "live":
        return {"holds": view.states - (graph.urgent if configuration else set()) <= view.can_fire(claim.first[1])}
    entries = {0} | {edge.target for edges in graph.edges for edge in edges if edge.switch and configuration}
    return {"holds": entries & view.states <= view.satisfying(claim.first)}


def built_in_failures(graph: Graph) -> Iterator[str]:
    whole = View(graph)
    steps = [edge for edge in whole.edges if edge.step]
    by_itself = []
    for edge in steps:
        rules = [graph.net(edge.source).transitions[path] for path in edge.step]
        by_itself += [edge.source for rule in rules if not rule.on and not rule.anytime]
    failing = {
        "no_standstill": whole.states - whole.deadlocks - before(by_itself, whole.edges),
        "no_time_lock": whole.states - before(graph.unhurried | graph.urgent, steps),
        "no_event_lost": {edge.source for edge in steps if graph.net(edge.source).loses_event(edge.step)},
    }
    failures = {(name, graph.net(state).name) for name, states in failing.items() for state in states}
    yield from (title(*failure) for failure in failures - set(graph.model.allowed))
    if {rule.target for rule in graph.model.switches} - {state.configuration for state in graph.states}:
        yield "every_target_entered"
    if whole.always(whole.states) != whole.states:
        yield "fair_path_exists"


def expected(model: Model) -> Facts:
    graph = Graph(model)
    subjects = {failure: {"holds": False} for failure in built_in_failures(graph)}
    subjects.update({claim.name: judge(graph, claim.name, claim, None) for claim in model.properties})
    for configuration, net in graph.nets.items():
        own = [number for number, state in enumerate(graph.states) if state.configuration == configuration]
        violated = [
            name for name, test in net.invariants.items() if any(not net.holds(test, graph.states[n]) for n in own)
        ]
        subjects[configuration] = {
            "states": len(own),
            "edges": sum(len(graph.edges[number]) for number in own),
            "deadlock": any(not graph.edges[number] for number in own),
            "violated": sorted(violated),
        }
        for name, claim in net.properties.items() if own else []:
            subjects[title(name, configuration)] = judge(graph, name, claim, configuration)
    subjects.update({f"{kind} {name}": {"warned": True} for kind, names in warnings(graph).items() for name in names})
    return facts(subjects)


def reported(result: dict) -> Facts:
    if result["status"] != "complete":
        return {("the check", "error"): result.get("error", result["status"])}
    subjects = {share["name"]: share for share in result["configurations"]}
    subjects.update({entry["name"]: {"holds": "undecided"} for entry in result.get("undecided", [])})
    for entry in result["properties"]:
        name = entry["name"]
        if name not in NOT_JUDGED and not (name in BUILT_IN and entry["holds"]):
            for each in [entry, *entry.get("further", [])]:
                whole_model = name in ("every_target_entered", "fair_path_exists")
                subjects[title(name, None if whole_model else each.get("configuration"))] = each
    for warning in result["warnings"]:
        kind = warning["kind"].lower()
        for subject in warning["subjects"] if kind in KINDS else []:
            subjects[f"{kind} {subject.get('name') or subject['configuration']}"] = {"warned": True}
    return facts(subjects)


def facts(subjects: dict[str, dict]) -> Facts:
    fields = ("states", "edges", "deadlock", "violated", "holds", "value", "least", "warned")
    return {(name, key): said[key] for name, said in subjects.items() for key in fields if said.get(key) is not None}


def differences(got: Facts, wanted: Facts) -> list[str]:
    if ("the check", "error") in got:
        return [got["the check", "error"]]
    keys = [key for key in sorted({*got, *wanted}) if got.get(key) != wanted.get(key)]
    return [f"{key[0]}: {key[1]} is {got.get(key)}, expected {wanted.get(key)}" for key in keys]
