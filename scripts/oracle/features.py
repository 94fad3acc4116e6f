"""Takes single features out of a model. One *decides* if a verdict or a time is another without it."""

from __future__ import annotations

from copy import deepcopy

from .model import Model
from .verdicts import Facts

FEATURES = ("fair", "rare", "after", "within", "required", "guard", "keep", "urgent", "allow")


def without(feature: str, model: Model) -> Model:
    model = deepcopy(model)
    blocks = [*model.modules.values(), *model.configurations.values()]
    for scope in [model, *blocks]:
        scope.fairness = [line for line in scope.fairness if line[0] != feature]
        for claim in scope.properties:
            claim.after = 0 if feature == "after" and claim.after else claim.after
            claim.within = None if feature == "within" else claim.within
    for block in blocks:
        block.required = [] if feature == "required" else block.required
        for rule in block.transitions:
            rule.guard = None if feature == "guard" else rule.guard
    for switch in model.switches:
        switch.urgent &= feature != "urgent"
        if feature == "keep":
            switch.keep, switch.keep_all = [], False
    model.allowed = [] if feature == "allow" else model.allowed
    return model


def verdicts_differ(facts: Facts, others: Facts) -> bool:
    return any(key[1] in ("holds", "value", "least") for key in {*facts, *others} if facts.get(key) != others.get(key))
