"""What a check must say of a model, and what it has said, both as facts that can be compared one by one."""

from __future__ import annotations

import re

from . import built_in
from .ctl import View
from .graph import Graph
from .model import Formula, Model, Property
from .waits import Waits
from .warnings import KINDS, TEXT_KINDS, warnings

# Keyed by the subject and what is said of it, such as ("a.cycle in C0", "least"). A fact that is None is left out.
Facts = dict

REFUSED = {("the model", "refused"): True}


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


def compared(formula: Formula | None) -> set[str]:
    if formula is None or formula[0] in ("name", "in", "live"):
        return set()
    return set(formula[1]) if formula[0] == "compare" else set().union(*map(compared, formula[1:]))


def is_refused(graph: Graph, claim: Property) -> bool:
    """Tells whether a name in a property of the top level does not fit in some configuration."""
    nets = graph.nets.values()
    steps = {path for net in nets for path in (*net.transitions, *net.events)}
    places = {path for net in nets for path in net.declared}
    conditions = {path for net in nets for path in net.conditions}
    mixed = claim.first[0] != "live" and claim.paths() & steps & (places | conditions)
    return bool(mixed or (compared(claim.first) | compared(claim.response)) & conditions)


def answer(graph: Graph, query: Property) -> dict[str, object]:
    """Returns the exit code of a query, and the fields of its answer."""
    if is_refused(graph, query):
        return {"exit": 2}
    pathless = built_in.without_fair_path(graph, [query]) if built_in.heeds_fairness(query) else []
    doubted = any(("fair_path_exists", graph.net(state).name) not in graph.model.allowed for state in pathless)
    counts = not query.response and query.first[0] != "live"
    said = {"states": len(View(graph).satisfying(query.first))} if counts else judge(graph, query.name, query, None)
    return {"exit": 3 if doubted else 0, "reachable_states": len(graph.states), **said}


def expected(model: Model) -> Facts:
    graph = Graph(model)
    if any(is_refused(graph, claim) for claim in model.properties):
        return REFUSED
    subjects = {title(*failure): {"holds": False} for failure in built_in.failures(graph)}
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
        if subjects[configuration]["deadlock"] and ("deadlock", configuration) in model.allowed:
            subjects[configuration]["deadlock_allowed"] = True
        for name, claim in net.properties.items() if own else []:
            subjects[title(name, configuration)] = judge(graph, name, claim, configuration)
    warned = warnings(graph)
    subjects.update({f"{kind} {name}": {"warned": True} for kind, names in warned.items() for name in names})
    subjects.update({kind: {"holds": not warned[kind]} for kind in model.denied})
    return facts(subjects)


def reported(result: dict) -> Facts:
    if result["status"] == "invalid" and re.search("is a step in|is a condition output", result["error"]):
        return REFUSED
    if result["status"] != "complete":
        return {("the check", "error"): result.get("error", result["status"])}
    subjects = {share["name"]: share for share in result["configurations"]}
    subjects.update({entry["name"]: {"holds": "undecided"} for entry in result.get("undecided", [])})
    for entry in result["properties"]:
        name = entry["name"]
        if name in KINDS + TEXT_KINDS:
            subjects[name] = entry
        elif not (name in built_in.NAMES and entry["holds"]):
            for each in [entry, *entry.get("further", [])]:
                subjects[title(name, each.get("configuration"))] = each
    for warning in result["warnings"]:
        kind = warning["kind"].lower()
        for subject in warning["subjects"] if kind in KINDS + TEXT_KINDS else []:
            subjects[f"{kind} {subject.get('name') or subject['configuration']}"] = {"warned": True}
    return facts(subjects)


def facts(subjects: dict[str, dict]) -> Facts:
    fields = ("states", "edges", "deadlock", "deadlock_allowed", "violated", "holds", "value", "least", "warned")
    return {(name, key): said[key] for name, said in subjects.items() for key in fields if said.get(key) is not None}


def differences(got: Facts, wanted: Facts) -> list[str]:
    if ("the check", "error") in got:
        return [got["the check", "error"]]
    keys = [key for key in sorted({*got, *wanted}) if got.get(key) != wanted.get(key)]
    return [f"{key[0]}: {key[1]} is {got.get(key)}, expected {wanted.get(key)}" for key in keys]
