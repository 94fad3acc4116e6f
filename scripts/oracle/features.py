"""Finds out which features decide something in a model: those without which a verdict or a time would be another."""

from __future__ import annotations

from copy import deepcopy
from typing import Iterator

from .graph import TooLarge
from .model import Model
from .verdicts import Facts, expected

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


def deciding(model: Model, facts: Facts) -> Iterator[str]:
    """A feature also decides if a built-in property fails only with it. `allow` must change a property that stays."""
    for feature in FEATURES:
        plainer = without(feature, model)
        try:
            others = facts if plainer == model else expected(plainer)
        except TooLarge:
            continue
        if any(key[1] in ("holds", "value", "least") and others.get(key) != fact for key, fact in facts.items()):
            yield feature
