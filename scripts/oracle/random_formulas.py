"""Draws formulas and properties over the names that some modules or configurations have."""

from __future__ import annotations

from random import Random

from .model import Block, Formula, Model, Property
from .net import SIGNS


class Vocabulary:
    def __init__(self, random: Random, model: Model, blocks: list[Block], top_level: bool = False) -> None:
        self.random = random
        parts = [(prefix, part) for block in blocks for prefix, part, _ in model.walk(block)]
        self.places = [prefix + place for prefix, part in parts for place in part.places]
        self.transitions = [prefix + rule.name for prefix, part in parts for rule in part.transitions]
        self.events = [prefix + name for prefix, part in parts for name in part.event_outputs]
        self.conditions = [prefix + name for prefix, part in parts for name in part.condition_outputs]
        self.instances = [prefix[:-1] for prefix, _ in parts if prefix]
        self.configurations = list(model.configurations) if top_level else []

    def names(self) -> set[str]:
        return {*self.places, *self.transitions, *self.events, *self.conditions, *self.instances}

    def test(self, depth: int = 1) -> Formula:
        """Draws a formula that speaks only of the marking."""
        random = self.random
        if depth and random.random() < 0.5:
            kind = random.choice(["not", "and", "or", "or", "implies"])
            return kind, *(self.test(depth - 1) for _ in range(1 if kind == "not" else 2))
        if random.random() < 0.2:
            places = tuple(random.choices(self.places, k=random.randint(1, 2)))
            return "compare", places, random.choice(list(SIGNS)), random.randint(0, 2)
        return "name", random.choice(self.conditions if random.random() < 0.2 else self.places)

    def ctl(self, depth: int) -> Formula:
        random = self.random
        if depth == 0:
            if self.configurations and random.random() < 0.2:
                return "in", random.choice(self.configurations)
            return ("deadlock",) if random.random() < 0.05 else self.test()
        kind = random.choice("EX AX EF AG AF AF EG EG EU AU AU not and or implies".split())
        if kind in ("EU", "AU", "and", "or", "implies"):
            return kind, self.ctl(random.randrange(depth)), self.ctl(depth - 1)
        return kind, self.ctl(depth - 1)

    def step(self) -> Formula:
        return "name", self.random.choice(self.events if self.random.random() < 0.2 else self.transitions)

    def side(self) -> Formula:
        draw = self.random.random()
        if draw < 0.55:
            return self.step()
        if draw < 0.8:
            places = [("name", place) for place in self.random.sample(self.places, 2)]
            return self.random.choice([places[0], places[0], ("or", *places), ("and", *places)])
        return self.ctl(int(draw > 0.93))

    def claim(self, name: str) -> Property:
        random, draw = self.random, self.random.random()
        if draw < 0.1:
            return Property(name, ("live", random.choice(self.transitions + self.instances)))
        if draw < 0.2:
            return Property(name, self.ctl(random.randint(1, 3)))
        if draw < 0.35:
            goal = random.choice(["EF", "AF", "AF", "EG"]), self.ctl(0)
            return Property(name, ("AG", goal if random.random() < 0.5 else ("implies", self.ctl(0), goal)))
        first = self.side()
        return self.with_bounds(name, first, first if random.random() < 0.15 else self.side())

    def with_bounds(self, name: str, first: Formula, response: Formula) -> Property:
        random = self.random
        is_step = first[0] == "name" and first[1] in self.transitions + self.events
        least = random.randint(0, 3) if is_step and random.random() < 0.7 else None
        most = (least or 0) + random.randint(0, 6) if random.random() < 0.4 else None
        return Property(name, first, response, least, most)

    def claims(self, stem: str, most: int) -> list[Property]:
        return [self.claim(f"{stem}{number}") for number in range(self.random.randint(1, most))]

    def fairness(self, most: int) -> list[tuple[str, str]]:
        chosen = self.random.choices(self.transitions, k=self.random.randint(0, most))
        return sorted({(self.random.choice(["fair", "fair", "rare"]), path) for path in chosen})
