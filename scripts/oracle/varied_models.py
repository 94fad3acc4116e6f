"""Draws models that also use the rest of the language: namesakes, nested composites, `remove`, constants and `--set`,
planned ends, `deny` and queries."""

from __future__ import annotations

from dataclasses import replace
from random import Random

from . import built_in, warnings
from .graph import TooLarge
from .model import Arc, Block, Formula, Instance, Property, Switch, Transition
from .random_formulas import Vocabulary
from .random_models import Draw

# Each comes to 1 or 2 under SETTINGS. A module's parameter hides `delay`, and the place of some modules hides `p2`.
CONSTANTS = {"delay": ["two"], "p2": ["one"], "two": ["one", "one"], "one": [7]}
SETTINGS = {"one": 1}
NAMES_OF_NUMBERS = {1: ["one", "p2"], 2: ["two", "delay"]}
# The oracle lists every subset of the transitions that could fire together.
MOST_STATIONS = 5


class Calculated(int):
    """A number that is written as arithmetic on constants."""

    def __format__(self, _: str) -> str:
        return f"{int(self)} * (two - one) + two * one - 2"


class VariedDraw(Draw):
    def __init__(self, random: Random) -> None:
        super().__init__(random)
        model = self.model
        model.constants, model.settings = CONSTANTS, SETTINGS
        self.copy_properties()
        blocks = [model.configuration(name) for name in model.configurations]
        if any(sum(bool(part.places) for _, part, _ in model.walk(block)) > MOST_STATIONS for block in blocks):
            raise TooLarge
        words = Vocabulary(random, model, blocks, top_level=True)
        model.queries = [Property("query", words.ctl(random.randint(0, 2))), words.claim("query")]
        if self.chance(0.4):
            self.add_name_of_any_kind(words)
        if self.chance(0.4):
            self.add_planned_end()
        for scope in [model, *model.modules.values(), *model.configurations.values()]:
            scope.properties = list(map(self.with_constants, scope.properties))
        model.queries = list(map(self.with_constants, model.queries))
        for block in model.configurations.values():
            block.invariants = {name: self.naming_numbers(test) for name, test in block.invariants.items()}
        for block in model.modules.values():
            block.places = {name: self.calculated(tokens) for name, tokens in block.places.items()}
            for arc in (arc for rule in block.transitions for arc in rule.takes):
                arc.earliest, arc.latest = self.calculated(arc.earliest), self.calculated(arc.latest)
        model.denied = [kind for kind in warnings.KINDS if self.chance(0.4)]
        waivable = [*built_in.NAMES, "deadlock", "never_entered", "switch_only", "not_kept"]
        model.allowed += [(what, name) for what in waivable for name in model.configurations if self.chance(0.1)]

    def configuration(self) -> Block:
        if self.with_cell and not self.model.configurations:
            outer = self.cell()
            outer.instances["x"] = Instance("Cell", 0)
            self.model.modules["Line"] = self.with_requirements(outer)
        if not self.model.configurations or self.chance(0.6):
            return super().configuration()
        base = self.random.choice(list(self.model.configurations))
        old, block = self.model.configuration(base), Block(extends=base)
        block.removed_instances = self.random.sample(list(old.instances), min(1, len(old.instances) - 1))
        block.disconnected = [ends for ends in old.connections if self.chance(0.25)]
        block.removed_invariants = [name for name in old.invariants if self.chance(0.4)]
        block.removed_properties = [claim.name for claim in old.properties if self.chance(0.4)]
        return block

    def copy_properties(self) -> None:
        """Gives other modules the properties of the first, where their names fit."""
        first, *others = self.model.modules.values()
        for block in others:
            names = self.vocabulary(block).names()
            copies = [claim for claim in first.properties if claim.paths() <= names and self.chance(0.7)]
            block.properties = list({claim.name: claim for claim in block.properties + copies}.values())
        for block in (block for block in (first, *others) if block.places and self.local):
            block.properties.append(Property("fits", ("AG", ("compare", ("p1",), "<=", 1))))

    def add_name_of_any_kind(self, words: Vocabulary) -> None:
        stations = [block for block in self.model.modules.values() if block.places]
        kinds = self.random.choices(["place", "condition", "event", "transition"], [2, 2, 1, 1], k=len(stations))
        for block, kind in zip(stations, kinds):
            if kind == "place":
                block.places["alarm"] = self.random.randint(0, 1)
            elif kind == "condition":
                block.condition_outputs["alarm"] = "name", "p1"
            elif kind == "event":
                block.event_outputs["alarm"] = ["t0"]
            else:
                block.transitions.append(Transition("alarm", [], [], on=["t0"]))
        path = self.random.choice(words.places).rpartition(".")[0] + ".alarm"
        claims = [Property("alarmed", ("name", path), words.side()), Property("alarmed", words.side(), ("name", path))]
        if set(kinds) <= {"place", "condition"}:
            claims.append(Property("alarmed", ("AG", ("compare", (path,), "<=", 0))))
        self.random.choice([self.model.properties, self.model.queries]).append(self.random.choice(claims))

    def add_planned_end(self) -> None:
        model = self.model
        source = self.random.choice(list(model.configurations))
        parking = Transition("park", [Arc("p0")], [Arc("p1")], anytime=self.chance(0.7))
        model.modules["Rest"] = Block(places={"p0": self.random.randint(0, 1), "p1": 0}, transitions=[parking])
        model.configurations["Off"] = Block(instances={"rest": Instance("Rest", 0)})
        model.switches.append(
            Switch(source, "Off", self.vocabulary(model.configuration(source)).test(), urgent=self.chance(0.2))
        )
        model.allowed += [("deadlock", "Off")] * self.chance(0.8)

    def with_constants(self, claim: Property) -> Property:
        return replace(
            claim,
            first=self.naming_numbers(claim.first),
            response=self.naming_numbers(claim.response),
            after=self.calculated(claim.after),
            within=self.calculated(claim.within),
        )

    def calculated(self, number: int | None) -> int | None:
        return Calculated(number) if number is not None and self.chance(0.3) else number

    def naming_numbers(self, formula: Formula | None) -> Formula | None:
        if formula is None or formula[0] in ("name", "in", "live"):
            return formula
        if formula[0] == "compare":
            return *formula[:3], self.random.choice([formula[3], *NAMES_OF_NUMBERS.get(formula[3], [])])
        return formula[0], *map(self.naming_numbers, formula[1:])
