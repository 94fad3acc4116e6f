"""Writes a model as `.tnces` text, with only the parentheses that the grammar needs."""

from __future__ import annotations

from typing import Iterator

from .model import Arc, Block, Formula, Model, Property, Switch, Transition

BINDING = {"implies": 0, "or": 1, "and": 2}
TIGHTEST = 3


def formula(term: Formula, context: int = 0) -> str:
    operator, *operands = term
    if operator == "name":
        return operands[0]
    if operator == "compare":
        return f"{' + '.join(operands[0])} {operands[1]} {operands[2]}"
    if operator in ("in", "live", "deadlock"):
        return " ".join(term)
    if operator in ("EU", "AU"):
        return f"{operator[0]}[{formula(operands[0])} U {formula(operands[1])}]"
    if operator not in BINDING:
        return f"{operator} {formula(operands[0], TIGHTEST)}"
    binding = BINDING[operator]
    text = f"{formula(operands[0], max(binding, 1))} {operator} {formula(operands[1], binding)}"
    return f"({text})" if binding < context else text


def clause(word: str, value: object) -> str:
    return "" if value in (None, "") else f" {word} {value}"


def arc(arc: Arc) -> str:
    text = arc.place if arc.weight == 1 else f"{arc.weight} * {arc.place}"
    if (arc.earliest, arc.latest, arc.delayed) == (0, None, False):
        return text
    delay = " + delay" if arc.delayed else ""
    return f"{text}[{arc.earliest}{delay}, {'inf' if arc.latest is None else f'{arc.latest}{delay}'}]"


def transition(rule: Transition) -> str:
    takes, puts = (" + ".join(map(arc, side)) for side in (rule.takes, rule.puts))
    guard = clause("when", rule.guard and formula(rule.guard))
    events = clause("on", (" and " if rule.on_all else " or ").join(rule.on))
    return f"{'anytime ' * rule.anytime}transition {rule.name} : {takes} -> {puts}{guard}{events}"


def query(claim: Property) -> str:
    response = clause("leads to", claim.response and formula(claim.response))
    bounds = clause("after", claim.after) + clause("within", claim.within)
    return f"{formula(claim.first)}{response}{bounds}"


def requirement(claim: Property) -> str:
    return f"property {claim.name} : {query(claim)}"


def switch(number: int, rule: Switch) -> str:
    when = clause("when", rule.when and formula(rule.when))
    keep = clause("keep", "all" if rule.keep_all else ", ".join(rule.keep))
    return f"{'urgent ' * rule.urgent}switch s{number} : {rule.source} -> {rule.target}{when}{keep}"


def body(block: Block) -> Iterator[str]:
    yield from (f"input {'required ' * (name in block.required)}event {name}" for name in block.event_inputs)
    yield from (f"input condition {name}" for name in block.condition_inputs)
    yield from (f"output event {name} = {' or '.join(sources)}" for name, sources in block.event_outputs.items())
    yield from (f"output condition {name} = {formula(test)}" for name, test in block.condition_outputs.items())
    yield from (f"place {name} = {tokens}" for name, tokens in block.places.items())
    yield from map(transition, block.transitions)
    yield from (f"instance {name} : {part.module}({part.delay})" for name, part in block.instances.items())
    yield from (f"connect {source} -> {target}" for source, target in block.connections)
    yield from (f"remove property {name}" for name in block.removed_properties)
    yield from (f"remove invariant {name}" for name in block.removed_invariants)
    yield from (f"remove {name}" for name in block.removed_instances)
    yield from (f"disconnect {source} -> {target}" for source, target in block.disconnected)
    yield from (f"invariant {name} : {formula(test)}" for name, test in block.invariants.items())
    yield from map(requirement, block.properties)
    yield from map(" ".join, block.fairness)


def write(model: Model) -> str:
    lines = ["firing concurrent"] * model.concurrent + ["timing earliest"] * model.earliest
    lines.append(f"initial {next(iter(model.configurations))}")
    blocks = {f"module {name}(delay)": block for name, block in model.modules.items()}
    for name, block in model.configurations.items():
        blocks[f"configuration {name}{clause('extends', block.extends)}"] = block
    for head, block in blocks.items():
        lines += [head + " {", *("  " + line for line in body(block)), "}"]
    lines += [switch(number, rule) for number, rule in enumerate(model.switches)]
    lines += map(requirement, model.properties)
    lines += map(" ".join, model.fairness)
    lines += [f"allow {name} in {configuration}" for name, configuration in model.allowed]
    lines += [f"deny {kind}" for kind in model.denied]
    lines += [f"constant {name} = {' + '.join(map(str, terms))}" for name, terms in model.constants.items()]
    return "\n".join(lines) + "\n"
